package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.ingest.Findings.OPTIONS;
import static org.muster.ingest.Findings.SAMPLES;
import static org.muster.store.SampleRows.count;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.io.Closer;
import com.google.common.net.InetAddresses;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.runtime.Disk;
import org.muster.core.schema.IpNetwork;
import org.muster.ingest.DropReason;
import org.muster.ingest.ExporterSettings;
import org.muster.ingest.Exports;
import org.muster.ingest.Findings;
import org.muster.ingest.LocalSite;
import org.muster.ingest.RecordTally;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.SenderSettings.LateLines;
import org.muster.ingest.ZeekLog;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.runtime.files.FileDisk;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Withdrawal;
import org.muster.store.ledger.BatchEntry;
import org.muster.store.segments.Period;

@Timeout(60)
class SourcesTest {
  private static final int EXPORT_SECONDS = 1_799_064_000;
  private static final String PACKET =
      "kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=TCP SPT=1 DPT=44";

  @TempDir Path folder;
  private SiteStore store;
  private Sources sources;
  private Disk templates;
  private InetSocketAddress address;

  @BeforeEach
  void start() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
    sources = new Sources(store, new FileDisk(folder.resolve("exporters")));
    templates = new FileDisk(folder.resolve("templates"));
    try (ServerSocket free = new ServerSocket(0)) {
      address = new InetSocketAddress(InetAddress.getLoopbackAddress(), free.getLocalPort());
    }
  }

  @AfterEach
  void stop() throws IOException {
    sources.close();
    store.close();
  }

  @Test
  void theCollectorOutlivesRubbishAndKeepsTemplatesAcrossARestart() throws Exception {
    sources.collectFlows(new ListeningAddress(address, List.of()), templates, SenderSettings.NONE);
    assertThatThrownBy(
            () ->
                sources.collectFlows(
                    new ListeningAddress(address, List.of()), templates, SenderSettings.NONE))
        .hasMessageContaining("stop what is using that port");
    send("rubbish".getBytes(UTF_8));
    send(Exports.version5(EXPORT_SECONDS, 0, 0, 29));
    send(Exports.ipfix(EXPORT_SECONDS, 0, 0, Exports.template(2, Exports.flow(Map.of()))));
    await(() -> tally().stored() == 29 && !templates.names().isEmpty());
    assertThat(tally().malformed()).containsOnlyKeys(DropReason.UNKNOWN_VERSION);

    sources.close();
    sources = new Sources(store, new FileDisk(folder.resolve("exporters")));
    sources.collectFlows(new ListeningAddress(address, List.of()), templates, SenderSettings.NONE);
    send(Exports.ipfix(EXPORT_SECONDS, 0, 0, Exports.data(256, Exports.flow(Map.of()))));
    await(() -> count(store, Table.FLOWS) == 29 + 1);
  }

  @Test
  void theSettingsOfASourceThatWasRefusedGoWithIt() throws Exception {
    ListeningAddress listener = new ListeningAddress(address, List.of());
    sources.collectFlows(listener, templates, SenderSettings.NONE);
    ExporterSettings sampled = new ExporterSettings(null, 1_000, null, false, false);
    SenderSettings refused =
        new SenderSettings(
            LateLines.STORED, null, Map.of(address.getAddress().getHostAddress(), sampled));
    assertThatThrownBy(() -> sources.collectFlows(listener, templates, refused))
        .hasMessageContaining("stop what is using that port");

    Map<Integer, Number> threePackets = Exports.flow(Map.of(1, 180, 2, 3));
    send(Exports.ipfix(EXPORT_SECONDS, 0, 0, Exports.template(2, threePackets)));
    send(Exports.ipfix(EXPORT_SECONDS, 0, 0, Exports.data(256, threePackets)));
    await(() -> count(store, Table.FLOWS) == 1);

    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "packets", Table.FLOWS)).containsExactly("3");
    }
  }

  @Test
  void countedFramesMayHaveLineEndsAndPlainLinesBetweenThem() throws Exception {
    sources.serveSyslog(
        new ListeningAddress(address, List.of()), LogFormat.NETFILTER, Findings.OPTIONS);
    String message = "<4>" + PACKET + " SYN";
    String frame = message.length() + " " + message;
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket
          .getOutputStream()
          .write((frame + "\r\n" + frame + "\0" + message + "\n" + frame + "\n").getBytes(UTF_8));
    }
    await(() -> tally().stored() == 4 || tally().malformedInAll() > 0);
    assertThat(tally().malformed()).isEmpty();
  }

  @Test
  void aRunningTotalInDoubtIsHeld() throws Exception {
    sources.collectFlows(new ListeningAddress(address, List.of()), templates, SenderSettings.NONE);
    send(total(0, 1_000));
    send(total(0, 1_200));
    await(() -> tally().stored() == 2 && store.head().heldRecords() == 1);
  }

  @Test
  void twoCollectorsOnOnePortKeepTheirRunningTotalsAcrossARestart() throws Exception {
    for (int round = 1; round <= 2; round++) {
      sources = new Sources(store, new FileDisk(folder.resolve("exporters")));
      for (int host = 1; host <= 2; host++) {
        address = new InetSocketAddress("127.0.0." + host, address.getPort());
        sources.collectFlows(
            new ListeningAddress(address, List.of()), templates, SenderSettings.NONE);
        send(total(0x6b39_0000 + 100 * host, 1_000 * round));
        await(() -> sources.statuses().getLast().tally().stored() == 1);
      }
      sources.close();
    }
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "sum(bytes)", Table.FLOWS)).containsExactly("4000");
    }
  }

  /** IPFIX with a template and a record: two addresses, a start in seconds, and a running total. */
  private static byte[] total(int start, int bytes) {
    String head =
        "000a003c6b3a00000000000000000000000200180100000400080004000c00040096000400550004"
            + "010000140000000100000002";
    return HexFormat.of().parseHex(head + "%08x%08x".formatted(start, bytes));
  }

  @Test
  void aSenderThatIsNotAllowedIsCountedAndNotStored() throws Exception {
    sources.collectFlows(
        new ListeningAddress(address, List.of(IpNetwork.parse("10.0.0.0/8"))),
        templates,
        SenderSettings.NONE);
    send(Exports.version5(EXPORT_SECONDS, 0, 0, 29));
    await(() -> tally().malformed().containsKey(DropReason.SENDER_NOT_ALLOWED));
    sources.close();
    assertThat(count(store, Table.FLOWS)).isZero();
  }

  @Test
  void syslogComesByDatagramByLineAndByCountedFrame() throws Exception {
    sources.serveSyslog(new ListeningAddress(address, List.of()), LogFormat.PF, OPTIONS);
    List<String> lines = Files.readAllLines(SAMPLES.resolve("pf.log"));
    String message = lines.getLast();
    send(message.getBytes(UTF_8));
    stream("x".repeat(2 << 20) + "\n" + String.join("\r\n", lines));
    stream((message.length() + " " + message).repeat(3) + "9999999999 <1>");
    await(() -> tally().stored() == 1 + 4 + 3 && tally().malformedInAll() == 2);
    assertThat(count(store, Table.FIREWALL)).isEqualTo(8);
    assertThat(tally().malformed()).containsOnlyKeys(DropReason.TOO_LONG, DropReason.BAD_SYNTAX);
  }

  @Test
  void lossesAreCountedForTheExporterThatHadThem() throws Exception {
    sources.collectFlows(new ListeningAddress(address, List.of()), templates, SenderSettings.NONE);
    for (int step = 1; step <= 2; step++) {
      try (DatagramSocket exporter =
          new DatagramSocket(0, InetAddresses.forString("127.0.0." + step))) {
        for (int message = 0; message < 4; message++) {
          byte[] bytes =
              Exports.ipfix(
                  EXPORT_SECONDS,
                  100 + step * message,
                  0,
                  Exports.flowSets(Map.of(150, EXPORT_SECONDS, 1, 40)));
          exporter.send(new DatagramPacket(bytes, bytes.length, address));
        }
      }
    }
    Exporters exporters = sources.statuses().getFirst().exporters();
    await(() -> exporters.reports().stream().anyMatch(each -> each.lostRecords() == 3));
    assertThat(exporters.reports())
        .map(each -> each.address() + " " + each.records() + " " + each.lostRecords())
        .containsExactly("127.0.0.1 4 0", "127.0.0.2 4 3");
  }

  @Test
  void aMessageMayEndInNul() throws Exception {
    sources.serveSyslog(new ListeningAddress(address, List.of()), LogFormat.NETFILTER, OPTIONS);
    stream((PACKET + "\0").repeat(3));
    await(() -> tally().stored() == 3);
    assertThat(tally().malformed()).isEmpty();
  }

  /** These are the ways in which rsyslog compresses. */
  @ParameterizedTest
  @ValueSource(strings = {"datagram", "frame", "stream"})
  void aCompressedMessageIsAGap(String way) throws Exception {
    sources.serveSyslog(new ListeningAddress(address, List.of()), LogFormat.NETFILTER, OPTIONS);
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    packed.writeBytes(way.equals("stream") ? new byte[0] : new byte[] {'z'});
    OutputStream deflating = new DeflaterOutputStream(packed, true);
    deflating.write(("<4>Jan  4 12:00:00 fw " + PACKET + "\n").getBytes(UTF_8));
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      if (way.equals("stream")) {
        deflating.flush();
      } else {
        deflating.close();
      }
      if (way.equals("datagram")) {
        send(packed.toByteArray());
      } else {
        socket
            .getOutputStream()
            .write((way.equals("frame") ? packed.size() + " " : "").getBytes(UTF_8));
        packed.writeTo(socket.getOutputStream());
      }
      await(() -> tally().malformedInAll() + tally().skipped() > 0);
      sources.close();
    }
    try (Snapshot snapshot = store.pin()) {
      assertThat(snapshot.covered(() -> Map.of(Table.FIREWALL, Period.ALWAYS)).getGapsList())
          .anyMatch(gap -> gap.getCause().equals("malformed"));
    }
  }

  @Test
  void theGapOfABadLineFromARelaysBacklogReachesItsTime() throws Exception {
    sources.serveSyslog(new ListeningAddress(address, List.of()), LogFormat.NETFILTER, OPTIONS);
    long then = System.currentTimeMillis() - 3 * 3_600_000;
    stream("<4>" + Instant.ofEpochMilli(then) + " fw kernel: DROP IN= OUT= SRC=x\n");
    await(() -> tally().malformedInAll() == 1);
    sources.close();
    try (Snapshot snapshot = store.pin()) {
      Period window = new Period(1_000 * then, 1_000 * then + 1);
      assertThat(snapshot.covered(() -> Map.of(Table.FIREWALL, window)).getGapsList())
          .anyMatch(gap -> gap.getCause().equals("malformed") && gap.getRecords() == 1);
    }
  }

  @Test
  void aConnectionThatEndsInsideALineGivesNoRow() throws Exception {
    sources.serveSyslog(new ListeningAddress(address, List.of()), LogFormat.NETFILTER, OPTIONS);
    stream(PACKET + "3 SYN\n" + PACKET);
    await(() -> tally().stored() + tally().malformedInAll() == 2);
    assertThat(tally().malformed()).containsOnlyKeys(DropReason.TRUNCATED);
  }

  @Test
  void manySendersAreHeardAndOneTooManyIsReported() throws Exception {
    sources.serveSyslog(new ListeningAddress(address, List.of()), LogFormat.NETFILTER, OPTIONS);
    try (Closer closer = Closer.create()) {
      for (int sender = 1; sender <= 513; sender++) {
        Socket socket = closer.register(new Socket(address.getAddress(), address.getPort()));
        socket.getOutputStream().write((PACKET + "\n").getBytes(UTF_8));
        if (sender == 512) {
          await(() -> tally().stored() == 512);
          assertThat(sources.statuses().getFirst().trouble()).isEmpty();
        }
      }
      await(() -> tally().stored() == 513);
    }
    assertThat(tally().malformed()).containsOnlyKeys(DropReason.TOO_MANY_SENDERS);
    assertThat(sources.statuses().getFirst().trouble()).get().asString().contains("senders");
  }

  @Test
  void connectionsThatNeverSpeakDoNotPushOutASender() throws Exception {
    sources.serveSyslog(new ListeningAddress(address, List.of()), LogFormat.NETFILTER, OPTIONS);
    byte[] message = (PACKET + "\n").getBytes(UTF_8);
    try (Closer closer = Closer.create()) {
      Socket sender = closer.register(new Socket(address.getAddress(), address.getPort()));
      sender.getOutputStream().write(message);
      await(() -> tally().stored() == 1);
      for (int mute = 0; mute < 513; mute++) {
        closer.register(new Socket(address.getAddress(), address.getPort()));
      }
      await(() -> tally().malformedInAll() == 2);
      sender.getOutputStream().write(message);
      await(() -> tally().stored() == 2);
    }
  }

  @Test
  void oneSendersHeaderDoesNotSpoilAnothersRecords() {
    SyslogParsers parsers = new SyslogParsers(() -> LogFormat.ZEEK.newParser("syslog", OPTIONS));
    Findings found = new Findings();
    InetSocketAddress sensor = new InetSocketAddress("192.0.2.1", 1);
    ZeekLog.header(0).lines().forEach(line -> parsers.acceptDatagramLine(sensor, line, found));
    parsers.acceptDatagramLine(new InetSocketAddress("192.0.2.2", 1), "#path\tdns", found);
    parsers.acceptDatagramLine(
        new InetSocketAddress("192.0.2.1", 2), ZeekLog.line(1).strip(), found);
    parsers.acceptDatagramLine(new InetSocketAddress("192.0.2.1", 3), "#path\tdns", found);
    parsers.acceptDatagramLine(sensor, ZeekLog.line(2).strip(), found);
    assertThat(found.rows).hasSize(2);
  }

  @Test
  void sendersWithoutAHeaderDoNotPushOutASensors() {
    SyslogParsers parsers = new SyslogParsers(() -> LogFormat.ZEEK.newParser("syslog", OPTIONS));
    Findings found = new Findings();
    InetSocketAddress sensor = new InetSocketAddress("192.0.2.1", 1);
    ZeekLog.header(0).lines().forEach(line -> parsers.acceptDatagramLine(sensor, line, found));
    for (int other = 0; other < 1_000; other++) {
      parsers.acceptDatagramLine(new InetSocketAddress("2001:db8::" + other, 1), "noise", found);
    }
    parsers.acceptDatagramLine(sensor, ZeekLog.line(1).strip(), found);
    assertThat(found.rows).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"dns, 2", "conn_long, 1"})
  void aSensorForwardsAnotherLogThroughTheSameSocket(String path, int rows) {
    SyslogParsers parsers =
        new SyslogParsers(() -> LogFormat.ZEEK.newParser("syslog", OPTIONS.asLive()));
    Findings found = new Findings();
    InetSocketAddress sensor = new InetSocketAddress("192.0.2.1", 1);
    String other = "#path\t" + path + "\n#fields\tts\tquery\n1799000000\texample.org\n";
    (ZeekLog.header(0) + ZeekLog.line(1) + other + ZeekLog.line(2))
        .lines()
        .forEach(line -> parsers.acceptDatagramLine(sensor, line, found));
    assertThat(found.rows).hasSize(rows);
    assertThat(found.problems).isEmpty();
  }

  @Test
  void blocklistsAreReloadedButNotReplacedByAnErrorPage() throws Exception {
    Path own = Files.writeString(folder.resolve("own.txt"), "192.0.2.1\n");
    Path feed = Files.writeString(folder.resolve("drop.txt"), "; DROP\n10.0.0.0/8 ; SBL1\n");
    BlocklistLoader loader =
        new BlocklistLoader(List.of(own, feed), store, new SourceStatus("lists"));
    loader.step();
    loader.step();
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(2);

    Files.writeString(feed, "<html>503</html>\n");
    loader.step();
    assertThatThrownBy(loader::step).hasMessageContaining("is no blocklist");
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(2);

    Files.writeString(feed, "10.0.0.0/8\n2001:db8::/32\n");
    sources.loadBlocklists(List.of(own, feed), List.of());
    await(() -> count(store, Table.BLOCKLIST) == 3);
    sources.close();

    loader = new BlocklistLoader(List.of(own, feed), store, new SourceStatus("lists"));
    loader.step();
    loader.step();
    assertThat(store.head().sequence()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "10.0.0.0/8\n"})
  void aBlocklistWithZerosFromAPowerCutReplacesNothing(String start) throws Exception {
    Path feed = Files.writeString(folder.resolve("drop.txt"), "10.0.0.0/8\n192.0.2.1\n");
    BlocklistLoader loader = new BlocklistLoader(List.of(feed), store, new SourceStatus("lists"));
    loader.step();
    loader.step();
    Files.writeString(feed, start + "\0".repeat(4096));
    loader.step();
    assertThatThrownBy(loader::step).hasMessageContaining("zero bytes");
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(2);
  }

  @Test
  void aBlocklistThatLosesItsLastNewlineHoldsItsLastAddressThoughThePeerRestarts()
      throws Exception {
    Path feed = folder.resolve("drop.txt");
    for (String end : List.of("13\n", "1", "13\nrubbish\n")) {
      Files.writeString(feed, "10.0.0.0/8\n192.0.2." + end);
      SourceStatus status = new SourceStatus("lists");
      BlocklistLoader loader = new BlocklistLoader(List.of(feed), store, status);
      loader.step();
      loader.step();
      int held = end.equals("1") ? 1 : 0;
      assertThat(count(store, Table.BLOCKLIST)).isEqualTo(2 - held);
      assertThat(store.head().heldRecords()).isEqualTo(held);
      assertThat(status.trouble().isPresent()).isEqualTo(end.contains("rubbish"));
    }
  }

  @Test
  void aBlocklistIsReplacedByOneOfTheSameSizeAndTime() throws Exception {
    Path feed = folder.resolve("drop.txt");
    BlocklistLoader loader = new BlocklistLoader(List.of(feed), store, new SourceStatus("lists"));
    for (String list : List.of("192.0.2.1\n#92.0.2.2\n", "192.0.2.1\n192.0.2.2\n")) {
      Path next = Files.writeString(folder.resolve("next"), list);
      Files.setLastModifiedTime(next, FileTime.fromMillis(1_000));
      Files.move(next, feed, StandardCopyOption.ATOMIC_MOVE);
      loader.step();
      loader.step();
    }
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"a.json", "*.json"})
  void aFileUnderAMisspeltMapIsHeldAndCanBeDroppedAndImported(String name) throws Exception {
    Path file = holdOneRecord(name, "dprot");
    followWithPort(file.resolveSibling(name), "dport");
    addRecord(file, "dport", 23);
    await(() -> count(store, Table.FLOWS) > 0);
    assertThat(ports()).containsExactly("23");

    store.settleHeld(new HeldSelection(null, HoldCause.UNMATCHED_MAPPING), false);
    importWithPort(file, "dport");
    assertThat(ports()).containsExactlyInAnyOrder("22", "23");
  }

  @ParameterizedTest
  @CsvSource({"a.json, a.json", "*.json, b.json"})
  void aRareFieldReleasesTheRecordsThatAwaitedIt(String name, String next) throws Exception {
    addRecord(holdOneRecord(name, "rare").resolveSibling(next), "rare", 23);
    await(() -> count(store, Table.FLOWS) == 2);
    assertThat(ports()).containsExactlyInAnyOrder("0", "23");
  }

  @Test
  void anImportBringsBackReleasedRowsThatWereWithdrawn() throws Exception {
    Path file = holdOneRecord("a.json", "rare");
    addRecord(file, "rare", 23);
    await(() -> count(store, Table.FLOWS) == 2);
    store.withdraw(
        Withdrawal.ofBatches(
            store.batches(Long.MAX_VALUE, 100, null).stream()
                .filter(batch -> batch.rows() > 0)
                .map(BatchEntry::sequence)
                .toList()));
    importWithPort(file, "rare");
    assertThat(ports()).containsExactlyInAnyOrder("0", "23");
  }

  private Path holdOneRecord(String followed, String field) throws Exception {
    Path file = Files.createDirectory(folder.resolve("logs")).resolve("a.json");
    addRecord(file, "dport", 22);
    followWithPort(file.resolveSibling(followed), field);
    await(() -> store.head().heldRecords() + count(store, Table.FLOWS) > 0);
    assertThat(count(store, Table.FLOWS)).isZero();
    return file;
  }

  private static void addRecord(Path file, String field, int port) throws IOException {
    Files.writeString(
        file,
        "{\"ts\":%d,\"src_ip\":\"::1\",\"dst_ip\":\"::2\",\"proto\":6,\"bytes\":60,\"%s\":%d}\n"
            .formatted(EXPORT_SECONDS, field, port),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  private List<String> ports() throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return SampleRows.select(snapshot, "coalesce(dst_port, 0)", Table.FLOWS);
    }
  }

  private void importWithPort(Path file, String field) throws IOException {
    Importer importer = new Importer(LogFormat.JSONL, new LocalSite(store), _ -> {});
    importer.read(file, OPTIONS.withColumns(ColumnMapping.of(Map.of("dst_port", field))));
    importer.finish();
  }

  private void followWithPort(Path path, String field) {
    ColumnMapping map = ColumnMapping.of(Map.of("dst_port", field));
    sources.follow(List.of(new FollowedPath(path, LogFormat.JSONL, OPTIONS.withColumns(map), "")));
  }

  private RecordTally tally() {
    return sources.statuses().getFirst().tally();
  }

  private void send(byte[] datagram) throws IOException {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.send(new DatagramPacket(datagram, datagram.length, address));
    }
  }

  private void stream(String text) throws IOException {
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.getOutputStream().write(text.getBytes(UTF_8));
    }
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  @Test
  void withdrawingTheBatchThatHeldReleasedRowsLetsNoImportDoubleThem() throws Exception {
    Path file = holdOneRecord("a.json", "rare");
    long holder =
        store.batches(Long.MAX_VALUE, 100, null).stream()
            .filter(batch -> batch.heldRecords() > 0)
            .findFirst()
            .orElseThrow()
            .sequence();
    importWithPort(file, "rare|:");
    addRecord(file, "rare", 23);
    await(() -> count(store, Table.FLOWS) == 2);

    store.withdraw(new Withdrawal.OfBatches(ImmutableSortedSet.of(holder), true));
    importWithPort(file, "rare");

    assertThat(ports()).containsExactlyInAnyOrder("0", "23");
  }
}
