package org.muster.peer.health;

import static org.muster.peer.api.Replies.JSON;
import static org.muster.peer.api.Replies.whenDone;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.muster.peer.api.Routes;
import org.muster.peer.api.SiteView;
import org.muster.peer.http.Exchange;
import org.muster.protocol.answers.AnswerUsage;

/** {@code /v1/health} for people, {@code /healthz} for probes, {@code /metrics} for Prometheus. */
public final class HealthCalls {
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private HealthCalls() {}

  public static void addTo(Routes routes, HealthMonitor monitor, SiteView site) {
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
                monitor.report().thenCombine(site.counters(), HealthCalls::metrics),
                text -> exchange.reply(200, PROMETHEUS_TEXT, ByteString.copyFromUtf8(text))));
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
            .put("ready", report.standing().ready())
            .put("members", report.standing().members())
            .put("links", report.network().clocksAheadMillis().size())
            .put("clock_ahead_ms", report.clockAhead().toMillis())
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
    ArrayNode problems = reply.putArray("problems");
    for (Problem problem : report.problems()) {
      problems.addObject().put("code", problem.kind().code()).put("message", problem.message());
    }
    return reply;
  }

  private static String metrics(HealthReport report, Map<String, Long> counters) {
    StringBuilder text = new StringBuilder();
    gauge(
        text,
        "ready",
        "1 once the peer has joined and caught up.",
        report.standing().ready() ? 1 : 0);
    gauge(text, "members", "Sites in the roster.", report.standing().members());
    gauge(text, "clock_ahead_seconds", "Against linked sites.", report.clockAhead().toSeconds());
    gauge(text, "disk_free_bytes", "Beside the state folder.", report.storage().freeBytes());
    report
        .storage()
        .newestRecordAge()
        .ifPresent(
            age -> gauge(text, "newest_record_age_seconds", "Of the logs.", age.toSeconds()));
    AnswerUsage answers = report.answers();
    gauge(text, "answer_bytes", "What stored answers take on this disk.", answers.bytes());
    gauge(text, "answer_room_bytes", "How much more they may take.", answers.roomBytes());
    gauge(text, "answer_quota_used_bytes", "By this site's questions.", answers.quotaUsedBytes());
    gauge(text, "answer_quota_bytes", "The most that they may store a day.", answers.quotaBytes());
    describe(text, "problem", "1 while `muster status` reports it.");
    List<Problem.Kind> present = report.problems().stream().map(Problem::kind).toList();
    for (Problem.Kind kind : Problem.Kind.values()) {
      text.append(
          "muster_problem{code=\""
              + kind.code()
              + "\"} "
              + (present.contains(kind) ? 1 : 0)
              + "\n");
    }
    // Some are totals and some are levels, and they do not say which, so they go untyped.
    counters.forEach((name, value) -> sample(text, name.replaceAll("\\W", "_"), value));
    return text.toString();
  }

  private static void gauge(StringBuilder text, String name, String help, long value) {
    describe(text, name, help);
    sample(text, name, value);
  }

  private static void describe(StringBuilder text, String name, String help) {
    text.append("# HELP muster_%s %s\n# TYPE muster_%s gauge\n".formatted(name, help, name));
  }

  private static void sample(StringBuilder text, String name, long value) {
    text.append("muster_").append(name).append(' ').append(value).append('\n');
  }
}
