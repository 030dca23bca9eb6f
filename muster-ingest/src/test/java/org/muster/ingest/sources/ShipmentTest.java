package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Statement;
import java.time.Clock;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.SenderMemory;
import org.muster.ingest.progress.FileRecord;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.RequestKey;
import org.muster.store.batches.Withdrawal;
import org.muster.store.ledger.Receipt;
import org.muster.store.segments.Period;

/** A shipper restarts, and sends some of its records again in another batch. */
class ShipmentTest {
  private static final String PACKET =
      "kernel: DROP IN=eth0 OUT= MAC=00:11:22:33:44:55 SRC=192.0.2.1 DST=192.0.2.2 PROTO=TCP SPT=9 DPT=%d SYN";

  private final Instant now = Instant.now();
  private final Instant yesterday = now.minus(1, DAYS).truncatedTo(MINUTES).plusSeconds(1);
  private final SenderMemory memory = new SenderMemory();
  private final SourceStatus status = new SourceStatus("a");
  @AutoClose private final SiteStore store;

  ShipmentTest(@TempDir Path folder) throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @Test
  void aRepeatIsHeldUnderAnotherToken() throws IOException {
    String line = yesterday + " fw " + PACKET.formatted(1);
    ship(line, LogFormat.NETFILTER, null, at(now));
    Shipper renewed = new Shipper("b", LogFormat.NETFILTER, status, memory);
    Receipt again =
        new Shipment(line.getBytes(UTF_8), renewed, "a", at(now), null)
            .store(store, new RequestKey("b", null), false)
            .receipt();
    assertThat(again.heldRecords()).isOne();
  }

  @Test
  void aRepeatIsKnownByItsMembersInAnyOrder() throws IOException {
    String rest = "\"ts\":\"%s\",\"proto\":6,\"bytes\":60".formatted(yesterday);
    String ends = "\"src_ip\":\"::%d\",\"dst_ip\":\"::%d\"";
    ship("{" + rest + "," + ends.formatted(1, 2) + "}", LogFormat.JSONL, null, at(now));
    String again = "{ " + ends + ", " + rest + "}\n";
    Receipt receipt =
        ship(again.formatted(1, 2) + again.formatted(2, 1), LogFormat.JSONL, null, at(now));
    assertThat(receipt.heldRecords()).isOne();
    assertThat(receipt.rows()).isOne();
  }

  @Test
  void aFloodIsStoredInPartsThatAreNoRepeatsOfEachOtherAndOnceThoughItIsRetried() throws Exception {
    String repeated =
        PACKET.replace("kernel: ", "kernel: message repeated 90000 times: [ ") + "]\n";
    String line = yesterday + " fw " + repeated.formatted(1);
    String body = line.repeat(3) + yesterday.plusSeconds(1) + " fw " + PACKET.formatted(2);
    for (int attempt = 0; attempt < 2; attempt++) {
      Receipt receipt = ship(body, LogFormat.NETFILTER, null, at(now));
      assertThat(receipt.rows()).isEqualTo(270_001);
      assertThat(store.head().heldRecords()).isZero();
      assertThat(store.head().sequence()).isEqualTo(3);
    }
  }

  @Test
  void itsPartsAreTheSameWhetherOrNotAFirstHitIsRemembered() throws Exception {
    String hits = " fw : %ASA-4-106100: access-list in denied tcp a/::1(9) -> b/::2(443) hit-cnt ";
    ship(yesterday + hits + "1 first hit", LogFormat.ASA, null, at(now));
    long before = store.head().sequence();
    String body =
        (yesterday.plusSeconds(300) + hits + "50001 300-second interval\n")
            + (yesterday.plusSeconds(600) + hits + "50000 300-second interval\n");

    assertThat(ship(body, LogFormat.ASA, null, at(now)).rows()).isEqualTo(100_000);
    assertThat(store.head().sequence() - before).as("parts").isEqualTo(2);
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
          .filteredOn(gap -> gap.getCause().equals("malformed"))
          .singleElement()
          .matches(gap -> gap.getRecords() == 3);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      NETFILTER |     | %tFT%<tTZ fw kernel: [x] IN= OUT= SRC=::1 DST=::2 PROTO=1
      NETFILTER |     | <4>%tb %<te %<tT fw kernel: [x] IN= OUT= SRC=::1 DST=::2 PROTO=1
      NETFILTER | log | {"date":4000000000,"log":"%tF %<tT fw kernel: DROP IN= OUT= SRC=x"}
      NETFILTER | log | {"date":%ts.5,"log":"kernel: DROP IN= OUT= SRC=x"}
      NETFILTER | log | {"message":"%tFT%<tTZ fw kernel: DROP IN= OUT= SRC=x"}
      PROXMOX   |     | 100 6 tap100i0-IN %td/%<tb/%<tY:%<tT +0000 DROP: IN= OUT= SRC=x
      FORTIGATE |     | date=%tF time=%<tT logid="0000000013" type="traffic" action="deny" srcip=x
      FORTIGATE |     | date=2099-01-01 time=00:00:00 eventtime=%ts logid="0000000013" type="traffic" srcip=x
      SURICATA  |     | {"timestamp":"2099-01-01T00:00:00Z","event_type":"flow","flow":{"start":"%tFT%<tT+0000"}}
      JSONL     |     | {"bytes":1600000000,"ts":%tQ,"src_ip":"x"}
      """)
  void theGapOfABacklogsBadRecordReachesItsTime(
      LogFormat format, @Nullable String field, String record) throws Exception {
    ship(String.format(Locale.US, record, yesterday.atZone(UTC)), format, field, at(now));
    assertThat(hasGapAt(yesterday)).isTrue();
    assertThat(hasGapAt(yesterday.minus(90, MINUTES))).isFalse();
  }

  private boolean hasGapAt(Instant time) throws Exception {
    Period instant = new Period(1_000 * time.toEpochMilli(), 1_000 * time.toEpochMilli() + 1);
    try (Snapshot snapshot = store.pin()) {
      return snapshot.covered(() -> Map.of(Table.FIREWALL, instant)).getGapsCount() > 0;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",\"offset\":%1$d"})
  void aLineThatWasKnownOnlyWithItsStampBeforeTheUpgradeIsHeld(String offset) throws Exception {
    String object = "{\"log\":\"" + yesterday + " fw " + PACKET + "\",\"date\":%d" + offset + "}\n";
    ship(object.formatted(1, 100), LogFormat.NETFILTER, "log", at(now));
    try (Snapshot snapshot = SampleRows.pinInDatabase(store);
        Statement statement = snapshot.connection().createStatement()) {
      statement.execute(
          "UPDATE shipped_hashes SET hashes = '12345678', sender = "
              + FileRecord.hash("shipper [a, netfilter, a]"));
      statement.execute(
          "UPDATE owner SET former_batch = (SELECT max(sequence) FROM ledger), former_until = epoch_ms(now())");
    }

    String again = object.formatted(1, 200) + object.formatted(2, 200);
    Receipt receipt = ship(again, LogFormat.NETFILTER, "log", at(now));
    assertThat(receipt.rows()).isOne();
    assertThat(receipt.heldRecords()).isOne();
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

  @ParameterizedTest
  @ValueSource(strings = {"%s fw |", "%s fw |,\"offset\":7", "|,\"log\":{\"offset\":7}"})
  void aLineThatIsStampedAnewIsHeld(String form) throws IOException {
    String record =
        "{\"timestamp\":\"%s\",\"message\":\""
            + form.formatted(yesterday).replace("|", PACKET.formatted(1) + '"')
            + "}";
    ship(record.formatted(yesterday), LogFormat.NETFILTER, "message", at(now));
    Receipt again = ship(record.formatted(now), LogFormat.NETFILTER, "message", at(now));
    assertThat(again.rows()).isZero();
    assertThat(again.heldRecords()).isEqualTo(1);
  }

  @Test
  void aJsonRecordThatIsStampedAnewIsHeld() throws IOException {
    String record = flow("\"date\":%d");
    ship(record.formatted(yesterday.getEpochSecond()), LogFormat.JSONL, null, at(now));
    assertThat(
            ship(record.formatted(now.getEpochSecond()), LogFormat.JSONL, null, at(now))
                .heldRecords())
        .isEqualTo(1);
  }

  @Test
  void anEqualLineAtAnotherOffsetIsStored() throws IOException {
    String record = "{\"offset\":%d,\"log\":\"" + yesterday + " fw " + PACKET.formatted(1) + "\"}";
    ship(record.formatted(0), LogFormat.NETFILTER, "log", at(now));
    assertThat(ship(record.formatted(140), LogFormat.NETFILTER, "log", at(now)).rows())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"offset\":7",
        "\"date\":1772359200.000456",
        "\"timestamp\":\"2026-03-01T10:00:00.123456Z\"",
        "\"received\":\"004711\""
      })
  void theRetryOfOneWrappedLineGetsTheFirstReply(String member) throws IOException {
    String record = "{\"log\":\"%s fw %s\",%s}".formatted(yesterday, PACKET.formatted(1), member);
    Receipt first = ship(record, LogFormat.NETFILTER, "log", at(now));
    assertThat(ship(record, LogFormat.NETFILTER, "log", at(now))).isEqualTo(first);
    assertThat(store.head().heldRecords()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"date\":\"2026-03-01T10:00:00.000000Z\"",
        "\"date\":1772359200.1229999",
        "\"date\":\"01.03.2026 10:00:00\"",
        "\"received\":1772359200",
        "\"received\":\"000000\""
      })
  void aCoarseStampDoesNotMakeAnEqualLineARetry(String member) throws IOException {
    String record = "{\"log\":\"%s fw %s\",%s}".formatted(yesterday, PACKET.formatted(1), member);
    ship(record, LogFormat.NETFILTER, "log", at(now));
    ship(record, LogFormat.NETFILTER, "log", at(now));
    assertThat(store.head().heldRecords()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 0})
  void oneBareLineThatComesAgainIsHeldAndGetsTheFirstReply(int millis) throws Exception {
    String line = yesterday.plusMillis(millis) + " fw " + PACKET.formatted(1);
    Receipt first = ship(line, LogFormat.NETFILTER, null, at(now));
    assertThat(ship(line, LogFormat.NETFILTER, null, at(now))).isEqualTo(first);
    assertThat(SampleRows.count(store, Table.FIREWALL)).isOne();
    assertThat(store.head().heldRecords()).isOne();
  }

  @Test
  void twoEqualBareLinesOfOneMillisecondAreBothKept() throws Exception {
    String line = yesterday.plusMillis(250) + " fw " + PACKET.formatted(1);
    ship(line, LogFormat.NETFILTER, null, at(now));
    ship(line, LogFormat.NETFILTER, null, at(now));
    assertThat(SampleRows.count(store, Table.FIREWALL) + store.head().heldRecords()).isEqualTo(2);
  }

  @Test
  void anEqualBatchOfOneMillisecondIsHeld() throws IOException {
    String batch = (yesterday.plusMillis(250) + " fw " + PACKET.formatted(1) + "\n").repeat(3);
    ship(batch, LogFormat.NETFILTER, null, at(now));
    ship(batch, LogFormat.NETFILTER, null, at(now));
    assertThat(store.head().heldRecords()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"Büro\"", "NaN", "\"a\tb\"", "\"\\x\"", "007"})
  void aFaultInAnArrayCostsAtMostItsRecord(String value) throws IOException {
    String body =
        "[%s,%s,\"text\",%s]".formatted(flow("\"n\":1"), flow("\"n\":" + value), flow("\"n\":3"));
    Shipment shipment = parse(body.getBytes(ISO_8859_1), LogFormat.JSONL, null, at(now));
    long rows = shipment.store(store, new RequestKey(body, null), false).receipt().rows();
    assertThat(rows).isGreaterThanOrEqualTo(2);
    assertThat(rows + shipment.malformed()).isEqualTo(4);
  }

  @Test
  void aRecordWithoutItsMappedActionIsNoFlowUnlessTheMapSaysSo() throws IOException {
    String denial = flow("\"verdict\":\"deny\"");
    Shipment misspelt = parse(denial.getBytes(UTF_8), LogFormat.JSONL, null, withAction("verdcit"));
    assertThat(misspelt.problems())
        .singleElement()
        .asString()
        .contains("action=verdcit", "no_verdict");
    assertThat(ship(flow("\"n\":1"), LogFormat.JSONL, null, withAction("verdict|:")).rows())
        .isEqualTo(1);
    assertThat(ship(flow("\"verdict\":null"), LogFormat.JSONL, null, withAction("verdict")).rows())
        .isEqualTo(1);
  }

  @Test
  void onlyTheVerySameMapReleasesRecordsThatAwaitAField() throws Exception {
    LineOptions rare = mapping(Map.of("dst_port", "to"));
    Receipt first = ship(flow("\"n\":1"), LogFormat.JSONL, null, rare);
    assertThat(List.of(first.rows(), first.heldRecords())).containsExactly(0L, 1L);

    ship(flow("\"n\":2"), LogFormat.JSONL, null, at(now));
    ship(flow("\"n\":3"), LogFormat.JSONL, null, mapping(Map.of("dst_port", "n")));
    assertThat(store.head().heldRecords()).isOne();

    ship(flow("\"to\":4"), LogFormat.JSONL, null, rare);
    hasOnlyPorts("0", "0", "3", "4");
  }

  @Test
  void recordsUnderAMisspeltMapCanBeDroppedAndShippedAgain() throws Exception {
    String record = flow("\"dport\":22");
    ship(record, LogFormat.JSONL, null, mapping(Map.of("dst_port", "dprot")));
    store.settleHeld(new HeldSelection(null, HoldCause.UNMATCHED_MAPPING), false);
    ship(record + "\n", LogFormat.JSONL, null, mapping(Map.of("dst_port", "dport")));
    store.settleHeld(new HeldSelection(null, HoldCause.REPEATED_RECORDS), true);
    hasOnlyPorts("22");
  }

  @Test
  void theNumberInAReplyWithdrawsAllThatItsBatchGaveAndNothingElse() throws Exception {
    ship(flow("\"dst_port\":1"), LogFormat.JSONL, null, at(now));
    String mixed = String.join("\n", flow("\"dst_port\":2"), "{bad", flow("\"action\":\"deny\""));
    for (String body : List.of(mixed, "{bad", "\n")) {
      Receipt shipped = ship(body, LogFormat.JSONL, null, at(now));
      Receipt withdrawn = store.withdraw(Withdrawal.ofBatches(List.of(shipped.sequence())));

      assertThat(withdrawn.withdrawnRows()).isEqualTo(shipped.rows());
      hasOnlyPorts("1");
      try (Snapshot snapshot = store.pin()) {
        assertThat(snapshot.covered(() -> Map.of(Table.FLOWS, Period.ALWAYS)).getGapsList())
            .isEmpty();
      }
    }
  }

  @Test
  void aShippedBatchsGapCanBeEndedWithoutItsRows() throws Exception {
    Receipt shipped = ship(flow("\"dst_port\":2") + "\n{bad", LogFormat.JSONL, null, at(now));
    long gap = store.batches(Long.MAX_VALUE, 1, null).getFirst().firstSequence();
    store.withdraw(Withdrawal.ofBatches(List.of(gap)));

    assertThat(gap).isLessThan(shipped.sequence());
    hasOnlyPorts("2");
  }

  private void hasOnlyPorts(String... ports) throws Exception {
    assertThat(store.head().heldRecords()).isZero();
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "coalesce(dst_port, 0)", Table.FLOWS))
          .containsExactlyInAnyOrder(ports);
    }
  }

  private LineOptions mapping(Map<String, String> fields) {
    return at(now).withColumns(ColumnMapping.of(fields));
  }

  @Test
  void aSoundShipperDoesNotHideOneWhoseRecordsGiveNoRow() throws IOException {
    ship("some other log", LogFormat.NETFILTER, null, at(now));
    Shipper sound = new Shipper("b", LogFormat.NETFILTER, status, memory);
    new Shipment(PACKET.formatted(9).getBytes(UTF_8), sound, "b", at(now), null)
        .store(store, new RequestKey("b", null), false);
    assertThat(status.trouble()).get().asString().contains("the token a ");
    ship(PACKET.formatted(1), LogFormat.NETFILTER, null, at(now));
    assertThat(status.trouble()).isEmpty();
  }

  private LineOptions withAction(String fields) {
    return at(now).withColumns(ColumnMapping.of(Map.of("action", fields)));
  }

  private String flow(String member) {
    return "{\"ts\":\"%s\",\"src_ip\":\"::1\",\"dst_ip\":\"::2\",\"proto\":6,\"bytes\":60,%s}"
        .formatted(yesterday, member);
  }

  private Shipment parse(
      byte[] body, LogFormat format, Shipment.@Nullable Members members, LineOptions options)
      throws IOException {
    return new Shipment(body, new Shipper("a", format, status, memory), "a", options, members);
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
    return parse(
            body.getBytes(UTF_8),
            format,
            field == null ? null : new Shipment.Members(field, null),
            options)
        .store(store, new RequestKey(body, () -> HashCode.fromBytes(new byte[16])), false)
        .receipt();
  }

  private static LineOptions at(Instant arrival) {
    return new LineOptions(Clock.fixed(arrival, UTC), null);
  }
}
