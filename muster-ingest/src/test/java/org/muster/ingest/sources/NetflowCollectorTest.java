package org.muster.ingest.sources;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.Exports.flowSets;
import static org.muster.ingest.Exports.ipfix;
import static org.muster.ingest.Exports.optionSets;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.Findings;
import org.muster.ingest.LocalSite;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.netflow.SavedTemplates;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Withdrawal;
import org.muster.testkit.world.SimulatedDisk;

/** A collector with its queue and a store, across crashes, overload and an upgrade. */
class NetflowCollectorTest {
  private static final int START = 1_799_064_000;
  private static final int PORT = 40_000;

  // The numbers of information elements.
  private static final int SOURCE = 8;
  private static final int INTERFACE = 10;
  private static final int START_UPTIME = 22;
  private static final int SAMPLING_INTERVAL = 34;
  private static final int VLAN = 58;
  private static final int TOTAL_BYTES = 85;
  private static final int END_REASON = 136;
  private static final int FLOW_ID = 148;
  private static final int START_SECONDS = 150;
  private static final int END_SECONDS = 151;
  private static final int BOOT_MILLIS = 160;

  @TempDir Path folder;
  private final SimulatedDisk disk = new SimulatedDisk(new Random(1));
  private SiteStore store;
  private RowQueue queue;
  private DatagramReceiver.Handler collector;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
    start();
  }

  @AfterEach
  void close() throws IOException {
    queue.close();
    store.close();
  }

  @ParameterizedTest(name = "there is room again before the crash: {0}")
  @ValueSource(booleans = {true, false})
  void neitherACrashNorAFullDiskForTemplatesChangesATotal(boolean room) throws Exception {
    total(0, 1_000);
    collector.stopped();

    disk.setFull(true);
    crash();
    disk.setFull(!room);
    collector.tick();
    total(1, 5_000);

    disk.setFull(false);
    crash();
    total(2, 5_100);
    total(3, 5_110);
    assertThat(stored("sum(bytes)")).containsExactly("5110");
    assertThat(store.head().heldRecords()).isZero();
  }

  @Test
  void flowsThatAwaitTheirOptionsAreHeldAcrossACrashAndThenReadAgain() throws Exception {
    byte[] flow = flowSets(Map.of(START_UPTIME, 40_000));
    receive(
        1,
        ipfix(
            START,
            500,
            0,
            optionSets(Map.of(BOOT_MILLIS, 1_000L * (START - 100), SAMPLING_INTERVAL, 10)),
            flow));
    receive(2, ipfix(START + 60, 1, 0, flow));
    crash();
    assertThat(store.head().heldRecords()).isOne();

    receive(
        2,
        ipfix(
            START + 90,
            2,
            0,
            optionSets(Map.of(BOOT_MILLIS, 1_000L * START, SAMPLING_INTERVAL, 20))));
    assertThat(stored("concat(epoch(ts)::BIGINT - " + START + ", ' ', sampling)"))
        .containsExactlyInAnyOrder("-60 10", "40 20");
    assertThat(store.head().heldRecords()).isZero();
  }

  @ParameterizedTest(name = "the collector crashes meanwhile: {0}")
  @ValueSource(booleans = {true, false})
  void runningTotalsGetTheFirstOptionsThatComeAfterThem(boolean crashes) throws Exception {
    for (int report = 0; report < 4; report++) {
      byte[] sets =
          report == 2
              ? optionSets(Map.of(BOOT_MILLIS, 1_000L * (START - 600), SAMPLING_INTERVAL, 20))
              : flowSets(Map.of(START_UPTIME, 40_000, TOTAL_BYTES, 1_000 + 100 * report));
      receive(PORT, ipfix(START + 60 * report, report, 0, sets));
      if (crashes) {
        crash();
      }
    }
    assertThat(stored("concat_ws(' ', epoch(ts)::BIGINT - " + START + ", sampling, bytes)"))
        .containsExactlyInAnyOrder("-560 20 1000", "-560 20 100", "-560 20 200");
    assertThat(store.head().heldRecords()).isZero();
  }

  @Test
  void theRunningTotalsOfAnExporterWithoutOptionsCountOnceAfterItsFirstHour() throws Exception {
    for (int report = 0; report < 4; report++) {
      receive(
          PORT,
          ipfix(
              START + 1_500 * report,
              report,
              0,
              flowSets(Map.of(START_UPTIME, 40_000, TOTAL_BYTES, 1_000 + report))));
      crash();
    }
    assertThat(stored("concat_ws(' ', sum(bytes), count(DISTINCT ts))")).containsExactly("1003 1");
    assertThat(store.head().heldRecords()).isZero();
  }

  @Test
  void equalRepliesAreHeldAndOutlastACrashButNoErasure() throws Exception {
    for (int flow = 0; flow < 3_000; flow++) {
      receive(PORT, ipfix(START, flow, 0, flowSets(Map.of(SOURCE, 100 + flow, 1, 84, 23, 84))));
    }
    crash();
    assertThat(store.head().heldRecords()).isEqualTo(3_000);
    store.withdraw(Withdrawal.ofAddress(IpAddress.ipv4(100)));
    close();
    open();
    receive(PORT, ipfix(START, 3_000, 0, flowSets(Map.of(SOURCE, 1, 1, 84, 23, 5_000))));
    crash();
    receive(PORT, ipfix(START, 3_001, 0, flowSets(Map.of(SOURCE, 1, 1, 84, 23, 5_000))));
    assertThat(stored("count(*)")).containsExactly("" + 2 * 3_001);
    assertThat(gaps("cause")).isEmpty();
  }

  @Test
  void repliesThatTheLastReleaseSetAsideAreHeldAfterTheUpgrade() throws Exception {
    receive(PORT, ipfix(START, 0, 0, flowSets(Map.of(1, 84, 23, 84))));
    queue.close();
    execute("INSERT INTO former_list_doubts FROM held");
    store.settleHeld(new HeldSelection(null, HoldCause.EQUAL_COUNTS), false);
    for (int start = 0; start < 2; start++) {
      start();
      queue.close();
      assertThat(store.head().heldRecords()).isOne();
    }
    close();
    open();
    assertThat(store.head().heldRecords()).isOne();
    receive(PORT, ipfix(START, 1, 0, flowSets(Map.of(1, 70, 23, 5_000))));
    assertThat(stored("bytes")).containsExactlyInAnyOrder("84", "84", "70", "5000");
  }

  private void execute(String sql) throws Exception {
    try (Snapshot snapshot = SampleRows.pinInDatabase(store);
        Statement statement = snapshot.connection().createStatement()) {
      statement.execute(sql);
    }
  }

  @Test
  void aWithdrawnFlowGetsNoReplyLater() throws Exception {
    receive(PORT, ipfix(START, 0, 0, flowSets(Map.of(1, 84, 23, 84))));
    queue.close();
    store.withdraw(Withdrawal.ofBatches(List.of(store.head().sequence())));
    receive(PORT, ipfix(START, 1, 0, flowSets(Map.of(1, 70, 23, 5_000))));
    assertThat(stored("bytes")).containsExactlyInAnyOrder("70", "5000");
  }

  @Test
  void equalRepliesShareTheirRequestsBatchInABusyQueue() throws Exception {
    RowQueue stalled = queue;
    synchronized (stalled) {
      SampleRows.flows(1_000L * (START - 86_400), 49_000).rows().forEach(stalled::row);
      ping(0, 2_000);
    }
    ping(2_000, 19_000);
    queue.close();
    store.withdraw(Withdrawal.ofBatches(List.of(1L)));
    receive(PORT, ipfix(START, 19_000, 0, flowSets(Map.of(1, 70, 23, 5_000))));
    assertThat(stored("sum(if(src_ip_low < dst_ip_low, 1, -1)) FILTER (epoch(ts) = " + START + ")"))
        .containsExactly("0");
  }

  private void ping(int from, int to) {
    for (int number = from; number < to; number++) {
      receive(PORT, ipfix(START, number, 0, flowSets(Map.of(1, 84, 23, 84))));
    }
  }

  @Test
  void rowsThatAFullQueueDropsLeaveAGap() throws Exception {
    // The committer needs this lock, so the store takes nothing meanwhile.
    RowQueue stalled = queue;
    synchronized (stalled) {
      SampleRows.flows(1_000L * START, 200_003).rows().forEach(stalled::row);
    }
    assertThat(gaps("cause, records, from_millis > (SELECT epoch_ms(max(ts)) FROM flows)"))
        .containsExactly("QUEUE_FULL 3 true");
    assertThat(queue.status().trouble()).get().asString().contains("records may be missing");
  }

  @Test
  void datagramsThatTheKernelDropsLeaveAGap() throws Exception {
    InetSocketAddress address;
    try (DatagramSocket free = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) free.getLocalSocketAddress();
    }
    CountDownLatch sent = new CountDownLatch(1);
    try (DatagramSocket exporter = new DatagramSocket();
        var _ =
            new DatagramReceiver(
                new ListeningAddress(address, List.of()),
                "slow",
                queue,
                (_, _) -> Uninterruptibles.awaitUninterruptibly(sent))) {
      for (int i = 0; i < 1_000; i++) {
        exporter.send(new DatagramPacket(new byte[60_000], 60_000, address));
      }
      sent.countDown();
    }
    assertThat(gaps("cause")).containsOnly("SOCKET_FULL");
  }

  /**
   * The files are from state format 3, whose collector and importer had each taken the first two
   * minutes of {@link #minute}, as domains 1 and 2.
   */
  @ParameterizedTest(name = "the earlier peer stopped in good order: {0}")
  @ValueSource(booleans = {true, false})
  void totalsThatWereOpenAtTheUpgradeAreNotCountedAgain(boolean orderly) throws Exception {
    close();
    Path old = Files.createDirectory(folder.resolve("old"));
    try (InputStream database = new GZIPInputStream(resource("logs.duckdb.gz"));
        InputStream file = resource("collector")) {
      Files.copy(database, old.resolve("logs.duckdb"));
      SavedTemplates saved = SavedTemplates.parseFrom(file);
      disk.write(
          "templates", (orderly ? saved : saved.toBuilder().clearTotals().build()).toByteString());
    }
    store = SiteStore.open(old, "site");
    start();
    for (int minute = 3; minute <= 4; minute++) {
      receive(PORT, minute(1, minute));
      crash();
    }
    assertThat(stored("sum(bytes)")).containsExactly("" + (4 + 2) * 3_100);
    assertThat(SavedTemplates.parseFrom(disk.read("templates").orElseThrow()).hasTotals())
        .isFalse();
    // Only the flow without a start may have ended, and begun again, while the peer was away. After
    // a
    // crash, nothing proves either that the earlier rows were of these three flows.
    assertThat(store.head().heldRecords()).isEqualTo(orderly ? 2 : 5);

    Importer importer = new Importer(LogFormat.NETFLOW, new LocalSite(store), _ -> {});
    for (int minute = 1; minute <= 4; minute++) {
      importer.read(Files.write(folder.resolve("capture"), minute(2, minute)), Findings.OPTIONS);
    }
    importer.finish();
    assertThat(stored("sum(bytes)")).containsExactly("" + (4 + 4) * 3_100);
  }

  /** Reports three flows, which together gain 3,100 bytes a minute. */
  private static byte[] minute(int domain, int minute) {
    int end = START + 60 * minute;
    int total = 1_000 * minute;
    return ipfix(
        end,
        3 * minute,
        domain,
        flowSets(
            Map.of(
                SOURCE,
                10 * domain + 1,
                START_SECONDS,
                START,
                END_SECONDS,
                end,
                TOTAL_BYTES,
                total,
                -TOTAL_BYTES,
                total / 10,
                END_REASON,
                2)),
        flowSets(
            Map.of(
                SOURCE,
                10 * domain + 2,
                START_SECONDS,
                START,
                END_SECONDS,
                end,
                TOTAL_BYTES,
                total,
                INTERFACE,
                4,
                VLAN,
                7,
                FLOW_ID,
                99)),
        flowSets(Map.of(SOURCE, 10 * domain + 3, TOTAL_BYTES, total, END_REASON, 2)));
  }

  private static InputStream resource(String name) {
    return requireNonNull(NetflowCollectorTest.class.getResourceAsStream("open-totals/" + name));
  }

  private void start() {
    queue = new RowQueue(store, new SourceStatus("netflow"), LogFormat.NETFLOW);
    collector = new NetflowCollector(disk, "templates").handlerFor(queue);
  }

  /** What has been received is committed, but the collector saves nothing. */
  private void crash() throws IOException {
    collector.tick();
    queue.close();
    start();
  }

  private void total(int minute, int bytes) {
    receive(
        PORT,
        ipfix(
            START + 60 * minute,
            minute,
            0,
            flowSets(Map.of(START_SECONDS, START, TOTAL_BYTES, bytes))));
  }

  private void receive(int port, byte[] message) {
    collector.received(
        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), ByteBuffer.wrap(message));
  }

  private List<String> stored(String columns) throws Exception {
    queue.close();
    try (Snapshot snapshot = store.pin()) {
      return SampleRows.select(snapshot, columns, Table.FLOWS);
    }
  }

  private List<String> gaps(String columns) throws Exception {
    queue.close();
    List<String> gaps = new ArrayList<>();
    try (Snapshot snapshot = store.pin();
        Statement statement = snapshot.connection().createStatement();
        ResultSet gap =
            statement.executeQuery("SELECT concat_ws(' ', " + columns + ") FROM gaps")) {
      while (gap.next()) {
        gaps.add(gap.getString(1));
      }
    }
    return gaps;
  }
}
