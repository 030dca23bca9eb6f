package org.muster.ingest.sources;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.Setting;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.AssumedZone;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.lines.SenderMemory;
import org.muster.ingest.progress.FileProgress;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.Place;
import org.muster.ingest.progress.RecordDraft;
import org.muster.store.batches.Gap;

/** One file that is being parsed, line by line, from some place in it. */
final class LogReading implements Closeable {

  /** One line, and its record if it gave anything. */
  record Line(Place place, String text, @Nullable FileRecord record) {}

  /** Opens files of one format. */
  record Opener(LogFormat format, String name, LineOptions options, SenderMemory memory) {
    LogReading open(Path file, Fingerprint expected) throws IOException {
      return open(file, expected, Place.getDefaultInstance());
    }

    private LogReading open(Path file, Fingerprint expected, Place place) throws IOException {
      OpenLog log = new OpenLog(file, place.getOffset());
      if (!log.start().matches(expected)) {
        log.close();
        throw new IOException(file + " was rotated while it was being opened");
      }
      LineParser parser = format.newParser(name, options).knowing(memory.forAnotherReading());
      LogReading reading = new LogReading(log, parser, place);
      reading.draft.comesAfter(options.lastMillis());
      return reading;
    }

    /** Opens a file after a log's last line. Empty if that is not where it was. */
    Optional<LogReading> openAfter(Path file, Fingerprint expected, FileProgress log)
        throws IOException {
      LogReading reading = open(file, expected, log.getLast());
      boolean found = false;
      try {
        Line line = reading.next(true);
        found = line != null && FileRecord.hash(line.text()) == log.getLastHash();
        reading.draft.goOnAt(log.getRecords());
        return found ? Optional.of(reading) : Optional.empty();
      } finally {
        if (!found) {
          reading.close();
        }
      }
    }

    /** Returns whether a file has a log's last line in its place. */
    boolean hasLastLine(Path file, Fingerprint expected, FileProgress log) throws IOException {
      try (LogReading reading = openAfter(file, expected, log).orElse(null)) {
        return reading != null;
      }
    }

    /** Returns whether a file has a line with this hash anywhere. */
    boolean hasLine(Path file, Fingerprint expected, long hash) throws IOException {
      try (LogReading reading = open(file, expected)) {
        String line = reading.log.nextLine();
        while (line != null && FileRecord.hash(line) != hash) {
          line = reading.log.nextLine();
        }
        return line != null;
      }
    }

    Optional<FileRecord> firstRecord(Path file, Fingerprint expected) throws IOException {
      try (LogReading reading = open(file, expected)) {
        return Optional.ofNullable(reading.nextRecord());
      }
    }

    /**
     * Returns whether a file has only whole lines of one second, so that retried packets could
     * begin the next file with the very same bytes.
     */
    boolean mayBeRetriedWhole(Path file, Fingerprint expected) throws IOException {
      try (LogReading reading = open(file, expected)) {
        FileRecord first = reading.nextRecord();
        if (first == null) {
          return false;
        }
        FileRecord next = first;
        while (next != null && next.mayBeRetried() && next.timeMillis() == first.timeMillis()) {
          next = reading.nextRecord();
        }
        return next == null && reading.log.rest() == null;
      }
    }

    /** Returns an opener for lines that follow one of this time, unless that is yet to come. */
    Opener after(long millis) {
      return new Opener(
          format, name, options.after(millis <= options.clock().millis() ? millis : 0), memory);
    }
  }

  /** Counts the lines that give no record, unless they are only being looked at. */
  private static final class CountingDraft extends RecordDraft {
    private @Nullable SourceStatus status;
    private long lostInLine;
    private boolean lineLacksZone;

    @Override
    public void lacks(String sender, Setting setting) {
      if (setting == Setting.TIME_ZONE) {
        lineLacksZone = true;
      } else if (status != null) {
        status.lacks(sender, setting);
      }
    }

    @Override
    public void openFlow(Flow report) {
      if (status != null) {
        super.openFlow(report);
      }
    }

    @Override
    public void skipped() {
      if (status != null) {
        status.tally().addSkipped();
      }
    }

    @Override
    public void malformed(String place, MalformedException problem) {
      super.malformed(place, problem);
      lostInLine += problem.missingRecords();
      if (status != null) {
        status.malformed(place, problem);
      }
    }
  }

  final OpenLog log;
  private final LineParser parser;
  private final CountingDraft draft = new CountingDraft();
  private RecordSink sink = draft;
  private long lines;
  private boolean lacksNewline;

  private LogReading(OpenLog log, LineParser parser, Place place) {
    this.log = log;
    this.parser = parser;
    lines = place.getLines();
    parser.accept(place.getHeader(), log.path()::toString, new RecordDraft());
  }

  /** Has the lines from now on counted, and returns what they show of their senders. */
  Delivery reportTo(SourceStatus status, String writer) {
    draft.status = status;
    Delivery delivery = new Delivery(writer, draft);
    sink = delivery;
    return delivery;
  }

  Map<String, Boolean> mappingMatches() {
    return parser.mappingMatches();
  }

  /**
   * Returns the next line, or null at the end of what has been written.
   *
   * @param ending nothing more will be written, so the last line need not have its newline
   */
  @Nullable Line next(boolean ending) throws IOException {
    long offset = log.offset();
    String whole = log.nextLine();
    String text = whole == null && ending ? log.rest() : whole;
    if (text == null) {
      return null;
    }
    Place place = placeAt(offset + log.zerosBeforeLastLine());
    lines++;
    draft.lostInLine = 0;
    draft.lineLacksZone = false;
    if (whole != null) {
      parser.accept(text, this::where, sink);
    } else {
      parser.acceptUnterminated(text, this::where, sink);
    }
    lacksNewline = whole == null;
    return new Line(place, text, draft.end(lacksNewline));
  }

  /** Parses a line that has been written where the reading has passed. It gets the next number. */
  Line parse(Holes.Filling filling) {
    Place place = placeAt(filling.offset());
    if (filling.runsOn()) {
      sink.malformed(
          where(), new MalformedException(DropReason.TRUNCATED, "a line's end was written first"));
    } else {
      parser.accept(filling.text(), this::where, sink);
    }
    return new Line(place, filling.text(), draft.end(false));
  }

  private Place placeAt(long offset) {
    return Place.newBuilder()
        .setOffset(offset)
        .setLines(lines)
        .setHeader(parser.header().orElse(""))
        .build();
  }

  /**
   * Takes the record of a file's last line, which arrived at the file's last change. Adds a doubt
   * if its time names no zone, and is far from that.
   */
  FileRecord checkZone(FileRecord last) throws IOException {
    if (!draft.lineLacksZone || last.rows().isEmpty() || log.isCompressed()) {
      return last;
    }
    Gap doubt = AssumedZone.ofLastLine(1_000 * last.writtenSeconds(), log.writtenMillis());
    if (doubt == null) {

      return last;
    }
    if (draft.status != null) {
      draft.status.lacks("", Setting.TIME_ZONE);
    }
    return last.with(doubt);
  }

  boolean lastLineWasSound() {
    return draft.lostInLine == 0;
  }

  boolean lastLineWasHalf() {
    return lacksNewline && draft.lostInLine == 1;
  }

  /** See {@link RecordDraft#takeOpenFlows}. */
  List<Flow> takeOpenFlows() {
    return draft.takeOpenFlows();
  }

  /** See {@link RecordDraft#takeGaps}. */
  List<Gap> takeGaps(long untilMillis) {
    return draft.takeGaps(untilMillis);
  }

  /** Parses a last line that lacks its newline, and leaves it to be read again. */
  RecordDraft peekAt(String rest, long afterMillis) {
    RecordDraft last = new RecordDraft();
    last.goOnAt(draft.nextNumber());
    last.comesAfter(afterMillis);
    parser.acceptUnterminated(rest, this::where, last);
    return last;
  }

  private @Nullable FileRecord nextRecord() throws IOException {
    Line line = next(false);
    while (line != null && line.record() == null) {
      line = next(false);
    }
    return line == null ? null : line.record();
  }

  private String where() {
    return log.path() + ":" + lines;
  }

  @Override
  public void close() throws IOException {
    log.close();
  }
}
