package org.muster.ingest.progress;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.schema.Flow;
import org.muster.ingest.totals.Volume;
import org.muster.store.repeats.TotalsTable;

/** One direction of a connection that has been reported as open, and how much of it is counted. */
final class OpenFlow {
  /** Two reports of one connection may disagree so much about a time. */
  private static final long JITTER_MILLIS = 5_000;

  /** A start that is worked out from a duration is late by as long as the flow has been idle. */
  private static final long LATEST_START_MILLIS = Duration.ofMinutes(3).toMillis();

  /** How much later than a report the row of its connection's end may begin. */
  static final Range<Long> SHIFT_MILLIS = Range.closed(-2 * JITTER_MILLIS, LATEST_START_MILLIS);

  /** After a longer time without a row, a report also gives an empty one at its own time. */
  private static final long LONGEST_PAUSE_MILLIS = Duration.ofMinutes(5).toMillis();

  private static final Duration AWAITED_FOR = Duration.ofDays(7);

  private final long bucket;
  private final long id;
  private final long startMillis;
  private long lastMillis;
  private boolean hasRow;
  private boolean hasEnded;
  private Volume highest = Volume.NONE;

  /** Less than the highest totals if an import has been undone. */
  private Volume counted = Volume.NONE;

  private Volume addedNow = Volume.NONE;

  OpenFlow(long bucket, long startMillis) {
    this.bucket = bucket;
    this.startMillis = startMillis;
    id = bucket + startMillis;
    lastMillis = startMillis;
  }

  OpenFlow(TotalsTable.Sum stored) throws InvalidProtocolBufferException {
    OpenFlowState state = OpenFlowState.parseFrom(stored.state());
    bucket = stored.bucket();
    id = stored.flow();
    startMillis = state.getStartMillis();
    lastMillis = stored.lastMoment();
    hasRow = true;
    hasEnded = state.getHasEnded();
    highest = Volume.of(state.getTotalsList());
    counted = Volume.of(stored.added());
  }

  long id() {
    return id;
  }

  /** Returns whether a row of the same addresses and ports goes on to a report's time. */
  static boolean reaches(Flow row, Flow report) {
    return reaches(row, report.timeMillis(), endOf(report));
  }

  /** A row without a duration has the time of either its start or its end. */
  private static boolean reaches(Flow row, long startMillis, long reportedMillis) {
    return row.durationMillis() == null
        ? row.timeMillis() >= startMillis - JITTER_MILLIS
        : row.timeMillis() <= latestStart(startMillis, reportedMillis)
            && endOf(row) >= reportedMillis - JITTER_MILLIS;
  }

  private static long latestStart(long startMillis, long reportedMillis) {
    return reportedMillis + (reportedMillis == startMillis ? LATEST_START_MILLIS : JITTER_MILLIS);
  }

  static long endOf(Flow flow) {
    return flow.timeMillis() + requireNonNullElse(flow.durationMillis(), 0);
  }

  /** One device cannot have two connections with the same addresses and ports at once. */
  boolean isReportedBy(Flow report) {
    return endOf(report) >= startMillis - JITTER_MILLIS
        && (hasEnded
            ? endOf(report) <= lastMillis + JITTER_MILLIS && !volumeOf(report).exceeds(highest)
            : report.timeMillis() <= lastMillis + JITTER_MILLIS);
  }

  /** Only one row ends it, so a second device's row of the same connection counts whole. */
  boolean isEndedBy(Flow row) {
    return !hasEnded && reaches(row, startMillis, lastMillis) && !counted.exceeds(volumeOf(row));
  }

  /** Returns the rows that a report adds, which go on from the report before. */
  List<Flow> add(Flow report) {
    Volume totals = volumeOf(report);
    highest = highest.max(totals);
    Volume growth = highest.beyond(counted).min(totals);
    long reported = endOf(report);
    if (hasRow && growth.isEmpty() && (hasEnded || reported <= lastMillis + JITTER_MILLIS)) {
      return List.of();
    }
    List<Flow> rows = new ArrayList<>(2);
    Flow row = sinceLastReport(report, growth);
    rows.add(row);
    if (reported - row.timeMillis() > LONGEST_PAUSE_MILLIS) {
      rows.add(report.during(reported, null).withCounts(0, 0));
    }
    count(growth, reported);
    return rows;
  }

  /** Returns what is left of the connection's last row, which may be no packet and no byte. */
  Flow restOf(Flow end) {
    return sinceLastReport(end, volumeOf(end).beyond(counted));
  }

  void end(Flow end) {
    highest = highest.max(volumeOf(end));
    hasEnded = true;
    count(volumeOf(end).beyond(counted), endOf(end));
  }

  /** Returns what has been counted since it was read from the store. */
  TotalsTable.Entry entry(long kind) {
    return new TotalsTable.Entry(
        new TotalsTable.Key(kind, bucket, id, id),
        new TotalsTable.Rank(
            hasEnded ? Long.MAX_VALUE : Math.min(highest.size(), Long.MAX_VALUE - 1), lastMillis),
        lastMillis,
        hasEnded ? Duration.ZERO : AWAITED_FOR,
        addedNow.toList(),
        OpenFlowState.newBuilder()
            .setStartMillis(startMillis)
            .addAllTotals(highest.toList())
            .setHasEnded(hasEnded)
            .build()
            .toByteString());
  }

  private void count(Volume growth, long reportedMillis) {
    counted = counted.plus(growth);
    addedNow = addedNow.plus(growth);
    lastMillis = Math.max(lastMillis, reportedMillis);
    hasRow = true;
  }

  private Flow sinceLastReport(Flow report, Volume growth) {
    Flow row = report.withCounts(growth.packets(), growth.bytes());
    if (lastMillis == startMillis || lastMillis < row.timeMillis()) {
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

  private static Volume volumeOf(Flow flow) {
    return new Volume(flow.packets(), flow.bytes(), 0, 0);
  }
}
