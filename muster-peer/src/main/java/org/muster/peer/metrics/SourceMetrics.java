package org.muster.peer.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;
import org.muster.ingest.sources.Exporters.Report;
import org.muster.ingest.sources.SourceStatus;

/** The labels of the log sources, and the metrics of their exporters. */
final class SourceMetrics {
  private final List<SourceStatus> sources;

  SourceMetrics(List<SourceStatus> sources, PrometheusRegistry registry) {
    this.sources = sources;
    count(registry, "records", "Records that an exporter has sent.", Report::records);
    count(
        registry,
        "lost_datagrams",
        "Datagrams of NetFlow v9 or sFlow that never came.",
        Report::lostDatagrams);
    count(
        registry,
        "lost_records",
        "Records of NetFlow v5 or IPFIX that never came.",
        Report::lostRecords);
    gauge(
        registry,
        "last_record_age_seconds",
        "The time since an exporter's last record.",
        exporter -> (double) exporter.sinceLastRecord().toSeconds());
    gauge(
        registry,
        "silent",
        "1 if an exporter has paused for much longer than usual.",
        exporter -> exporter.silent() ? 1 : 0);
  }

  /** A source's name holds a path or an address, so its label is its format and its position. */
  void forEachSource(BiConsumer<String, SourceStatus> action) {
    int position = 0;
    for (SourceStatus source : sources) {
      action.accept(source.name().replaceFirst("(?s) .*", "") + "-" + ++position, source);
    }
  }

  private void count(
      PrometheusRegistry registry, String name, String help, ToDoubleFunction<Report> value) {
    CounterWithCallback.builder()
        .name("muster_exporter_" + name)
        .help(help)
        .labelNames("source", "exporter")
        .callback(samples -> report(value, samples))
        .register(registry);
  }

  private void gauge(
      PrometheusRegistry registry, String name, String help, ToDoubleFunction<Report> value) {
    GaugeWithCallback.builder()
        .name("muster_exporter_" + name)
        .help(help)
        .labelNames("source", "exporter")
        .callback(samples -> report(value, samples::call))
        .register(registry);
  }

  private void report(ToDoubleFunction<Report> value, CounterWithCallback.Callback samples) {
    forEachSource(
        (label, source) -> {
          for (Report exporter : source.exporters().reports()) {
            samples.call(value.applyAsDouble(exporter), label, Integer.toString(exporter.number()));
          }
        });
  }
}
