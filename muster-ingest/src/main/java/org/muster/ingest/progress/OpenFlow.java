package org.muster.ingest.progress;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.schema.Flow;
import org.muster.store.repeats.OpenFlowTable.Change;
import org.muster.store.repeats.OpenFlowTable.Counts;
import org.muster.store.repeats.OpenFlowTable.Entry;
import org.muster.store.writing.Bars;

/**
 * The account of one direction of a connection that has been reported as open. A report raises its
 * balance to the report's totals, and stores the difference. An end leaves out as much of the
 * balance as it can, and lowers it by that.
 *
 * <p>So once all ends have come, the rows add up to them, even if the account was that of two
 * connections or two sensors. If a report's rows are withdrawn after the end, the balance is
 * negative, and any report or end that comes again makes that good.
 */
final class OpenFlow {
  /** Two reports of one connection may disagree so much about a time. */
  static final long JITTER_MILLIS = 5_000;

  /** A start that is worked out from a duration is late by as long as the flow has been idle. */
  private static final long LATEST_START_MILLIS = Duration.ofMinutes(3).toMillis();

  /** How much later than a report the row of its connection's end may begin. */
  static final Range<Long> SHIFT_MILLIS = Range.closed(-2 * JITTER_MILLIS, LATEST_START_MILLIS);

  /** After a longer time without a row, a report also gives an empty one at its own time. */
  private static final long LONGEST_PAUSE_MILLIS = Duration.ofMinutes(5).toMillis();

  private static final Counts NONE = new Counts(0, 0);

  private final Entry stored;
  private long lastMillis;
  private long endedMillis;
  private long endMark;
  private long packets;
  private long bytes;
  private boolean hasRow = true;
  private boolean endsNow;

  OpenFlow(long bucket, long startMillis) {
    this(new Entry(bucket, startMillis, startMillis, 0, 0, NONE, false));
    hasRow = false;
  }

  OpenFlow(Entry stored) {
    this.stored = stored;
    lastMillis = stored.lastMillis();
    endedMillis = stored.endedMillis();
    endMark = stored.endMark();
    packets = stored.balance().packets();
    bytes = stored.balance().bytes();
  }

  Entry stored() {
    return stored;
  }

  /** Returns whether a row of the same addresses and ports goes on to a report's time. */
  static boolean reaches(Flow row, Flow report) {
    return row.durationMillis() == null
        ? row.timeMillis() >= report.timeMillis() - JITTER_MILLIS
            && (report.durationMillis() == null || !isEmpty(row))
        : row.timeMillis() <= latestStart(report.timeMillis(), endOf(report))
            && endOf(row) >= endOf(report) - JITTER_MILLIS;
  }

  private static long latestStart(long startMillis, long reportedMillis) {
    return reportedMillis + (reportedMillis == startMillis ? LATEST_START_MILLIS : JITTER_MILLIS);
  }

  static long endOf(Flow flow) {
    return flow.timeMillis() + requireNonNullElse(flow.durationMillis(), 0);
  }

  long distanceTo(Flow flow) {
    return Math.abs(flow.timeMillis() - stored.startMillis());
  }

  boolean isReportedBy(Flow report) {
    return endOf(report) >= stored.startMillis() - JITTER_MILLIS
        && report.timeMillis() <= lastMillis + JITTER_MILLIS;
  }

  /** A row without a duration has the time of either its start or its end. */
  boolean isEndedBy(Flow row) {
    return endOf(row) >= stored.startMillis() - JITTER_MILLIS
        && (row.durationMillis() == null
            ? endedMillis == 0 || row.timeMillis() <= lastMillis + JITTER_MILLIS
            : row.timeMillis() <= latestStart(stored.startMillis(), lastMillis));
  }

  /** Returns whether this very end has been counted, and gave another row than its own. */
  boolean hasHad(Flow end) {
    return endMark == markOf(end);
  }

  boolean hasEndedBy(Flow report) {
    return endOf(report) - JITTER_MILLIS <= endedMillis;
  }

  /** Returns a report or an end without what the balance covers of it. */
  Flow less(Flow flow) {
    return flow.withCounts(
        Math.max(0, flow.packets() - Math.max(0, packets)),
        Math.max(0, flow.bytes() - Math.max(0, bytes)));
  }

  /** Returns the rows for a report's growth, which go on from the report before. */
  List<Flow> add(Flow growth) {
    long reported = endOf(growth);
    if (hasRow && isEmpty(growth) && reported <= lastMillis + JITTER_MILLIS) {
      return List.of();
    }
    List<Flow> rows = new ArrayList<>(List.of(sinceLastReport(growth)));
    if (reported - rows.getFirst().timeMillis() > LONGEST_PAUSE_MILLIS) {
      rows.add(growth.during(reported, null).withCounts(0, 0));
    }
    packets += growth.packets();
    bytes += growth.bytes();
    lastMillis = Math.max(lastMillis, reported);
    hasRow = true;
    return rows;
  }

  /** Returns a row for what has been withdrawn of a report or an end that comes again. */
  List<Flow> makeGood(Flow again) {
    Flow row =
        again.withCounts(
            Math.clamp(-packets, 0, again.packets()), Math.clamp(-bytes, 0, again.bytes()));
    packets += row.packets();
    bytes += row.bytes();
    return isEmpty(row) ? List.of() : List.of(row);
  }

  /** Lowers the balance by what it covers of an end, and returns the rest of that. */
  Flow settle(Flow end) {
    Flow rest = less(end);
    packets -= end.packets() - rest.packets();
    bytes -= end.bytes() - rest.bytes();
    return rest;
  }

  boolean hasEnded() {
    return endedMillis != 0;
  }

  /**
   * @param isAltered the end's row is not stored as it came
   */
  void noteEnd(Flow end, boolean isAltered) {
    endedMillis = Math.max(endedMillis, end.durationMillis() == null ? Long.MAX_VALUE : endOf(end));
    endMark = isAltered ? markOf(end) : endMark;
    lastMillis = Math.max(lastMillis, endOf(end));
    endsNow = true;
  }

  Flow sinceLastReport(Flow row) {
    if (lastMillis == stored.startMillis() || lastMillis < row.timeMillis()) {
      return row;
    }
    if (row.durationMillis() == null) {
      return row.startingAt(lastMillis);
    }
    long duration = endOf(row) - lastMillis;
    return duration < -JITTER_MILLIS
        ? row
        : row.during(lastMillis, Flow.duration(Math.max(0, duration)));
  }

  /** Returns what has happened to it since it was read from the store. */
  Change change(boolean isOfAnImport) {
    return new Change(
        new Entry(
            stored.bucket(),
            stored.startMillis(),
            lastMillis,
            endedMillis,
            endMark,
            new Counts(packets, bytes),
            isOfAnImport || stored.hasImports()),
        new Counts(packets - stored.balance().packets(), bytes - stored.balance().bytes()),
        endsNow);
  }

  static boolean isEmpty(Flow flow) {
    return flow.packets() == 0 && flow.bytes() == 0;
  }

  /** Marks are stored, so this must not change. */
  private static long markOf(Flow end) {
    return Bars.hash(end.timeMillis(), endOf(end), end.packets(), end.bytes());
  }
}
