package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Statement;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.ingest.Exports;
import org.muster.ingest.Findings;
import org.muster.ingest.LocalSite;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.runtime.files.FileDisk;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.Gap;
import org.muster.store.batches.Outage;
import org.muster.store.database.StoreLimits;
import org.muster.store.errors.StoreException;
import org.muster.store.files.HotCopy;
import org.muster.store.segments.Period;
import org.muster.testkit.world.SimulatedDisk;

/** What manifests say of the records that a site's listeners have not stored, or could not hear. */
class UnstoredRecordsTest {
  private static final StoreLimits FULL_DISK = new StoreLimits(512, 1, Long.MAX_VALUE);
  private static final int START_SECONDS = 150;

  private final int now = Math.toIntExact(Instant.now().getEpochSecond());
  private final int yesterday = now - 86_400;

  @TempDir Path folder;
  private Path logs;
  private SiteStore store;
  private Sources sources;
  private InetSocketAddress address;

  @BeforeEach
  void start() throws IOException {
    open(folder, StoreLimits.DEFAULT);
    // Syslog takes the port for TCP too, and at 127.0.0.1 any connection may be using it.
    InetAddress host =
        InetAddresses.fromInteger(0x7fcb0001 + ThreadLocalRandom.current().nextInt(0xfffe));
    try (DatagramSocket free = new DatagramSocket(0, host)) {
      address = (InetSocketAddress) free.getLocalSocketAddress();
    }
  }

  @AfterEach
  void stop() throws IOException {
    try {
      sources.close();
    } catch (StoreException refused) {
      assertThat(refused).hasMessageContaining("is full");
    }
    store.close();
  }

  @ParameterizedTest(name = "the sender had closed its connection: {0}")
  @ValueSource(booleans = {false, true})
  void aStopsGapLastsUntilAConnectedSenderIsHeardAgain(boolean hadClosed) throws Exception {
    listen(LogFormat.NETFILTER);
    try (Socket stream = new Socket(address.getAddress(), address.getPort())) {
      stream.getOutputStream().write(lineOf("east"));
      if (hadClosed) {
        stream.shutdownOutput();
      }
      await().until(() -> SampleRows.count(store, Table.FIREWALL) == 1);
      stop();
    }
    open(logs, StoreLimits.DEFAULT);
    listen(LogFormat.NETFILTER);
    send(lineOf("west"));
    await().until(() -> SampleRows.count(store, Table.FIREWALL) == 2);
    long unheard = System.currentTimeMillis();
    send(lineOf("east"));
    await().until(() -> SampleRows.count(store, Table.FIREWALL) == 3);

    assertThat(causesAt(unheard)).isEqualTo(hadClosed ? List.of() : List.of("not_listening"));
    assertThat(causesAt(System.currentTimeMillis())).isEmpty();
  }

  private static byte[] lineOf(String host) {
    return "<4>%s %s kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=1\n"
        .formatted(Instant.now(), host)
        .getBytes(UTF_8);
  }

  @Test
  void aStopMayLoseFlowsThatAreLongerThanAnySoFar() throws Exception {
    listen(LogFormat.NETFLOW);
    send(Exports.ipfix(now, 0, 0, Exports.flowSets(Map.of(START_SECONDS, now - 1, 151, now))));
    await().until(() -> SampleRows.count(store, Table.FLOWS) == 1);
    stop();
    open(logs, StoreLimits.DEFAULT);
    listen(LogFormat.NETFLOW);
    assertThat(causesAt(1_000L * (now - 1_200))).containsExactly("not_listening");
    assertThat(causesAt(1_000L * (now - 3_700))).isEmpty();
  }

  @Test
  void whatAFullDiskKeepsOutIsAGapAtOnceAndAfterACrash() throws Exception {
    stop();
    open(folder, FULL_DISK);
    listen(LogFormat.NETFLOW);
    sendFlowThatBegan(yesterday);
    await().until(() -> causesAt(1_000L * yesterday).contains("not_stored"));
    assertThat(causesAt(1_000L * yesterday - 1)).isEmpty();
    Thread.sleep(2_000);
    assertThat(causesAt(System.currentTimeMillis())).containsExactly("not_stored");

    crash(FULL_DISK);
    listen(LogFormat.NETFLOW);
    assertThat(causesAt(1_000L * yesterday)).containsExactly("not_listening");
    stop();

    open(logs, StoreLimits.DEFAULT);
    listen(LogFormat.NETFLOW);
    stop();
    open(logs, StoreLimits.DEFAULT);
    assertThat(store.head().sequence()).as("a start alone makes no batch").isZero();
    listen(LogFormat.NETFLOW);
    store.append(SampleRows.flows(0, 1));
    stop();
    open(logs, StoreLimits.DEFAULT);
    assertThat(causesAt(1_000L * yesterday)).containsExactly("not_listening");
  }

  @Test
  void rowsThatAreDroppedShowWhileTheDiskIsStillFull() throws Exception {
    stop();
    open(folder, FULL_DISK);
    try (RowQueue queue = new RowQueue(store, new SourceStatus("netflow"), LogFormat.NETFLOW)) {
      SampleRows.flows(0, 300_000).rows().forEach(queue::row);
      // Until its first commit has failed, the queue may yet make room for the last row.
      await().until(() -> causesAt(299_999).contains("not_stored"));
      SampleRows.flows(0, 300_000).rows().forEach(queue::row);
      assertThat(causesAt(299_999)).containsExactly("not_stored", "queue_full");
    } catch (StoreException refused) {
      assertThat(refused).hasMessageContaining("is full");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NETFLOW", "SFLOW", "NETFILTER"})
  void theTimeOfAStopIsAGap(LogFormat format) throws Exception {
    listen(format);
    assertThat(causesAt(1_000L * now)).isEmpty();
    stop();
    long whileDown = System.currentTimeMillis();

    open(logs, StoreLimits.DEFAULT);
    listen(format);
    assertThat(causesAt(whileDown)).containsExactly("not_listening");
    assertThat(causesAt(1_000L * (now - 60))).isEmpty();
    assertThat(causesAt(System.currentTimeMillis() + 1)).isEmpty();
  }

  @ParameterizedTest(name = "records had shown how late they were: {0}")
  @ValueSource(booleans = {false, true})
  void aStopUnderAClockThatWasAheadIsAGapThatEndsNow(boolean knewLag) throws Exception {
    store.append(SampleRows.flows(0, 1));
    long tomorrow = 1_000L * (now + 86_400);
    store
        .unstoredGaps()
        .note(new Outage(Gap.notListening(knewLag ? 1_000L * now : tomorrow, tomorrow), 0, 0));
    stop();
    long whileDown = System.currentTimeMillis();
    open(logs, StoreLimits.DEFAULT);
    listen(LogFormat.NETFILTER);
    assertThat(causesAt(whileDown)).containsExactly("not_listening");
    assertThat(causesAt(System.currentTimeMillis() + 1)).isEmpty();
  }

  @Test
  void aGapThatEndsTomorrowStaysWhileOnlyTheSitesOwnClockDisputesIt() throws Exception {
    // The disk is the same after a true stop of a day, if the clock is now a day behind.
    restartAfterAStartThatWasADayAhead();
    for (int seconds : new int[] {0, 10_800, 86_399}) {
      assertThat(causesAt(1_000L * (now + seconds))).containsExactly("not_listening");
    }
    assertThat(causesAt(1_000L * (now + 86_401))).isEmpty();
  }

  @Test
  void suchAGapEndsOnceOtherMembersBearTheClockOut() throws Exception {
    restartAfterAStartThatWasADayAhead();
    store.endStopsAt(1_000L * (now + 86_400));
    assertThat(causesAt(1_000L * (now + 10_800))).containsExactly("not_listening");
    store.endStopsAt(System.currentTimeMillis());
    assertThat(causesAt(1_000L * (now + 10_800))).isEmpty();
    assertThat(causesAt(1_000L * now)).containsExactly("not_listening");
  }

  private void restartAfterAStartThatWasADayAhead() throws Exception {
    Gap ofThatStart = Gap.notListening(1_000L * now, 1_000L * (now + 86_400));
    store.append(SampleRows.flows(0, 1).withRemarks(List.of(ofThatStart)));
    try (Snapshot snapshot = SampleRows.pinInDatabase(store);
        Statement statement = snapshot.connection().createStatement()) {
      statement.execute("UPDATE ledger SET committed_at = " + ofThatStart.toMillis());
    }
    store.unstoredGaps().note(Outage.since(ofThatStart.toMillis(), 0));
    stop();
    open(logs, StoreLimits.DEFAULT);
    listen(LogFormat.NETFILTER);
  }

  @Test
  void aSiteThatGivesUpItsListenersRecordsTheirLastGapOnce() throws Exception {
    listen(LogFormat.SFLOW);
    long whileListening = System.currentTimeMillis();
    for (StoreLimits disk : List.of(FULL_DISK, StoreLimits.DEFAULT, StoreLimits.DEFAULT)) {
      stop();
      open(logs, disk);
      sources.started();
      assertThat(causesAt(whileListening)).containsExactly("not_listening");
    }
    assertThat(store.head().sequence()).isOne();
  }

  @Test
  void aRunOfShortFlowsRemembersHowLateOthersWere() throws Exception {
    listen(LogFormat.NETFLOW);
    sendFlowThatBegan(now - 600);
    await().until(() -> SampleRows.count(store, Table.FLOWS) == 1);
    stop();
    open(logs, StoreLimits.DEFAULT);
    listen(LogFormat.NETFLOW);
    sendFlowThatBegan(now);
    await().until(() -> SampleRows.count(store, Table.FLOWS) == 2);
    stop();
    open(logs, StoreLimits.DEFAULT);
    assertThat(store.unstoredGaps().lastNote().orElseThrow().atRisk().fromMillis())
        .isLessThan(System.currentTimeMillis() - 600_000);
  }

  @Test
  void theGapOfACrashReachesBackAsFarAsFlowsHaveBeenLate() throws Exception {
    listen(LogFormat.NETFLOW);
    sendFlowThatBegan(now - 600);
    await().until(() -> SampleRows.count(store, Table.FLOWS) == 1);
    Thread.sleep(2_000);
    assertThat(causesAt(1_000L * (now - 600))).isEmpty();

    crash(StoreLimits.DEFAULT);
    listen(LogFormat.NETFLOW);
    assertThat(causesAt(1_000L * (now - 500))).containsExactly("not_listening");
    assertThat(causesAt(1_000L * (now - 700))).isEmpty();
  }

  @ParameterizedTest(name = "the listener is removed: {0}")
  @ValueSource(booleans = {false, true})
  void theGapOfAStopReachesAsFarAheadAsRecordsHaveBeenDated(boolean removed) throws Exception {
    Sources.Listener listener =
        sources.collectFlows(
            new ListeningAddress(address, List.of()),
            new SimulatedDisk(new Random(1)),
            SenderSettings.NONE);
    send(Exports.ipfix(now + 120, 0, 0, Exports.flowSets(Map.of(START_SECONDS, now + 120))));
    await().until(() -> SampleRows.count(store, Table.FLOWS) == 1);
    if (removed) {
      listener.close();
    }
    stop();
    open(logs, StoreLimits.DEFAULT);
    listen(LogFormat.NETFLOW);
    assertThat(causesAt(1_000L * (now + 120))).containsOnly("not_listening");
    assertThat(causesAt(System.currentTimeMillis() + 121_000)).isEmpty();
  }

  @ParameterizedTest(name = "the listener is removed: {0}")
  @ValueSource(booleans = {false, true})
  void aRunThatHearsNothingRemembersThatASenderIsAhead(boolean removed) throws Exception {
    Sources.Listener listener =
        sources.collectFlows(
            new ListeningAddress(address, List.of()),
            new SimulatedDisk(new Random(1)),
            SenderSettings.NONE);
    send(Exports.ipfix(now + 120, 0, 0, Exports.flowSets(Map.of(START_SECONDS, now + 120))));
    await().until(() -> SampleRows.count(store, Table.FLOWS) == 1);
    long leadMillis = 1_000L * (now + 120) - System.currentTimeMillis();
    if (removed) {
      listener.close();
    }
    stop();
    open(logs, StoreLimits.DEFAULT);
    listen(LogFormat.NETFLOW);
    await().until(() -> causesAt(System.currentTimeMillis() + leadMillis).isEmpty());
    stop();
    long lostMillis = System.currentTimeMillis() + leadMillis;
    open(logs, StoreLimits.DEFAULT);
    listen(LogFormat.NETFLOW);
    assertThat(causesAt(lostMillis)).containsOnly("not_listening");
  }

  @ParameterizedTest(name = "over TCP: {0}, with a time: {1}")
  @CsvSource({"false, false", "true, false", "false, true"})
  void linesThatWaitInASocketAreAGapWhichStaysIfTheyHaveNoTime(boolean tcp, boolean dated)
      throws Exception {
    CompletableFuture<Void> stalled = new CompletableFuture<>();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    InstantSource stalling =
        () -> {
          stalled.complete(null);
          resumed.join();
          return Instant.now();
        };
    sources.serveSyslog(
        new ListeningAddress(address, List.of()),
        LogFormat.NETFILTER,
        new LineOptions(stalling.withZone(ZoneOffset.UTC), null));
    byte[] line =
        ((dated ? "<4>Jan  1 00:00:00 " : "<4>")
                + "gate kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=TCP SPT=1 DPT=22 SYN\n")
            .getBytes(UTF_8);
    try (Socket stream = new Socket(address.getAddress(), address.getPort())) {
      for (int lines = 0; lines < 2; lines++) {
        if (tcp) {
          stream.getOutputStream().write(line);
        } else {
          send(line);
        }
        await().until(stalled::isDone);
      }
      long sent = System.currentTimeMillis();
      await()
          .atMost(Duration.ofSeconds(20))
          .until(() -> causesAt(sent).equals(List.of("not_stored")));
      resumed.complete(null);
      await()
          .pollInterval(Duration.ofMillis(5))
          .until(() -> !causesAt(sent).contains("not_stored"));
      assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(2);
      assertThat(causesAt(sent)).isEqualTo(dated ? List.of() : List.of("not_listening"));
    } finally {
      resumed.complete(null);
    }
  }

  @Test
  void dataThatAwaitsItsTemplateIsAGapAtOnceAndAfterACrash() throws Exception {
    listen(LogFormat.NETFLOW);
    send(Exports.ipfix(yesterday, 0, 0, Exports.data(256, Exports.flow(Map.of()))));
    await().until(() -> causesAt(1_000L * yesterday).contains("missing_template"));
    Thread.sleep(2_000);

    crash(StoreLimits.DEFAULT);
    listen(LogFormat.NETFLOW);
    assertThat(causesAt(1_000L * yesterday)).containsExactly("not_listening");
  }

  @Test
  void theTimeBetweenAListenersRemovalAndItsReturnIsAGap() throws Exception {
    sources.collectSamples(new ListeningAddress(address, List.of()), Clock.systemUTC()).close();
    long whileRemoved = System.currentTimeMillis();
    stop();
    open(logs, StoreLimits.DEFAULT);
    sources.started();
    assertThat(causesAt(whileRemoved)).isEmpty();

    listen(LogFormat.NETFILTER);
    assertThat(causesAt(whileRemoved)).containsExactly("not_listening");
  }

  @Test
  void aListenerIsRemovedOnAFullDiskAndItsRowsStayAGap() throws Exception {
    stop();
    open(folder, FULL_DISK);
    Sources.Listener listener =
        sources.collectFlows(
            new ListeningAddress(address, List.of()),
            new SimulatedDisk(new Random(1)),
            SenderSettings.NONE);
    sendFlowThatBegan(yesterday);
    await().until(() -> causesAt(1_000L * yesterday).contains("not_stored"));

    listener.close();
    new DatagramSocket(address).close();
    assertThat(causesAt(1_000L * yesterday)).containsExactly("not_stored");
    assertThat(sources.statuses().getFirst().trouble()).get().asString().contains("is full");
    stop();
    open(logs, StoreLimits.DEFAULT);
    sources.started();
    assertThat(causesAt(1_000L * yesterday)).containsExactly("not_listening");
  }

  @Test
  void whatARemovedListenerHoldsIsStoredOnceThereIsRoom() throws Exception {
    AtomicBoolean isFull = new AtomicBoolean(true);
    try (SiteStore full = SiteStore.open(folder.resolve("full"), "site", FULL_DISK, List.of());
        Leftovers leftovers = new Leftovers()) {
      RowQueue queue = new RowQueue(store, new SourceStatus("netflow"), LogFormat.NETFLOW);
      queue.enqueue(
          (_, _, _) -> {
            if (isFull.get()) {
              full.append(SampleRows.flows(0, 1));
            }
          });
      SampleRows.flows(0, 100).rows().forEach(queue::row);
      leftovers.add(queue.status(), queue);
      assertThat(SampleRows.count(store, Table.FLOWS)).isZero();
      isFull.set(false);
      await().until(() -> SampleRows.count(store, Table.FLOWS) == 100);
    }
  }

  @Test
  void theStopOfAReleaseThatKeptNoNoteIsAGap() throws Exception {
    store.append(SampleRows.flows(0, 1));
    new LocalSite(store).forgetWhatFormat2DidNotKeep(Duration.ZERO);
    stop();
    long whileDown = System.currentTimeMillis();

    open(logs, StoreLimits.DEFAULT);
    listen(LogFormat.NETFILTER);
    assertThat(causesAt(whileDown)).containsExactly("not_listening");
  }

  private void open(Path path, StoreLimits limits) throws IOException {
    logs = path;
    store = SiteStore.open(logs, "site", limits, List.of());
    sources = new Sources(store, new FileDisk(folder.resolve("exporters")));
  }

  private void listen(LogFormat format) throws IOException {
    ListeningAddress listener = new ListeningAddress(address, List.of());
    switch (format) {
      case NETFLOW ->
          sources.collectFlows(listener, new SimulatedDisk(new Random(1)), SenderSettings.NONE);
      case SFLOW -> sources.collectSamples(listener, Clock.systemUTC());
      default -> sources.serveSyslog(listener, format, Findings.OPTIONS);
    }
  }

  /** Goes on with the files as a power cut would leave them now. */
  private void crash(StoreLimits limits) throws IOException {
    Path left = Files.createTempDirectory(folder, "crashed");
    HotCopy.take(logs, (name, content) -> Files.copy(content, left.resolve(name)));
    stop();
    open(left, limits);
  }

  private void sendFlowThatBegan(int seconds) throws IOException {
    send(Exports.ipfix(now, 0, 0, Exports.flowSets(Map.of(START_SECONDS, seconds))));
  }

  private void send(byte[] datagram) throws IOException {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.send(new DatagramPacket(datagram, datagram.length, address));
    }
  }

  private List<String> causesAt(long millis) throws Exception {
    try (Snapshot snapshot = store.pin()) {
      Period moment = new Period(1_000 * millis, 1_000 * (millis + 1));
      return snapshot.covered(() -> Map.of(Table.FLOWS, moment)).getGapsList().stream()
          .map(CoveredSite.Gap::getCause)
          .toList();
    }
  }
}
