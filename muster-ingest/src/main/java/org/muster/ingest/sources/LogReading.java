package org.muster.ingest.sources;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Row;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.progress.Place;
import org.muster.ingest.progress.Trail;

/** One file that is being parsed, line by line, from some place in it. */
final class LogReading implements Closeable {
  /** One line, and the rows that it gave. */
  record Line(Place place, long hash, List<Row> rows) {}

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
    if (log.isCutShort()) {
      if (ending) {
        others.malformed(where(), new MalformedException(DropReason.TRUNCATED, "a broken archive"));
      }
      return null;
    }
    String text = whole == null && ending ? log.rest() : whole;
    if (text == null) {
      return null;
    }
    lines++;
    if (whole != null) {
      parser.accept(text, this::where, others);
    } else {
      parser.acceptUnterminated(text, this::where, others);
    }
    List<Row> rows = List.copyOf(others.rows);
    others.rows.clear();
    return new Line(place, Trail.hash(text), rows);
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
