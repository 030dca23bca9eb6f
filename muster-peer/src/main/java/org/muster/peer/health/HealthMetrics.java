package org.muster.peer.health;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.muster.protocol.answers.AnswerUsage;

/** Turns a health report into Prometheus gauges. */
final class HealthMetrics {
  private HealthMetrics() {}

  static Stream<MetricSnapshot> of(HealthReport report) {
    AnswerUsage answers = report.answers();
    return Stream.concat(
        Stream.of(
            problems(report),
            gauge("ready", "1 once the peer has joined and caught up.", report.ready() ? 1 : 0),
            gauge("members", "Sites in the roster.", report.standing().members()),
            gauge(
                "clock_ahead_seconds",
                "How far this clock is ahead of the median of the linked sites.",
                report.clockAhead().toSeconds()),
            gauge(
                "disk_free_bytes",
                "Free space on the state folder's disk.",
                report.storage().freeBytes()),
            gauge(
                "answer_bytes",
                "The space that stored answers take on this disk.",
                answers.bytes()),
            gauge(
                "answer_room_bytes",
                "The space that is left for stored answers.",
                answers.roomBytes()),
            gauge(
                "answer_quota_used_bytes",
                "The part of the daily quota that this site's answers have used.",
                answers.quotaUsedBytes()),
            gauge(
                "answer_quota_bytes",
                "This site's daily quota of stored answers.",
                answers.quotaBytes())),
        report.storage().newestRecordAge().stream()
            .map(Duration::toSeconds)
            .map(
                age ->
                    gauge("newest_record_age_seconds", "The age of the newest log record.", age)));
  }

  private static MetricSnapshot problems(HealthReport report) {
    List<Problem.Kind> present = report.problems().stream().map(Problem::kind).toList();
    GaugeSnapshot.Builder gauge =
        GaugeSnapshot.builder()
            .name("muster_problem")
            .help("1 while `muster status` reports the problem with this code.");
    for (Problem.Kind kind : Problem.Kind.values()) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(Labels.of("code", kind.code()))
              .value(present.contains(kind) ? 1 : 0)
              .build());
    }
    return gauge.build();
  }

  private static MetricSnapshot gauge(String name, String help, long value) {
    return GaugeSnapshot.builder()
        .name("muster_" + name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().value((double) value).build())
        .build();
  }
}
