package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.Period;
import org.muster.store.Receipt;
import org.muster.store.RequestKey;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;

/** A shipper restarts, and sends some of its records again in another batch. */
class ShipmentTest {
  private static final String PACKET =
      "kernel: DROP IN=eth0 OUT= MAC=00:11:22:33:44:55 SRC=192.0.2.1 DST=192.0.2.2 PROTO=TCP SPT=9 DPT=%d SYN";

  private final Instant now = Instant.now();
  private final Instant yesterday = now.minus(1, DAYS).truncatedTo(MINUTES).plusSeconds(1);
  @AutoClose private final SiteStore store;

  ShipmentTest(@TempDir Path folder) throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @Test
  void badLinesAreCountedInAGapOnceThoughTheirBatchIsRetried() throws Exception {
    String good = yesterday.plusMillis(5) + " fw " + PACKET.formatted(1);
    String bad = good.replace("SRC=", "SRC=x");
    for (String body :
        List.of(bad, bad + "\n" + good + "\n" + bad, bad + "\n" + good + "\n" + bad)) {
      ship(body, LogFormat.NETFILTER, null, at(now));
    }
    try (Snapshot snapshot = store.pin()) {
      assertThat(snapshot.covered(() -> Map.of(Table.FIREWALL, Period.ALWAYS)).getGapsList())
          .singleElement()
          .matches(gap -> gap.getRecords() == 3);
    }
  }

  @Test
  void aRepeatIsKnownInAnotherZone() throws IOException {
    String line = LocalDateTime.ofInstant(yesterday, UTC) + " fw " + PACKET;
    LineOptions tokyo = new LineOptions(Clock.fixed(now, ZoneId.of("Asia/Tokyo")), null);
    holdsTheRepeat(line, LogFormat.NETFILTER, null, at(now), tokyo);
  }

  @Test
  void aRepeatIsKnownUnderAnotherMap() throws IOException {
    String object =
        "{\"start\":%d,\"end\":%d,\"src_ip\":\"::1\",\"dst_ip\":\"::2\",\"proto\":6,\"action\":\"drop\",\"dst_port\":%%d}"
            .formatted(yesterday.toEpochMilli(), now.toEpochMilli());
    holdsTheRepeat(
        object,
        LogFormat.JSONL,
        null,
        at(now).withColumns(ColumnMapping.of(Map.of("ts", "start"))),
        at(now).withColumns(ColumnMapping.of(Map.of("ts", "end"))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"timestamp\":\"2026-03-01T10:00:00.123456Z\"",
        "\"date\":1772359200.123456",
        "\"offset\":7"
      })
  void aWrappedLineWithoutATimeIsKnownADayLater(String member) throws IOException {
    String object = "{\"log\":\"" + PACKET + "\"," + member + "}";
    holdsTheRepeat(object, LogFormat.NETFILTER, "log", at(yesterday), at(now));
  }

  @Test
  void eachRepeatIsFoundAmongThousandsOfOneSecond() throws IOException {
    String line = yesterday + " fw " + PACKET + "\n";
    List<String> lines = IntStream.range(0, 12_000).mapToObj(line::formatted).toList();
    ship(String.join("", lines.subList(0, 10_000)), LogFormat.NETFILTER, null, at(now));
    Receipt again =
        ship(String.join("", lines.subList(3_000, 12_000)), LogFormat.NETFILTER, null, at(now));
    assertThat(again.rows()).isEqualTo(2_000);
    assertThat(again.heldRecords()).isEqualTo(7_000);
  }

  private void holdsTheRepeat(
      String record, LogFormat format, @Nullable String field, LineOptions first, LineOptions later)
      throws IOException {
    ship(record.formatted(1) + "\n" + record.formatted(2), format, field, first);
    Receipt again = ship(record.formatted(2) + "\n" + record.formatted(3), format, field, later);
    assertThat(again.rows()).isEqualTo(1);
    assertThat(again.heldRecords()).isEqualTo(1);
  }

  private Receipt ship(String body, LogFormat format, @Nullable String field, LineOptions options)
      throws IOException {
    return new Shipment(body.getBytes(UTF_8), "a", format, options, field, new SourceStatus("a"))
        .store(store, new RequestKey(body, null), false)
        .receipt();
  }

  private static LineOptions at(Instant arrival) {
    return new LineOptions(Clock.fixed(arrival, UTC), null);
  }
}
