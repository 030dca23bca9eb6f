package org.muster.peer.api;

import static org.muster.peer.api.Replies.JSON;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collections;
import java.util.List;
import org.muster.ingest.RecordTally;
import org.muster.ingest.sources.Exporters;
import org.muster.ingest.sources.SourceStatus;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.http.HttpException;

/** The HTTP call that says what has become of each log source's records. */
public final class SourceCalls {
  private SourceCalls() {}

  /** Adds the call. Its reply quotes raw log lines, so it is not for those who only ask. */
  public static void addTo(Routes routes, List<SourceStatus> sources) {
    routes.add(
        "GET /v1/sources",
        call -> {
          if (Collections.disjoint(
              call.caller().rights(), List.of(Right.INGEST, Right.ADMINISTER))) {
            throw new HttpException(403, "forbidden", "This token has no right to ingest.");
          }
          call.exchange().reply(describe(sources));
        });
  }

  private static ObjectNode describe(List<SourceStatus> sources) {
    ObjectNode reply = JSON.createObjectNode();
    ArrayNode list = reply.putArray("sources");
    for (SourceStatus source : sources) {
      RecordTally tally = source.tally();
      ObjectNode entry =
          list.addObject()
              .put("name", source.name())
              .put("trouble", source.trouble().orElse(null))
              .put("stored", tally.stored())
              .put("skipped", tally.skipped());
      ObjectNode malformed = entry.putObject("malformed");
      tally.malformed().forEach((reason, count) -> malformed.put(reason.toString(), count));
      tally.latestProblems().forEach(entry.putArray("latest_problems")::add);
      ArrayNode exporters = entry.putArray("exporters");
      source.exporters().reports().forEach(exporter -> describe(exporter, exporters.addObject()));
    }
    return reply;
  }

  private static void describe(Exporters.Report exporter, ObjectNode entry) {
    entry
        .put("address", exporter.address())
        .put("number", exporter.number())
        .put("records", exporter.records())
        .put("records_in_last_minute", exporter.recordsInLastMinute())
        .put("seconds_since_last_record", exporter.sinceLastRecord().toSeconds())
        .put("usual_pause_seconds", exporter.usualPause().toSeconds())
        .put("silent", exporter.silent())
        .put("lost_datagrams", exporter.lostDatagrams())
        .put("lost_records", exporter.lostRecords());
    ArrayNode hosts = entry.putArray("hosts");
    for (Exporters.Report host : exporter.hosts()) {
      hosts
          .addObject()
          .put("name", host.address())
          .put("records", host.records())
          .put("seconds_since_last_record", host.sinceLastRecord().toSeconds())
          .put("usual_pause_seconds", host.usualPause().toSeconds())
          .put("silent", host.silent());
    }
  }
}
