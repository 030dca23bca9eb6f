package org.muster.ingest.totals;

import static org.muster.ingest.totals.RunningTotal.JITTER_MILLIS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.muster.store.repeats.TotalsTable;

/** The flows that one batch's reports may belong to: those in the store, and the batch's own. */
final class KnownFlows {
  /** Flows are filed by their connections, and by their starts in steps of this length. */
  private static final long STEP_MILLIS = 8_000;

  /** Only the latest in a bucket are compared, so that a flood on one connection is cheap. */
  private static final int MOST_IN_A_BUCKET = 64;

  private final Map<Long, List<CountedFlow>> byBucket = new HashMap<>();
  private final Map<Long, CountedFlow> byId = new HashMap<>();
  private final Map<Long, Long> flowsOfRecords;
  private final List<TotalsTable.Entry> added = new ArrayList<>();
  private final Set<Long> copiedRecords = new HashSet<>();

  /** The flows that had already got as far as one of the reports. */
  private final Set<Long> flowsAhead = new HashSet<>();

  KnownFlows(TotalsTable table, List<Report> reports)
      throws SQLException, InvalidProtocolBufferException {
    Set<Long> buckets = new HashSet<>();
    reports.forEach(report -> forBucketsNear(report, buckets::add));
    for (TotalsTable.Sum stored : table.sums(buckets, MOST_IN_A_BUCKET)) {
      CountedFlow flow = new CountedFlow(stored);
      flowsIn(stored.bucket()).add(flow);
      byId.put(flow.id(), flow);
    }
    flowsOfRecords =
        table.flowsOf(reports.stream().filter(this::mayBeACopy).map(Report::getRecord).toList());
  }

  boolean isCopy(Report report) {
    return flowsOfRecords.containsKey(report.getRecord());
  }

  Optional<CountedFlow> flowOfCopy(Report report) {
    return Optional.ofNullable(flowsOfRecords.get(report.getRecord())).map(byId::get);
  }

  /** Returns the flows of the report's connection that began at about the same time. */
  List<CountedFlow> near(Report report) {
    List<CountedFlow> flows = new ArrayList<>();
    forBucketsNear(report, bucket -> flows.addAll(byBucket.getOrDefault(bucket, List.of())));
    return flows;
  }

  CountedFlow begin(FlowState.Builder first) {
    long bucket = bucketOf(first.getLast().getConnection(), first.getLast(), 0);
    CountedFlow flow = new CountedFlow(first.setBucket(bucket).build());
    List<CountedFlow> neighbours = flowsIn(bucket);
    if (neighbours.size() == MOST_IN_A_BUCKET) {
      neighbours.removeFirst();
    }
    neighbours.add(flow);
    byId.put(flow.id(), flow);
    return flow;
  }

  /** Returns what the report adds to its flow. */
  Volume add(CountedFlow flow, Report report) {
    Volume growth = flow.add(report);
    if (isCopy(report)) {
      copiedRecords.add(report.getRecord());
    } else if (growth.isEmpty()) {
      flowsAhead.add(flow.id());
    }
    if (flowsOfRecords.put(report.getRecord(), flow.id()) == null || !growth.isEmpty()) {
      FlowState state = flow.state().toBuilder().setLast(report).build();
      added.add(
          new TotalsTable.Entry(
              new TotalsTable.Key(
                  report.getExporter(), state.getBucket(), flow.id(), report.getRecord()),
              new TotalsTable.Rank(Relation.totalsOf(report).size(), Relation.momentOf(report)),
              Math.max(state.getStartMillis(), report.getExportMillis()),
              awaitedAfter(report),
              growth.toList(),
              state.toByteString()));
    }
    return growth;
  }

  /** Returns the imported batches because of which some reports have added nothing. */
  List<Long> sharedBatches(TotalsTable table) throws SQLException {
    return table.batchesWith(copiedRecords, flowsAhead);
  }

  List<TotalsTable.Entry> newEntries() {
    return added;
  }

  private boolean mayBeACopy(Report report) {
    for (CountedFlow flow : near(report)) {
      if (flow.distanceTo(report) == 0) {
        return true;
      }
    }
    return false;
  }

  private List<CountedFlow> flowsIn(long bucket) {
    return byBucket.computeIfAbsent(bucket, _ -> new ArrayList<>(1));
  }

  private static Duration awaitedAfter(Report report) {
    return switch (report.getReason()) {
      case ENDED -> Duration.ZERO;
      case GOES_ON -> Duration.ofDays(7);
      case UNSTATED, UNRECOGNIZED -> Duration.ofMillis(Relation.LONGEST_WAIT_MILLIS);
    };
  }

  private static void forBucketsNear(Report report, LongConsumer action) {
    long last = bucketOf(0, report, 2 * JITTER_MILLIS);
    for (long step = bucketOf(0, report, -2 * JITTER_MILLIS); step <= last; step++) {
      action.accept(report.getConnection() + step);
      if (report.getConnectionInVlan() != report.getConnection()) {
        action.accept(report.getConnectionInVlan() + step);
      }
    }
  }

  private static long bucketOf(long connection, Report report, long shiftMillis) {
    return report.hasOwnStart()
        ? connection + Math.floorDiv(report.getOwnStart() + shiftMillis, STEP_MILLIS)
        : connection + Long.MIN_VALUE;
  }
}
