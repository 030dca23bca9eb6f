package org.muster.ingest.progress;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.Remark;

/**
 * Gathers what a parser says about one record at a time, and numbers the records. A malformed one
 * takes a number too, so that mending it, or an option that makes it readable, moves no other.
 *
 * <p>Malformed records make a gap between their neighbours' times. It goes with the next record, so
 * it is stored just once, as that is.
 */
public class RecordDraft implements RecordSink {
  private final List<Row> rows = new ArrayList<>();
  private final List<Remark> remarks = new ArrayList<>();
  private final List<Flow> openFlows = new ArrayList<>();
  private @Nullable String text;
  private boolean keepsItsNumber;
  private long number;
  private final List<Gap> missing = new ArrayList<>();

  /** Malformed records since the last good one. */
  private long unread;

  private boolean statesALoss;

  /** When the latest record so far was written; 0 if that is not known. */
  private long writtenMillis;

  /** The most by which a record's time has preceded that, as in a file that is out of order. */
  private long lagMillis;

  @Override
  public void begin(Supplier<String> record) {
    text = record.get();
  }

  @Override
  public void afterPiece(String line) {
    text = line;
  }

  @Override
  public void row(Row row) {
    rows.add(row);
  }

  @Override
  public void remark(Remark remark) {
    remarks.add(remark);
  }

  @Override
  public void openFlow(Flow report) {
    openFlows.add(report);
  }

  /** Removes the reports of open connections, which belong to no record. */
  public final List<Flow> takeOpenFlows() {
    List<Flow> taken = List.copyOf(openFlows);
    openFlows.clear();
    return taken;
  }

  @Override
  public void skipped() {}

  @Override
  public void skippedInPlace() {
    number++;
  }

  @Override
  public void reportedAlready(int rows) {
    keepsItsNumber = true;
  }

  @Override
  public void malformed(String place, MalformedException problem) {
    keepsItsNumber = text != null;
    unread += problem.missingRecords();
  }

  @Override
  public void notCaptured() {
    statesALoss = true;
  }

  @Override
  public void missing(Gap gap) {
    missing.add(gap.reachingBack(Gap.LONGEST_LAG.toMillis()));
  }

  /** Takes back a gap that went with a record which is not to be stored. */
  public final void putBack(Gap gap) {
    missing.add(gap);
  }

  /** Says when the record before the first was written. */
  public final void comesAfter(long millis) {
    writtenMillis = millis;
  }

  /** Has the gaps from now on reach back to the time that a malformed record states. */
  public final void reachBackTo(long millis) {
    lagMillis = Math.max(lagMillis, writtenMillis - millis);
  }

  /**
   * Removes the gaps that no record has taken along.
   *
   * @param untilMillis all input so far had been written by then
   */
  public final List<Gap> takeGaps(long untilMillis) {
    if (unread > 0) {
      missing.add(gapUntil(untilMillis, GapCause.MALFORMED, unread));
    }
    if (statesALoss) {
      missing.add(gapUntil(untilMillis, GapCause.NOT_CAPTURED, null));
    }
    statesALoss = false;

    List<Gap> taken = List.copyOf(missing);
    missing.clear();
    unread = 0;
    return taken;
  }

  private Gap gapUntil(long millis, GapCause cause, @Nullable Long records) {
    return new Gap(null, writtenMillis, Math.max(writtenMillis, millis), cause, records)
        .reachingBack(lagMillis + Gap.LONGEST_LAG.toMillis());
  }

  public final long nextNumber() {
    return number;
  }

  /** Sets the number of the next record. */
  public final void goOnAt(long next) {
    number = next;
  }

  /** Ends the present record. Returns null if it gave nothing. */
  public final @Nullable FileRecord end(boolean cut) {
    FileRecord record = null;
    if (!rows.isEmpty() || !remarks.isEmpty()) {
      // A gap between two datagrams belongs to no text.
      record =
          new FileRecord(
              number,
              text == null ? remarks.toString() : text,
              cut,
              List.copyOf(rows),
              List.copyOf(remarks));
      record = withGapsBefore(record);
    }
    number += record != null || keepsItsNumber ? 1 : 0;
    rows.clear();
    remarks.clear();
    text = null;
    keepsItsNumber = false;
    return record;
  }

  /**
   * Returns the later of two records' times. One that no zone explains says nothing about the
   * records around it, so it counts only if both are such, or the first is 0.
   */
  public static long newerOf(long millis, long nextMillis) {
    long later = Math.max(millis, nextMillis);
    long earlier = Math.min(millis, nextMillis);
    long horizon = System.currentTimeMillis() + Duration.ofHours(26).toMillis();
    return later > horizon && earlier > 0 && earlier <= horizon ? earlier : later;
  }

  private FileRecord withGapsBefore(FileRecord record) {
    if (record.possibleRows().isEmpty() || record.table() == Table.BLOCKLIST) {
      return record;
    }
    long written = newerOf(writtenMillis, record.writtenSeconds() * 1_000 + 999);
    lagMillis = Math.max(lagMillis, written - record.timeMillis());
    writtenMillis = Math.min(writtenMillis, written);
    boolean hasGaps = remarks.addAll(takeGaps(written));
    writtenMillis = written;
    return hasGaps
        ? new FileRecord(
            record.number(), record.text(), record.cut(), record.rows(), List.copyOf(remarks))
        : record;
  }
}
