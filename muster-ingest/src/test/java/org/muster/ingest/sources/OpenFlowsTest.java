package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.testing.ExpectedFailure;
import org.muster.ingest.Exports;
import org.muster.ingest.LocalSite;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.SenderMemory;
import org.muster.ingest.progress.OpenFlows;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.RequestKey;
import org.muster.store.batches.Withdrawal;

/** A connection that is reported as open is found at that time, and its bytes count once. */
class OpenFlowsTest {
  enum Way {
    SYSLOG,
    SHIPPED,
    FOLLOWED,
    IMPORTED
  }

  private static final LineOptions OPTIONS = new LineOptions(Clock.systemUTC(), null);

  @SuppressWarnings("TimeInStaticInitializer") // Any recent time will do.
  private static final Instant START = Instant.now().minus(1, DAYS).truncatedTo(SECONDS);

  private static final String ENDS =
      " TCP connection 7 for outside:192.0.2.1/%d to inside:10.0.0.5/443";

  private final Path folder;
  private final SenderMemory memory = new SenderMemory();
  private SiteStore store;
  private String lastImport = "";

  OpenFlowsTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @EnumSource
  void eachReportIsFoundAtItsOwnTimeThroughRestarts(Way way) throws Exception {
    send(way, LogFormat.FORTIGATE, interim(9, 120, 1_000));
    restart();
    send(way, LogFormat.FORTIGATE, interim(9, 240, 5_000));
    assertThat(rows()).containsExactly("120+null 0", "240+null 0");

    restart();
    send(way, LogFormat.FORTIGATE, closed(9, 300, 5_500));
    assertThat(rows()).containsExactly("0+300 5500", "120+null 0", "240+null 0");
  }

  @ParameterizedTest
  @EnumSource
  void aStartGivesARowUnlessItsEndFollowsAtOnce(Way way) throws Exception {
    send(way, LogFormat.ASA, built(1), built(2), built(3), tornDown(1, 2, 70));
    restart();
    letStartsFallDue();
    assertThat(rows()).containsExactly("0+2 70", "0+null 0", "0+null 0");

    send(way, LogFormat.ASA, tornDown(2, 30, 0), tornDown(3, 600, 900));
    assertThat(rows()).containsExactly("0+2 70", "0+30 0", "0+600 900", "0+null 0", "0+null 0");
  }

  @ParameterizedTest
  @EnumSource(names = "IMPORTED", mode = EnumSource.Mode.EXCLUDE)
  void aStartWaitsForAnEndInALaterBatch(Way way) throws Exception {
    send(way, LogFormat.ASA, built(1));
    send(way, LogFormat.ASA, tornDown(1, 2, 70));
    letStartsFallDue();
    assertThat(rows()).containsExactly("0+2 70");
  }

  @Test
  void aStartAddsNothingToATeardownThatNamedTheOtherSideFirst() throws Exception {
    send(Way.IMPORTED, LogFormat.ASA, tornDown(1, 2, 70));
    send(Way.IMPORTED, LogFormat.ASA, built(1).replace("inbound", "outbound"));
    assertThat(rows()).containsExactly("0+2 70");
  }

  @ParameterizedTest
  @EnumSource
  void aReportThatComesAgainAddsNoRow(Way way) throws Exception {
    for (int round = 0; round < 2; round++) {
      send(way, LogFormat.FORTIGATE, interim(9, 7_200, 1_000), interim(9, 7_200, 1_000));
      assertThat(rows()).containsExactly("7200+null 0");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SHIPPED", "IMPORTED"})
  void neitherOrderNorRepeatsChangeTheBytes(Way way) throws Exception {
    Random random = new Random(way == Way.SHIPPED ? 1 : 3);
    List<String> lines = new ArrayList<>();
    long total = 0;
    // The ports are used again, a minute after each end.
    for (int port = 1; port <= 6; port++) {
      for (int from = 0; from < 1_500; from += 500) {
        long bytes = 0;
        for (int seconds = 120; seconds < 440; seconds += 120) {
          bytes += random.nextInt(1_000);
          String report = session("20", "accept", port, from, seconds, bytes);
          lines.addAll(Collections.nCopies(1 + random.nextInt(2), report));
        }
        bytes += random.nextInt(2) * 100L;
        lines.add(session("13", "close", port, from, 440, bytes));
        total += bytes;
      }
    }
    Collections.shuffle(lines, random);
    for (List<String> some : Lists.partition(lines, 9)) {
      send(way, LogFormat.FORTIGATE, some.toArray(String[]::new));
    }
    assertThat(bytes()).isEqualTo(total);
  }

  /**
   * Connections overlap on two ports, as pings and two sensors' do. Their lines come in any batches
   * and by any way, and batches are withdrawn and come again.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void anyHistoryAddsUpToItsEnds(int seed) throws Exception {
    Random random = new Random(seed);
    SortedMap<Integer, String> byTime = new TreeMap<>();
    long total = 0;
    for (int connection = 0, from = 0;
        connection < 10;
        connection++, from += 1 + random.nextInt(200)) {
      int port = 1 + random.nextInt(2);
      int seconds = 0;
      long bytes = 0;
      for (int left = random.nextInt(4); left >= 0; left--) {
        seconds += left == 0 ? 2 + random.nextInt(100) : 120;
        bytes += random.nextInt(1_000);
        byTime.put(
            100 * (from + seconds) + connection,
            session(
                left == 0 ? "13" : "20",
                left == 0 ? "close" : "accept",
                port,
                from,
                seconds,
                bytes));
      }
      total += bytes;
    }
    List<List<String>> batches =
        new ArrayList<>(Lists.partition(List.copyOf(byTime.values()), 1 + seed % 7));
    if (seed % 2 == 0) {
      Collections.shuffle(batches, random);
    }
    List<List<Long>> numbers = new ArrayList<>();
    for (List<String> lines : batches) {
      long before = store.head().sequence();
      send(Way.values()[random.nextInt(2)], LogFormat.FORTIGATE, lines.toArray(String[]::new));
      numbers.add(LongStream.rangeClosed(before + 1, store.head().sequence()).boxed().toList());
    }
    assertThat(bytes()).isEqualTo(total);

    for (int i = 0; i < batches.size(); i += 1 + random.nextInt(3)) {
      store.withdraw(new Withdrawal.OfBatches(ImmutableSortedSet.copyOf(numbers.get(i)), true));
      send(Way.IMPORTED, LogFormat.FORTIGATE, batches.get(i).toArray(String[]::new));
      assertThat(bytes()).as("after batch %d came again", i).isEqualTo(total);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FOLLOWED", mode = EnumSource.Mode.EXCLUDE)
  void anErasedConnectionStaysOutThoughItsEndStatesAnotherStart(Way way) throws Exception {
    String[] lines = {interim(9, 120, 3_000), session("13", "close", 9, 1, 199, 4_000)};
    send(way, LogFormat.FORTIGATE, lines);
    store.withdraw(Withdrawal.ofAddress(IpAddress.parse("192.0.2.1")));
    if (way == Way.IMPORTED) {
      store.withdraw(Withdrawal.ofImport(lastImport));
    }
    send(Way.IMPORTED, LogFormat.FORTIGATE, lines);
    assertThat(rows()).isEmpty();
  }

  @Test
  void anUndoneReportTakesNoByte() throws Exception {
    send(Way.IMPORTED, LogFormat.FORTIGATE, interim(9, 120, 3_000));
    String first = lastImport;
    send(Way.IMPORTED, LogFormat.FORTIGATE, closed(9, 300, 4_000));
    store.withdraw(new Withdrawal.OfImport(first, true));
    for (int again = 0; again < 2; again++) {
      send(Way.IMPORTED, LogFormat.FORTIGATE, closed(9, 300, 4_000));
      assertThat(bytes()).isEqualTo(4_000);
    }
  }

  @Test
  void theArchiveOfWhatCameBySyslogAddsNothing() throws Exception {
    String[] lines = {interim(9, 120, 3_000), closed(9, 200, 4_000)};
    send(Way.SYSLOG, LogFormat.FORTIGATE, lines);
    send(Way.IMPORTED, LogFormat.FORTIGATE, lines);
    assertThat(bytes()).isEqualTo(4_000);
  }

  @Test
  void aConnectionOfAMonthIsFoundAtItsReport() throws Exception {
    int month = 30 * 86_400;
    send(Way.SHIPPED, LogFormat.FORTIGATE, session("20", "accept", 9, -month, month, 1_000));
    assertThat(rows()).containsExactly("0+null 0");
  }

  @Test
  @ExpectedFailure(value = "open-connections-bytes-come-late", showing = "the bytes so far")
  void anOpenConnectionsBytesAreCounted() throws Exception {
    send(Way.SHIPPED, LogFormat.FORTIGATE, interim(9, 120, 1_000));
    assertThat(bytes()).as("the bytes so far").isEqualTo(1_000);
  }

  @Test
  void twoFirewallsThatSeeOneConnectionEachCountIt() throws Exception {
    String report = interim(9, 120, 1_000);
    send(Way.SYSLOG, LogFormat.FORTIGATE, report, report.replace("FG1", "FG2"));
    String end = closed(9, 200, 1_500);
    send(Way.SYSLOG, LogFormat.FORTIGATE, end, closed(9, 201, 1_500).replace("FG1", "FG2"));
    assertThat(bytes()).isEqualTo(3_000);
  }

  @Test
  void reportsAddNoByteToAnEndThatWasStoredWithoutThem() throws Exception {
    String end = closed(9, 300, 5_500);
    send(Way.IMPORTED, LogFormat.FORTIGATE, end);
    send(Way.IMPORTED, LogFormat.FORTIGATE, interim(9, 120, 1_000), end);
    assertThat(rows()).containsExactly("0+300 5500", "120+null 0");
    assertThat(store.head().heldRecords()).isZero();
  }

  @Test
  void anErasedAddressStaysOut() throws Exception {
    send(Way.IMPORTED, LogFormat.ASA, built(1), tornDown(1, 2, 70).replace("0:00:02", "0:00:01"));
    send(Way.SHIPPED, LogFormat.ASA, built(2));
    store.withdraw(Withdrawal.ofAddress(IpAddress.parse("192.0.2.1")));
    send(Way.IMPORTED, LogFormat.ASA, built(1));
    letStartsFallDue();
    assertThat(rows()).isEmpty();
  }

  @Test
  void zeeksLongConnectionsCountWithItsConnLog() throws Exception {
    String fields =
        "#fields ts id.orig_h id.orig_p id.resp_h id.resp_p proto duration conn_state orig_pkts orig_ip_bytes";
    String line = START.getEpochSecond() + " 192.0.2.1 9 10.0.0.5 443 tcp %d S1 1 %d";
    send(
        Way.FOLLOWED,
        LogFormat.ZEEK,
        tabbed("#path conn_long"),
        tabbed(fields),
        tabbed(line.formatted(100, 1_000)));
    String json =
        """
        {"_path":"%s","ts":%d,"id.orig_h":"192.0.2.1","id.orig_p":9,"id.resp_h":"10.0.0.5","id.resp_p":443,\
        "proto":"tcp","duration":%d,"conn_state":"S1","orig_pkts":1,"orig_ip_bytes":%d}""";
    send(
        Way.SHIPPED,
        LogFormat.ZEEK,
        json.formatted("conn_long", START.getEpochSecond(), 200, 1_200));
    send(Way.SHIPPED, LogFormat.ZEEK, json.formatted("conn", START.getEpochSecond(), 250, 1_230));
    assertThat(rows()).containsExactly("0+250 1230", "100+null 0", "200+null 0");
  }

  @Test
  void aPaloAltosStartIsFound() throws Exception {
    String time =
        DateTimeFormatter.ofPattern("yyyy/MM/dd HH:mm:ss").withZone(ZoneOffset.UTC).format(START);
    send(
        Way.SHIPPED,
        LogFormat.PALOALTO,
        ("%s edge 1,%2$s,1,TRAFFIC,start,1,%2$s,192.0.2.1,10.0.0.5,,,Web,,,ssl,,,,,,,,77,1,9,443,,,,"
                + "tcp,allow,300,200,100,3,%2$s,0,any,0,9,0x0,,,0,2,1,n/a,0")
            .formatted(START, time));
    letStartsFallDue();
    assertThat(rows()).containsExactly("0+null 0");
  }

  /** Whether an ASA's updates are totals or deltas, its teardown has the total. */
  @ParameterizedTest
  @ValueSource(ints = {700, 1_700})
  void anAsasNetflowEventsCountOnce(int secondUpdate) throws Exception {
    int[][] events = {{0, 1, 0}, {60, 5, 1_000}, {120, 5, secondUpdate}, {130, 2, 1_750}};
    for (int i = 0; i < events.length; i++) {
      int[] event = events[i];
      byte[] message =
          Exports.version9(
              (int) START.getEpochSecond() + event[0],
              i,
              0,
              Exports.version9FlowSets(
                  Map.of(152, START.toEpochMilli(), 233, event[1], 231, event[2])));
      imports(LogFormat.NETFLOW, Files.write(folder.resolve("events" + i), message));
      assertThat(rows()).hasSize(i + 1);
    }
    assertThat(bytes()).isEqualTo(1_750);
  }

  @ParameterizedTest
  @EnumSource
  void anFtdsConnectionThatComesByTwoSourcesCountsOnce(Way way) throws Exception {
    String event =
        START.plusSeconds(60)
            + " fw : %%FTD-1-430003: AccessControlRuleAction: Allow, SrcIP: 10.0.0.5, DstIP: 192.0.2.1,"
            + " SrcPort: 443, DstPort: %d, Protocol: tcp, ConnectionDuration: 60, InitiatorPackets: 3,"
            + " ResponderPackets: 2, InitiatorBytes: 700, ResponderBytes: 300, NAPPolicy: Balanced";
    send(Way.IMPORTED, LogFormat.ASA, event.formatted(1), tornDown(2, 60, 1_000));
    send(way, LogFormat.ASA, tornDown(1, 60, 1_000), event.formatted(2), event.formatted(3));
    assertThat(bytes()).isEqualTo(3_000);
  }

  static IntStream seeds() {
    return IntStream.concat(
        IntStream.range(0, Integer.getInteger("histories", 6)), IntStream.of(28, 42));
  }

  private static String tabbed(String line) {
    return line.replace(' ', '\t');
  }

  private static String built(int port) {
    return START + " asa : %ASA-6-302013: Built inbound" + ENDS.formatted(port);
  }

  private static String tornDown(int port, int seconds, long bytes) {
    return "%s asa : %%ASA-6-302014: Teardown%s duration 0:%02d:%02d bytes %d TCP FINs"
        .formatted(
            START.plusSeconds(seconds), ENDS.formatted(port), seconds / 60, seconds % 60, bytes);
  }

  private static String interim(int port, int seconds, long bytes) {
    return session("20", "accept", port, 0, seconds, bytes);
  }

  private static String closed(int port, int seconds, long bytes) {
    return session("13", "close", port, 0, seconds, bytes);
  }

  private static String session(
      String logId, String action, int port, int from, int seconds, long bytes) {
    return ("devid=\"FG1\" eventtime=%d logid=\"00000000%s\" type=\"traffic\" srcip=192.0.2.1"
            + " srcport=%d dstip=10.0.0.5 dstport=443 proto=6 action=\"%s\" duration=%d sentbyte=%d"
            + " rcvdbyte=0 sentpkt=1 rcvdpkt=0 appcat=\"unscanned\"")
        .formatted(START.getEpochSecond() + from + seconds, logId, port, action, seconds, bytes);
  }

  private void send(Way way, LogFormat format, String... lines) throws IOException {
    SourceStatus status = new SourceStatus("source");
    String name = UUID.randomUUID().toString();
    switch (way) {
      case SYSLOG -> {
        try (RowQueue queue = new RowQueue(store, status, format)) {
          for (String line : lines) {
            format.newParser("", OPTIONS).knowing(memory).accept(line, () -> "", queue);
          }
        }
      }
      case SHIPPED ->
          new Shipment(
                  String.join("\n", lines).getBytes(UTF_8),
                  new Shipper("token", format, status, memory),
                  "",
                  OPTIONS,
                  null)
              .store(store, new RequestKey(name, null), false);
      case FOLLOWED -> {
        Path live = Files.write(folder.resolve("live.log"), List.of(lines), CREATE, APPEND);
        SourceIndex index = new SourceIndex(System::nanoTime);
        try (FileFollower follower =
            new FileFollower(live, index, format, OPTIONS, store, status, Duration.ZERO)) {
          for (boolean more = true; more; ) {
            more = follower.step();
          }
        }
      }
      case IMPORTED -> imports(format, Files.write(folder.resolve(name), List.of(lines)));
    }
  }

  private void imports(LogFormat format, Path file) throws IOException {
    Importer importer = new Importer(format, new LocalSite(store), _ -> {});
    importer.read(file, OPTIONS);
    importer.finish();
    lastImport = importer.id();
  }

  private void letStartsFallDue() throws IOException {
    OpenFlows.storeDueStarts(store, System.currentTimeMillis() + 11_000);
  }

  private void restart() throws IOException {
    store.close();
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  private List<Flow> flows() throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return SampleRows.logs(snapshot).stream().map(Flow.class::cast).toList();
    }
  }

  private long bytes() throws Exception {
    return flows().stream().mapToLong(Flow::bytes).sum();
  }

  /** Each row's start and duration in seconds, and its bytes. */
  private List<String> rows() throws Exception {
    return flows().stream()
        .map(
            flow -> {
              Integer millis = flow.durationMillis();
              return "%d+%s %d"
                  .formatted(
                      (flow.timeMillis() - START.toEpochMilli()) / 1_000,
                      millis == null ? null : millis / 1_000,
                      flow.bytes());
            })
        .sorted()
        .toList();
  }
}
