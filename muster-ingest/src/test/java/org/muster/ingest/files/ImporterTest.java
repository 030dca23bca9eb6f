package org.muster.ingest.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.ingest.FirewallLog.held;
import static org.muster.ingest.FirewallLog.storeHeld;
import static org.muster.store.SampleRows.count;

import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.IpNetwork;
import org.muster.ingest.Findings;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.SflowDatagrams;
import org.muster.ingest.ZeekLog;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.Retention;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.LogBatch;

class ImporterTest {
  @TempDir Path folder;
  private final List<String> problems = new ArrayList<>();

  private SiteStore store;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz", "zstd"})
  void keepsTheGoodRowsOfCompressedCsv(String kind) throws Exception {
    String good = "2027-01-04T13:00:00Z,192.0.2.1,::1,6,drop,\"a,\nb\"\n";
    String csv = "ts,src_ip,dst_ip,proto,action,rule\n" + good + good.replace(",6,", ",x,") + good;
    Path file = compressed(kind, csv);

    load(LogFormat.CSV, file);

    assertThat(count(store, Table.FIREWALL)).isEqualTo(2);
    assertThat(problems).singleElement().asString().startsWith(file + ":4: proto");
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "5, 1", "48, 0"})
  void aLastLineWithoutAZoneIsJudgedByTheFilesLastChange(
      int hoursLater, int doubts, @TempDir Path own) throws Exception {
    Instant written = Instant.parse("2027-01-04T11:00:00Z");
    Path file =
        Files.writeString(
            own.resolve("log"),
            "Jan  4 11:00:00 fw kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=1 \n");
    LineOptions options =
        new LineOptions(Clock.fixed(written.plusSeconds(3_600L * hoursLater), ZoneOffset.UTC), null)
            .withSenders(new SenderSettings(SenderSettings.LateLines.IN_A_FILE, null, Map.of()));
    try (SiteStore site = SiteStore.open(own.resolve("store"), "site")) {
      List<String> advice = new ArrayList<>();
      new Importer(LogFormat.NETFILTER, new LocalSite(site), advice::add).read(file, options);
      assertThat(advice).hasSize(doubts);
      assertThat(FirewallLog.gapsAt(site, written.plusSeconds(3_600L * hoursLater)))
          .hasSize(doubts);
    }
  }

  @Test
  void aTablesSynIsKnownAgainUnderAMap(@TempDir Path own) throws Exception {
    String table =
        "ts,src_ip,dst_ip,proto,packets,bytes,tcp_flags%s\n2027-01-04T10:00:00Z,::1,::2,6,1,40,2%<s\n";
    try (SiteStore site = SiteStore.open(own.resolve("store"), "site")) {
      new Importer(LogFormat.CSV, new LocalSite(site), _ -> {})
          .read(Files.writeString(own.resolve("plain"), table.formatted("")), Findings.OPTIONS);
      Importer again = new Importer(LogFormat.CSV, new LocalSite(site), _ -> {});
      again.read(
          Files.writeString(own.resolve("noted"), table.formatted(",note")),
          Findings.OPTIONS.withColumns(ColumnMapping.of(Map.of("ts", "ts"))));
      assertThat(again.tally().alreadyStored()).isOne();
    }
  }

  @Test
  void nothingIsStoredUnderAMapWithAFieldThatNoFileHas(@TempDir Path own) throws Exception {
    String flow =
        "{\"ts\":1799000000,\"src_ip\":\"::1\",\"dst_ip\":\"::2\",\"proto\":6,\"bytes\":9%s}\n";
    Path without = Files.writeString(own.resolve("without"), flow.formatted(""));
    Path with = Files.writeString(own.resolve("with"), flow.formatted(",\"dport\":22"));
    LineOptions options =
        Findings.OPTIONS.withColumns(ColumnMapping.of(Map.of("dst_port", "dport")));
    try (SiteStore site = SiteStore.open(own.resolve("store"), "site")) {
      Importer alone = new Importer(LogFormat.JSONL, new LocalSite(site), _ -> {});
      assertThatThrownBy(() -> alone.read(without, options)).hasMessageContaining("dst_port=dport");
      assertThat(site.head().sequence()).isZero();

      Importer both = new Importer(LogFormat.JSONL, new LocalSite(site), _ -> {});
      both.willRead(List.of(without, with));
      both.read(without, options);
      assertThat(both.tally().stored()).isOne();
    }
  }

  @Test
  void rowsThatRetentionHidesAreNotCountedAsStored() throws Exception {
    long day = Duration.ofDays(1).toMillis();
    long now = System.currentTimeMillis();
    store.append(SampleRows.flows(now - day, 1));
    new Retention(store, Duration.ZERO, OptionalLong.empty()).apply(now);
    Importer importer = new Importer(LogFormat.CSV, new LocalSite(store), problems::add);

    importer.read(
        file("ts,src_ip,dst_ip,proto,action\n2001-01-01T00:00:00Z,::1,::2,6,drop\n"),
        Findings.OPTIONS);
    importer.finish();

    assertThat(importer.tally().summary()).startsWith("0 rows stored; 1 older than the site");
  }

  @Test
  void readsParquetWithTypedColumns() throws Exception {
    Path file = folder.resolve("flows.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          COPY (SELECT TIMESTAMPTZ '2027-01-04 14:00:00.25+01' AS ts, '::1' AS src_ip,
                       '::2' AS dst_ip, NULL::INT AS src_port, 6 AS proto, 1 AS packets,
                       9007199254740993 AS bytes) TO '%s'"""
              .formatted(file));
    }
    load(LogFormat.PARQUET, file);
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "ts::TEXT, src_port, bytes", Table.FLOWS))
          .containsExactly("2027-01-04 13:00:00.25 null 9007199254740993");
    }
  }

  @Test
  void anImportThatWasCutShortCanBeRunAgain() throws Exception {
    Path file = compressed("gz", ZeekLog.header(0) + ZeekLog.lines(0, 150_000));
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length * 2 / 3));
    assertThatThrownBy(() -> load(LogFormat.ZEEK, file)).hasMessageContaining("to its end");
    assertThat(count(store, Table.FLOWS)).isZero();

    Files.write(file, whole);
    Importer stopped =
        new Importer(
            LogFormat.ZEEK,
            new LocalSite(store),
            problem -> {
              throw new CancellationException(problem);
            });
    String start = ZeekLog.header(0) + ZeekLog.lines(0, 100_000) + "malformed\n";
    Path broken = Files.writeString(folder.resolve("start"), start);
    assertThatThrownBy(() -> stopped.read(broken, Findings.OPTIONS))
        .isInstanceOf(CancellationException.class);
    assertThat(count(store, Table.FLOWS)).isBetween(1L, 149_999L);

    load(LogFormat.ZEEK, file);
    assertThat(count(store, Table.FLOWS)).isEqualTo(150_000);
  }

  @Test
  void aFileThatHasGrownOrBeenCompressedAddsOnlyItsNewRows() throws Exception {
    for (int lines : new int[] {1, 2, 999, 1_000, 1_001, 3_000}) {
      load(LogFormat.NETFILTER, file(packets(0, lines)));
      load(LogFormat.NETFILTER, compressed("gz", packets(0, lines)));
      assertThat(count(store, Table.FIREWALL)).isEqualTo(lines);
    }
  }

  @Test
  void aGrownLogOfBothTablesAddsOnlyItsNewRows() throws Exception {
    List<String> lines = Files.readAllLines(Findings.SAMPLES.resolve("asa.log"));
    load(LogFormat.ASA, Files.write(folder.resolve("asa"), lines.subList(0, 3)));
    load(LogFormat.ASA, Files.write(folder.resolve("asa"), lines));
    // One connection was open when the shorter file ended.
    assertThat(count(store, Table.FLOWS) + count(store, Table.FIREWALL))
        .isEqualTo(Findings.of(LogFormat.ASA, "asa.log").rows.size() + 1);
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "bytes", Table.FLOWS))
          .containsExactlyInAnyOrder("0", "200", "42800");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "500, false", "0, true", "500, true"})
  void aLineThatIsMendedOrGetsADefaultActionIsAdded(int odd, boolean mended) throws Exception {
    String line = packets(odd, odd + 1).replace("DROP", "portscan");
    String log = packets(0, odd) + line + packets(odd + 1, 2_000);
    load(LogFormat.NETFILTER, new LineOptions(Findings.OPTIONS.clock(), null), file(log));

    assertThat(count(store, Table.FIREWALL)).isEqualTo(1_999);
    String again = mended ? packets(0, 2_000) : log;
    load(LogFormat.NETFILTER, file(again));
    load(LogFormat.NETFILTER, file(again.substring(0, 70_000)));
    assertThat(held(store)).isZero();
    assertThat(count(store, Table.FIREWALL)).isEqualTo(2_000);
  }

  @Test
  void anotherZoneOrDateStoresNothingAgain() throws Exception {
    LineOptions other = new LineOptions(Clock.system(ZoneId.of("Asia/Tokyo")), "deny");
    Path samples = Files.write(folder.resolve("sflow"), SflowDatagrams.ofASwitch());
    load(LogFormat.NETFILTER, file(packets(0, 10)));
    load(LogFormat.SFLOW, samples);
    long sequence = store.head().sequence();
    load(LogFormat.NETFILTER, other, file(packets(0, 10)));
    load(LogFormat.SFLOW, other, samples);
    assertThat(store.head().sequence()).isEqualTo(sequence);
  }

  @Test
  void twoImportsOfOneLogAtOnceStoreEachLineOnce() throws Exception {
    load(LogFormat.NETFILTER, file(packets(0, 1_500)));
    Path longer = Files.writeString(folder.resolve("longer"), packets(0, 2_001));
    Importer slow =
        new Importer(
            LogFormat.NETFILTER,
            new LocalSite(store),
            _ ->
                assertThatCode(() -> load(LogFormat.NETFILTER, longer)).doesNotThrowAnyException());
    Path reported = file(packets(0, 2_000) + "a malformed line with SRC=\n");
    slow.read(reported, Findings.OPTIONS);
    assertThat(held(store)).isZero();
    assertThat(count(store, Table.FIREWALL)).isEqualTo(2_001);
  }

  @Test
  void filesWithOneRecordInCommonAreDifferentLogs() throws Exception {

    for (int round = 0; round < 2; round++) {
      load(LogFormat.NETFILTER, file(packets(0, 10)));
      load(LogFormat.NETFILTER, file(packets(0, 1) + packets(20, 30)));
    }
    assertThat(held(store)).isOne();
    storeHeld(store);
    assertThat(count(store, Table.FIREWALL)).isEqualTo(21);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Asia/Tokyo", "America/Anchorage"})
  void aFileThatStateFormat2ImportedIsHeldInAnyZone(ZoneId zone) throws Exception {
    importFirstPacketAsFormat2Did();
    String later = packets(1, 2).replace("Jan  1", "Jan  3");
    load(
        LogFormat.NETFILTER,
        new LineOptions(Findings.OPTIONS.clock().withZone(zone), null),
        file(packets(0, 1) + later));
    assertThat(count(store, Table.FIREWALL)).isEqualTo(2);
    assertThat(held(store)).isOne();
  }

  @Test
  void runningTotalsGoOnFromOneImportToTheNext() throws Exception {
    // An IPFIX message with a template and a record: two addresses, a start, and a total of bytes.
    String message =
        "000a003c6b3a00000000000000000000000200180100000400080004000c00040096000400550004"
            + "0100001400000001000000026b390000";
    for (int total : new int[] {1_000, 1_100}) {
      byte[] bytes = HexFormat.of().parseHex(message + HexFormat.of().toHexDigits(total));
      load(LogFormat.NETFLOW, Files.write(folder.resolve("capture"), bytes));
    }
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "sum(bytes)", Table.FLOWS)).containsExactly("1100");
    }
  }

  @Test
  void aReplyAsLargeAsItsRequestIsReportedAndCanBeAdded() throws Exception {
    Path file =
        file("ts,te,sa,da,pr,ipkt,ibyt,opkt,obyt\n1799000000,1799000001,::1,::2,58,4,336,4,336\n");
    load(LogFormat.NFDUMP, file);
    assertThat(problems).singleElement().asString().contains("--two-way");
    assertThat(count(store, Table.FLOWS)).isEqualTo(1);

    load(LogFormat.NFDUMP, Findings.OPTIONS.withTwoWay(true), file);
    load(LogFormat.NFDUMP, Findings.OPTIONS.withTwoWay(true), file);
    assertThat(count(store, Table.FLOWS)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {4_096, 65_536, 69_632})
  void aTableIsImportedWhileItsWriterHasFlushedHalfANumber(int length) throws Exception {
    importWithHalfANumber(length);
    assertThat(problems).hasSize(2);
    assertThat(problems.getFirst()).endsWith("(truncated)");
    // The whole file, too, lacks its last newline.
    assertThat(problems.getLast()).contains("taken as whole");
  }

  @ParameterizedTest
  @CsvSource({"123, 1", "123#, 0", "'\"123\"', 0"})
  void aTableThatMayBeCutInsideItsLastNumberIsReported(String end, int reports) throws Exception {
    String start = "ts,src_ip,dst_ip,proto,packets,bytes\n2027-01-01T00:00:00Z,::1,::2,6,1,";
    load(LogFormat.CSV, file(start + end.replace('#', '\n')));
    assertThat(count(store, Table.FLOWS)).isOne();
    assertThat(problems).hasSize(reports).allMatch(problem -> problem.contains("no newline"));
  }

  @Test
  void aTableIsImportedWhenItHasBeenCutInsideItsLastNumber() throws Exception {
    assertThatCode(() -> importWithHalfANumber(4_000)).doesNotThrowAnyException();
  }

  @ParameterizedTest(name = "it ends in {0}, and then in {1}")
  @CsvSource(
      delimiter = '|',
      value = {
        "src_ip,proto,action,dst_ip,dst_port | 6,drop,::2,12 | 3",
        "src_ip,proto,action,dst_ip,dst_port | 6,drop,::2,12 | ''",
        "src_ip,proto,action,dst_ip,dst_port | 6,drop,::2, | 22",
        "src_ip,proto,action,dst_ip | 6,drop,2001:db8::a | b",
        "src_ip,proto,action,dst_ip,rule | 6,drop,::2,ssh | -in"
      })
  void aTablesLastValueIsInDoubtUntilItsLineIsWhole(String header, String values, String rest)
      throws Exception {
    Instant time = Instant.parse("2027-01-01T00:00:00Z");
    String cut = "ts,%s\n%s,::1,%s".formatted(header, time, values);
    load(LogFormat.CSV, file(cut));
    assertThat(FirewallLog.gapsAt(store, time)).containsExactly("possibly_cut");
    load(LogFormat.CSV, file(cut + rest + "\n"));
    assertThat(FirewallLog.gapsAt(store, time)).isEmpty();
    assertThat(count(store, Table.FIREWALL)).isOne();
  }

  @Test
  void aTableThatEndsInAWordOfTheSchemaNeedsNoNewline() throws Exception {
    Instant time = Instant.parse("2027-01-01T00:00:00Z");
    load(LogFormat.CSV, file("ts,src_ip,dst_ip,proto,action\n" + time + ",::1,::2,6,drop"));
    assertThat(FirewallLog.gapsAt(store, time)).isEmpty();
    assertThat(count(store, Table.FIREWALL)).isOne();
  }

  private void importWithHalfANumber(int length) throws Exception {
    String row = "2027-01-01T00:00:00Z,::1,::2,6,1,123456\n";
    String start = "ts,src_ip,dst_ip,proto,packets,bytes\n" + row.repeat(length / row.length() - 2);
    String whole = start + "\n".repeat(length - start.length() - row.length() + 4) + row + row;
    load(LogFormat.CSV, file(whole.substring(0, length)));
    load(LogFormat.CSV, file(whole.strip()));
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "min(bytes), count(*)", Table.FLOWS))
          .containsExactly("123456 " + length / row.length());
    }
  }

  @Test
  void aLineIsImportedWhileItEndsInsideACharacter() throws Exception {
    String first = packets(0, 1).replace("\n", " NOTE=Zoë\n");
    byte[] bytes = first.getBytes(UTF_8);
    load(
        LogFormat.NETFILTER,
        Files.write(folder.resolve("cut"), Arrays.copyOf(bytes, bytes.length - 2)));
    load(LogFormat.NETFILTER, file(first + packets(1, 8)));
    assertThat(count(store, Table.FIREWALL)).isEqualTo(8);
  }

  @Test
  void blocklistsReplaceTheOldListWithTheirUnion() throws Exception {
    Path one = Files.writeString(folder.resolve("one"), "192.0.2.1\n");
    Path two = Files.writeString(folder.resolve("two"), "192.0.2.2\n192.0.2.3");
    load(LogFormat.BLOCKLIST, one);
    load(LogFormat.BLOCKLIST, one, two);
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(3);
    load(LogFormat.BLOCKLIST, one);
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(1);

    Files.writeString(two, "<html>");
    assertThatThrownBy(() -> load(LogFormat.BLOCKLIST, two)).hasMessageContaining("no blocklist");
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "198.51.100.8 has exceeded its download limit"})
  void aFailedDownloadIsNotImportedAsItsList(String body) throws Exception {
    Path list = Files.writeString(folder.resolve("list"), "192.0.2.1\n192.0.2.2\n");
    load(LogFormat.BLOCKLIST, list);
    Files.writeString(list, body);
    assertThatThrownBy(() -> load(LogFormat.BLOCKLIST, list)).hasMessageContaining("as it was");
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(2);
  }

  @ParameterizedTest(name = "the list in force was imported: {0}")
  @ValueSource(booleans = {true, false})
  void anErrorUnderANewNameIsNotImportedEither(boolean imported) throws Exception {
    if (imported) {
      load(LogFormat.BLOCKLIST, Files.writeString(folder.resolve("list"), "192.0.2.0/24"));
    } else {
      store.append(
          LogBatch.of(
              Table.BLOCKLIST,
              List.of(new BlockedNetwork(IpNetwork.parse("192.0.2.0/24"), null, null))));
    }
    Path error = Files.writeString(folder.resolve("other"), "198.51.100.8 asks too often\n");
    assertThatThrownBy(() -> load(LogFormat.BLOCKLIST, error)).hasMessageContaining("as it was");
  }

  @Test
  void aListThatReadsLikeAnErrorCanBeImportedAgain() throws Exception {
    Path list = Files.writeString(folder.resolve("list"), "203.0.113.9 ssh scanner\n");
    for (int time = 0; time < 3; time++) {
      load(LogFormat.BLOCKLIST, list);
    }
    assertThat(count(store, Table.BLOCKLIST)).isOne();
  }

  /** Each file is given by its first and last minute, counted from the end of summer time. */
  @ParameterizedTest(name = "{0}, every {1} minutes, copied later: {2}")
  @CsvSource({
    "-90:-61 -60:-1 0:59 60:89, 1, false",
    "60:89 0:59 -60:-1 -90:-61, 1, false",
    "-60:-31 -30:-1 0:29 30:59, 1, false",
    "-30:-1 -60:-31, 1, false",
    "-90:20, 10, false",
    "-40:20, 10, false",
    "0:59, 1, false",
    "10:200, 10, true"
  })
  void theHourThatComesTwiceIsToldInFinishedFiles(String files, int step, boolean copied)
      throws Exception {
    List<String> expected = importAroundTheEndOfSummerTime(files, step, copied);
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "dst_port || ' ' || epoch_ms(ts)", Table.FIREWALL))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  /** Returns the port and the true time of each line. A number after a span is its host's. */
  private List<String> importAroundTheEndOfSummerTime(String files, int step, boolean copied)
      throws Exception {
    ZonedDateTime change = Instant.parse("2026-10-25T01:00:00Z").atZone(ZoneId.of("CET"));
    Importer importer = new Importer(LogFormat.NETFILTER, new LocalSite(store), problems::add);
    List<String> expected = new ArrayList<>();
    for (String span : files.split(" ", -1)) {
      int[] ends = Arrays.stream(span.split(":", -1)).mapToInt(Integer::parseInt).toArray();
      int host = ends.length > 2 ? ends[2] : 0;
      StringBuilder text = new StringBuilder();
      for (int minute = ends[0]; minute <= ends[1]; minute += step) {
        ZonedDateTime time = change.plusMinutes(minute);
        text.append(
            "Oct 25 %tT fw%d kernel: IN= OUT= SRC=::1 DST=::2 PROTO=TCP SPT=1 DPT=%d SYN\n"
                .formatted(time, host, 1_000 * host + 100 + minute));
        expected.add((1_000 * host + 100 + minute) + " " + time.toInstant().toEpochMilli());
      }
      Instant changed = change.plusMinutes(copied ? 5_000 : ends[1]).toInstant();
      importer.read(
          file(text.toString()), new LineOptions(Clock.fixed(changed, change.getZone()), "drop"));
    }
    return expected;
  }

  @ParameterizedTest
  @CsvSource({
    "0:59, true, 0",
    "-60:-1, true, 0",
    "0:59, false, 60",
    "-60:-1, false, 60",
    "-30:30, true, 61",
    "-90:-61 -60:-1 0:59 60:89, true, 60",
    "-60:-31 -30:-1 0:29 30:59, true, 0",
    "-60:-1:1 -60:-1:2, true, 0",
    "-60:-1:1 0:59:1 -60:-1:2 0:59:2, true, 0",
    "-60:-1:1 0:0:2 1:59:1, true, 0"
  })
  void onlyLinesWhoseHourIsShownAreStored(String files, boolean copied, int stored)
      throws Exception {
    List<String> right = importAroundTheEndOfSummerTime(files, 1, copied);
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "dst_port || ' ' || epoch_ms(ts)", Table.FIREWALL))
          .hasSize(stored)
          .isSubsetOf(right);
    }
  }

  private Path compressed(String kind, String text) throws IOException {
    Path file = folder.resolve("input");
    try (OutputStream out =
        new CompressorStreamFactory()
            .createCompressorOutputStream(kind, Files.newOutputStream(file))) {
      out.write(text.getBytes(UTF_8));
    }
    return file;
  }

  private void importFirstPacketAsFormat2Did() throws Exception {
    String csv =
        """
        ts,src_ip,dst_ip,src_port,dst_port,proto,action,rule,direction\r
        2027-01-01T01:00:00.000Z,::,::1,,,47,drop,DROP,\r
        """;
    String key = "import-" + Hashing.sha256().hashString("\0\0\0\0" + csv, UTF_8);
    store.appendCsv(Table.FIREWALL, new ByteArrayInputStream(csv.getBytes(UTF_8)), key);
    new LocalSite(store).forgetWhatFormat2DidNotKeep(Duration.ofDays(5));
  }

  private static String packets(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            "Jan  1 01:00:00 gate kernel: DROP IN= OUT= SRC=::%x DST=::1 PROTO=47\n"::formatted)
        .collect(joining());
  }

  private Path file(String text) throws IOException {
    return Files.writeString(folder.resolve("input"), text);
  }

  private void load(LogFormat format, Path... files) throws IOException {
    load(format, Findings.OPTIONS, files);
  }

  private void load(LogFormat format, LineOptions options, Path... files) throws IOException {
    Importer importer = new Importer(format, new LocalSite(store), problems::add);

    for (Path file : files) {
      importer.read(file, options);
    }
    importer.finish();
  }
}
