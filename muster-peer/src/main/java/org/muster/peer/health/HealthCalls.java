package org.muster.peer.health;

import static org.muster.peer.api.Replies.JSON;
import static org.muster.peer.api.Replies.whenDone;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.Stream;
import org.muster.core.memory.MemoryShare;
import org.muster.core.memory.PeerMemory;
import org.muster.peer.api.Routes;
import org.muster.peer.api.SiteView;
import org.muster.peer.http.Exchange;
import org.muster.peer.metrics.PeerMetrics;

/**
 * Serves {@code /v1/health} for people, {@code /healthz} for probes, and {@code /metrics} for
 * Prometheus.
 */
public final class HealthCalls {
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

  private HealthCalls() {}

  public static void addTo(
      Routes routes, HealthMonitor monitor, SiteView site, PeerMetrics metrics) {
    routes.add(
        "GET /v1/health",
        call ->
            whenDone(
                call.exchange(),
                monitor.report().thenApply(HealthCalls::json),
                call.exchange()::reply));
    routes.addOpen(
        "/healthz",
        exchange -> whenDone(exchange, site.status(), status -> probe(exchange, status)));
    routes.addOpen(
        "/metrics",
        exchange ->
            whenDone(
                exchange,
                monitor
                    .report()
                    .thenCombineAsync(
                        site.counters(),
                        (report, counters) -> exposition(report, metrics.collect(counters)),
                        exchange.thread()),
                text -> exchange.reply(200, PrometheusTextFormatWriter.CONTENT_TYPE, text)));
  }

  private static void probe(Exchange exchange, SiteView.Status status) {
    exchange.reply(
        status.ready() ? 200 : 503,
        PLAIN_TEXT,
        ByteString.copyFromUtf8(status.ready() ? "ready\n" : "not ready\n"));
  }

  private static JsonNode json(HealthReport report) {
    ObjectNode reply =
        JSON.createObjectNode()
            .put("site", report.site())
            .put("ready", report.ready())
            .put("members", report.standing().members())
            .put("links", report.network().clocksAheadMillis().size())
            .put("outbound_only", report.network().outboundOnly())
            .put("clock_ahead_ms", report.clockAhead().toMillis())
            .put("unnoted_batches", report.standing().unnotedBatches())
            .put("disk_free_bytes", report.storage().freeBytes());
    report
        .storage()
        .newestRecordAge()
        .ifPresent(age -> reply.put("newest_record_age_ms", age.toMillis()));
    reply
        .putObject("answers")
        .put("copies", report.answers().copies())
        .put("bytes", report.answers().bytes())
        .put("room_bytes", report.answers().roomBytes())
        .put("quota_used_bytes", report.answers().quotaUsedBytes())
        .put("quota_bytes", report.answers().quotaBytes());
    reply.set("memory", json(PeerMemory.OF_THIS_PROCESS.describe()));
    ArrayNode problems = reply.putArray("problems");
    for (Problem problem : report.problems()) {
      problems.addObject().put("code", problem.kind().code()).put("message", problem.message());
    }
    return reply;
  }

  private static JsonNode json(MemoryShare share) {
    ObjectNode node = JSON.createObjectNode().put("name", share.name()).put("bytes", share.bytes());
    share.heldBytes().ifPresent(held -> node.put("held_bytes", held));
    share.parts().forEach(part -> node.withArrayProperty("parts").add(json(part)));
    return node;
  }

  private static ByteString exposition(HealthReport report, Stream<MetricSnapshot> others) {
    ByteString.Output text = ByteString.newOutput();
    try {
      PrometheusTextFormatWriter.create()
          .write(
              text, new MetricSnapshots(Stream.concat(HealthMetrics.of(report), others).toList()));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return text.toByteString();
  }
}
