package org.muster.peer.metrics;

import com.google.common.collect.ImmutableMap;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Turns the plain numbers of {@code /v1/counters} into Prometheus metrics, with types and help.
 *
 * <p>A number is a gauge if it is listed as one here, or if its name ends in {@code _held}. Any
 * other is a total since the peer started. Milliseconds become seconds, as Prometheus expects.
 */
final class CounterMetrics {
  private static final ImmutableMap<String, String> GAUGES =
      ImmutableMap.<String, String>builder()
          .put("answer_copies", "Copies of answers that this peer stores.")
          .put("links", "Open links to other peers.")
          .put("process_heap_bytes", "The Java heap in use.")
          .put("process_id", "The operating system's number for this process.")
          .put("process_resident_bytes", "The memory that this process occupies.")
          .put("store_memory_bytes", "The memory of the database that holds the logs.")
          .put("checks_held", "Aggregators and reducers that this peer is checking.")
          .put("widest_fan_in", "The most peers that have sent this one rows for one query.")
          .buildOrThrow();

  private static final ImmutableMap<String, String> TOTALS =
      ImmutableMap.<String, String>builder()
          .put("aggregator_failovers", "Aggregators that this peer replaced, as a root.")
          .put("answers_rejected", "Answers from a root that failed this peer's checks.")
          .put("backups", "Speculative attempts that this peer started, as a root.")
          .put(
              "broken_invariants",
              "Queries that this peer failed because it found a bug in itself.")
          .put("bytes_received", "Bytes received from other peers.")
          .put("bytes_sent", "Bytes sent to other peers.")
          .put("cells_collected", "Cells that this peer collected, as an aggregator.")
          .put("connections_made", "Connections that were established with other peers.")
          .put("contribution_bytes", "The size of this site's contributions.")
          .put(
              "contributions_as_deltas",
              "Contributions that waited for the link, and left as deltas.")
          .put(
              "roles_declined", "Roles given up so that no cell pools too many rows for one asker.")
          .put("contributions", "Contributions that this site computed.")
          .put("failed_callbacks", "Exceptions that escaped a callback on the event loop.")
          .put("frames_dropped", "Frames that could not be sent to other peers.")
          .put("frames_received", "Frames received from other peers.")
          .put("frames_sent", "Frames sent to other peers.")
          .put(
              "groups_split", "Groups that this peer divided among several aggregators, as a root.")
          .put("liars_dismissed", "Peers that this peer dismissed for their reports, as a root.")
          .put("partitions_reduced", "Partitions that this peer ran, as a reducer.")
          .put("process_cpu_ms", "The processor time of this process.")
          .put("process_garbage_collection_ms", "The time spent collecting garbage.")
          .put("queries_asked", "Queries that this peer signed and sent to a root.")
          .put("queries_rooted", "Queries that this peer led, as their root.")
          .put("queries_turned_away", "Queries that this peer rejected because of overload.")
          .put("reducer_failovers", "Reducers that this peer replaced, as a root.")
          .put("rehashed_rows_in", "Rows that this peer received, as a reducer.")
          .put("root_failovers", "Roots that this peer replaced, as the asking peer.")
          .put("round_partitions", "The partitions of all rounds that this peer started.")
          .put("rounds", "Attempts to compute an answer that this peer started, as a root.")
          .put("seals", "Seals that this peer made, as an aggregator.")
          .put("spilled_bytes", "Other sites' rows that this peer has written to temporary files.")
          .put("steps_checked", "Other members' steps that this peer has done again, as a checker.")
          .put(
              "steps_compared",
              "Checked steps that gave other bytes here, so their rows were compared.")
          .put("steps_disputed", "Checked steps that this peer did not confirm.")
          .put("unnoted_batches", "Batches that were acknowledged before a quorum had noted them.")
          .buildOrThrow();

  private CounterMetrics() {}

  static Stream<MetricSnapshot> of(Map<String, Long> counters) {
    return counters.entrySet().stream().map(entry -> metric(entry.getKey(), entry.getValue()));
  }

  private static MetricSnapshot metric(String counter, long count) {
    String name = "muster_" + counter.replaceFirst("_ms$", "_seconds");
    double value = counter.endsWith("_ms") ? count / 1e3 : (double) count;
    String words = counter.replace('_', ' ');
    if (GAUGES.containsKey(counter) || counter.endsWith("_held")) {
      return GaugeSnapshot.builder()
          .name(name)
          .help(GAUGES.getOrDefault(counter, "Soft state: the " + words + " at present."))
          .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
          .build();
    }
    return CounterSnapshot.builder()
        .name(name)
        .help(TOTALS.getOrDefault(counter, "The " + words + " since the peer started."))
        .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
        .build();
  }
}
