package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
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
import org.muster.ingest.DropReason;
import org.muster.ingest.Exports;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.ingest.MalformedException;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.segments.Period;

/** Each record that a site has seen is stored, or is counted in a gap that spans its time. */
class LossesTest {
  private static final long START_SECONDS = 1_799_000_000;
  private static final LineOptions OPTIONS = new LineOptions(Clock.systemUTC(), null);

  @TempDir Path folder;
  private SiteStore store;
  private Path log;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
    log = Files.createDirectory(folder.resolve("logs")).resolve("current.log");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void damagedLinesLieInGapsThatCountEachOnce(int seed) throws Exception {
    Random random = new Random(7_919L * seed);
    List<Integer> damaged = new ArrayList<>();
    for (int number = 0; number < 30; number++) {
      int second = 10_000 * (number - 30);
      String line = FirewallLog.line("fw", second, number);
      if (random.nextInt(3) == 0 || number % 10 == 9) {
        damaged.add(second);
        line = random.nextBoolean() ? line.replace("DROP ", "") : line.replace("::1", "::x");
      }
      Files.writeString(log, line, CREATE, APPEND);
      Files.setLastModifiedTime(log, FileTime.fromMillis(1_000 * (START_SECONDS + second)));
      if (seed % 2 == 0 && number % 10 == 9) {
        follow();
        follow();
      }
    }
    if (seed % 2 == 1) {
      importAll(LogFormat.NETFILTER, log);
      importAll(LogFormat.NETFILTER, log);
    }

    assertThat(FirewallLog.stored(store)).hasSize(30 - damaged.size());
    assertThat(missingRecords()).isEqualTo(damaged.size());
    for (int second : damaged) {
      long micros = 1_000_000 * (START_SECONDS + second);
      assertThat(gaps(new Period(micros, micros + 1))).as("second %d", second).isNotEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {"QUEUE_FULL", "NO_TEMPLATE"},
      mode = EnumSource.Mode.EXCLUDE)
  void aListenersLossIsAGapUnlessAStrangerCanCauseIt(DropReason reason) throws Exception {
    long began = 1_000 * (System.currentTimeMillis() - Duration.ofMinutes(30).toMillis());
    try (RowQueue queue = new RowQueue(store, new SourceStatus("test"), LogFormat.NETFLOW)) {
      queue.malformed("here", new MalformedException(reason, null));
    }
    assertThat(gaps(new Period(began, began + 1)))
        .hasSize(reason == DropReason.TLS || reason == DropReason.SENDER_NOT_ALLOWED ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({
    "'rsyslogd: imudp: 800 messages lost due to rate-limiting (200 allowed within 5 seconds)', true",
    "'rsyslogd[7]: imjournal: begin to drop messages due to rate-limiting', true",
    "'rsyslogd: action ''fwd'' (module ''builtin:omfwd'') message lost, could not be processed.', true",
    "'rsyslogd: fwd queue[DA]: lost 12 messages from diskqueue (invalid .qi file)', true",
    "'rsyslogd: Could not open dynamic file ''/x'' [state -3000] - discarding message', true",
    "'rsyslogd: action ''fwd'' resumed (module ''builtin:omfwd'')', false",
    "'syslog-ng[7]: Destination queue full, dropping message; filename=''/q''', true",
    "'syslog-ng[7]: Multiple failures while sending message(s) to destination, message(s) dropped;', true",
    "'syslog-ng[7]: Error reading from disk-queue file, dropping disk queue;', true",
    "'syslog-ng[7]: Log statistics; dropped=''dst.tcp(d#0)=0''', false",
    "'sudo: bob : COMMAND=/bin/grep rsyslogd - discarding message', false",
    "'rsyslogd 7 - - imudp: 800 messages lost due to rate-limiting', true",
    "'syslogd[7]: dropped 12 messages to remote loghost', true",
    "'ulogd[7]: We are losing events, increasing buffer size to 425984', true",
    "'systemd-journald[7]: Forwarding to syslog missed 12 messages.', true",
    "'systemd-journald[7]: Missed 12 kernel messages', true",
    "'systemd-journald[7]: Suppressed 90 messages from ulogd2.service', true",
    "'systemd-journald[7]: Suppressed 90 messages from nginx.service', false",
    "'rsyslogd: imuxsock[pid: 9, name: sshd] from <fw:sshd>: 9 messages lost due to rate-limiting', false",
    "'sshd[9]: Invalid user rsyslogd: 9 messages lost due to rate-limiting', false"
  })
  void aDaemonsNoticeOfAFirewallsLostLinesIsAGap(String notice, boolean isLoss) throws Exception {
    String line = FirewallLog.line("fw", 0, 1);
    Files.writeString(
        log, line + line.replaceFirst("kernel: .*", notice) + FirewallLog.line("fw", 5, 2));
    follow();
    assertThat(gaps(Period.ALWAYS))
        .map(CoveredSite.Gap::getCause)
        .isEqualTo(isLoss ? List.of("not_captured") : List.of());
  }

  @Test
  void aBadLineHasItsGapThoughTheNextIsStoredAlready() throws Exception {
    String recent = FirewallLog.lines("fw", 10, 20);
    importAll(LogFormat.NETFILTER, Files.writeString(folder.resolve("recent"), recent));
    Files.writeString(
        log,
        FirewallLog.lines("fw", 0, 9)
            + FirewallLog.line("fw", 9, 9).replace("::1", "::x")
            + recent);
    for (int imports = 0; imports < 2; imports++) {
      importAll(LogFormat.NETFILTER, log);
      assertThat(missingRecords()).isOne();
    }
  }

  @Test
  void aFileThatGivesNoRowIsAGapOnlyAmongOthersThatDo() throws Exception {
    Path bad =
        Files.writeString(
            folder.resolve("bad"), FirewallLog.line("fw", 9, 9).replace("::1", "::x"));
    importAll(LogFormat.NETFILTER, bad);
    assertThat(missingRecords()).isZero();
    importAll(LogFormat.NETFILTER, bad, Files.writeString(log, FirewallLog.lines("fw", 0, 9)));
    assertThat(missingRecords()).isOne();
  }

  @Test
  void aLineFromTheFutureDatesNoGap() throws Exception {
    Instant now = Instant.now();
    String line = "%s fw kernel: DROP IN= OUT= SRC=%s DST=::2 PROTO=1 \n";
    Files.writeString(
        log,
        line.formatted(now, "::1")
            + line.formatted(now.plus(Duration.ofDays(3_000)), "::1")
            + line.formatted(now, "x")
            + line.formatted(now.plusSeconds(1), "::1"));
    follow();
    assertThat(FirewallLog.gapsAt(store, now)).containsExactly("malformed");
    assertThat(FirewallLog.gapsAt(store, now.plus(Duration.ofDays(7)))).isEmpty();
    assertThat(FirewallLog.gapsAt(store, now.minus(Duration.ofDays(7)))).isEmpty();
  }

  @Test
  void aTablesBadRowMayBeOfAnyOfItsTimes() throws Exception {
    Instant start = Instant.ofEpochSecond(START_SECONDS);
    Instant noon = start.plus(Duration.ofHours(12));
    String row = "%s,%s,::2,6,drop\n";
    Files.writeString(
        log,
        "ts,src_ip,dst_ip,proto,action\n"
            + row.formatted(noon, "x")
            + row.formatted(start, "::1")
            + row.formatted(start.plus(Duration.ofDays(1)), "::1"));
    importAll(LogFormat.CSV, log);
    assertThat(FirewallLog.gapsAt(store, noon)).containsExactly("malformed");
    assertThat(missingRecords()).isOne();
  }

  @Test
  void droppedDatagramsMayHaveHadFlowsThatBeganLongBefore() throws Exception {
    long now = System.currentTimeMillis();
    try (RowQueue queue = new RowQueue(store, new SourceStatus("test"), LogFormat.NETFLOW)) {
      queue.remark(new Gap(null, now, now, GapCause.SOCKET_FULL, null));
    }
    assertThat(gaps(new Period(0, 1_000 * (now - Duration.ofMinutes(30).toMillis())))).hasSize(1);
  }

  @Test
  void repeatsAreStoredIfTheyHaveTheirTextAndCountedIfNot() throws Exception {
    String line = FirewallLog.line("fw", 0, 1).strip();
    Files.write(
        log,
        List.of(
            line.replace("kernel: ", "kernel: message repeated 5000 times: [ ") + "]",
            line.replaceFirst("kernel: .*", "last message repeated 40 times")));
    follow();
    assertThat(FirewallLog.stored(store)).hasSize(5_000);
    assertThat(missingRecords()).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kernel[9]: Last message '[UFW BLOCK] IN=eth0 ' repeated 40 times, suppressed by syslog-ng on fw",
        "kernel[9]: Last message 'DROP IN= OUT= SRC=::' repeated 40 times, suppressed by syslog-ng on fw",
        "--- last message repeated 40 times ---",
        "Last message repeated 40 times"
      })
  void eachDaemonsRepeatsWithoutTheirTextAreCounted(String notice) throws Exception {
    String line = FirewallLog.line("fw", 0, 1);
    String repeats = line.replaceFirst("kernel: .*", notice);
    Files.writeString(
        log, line + repeats + repeats + line.replaceFirst("kernel: .*", "dhcpd[7]: ACK") + repeats);
    follow();
    assertThat(FirewallLog.stored(store)).hasSize(1);
    assertThat(missingRecords()).isEqualTo(80);
  }

  @Test
  void aHoleWithinACaptureOrBetweenTwoIsAGapOfBothLogs() throws Exception {
    Path later = folder.resolve("later");
    for (int number : List.of(0, 1, 2, 5, 6, 10, 11)) {
      byte[] message = Exports.version5((int) START_SECONDS + number, 0, 0, 10);
      ByteBuffer.wrap(message).putInt(16, 10 * number);
      Files.write(number < 10 ? log : later, message, CREATE, APPEND);
    }
    importAll(LogFormat.NETFLOW, log);
    importAll(LogFormat.NETFLOW, log);
    assertThat(missingRecords()).isEqualTo(20);
    Instant between = Instant.ofEpochSecond(START_SECONDS + 8);
    assertThat(FirewallLog.gapsAt(store, between)).isEmpty();
    importAll(LogFormat.NETFLOW, log, later);
    assertThat(FirewallLog.gapsAt(store, between)).containsExactly("sequence_gap");
  }

  @Test
  void aDamagedArchiveIsAGap() throws Exception {
    long hourAgo = System.currentTimeMillis() - 3_600_000;
    Files.setLastModifiedTime(
        Files.writeString(log, FirewallLog.lines("fw", 0, 5)), FileTime.fromMillis(hourAgo));
    follow();
    Files.move(log, log.resolveSibling("current.log.2"));
    Path archive = log.resolveSibling("current.log.1.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(archive))) {
      out.write(FirewallLog.lines("fw", 5, 500).getBytes(UTF_8));
    }
    Files.write(
        archive, Arrays.copyOf(Files.readAllBytes(archive), (int) Files.size(archive) - 50));
    Files.setLastModifiedTime(archive, FileTime.fromMillis(hourAgo + 1_000));
    Files.writeString(log, FirewallLog.lines("fw", 500, 505));
    follow();
    assertThat(gaps(Period.ALWAYS)).map(CoveredSite.Gap::getCause).containsExactly("missed_file");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSecondRotationToANameWithoutTheStemIsAGap(int rotations) throws Exception {
    Files.writeString(log, FirewallLog.lines("fw", 0, 5));
    follow();
    for (int day = 1; day <= rotations; day++) {
      Files.setLastModifiedTime(
          Files.move(log, log.resolveSibling("2027-01-0" + day + ".log")),
          FileTime.fromMillis(1_000L * day));
      Files.writeString(log, FirewallLog.lines("fw", 5 * day, 5 * day + 5));
    }
    Files.writeString(log.resolveSibling("notes"), "No firewall wrote this.\n");
    follow();
    assertThat(gaps(Period.ALWAYS)).hasSize(rotations - 1);
  }

  private void follow() throws IOException {
    try (FileFollower follower =
        new FileFollower(
            log,
            new SourceIndex(System::nanoTime),
            LogFormat.NETFILTER,
            OPTIONS,
            store,
            new SourceStatus("test"),
            Duration.ZERO)) {
      boolean more = true;
      while (more) {
        more = follower.step();
      }
    }
  }

  private void importAll(LogFormat format, Path... files) throws IOException {
    Importer importer = new Importer(format, new LocalSite(store), _ -> {});
    for (Path file : files) {
      importer.read(file, OPTIONS);
    }
    importer.finish();
  }

  private long missingRecords() throws Exception {
    return gaps(Period.ALWAYS).stream().mapToLong(CoveredSite.Gap::getRecords).sum();
  }

  private List<CoveredSite.Gap> gaps(Period window) throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return snapshot.covered(() -> Map.of(Table.FIREWALL, window)).getGapsList();
    }
  }
}
