package org.muster.ingest.lines;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Timestamps;
import org.muster.ingest.Protocols;

/** Suricata's EVE JSON. Only flow events count: alerts and netflow events repeat their counters. */
public final class SuricataParser extends LineParser {
  @Override
  void parse(String line, ParsedRecord parsed) {
    if (Fields.skipsBrackets(line, parsed)) {
      return;
    }
    JsonNode object = Fields.jsonObject(line);
    Fields event = Fields.of(object);
    if (!event.text("event_type").equals("flow")) {
      parsed.skipped();
      return;
    }
    Fields flow = Fields.of(object.path("flow"));
    Fields tcp = Fields.of(object.path("tcp"));
    int protocol = Protocols.number(event.text("proto"));
    long start = Timestamps.parse(flow.text("start"));
    String end = flow.find("end");
    Flow out =
        new Flow(
            start,
            end == null ? null : Flow.duration(Timestamps.parse(end) - start),
            event.address("src_ip"),
            event.address("dest_ip"),
            event.port("src_port", protocol),
            event.port("dest_port", protocol),
            protocol,
            flow.number("pkts_toserver"),
            flow.number("bytes_toserver"),
            flags(tcp.find("tcp_flags_ts")),
            null,
            false,
            null);
    out.withReply(
            flow.numberOrZero("pkts_toclient"),
            flow.numberOrZero("bytes_toclient"),
            flags(tcp.find("tcp_flags_tc")))
        .forEach(parsed::row);
  }

  private static @Nullable Integer flags(@Nullable String hexadecimal) {
    return hexadecimal == null ? null : Integer.valueOf(hexadecimal, 16);
  }
}
