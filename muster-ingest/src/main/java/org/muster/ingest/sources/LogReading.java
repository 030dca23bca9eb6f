package org.muster.ingest.sources;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Row;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.progress.Place;
import org.muster.ingest.progress.Trail;

/** One file that is being parsed, line by line, from some place in it. */
final class LogReading implements Closeable {
  /** The search for a joint takes time with the square of this. */
  private static final int LONGEST_PIECE = 2_000;

  /**
   * One line, and the rows that it gave.
   *
   * @param afterPiece if it began with a piece of another, the line that follows that
   */
  record Line(Place place, String text, long hash, List<Row> rows, @Nullable String afterPiece) {}

  /** Opens files of one format. */
  record Opener(LogFormat format, String name, LineOptions options) {
    LogReading open(Path file, Fingerprint expected, Place place) throws IOException {
      OpenLog log = new OpenLog(file, place.getOffset());
      if (!log.start().matches(expected)) {
        log.close();
        throw new IOException(file + " was rotated while it was being opened");
      }
      return new LogReading(log, format.newParser(name, options), place);
    }

    /** Returns an opener for lines that follow a log's, unless its newest time is yet to come. */
    Opener after(Trail log) {
      long newest = log.newestMillis();
      return new Opener(
          format, name, options.after(newest <= options.clock().millis() ? newest : 0));
    }

    /** Returns whether a line gives rows that a retried packet would give again. */
    boolean mayBeRetried(String text) {
      RowList found = new RowList(null);
      format.newParser(name, options).accept(text, () -> name, found);
      return !found.rows.isEmpty() && found.rows.stream().noneMatch(Trail::comesOnlyOnce);
    }

    /** Returns whether a line can be split into two that both give rows. */
    boolean isMadeOfTwo(Line line) {
      LineParser parser = format.newParser(name, options);
      Predicate<String> givesRows =
          text -> {
            RowList found = new RowList(null);
            parser.accept(text, () -> name, found);
            return !found.rows.isEmpty();
          };
      String text = line.text();
      parser.accept(line.place().getHeader(), () -> name, new RowList(null));
      return IntStream.range(1, Math.min(text.length(), LONGEST_PIECE))
          .anyMatch(
              cut -> givesRows.test(text.substring(0, cut)) && givesRows.test(text.substring(cut)));
    }
  }

  final OpenLog log;
  private final LineParser parser;
  private final RowList uncounted = new RowList(null);
  private long lines;

  private LogReading(OpenLog log, LineParser parser, Place place) {
    this.log = log;
    this.parser = parser;
    lines = place.getLines();
    parser.accept(place.getHeader(), log.path()::toString, uncounted);
  }

  /**
   * Returns the next line, or null at the end of what has been written.
   *
   * @param ending nothing more will be written, so the last line need not have its newline
   * @param others hears of the lines that give no row
   */
  @Nullable Line next(boolean ending, RowList others) throws IOException {
    Place place =
        Place.newBuilder()
            .setOffset(log.offset())
            .setLines(lines)
            .setHeader(parser.header().orElse(""))
            .build();
    String whole = log.nextLine();
    String text = whole == null && ending ? log.rest() : whole;
    if (text == null) {
      return null;
    }
    lines++;
    others.afterPiece = null;
    if (whole != null) {
      parser.accept(text, this::where, others);
    } else {
      parser.acceptUnterminated(text, this::where, others);
    }
    List<Row> rows = List.copyOf(others.rows);
    others.rows.clear();
    return new Line(place, text, Trail.hash(text), rows, others.afterPiece);
  }

  /** Like {@link #next}, for lines that are only looked at. */
  @Nullable Line nextUncounted(boolean ending) throws IOException {
    return next(ending, uncounted);
  }

  /** Like {@link #nextUncounted}, but passes over lines that give no row. */
  @Nullable Line nextWithRows() throws IOException {
    Line line = nextUncounted(false);
    while (line != null && line.rows().isEmpty()) {
      line = nextUncounted(false);
    }
    return line;
  }

  /** Reads on, without parsing, until a line has one of the hashes. Returns whether one had. */
  boolean goesOnToAnyOf(Set<Long> hashes) throws IOException {
    String line = log.nextLine();
    while (line != null && !hashes.contains(Trail.hash(line))) {
      line = log.nextLine();
    }
    return line != null;
  }

  /** Like {@link #goesOnToAnyOf}, for one line. */
  boolean goesOnTo(String wanted) throws IOException {
    String line = log.nextLine();
    while (line != null && !line.equals(wanted)) {
      line = log.nextLine();
    }
    return line != null || wanted.equals(log.rest());
  }

  void skipToEnd() throws IOException {
    for (boolean more = true; more; ) {
      more = nextUncounted(false) != null;
    }
  }

  private String where() {
    return log.path() + ":" + lines;
  }

  @Override
  public void close() throws IOException {
    log.close();
  }
}
