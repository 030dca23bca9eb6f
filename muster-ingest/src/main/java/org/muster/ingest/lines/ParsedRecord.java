package org.muster.ingest.lines;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.Setting;
import org.muster.ingest.progress.RecordDraft;
import org.muster.store.batches.Gap;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Remark;

/** Gathers one record's rows, so that they are all held if any part of it is in doubt. */
final class ParsedRecord {
  /** One line gives no more rows than this, so that a sender cannot fill the site with a few. */
  private static final int MOST_REPEATS = 100_000;

  private final RecordSink sink;
  private final List<Row> rows = new ArrayList<>(2);
  private Supplier<String> text;
  private @Nullable Row supplement;
  private @Nullable HoldCause doubt;
  private String subject = "";
  private @Nullable Setting lacked;
  private final List<Gap> assumptions = new ArrayList<>(0);
  private long times = 1;

  private ParsedRecord(Supplier<String> text, RecordSink sink) {
    this.text = text;
    this.sink = sink;
  }

  /** For reading a value of a record that gives no row. */
  static ParsedRecord unused() {
    return new ParsedRecord(() -> "", new RecordDraft());
  }

  /** Runs the parsing of one record, and gives the sink its rows and its problem, if any. */
  static void parse(
      Supplier<String> text,
      Supplier<String> place,
      RecordSink sink,
      Consumer<ParsedRecord> parsing) {
    ParsedRecord record = new ParsedRecord(text, sink);
    MalformedException problem = null;
    try {
      parsing.accept(record);
    } catch (MalformedException e) {
      problem = e;
    } catch (IllegalArgumentException | ArithmeticException e) {
      problem = new MalformedException(DropReason.BAD_VALUE, e.getMessage());
    }
    long excess = record.times - MOST_REPEATS;
    if (problem == null && excess > 0) {
      String why = "of " + record.times + " repeats, " + MOST_REPEATS + " were stored";
      problem = new MalformedException(DropReason.TOO_LONG, why, excess);
    }
    record.passOn((int) Math.min(record.times, MOST_REPEATS));
    if (problem != null) {
      sink.malformed(place.get(), problem);
    }
  }

  /** Gives the whole text of a record that has several lines. */
  void begin(Supplier<String> whole) {
    text = whole;
    sink.begin(whole);
  }

  void row(Row row) {
    rows.add(row);
  }

  /** Passes on the start of a connection, which the first of the rows describes. */
  void started(Function<ParsedRecord, List<Flow>> reading) {
    open(
        report -> {
          Flow flow = reading.apply(report).getFirst();
          return flow.during(flow.timeMillis(), null);
        });
  }

  /** Likewise for a connection that goes on at some time. */
  void goesOn(Function<ParsedRecord, List<Flow>> reading, ToLongFunction<ParsedRecord> millis) {
    open(report -> reading.apply(report).getFirst().during(millis.applyAsLong(report), 0));
  }

  /** A report that is malformed or in doubt is left out, since the connection's end repeats it. */
  private void open(Function<ParsedRecord, Flow> reading) {
    ParsedRecord report = unused();
    Flow flow;
    try {
      flow = reading.apply(report);
    } catch (MalformedException | IllegalArgumentException | ArithmeticException _) {
      return;
    }
    if (doubt == null && report.doubt == null) {
      sink.openFlow(flow.withCounts(0, 0));
    }
  }

  /** See {@link RecordSink#supplement}. */
  void supplement(Row row) {
    supplement = row;
  }

  /** Says that the record stands for so many equal ones. */
  void repeat(int count) {
    times *= count;
  }

  void skipped() {
    for (int i = 0; i < Math.min(times, MOST_REPEATS); i++) {
      sink.skipped();
    }
  }

  /** See {@link RecordSink#reportedAlready}. */
  void reportedAlready(int count) {
    sink.reportedAlready((int) Math.min(count * times, MOST_REPEATS));
  }

  void notCaptured() {
    sink.notCaptured();
  }

  void quoted() {
    sink.quoted();
  }

  void remark(Remark remark) {
    sink.remark(remark);
  }

  /**
   * Has the rows held. Evidence on one of two doubts must not release them, so only the operator
   * can settle such a record.
   *
   * @param evidenceSubject what later evidence will be about; empty if none can come
   */
  void doubt(HoldCause cause, String evidenceSubject) {
    if (doubt == null) {
      doubt = cause;
      subject = evidenceSubject;
    } else if (doubt != cause) {
      subject = "";
    }
  }

  /** Has the rows held, to be read again once the setting is given. */
  void awaits(Setting setting) {
    lacked = setting;
    doubt(HoldCause.UNKNOWN_TIME, setting.name());
  }

  /** Has the rows stored with a doubt, which the setting would settle if there is one. */
  void assume(Gap assumption, @Nullable Setting setting) {
    assumptions.add(assumption);
    lacked = setting == null ? lacked : setting;
  }

  /** Names a setting that the rows may need, and leaves the doubt to the sink. */
  void needs(Setting setting) {
    lacked = setting;
  }

  boolean hasRows() {
    return !rows.isEmpty();
  }

  private void passOn(int copies) {
    if (lacked != null && hasRows()) {
      sink.lacks("", lacked);
    }
    if (doubt == null) {
      for (int i = 0; i < copies; i++) {
        rows.forEach(sink::row);
        if (supplement != null) {
          sink.supplement(supplement);
        }
      }
    } else if (hasRows()) {
      if (supplement != null) {
        rows.add(supplement);
      }
      List<Row> all = ImmutableList.copyOf(Iterables.concat(Collections.nCopies(copies, rows)));
      sink.remark(new HeldRecord(doubt, subject, text.get(), all));
    }
    if (hasRows()) {
      assumptions.forEach(sink::remark);
    }
  }
}
