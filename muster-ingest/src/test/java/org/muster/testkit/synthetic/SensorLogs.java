package org.muster.testkit.synthetic;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Direction;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.engine.SiteProfile;
import org.muster.ingest.Findings;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineParser;
import org.muster.sql.reference.SampleLogs;

/** The same two-way traffic, as different kinds of sensor would have logged it. */
enum SensorLogs {
  /** Written as conn.log, and read by the real parser. */
  ZEEK,
  /** Each direction is a record of its own, which does not say who began. */
  NETFLOW;

  private static final List<String> KINDS = List.of("university", "hospital", "isp");

  /** All that a site of this design logged before the origin. */
  static Batch history(LogDesign design, Table table) {
    return new Batch(table, -design.historyMinutes() * 60_000L / Batch.SLICE_MILLIS, 0);
  }

  SampleLogs.Site site(LogDesign design, int number) {
    SiteLogs logs = design.site(number);
    List<Flow> flows = new ArrayList<>();
    logs.scan(history(design, Table.FLOWS), row -> flows.add(Feeder.flow(row)));
    List<Row> firewall = new ArrayList<>();
    logs.scan(history(design, Table.FIREWALL), row -> firewall.add(Feeder.firewallEvent(row)));
    return new SampleLogs.Site(
        new SiteProfile(
            "site-%04d".formatted(number),
            KINDS.get(number % KINDS.size()),
            number % 2 == 0 ? "eu" : "na"),
        ImmutableMap.of(
            Table.FLOWS,
                csv(
                    Table.FLOWS,
                    this == ZEEK ? throughZeek(flows) : flows,
                    this == NETFLOW ? "reply" : ""),
            Table.FIREWALL, csv(Table.FIREWALL, firewall, ""),
            Table.BLOCKLIST,
                csv(Table.BLOCKLIST, logs.blocklist().stream().map(Feeder::blocked).toList(), "")));
  }

  private static List<Row> throughZeek(List<Flow> flows) {
    Findings found = new Findings();
    LineParser parser = LogFormat.ZEEK.newParser("conn.log", Findings.OPTIONS);
    for (int row = 0; row < flows.size(); row++) {
      Flow request = flows.get(row);
      boolean answered = row + 1 < flows.size() && Objects.equals(flows.get(row + 1).reply(), true);
      parser.accept(
          connection(request, answered ? flows.get(++row) : null), () -> "conn.log", found);
    }
    return found.rows;
  }

  private static String connection(Flow request, @Nullable Flow reply) {
    Direction direction = request.direction();
    ObjectNode record =
        JsonNodeFactory.instance
            .objectNode()
            .put("ts", Instant.ofEpochMilli(request.timeMillis()).toString())
            .put("id.orig_h", request.source().toString())
            .put("id.resp_h", request.destination().toString())
            .put("id.orig_p", request.sourcePort())
            .put("id.resp_p", request.destinationPort())
            .put("ip_proto", request.protocol())
            .put("local_orig", direction != Direction.INBOUND)
            .put("local_resp", direction != Direction.OUTBOUND)
            .put("orig_pkts", request.packets())
            .put("orig_ip_bytes", request.bytes());
    if (reply == null) {
      return record.put("history", "S").toString();
    }
    String history =
        switch (Objects.requireNonNullElse(reply.tcpFlags(), 0)) {
          case 0 -> "Dd";
          case 18 -> "Sh";
          case 20 -> "Sr";
          default -> "ShADadFf";
        };
    return record
        .put("history", history)
        .put("resp_pkts", reply.packets())
        .put("resp_ip_bytes", reply.bytes())
        .toString();
  }

  private static String csv(Table table, List<? extends Row> rows, String leftOut) {
    List<String> header = RowText.header(table);
    int skipped = header.indexOf(leftOut);
    StringBuilder text = new StringBuilder(line(header, skipped));
    rows.forEach(row -> text.append(line(RowText.format(row), skipped)));
    return text.toString();
  }

  private static String line(List<String> fields, int skipped) {
    return IntStream.range(0, fields.size())
        .filter(index -> index != skipped)
        .mapToObj(fields::get)
        .collect(joining(",", "", "\n"));
  }
}
