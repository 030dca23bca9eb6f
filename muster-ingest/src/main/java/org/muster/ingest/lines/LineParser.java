package org.muster.ingest.lines;

import java.util.Optional;
import java.util.function.Supplier;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;

/** Reads the lines of one file or stream, in order. */
public abstract class LineParser {
  /** Gives the sink the line's rows, or its problem. Never throws on account of the line. */
  public final void accept(String line, Supplier<String> place, RecordSink sink) {
    if (line.length() > LineReader.MAX_LINE_BYTES) {
      sink.malformed(
          place.get(), new MalformedException(DropReason.TOO_LONG, "the line is longer than 1 MB"));
    } else if (!line.isBlank()) {
      reportingProblems(() -> parse(line, sink), place, sink);
    }
  }

  /** Runs the parsing of one record, and reports the record as malformed if that fails. */
  static void reportingProblems(Runnable parsing, Supplier<String> place, RecordSink sink) {
    try {
      parsing.run();
    } catch (MalformedException e) {
      sink.malformed(place.get(), e);
    } catch (IllegalArgumentException | ArithmeticException e) {
      sink.malformed(place.get(), new MalformedException(DropReason.BAD_VALUE, e.getMessage()));
    }
  }

  /** The line that a new parser must see first, if it is to go on in the middle of the file. */
  public Optional<String> header() {
    return Optional.empty();
  }

  /** Returns whether the last line left a record of several lines unfinished. */
  public boolean isInsideRecord() {
    return false;
  }

  /**
   * Parses one line. It must build all of the line's rows before it passes any on, so that a line
   * counts whole or not at all.
   */
  abstract void parse(String line, RecordSink sink);
}
