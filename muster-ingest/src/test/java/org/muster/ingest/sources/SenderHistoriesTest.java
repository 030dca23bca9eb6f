package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.muster.ingest.Exports.flowSets;
import static org.muster.ingest.Exports.ipfix;
import static org.muster.ingest.Exports.optionSets;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Table;
import org.muster.core.runtime.Disk;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.ExporterSettings;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.SenderSettings.LateLines;
import org.muster.ingest.SiteHistory;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.lines.SenderMemory;
import org.muster.runtime.files.FileDisk;
import org.muster.store.SampleRows;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.RequestKey;
import org.muster.store.ledger.BatchEntry;

/**
 * Exporters, syslog senders and shippers that leave things out. Without settings, a gap covers each
 * wrong row. With them, or if the sender leaves nothing out, the rows are exact.
 */
class SenderHistoriesTest {
  private static final int START = 1_799_000_000;
  private static final InetAddress SENDER = InetAddress.getLoopbackAddress();
  private static final DateTimeFormatter TRADITIONAL =
      DateTimeFormatter.ofPattern("MMM ppd HH:mm:ss", Locale.ROOT);
  private static final List<ZoneOffset> ZONES =
      List.of(ZoneOffset.UTC, ZoneOffset.ofHours(-5), ZoneOffset.ofHoursMinutes(5, 45));

  @TempDir Path top;

  @SuppressWarnings("NullAway.Init") // Each history opens its own listener.
  private RowQueue queue;

  @SuppressWarnings("NullAway.Init") // Only the histories of exporters have one.
  private DatagramReceiver.Handler collector;

  static LongStream seeds() {
    return SiteHistory.seeds(8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withoutSettingsAnExportersFlowsAreCovered(long seed) throws Exception {
    export(seed, false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withSettingsAnExportersFlowsAreExact(long seed) throws Exception {
    export(seed, true);
  }

  /** It sends for over an hour, so that the wait for its first options may end. */
  private void export(long seed, boolean isStated) throws Exception {
    try (SiteHistory site = new SiteHistory(top, seed)) {
      Random random = site.random();
      Integer rate = random.nextBoolean() ? 10 : null;
      int optionsPort = 1 + random.nextInt(2);
      boolean hasUptimes = random.nextBoolean();
      boolean tellsItsBoot = hasUptimes && random.nextBoolean();
      String outCounters = List.of("reply", "repeat", "same_flow").get(random.nextInt(3));
      ExporterSettings settings =
          isStated
              ? ExporterSettings.parse(
                  outCounters,
                  rate == null ? "none" : "10",
                  true,
                  tellsItsBoot ? null : "export",
                  null)
              : ExporterSettings.NONE;
      site.note(
          "%s, options from port %d, uptimes %b, boot %b, %s, %s"
              .formatted(rate, optionsPort, hasUptimes, tellsItsBoot, outCounters, settings));
      Disk disk = new FileDisk(top.resolve("templates"));
      collect(site, disk, settings);
      int[] sequences = {0, 0, 5_000};
      int flows = 12;
      for (int i = 1; i <= flows; i++) {
        int sent = START + 400 * i;
        // An exporter without a boot time sends each flow as it ends, as the setting says.
        int end = sent - (hasUptimes && !tellsItsBoot ? 0 : random.nextInt(100));
        int bytes = 100 + i;
        int out = outCounters.equals("repeat") || random.nextBoolean() ? bytes : bytes - 9;
        out = outCounters.equals("reply") && random.nextInt(8) == 0 ? 9_000 : out;
        Map<Integer, Integer> fields = new HashMap<>(Map.of(1, bytes, 23, out));
        int uptime = 1_000 * (end - START);
        fields.putAll(
            hasUptimes ? Map.of(22, uptime - 2_000, 21, uptime) : Map.of(150, end - 2, 151, end));
        receive(1, ipfix(sent, sequences[1]++, 0, flowSets(fields)));
        Flow request =
            new Flow(
                1_000L * (end - 2),
                2_000,
                IpAddress.ipv4(1),
                IpAddress.ipv4(2),
                null,
                null,
                6,
                0,
                bytes,
                null,
                null,
                null,
                rate);
        request.withReply(0, outCounters.equals("reply") ? out : 0, null).forEach(site::happened);
        if (i == flows || random.nextInt(4) == 0) {
          Map<Integer, Number> options = new HashMap<>(Map.of(34, rate == null ? 0 : rate));
          options.putAll(tellsItsBoot ? Map.of(160, 1_000L * START) : Map.of());
          site.note("options after flow " + i);
          receive(optionsPort, ipfix(sent, sequences[optionsPort]++, 0, optionSets(options)));
        }
        if (i < flows && random.nextInt(6) == 0) {
          site.restart(this::stopCollecting);
          collect(site, disk, settings);
        }
      }
      stopCollecting();
      if (isStated) {
        site.assertExact();
      } else {
        site.assertExactOrCovered();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSyslogSendersLinesAreCoveredUntilItsSettingsMakeThemExact(long seed) throws Exception {
    try (SiteHistory site = new SiteHistory(top, seed)) {
      Random random = site.random();
      ZoneOffset zone = ZONES.get(random.nextInt(ZONES.size()));
      String hosts = random.nextInt(3) == 0 ? "RELAY fw" : "fw";
      boolean hasBacklog = random.nextBoolean();
      site.note(zone + " " + hosts + ", backlog " + hasBacklog);
      ListeningAddress address = new ListeningAddress(freeAddress(), List.of());
      LineOptions unstated = options(ZoneOffset.UTC, LateLines.HELD, null);
      SyslogServer server = serve(site, address, unstated);
      int lines = 6;
      try (Socket socket = new Socket(SENDER, address.address().getPort())) {
        for (int i = 0; i < lines; i++) {
          String line = happen(site, i, hasBacklog && i < 3 ? 40 : 0, zone, hosts);
          socket.getOutputStream().write(("<4>" + line + "\n").getBytes(UTF_8));
        }
      }
      SourceStatus status = queue.status();
      while (status.exporters().reports().stream().noneMatch(sender -> sender.records() == lines)) {
        Thread.sleep(Duration.ofMillis(10));
      }
      server.close();
      site.restart(queue);
      site.assertExactOrCovered();
      if (zone.equals(ZoneOffset.UTC) && hosts.equals("fw") && !hasBacklog) {
        site.assertExact();
        assertThat(status.trouble()).isEmpty();
      } else {
        assertThat(status.trouble()).get().asString().containsAnyOf("Add time_zone", "Add header");
      }
      serve(
              site,
              new ListeningAddress(freeAddress(), List.of()),
              options(zone, LateLines.STORED, "hosts"))
          .close();
      queue.close();
      site.assertExact();
    }
  }

  @Test
  void aHeldFloodIsCommittedInPartsAndReadAgainInParts() throws Exception {
    try (SiteHistory site = new SiteHistory(top, 1)) {
      queue = new RowQueue(site.store(), new SourceStatus("syslog"), LogFormat.NETFILTER);
      LineParser parser =
          LogFormat.NETFILTER.newParser("", options(ZoneOffset.UTC, LateLines.HELD, null).asLive());
      String line =
          happen(site, 1, 0, ZoneOffset.ofHours(-5), "fw")
              .replace("kernel: ", "kernel: message repeated 20000 times: [ ");
      queue.together(
          () -> {
            for (int lines = 0; lines < 6; lines++) {
              parser.accept(line + "]", () -> "", queue);
            }
            assertThat(queue.isCrowded()).isTrue();
          });
      queue.close();
      assertThat(site.store().batches(Long.MAX_VALUE, 100, null))
          .map(BatchEntry::heldRecords)
          .containsExactly(2L, 2L, 2L);

      serve(
              site,
              new ListeningAddress(freeAddress(), List.of()),
              options(ZoneOffset.ofHours(-5), LateLines.STORED, null))
          .close();
      await().atMost(Duration.ofMinutes(1)).until(() -> site.store().head().heldRecords() == 0);
      queue.close();
      assertThat(site.store().batches(Long.MAX_VALUE, 100, null))
          .allMatch(batch -> batch.rows() < 120_000);
      assertThat(SampleRows.count(site.store(), Table.FIREWALL)).isEqualTo(120_000);
    }
  }

  @Test
  void aLineOfAnotherZoneIsStoredWithADoubtOnceThereIsNoRoomToHoldIt() throws Exception {
    try (SiteHistory site = new SiteHistory(top, 1)) {
      HeldRecord other = new HeldRecord(HoldCause.UNKNOWN_TIME, "", "x".repeat(1 << 20), List.of());
      site.store()
          .append(
              LogBatch.of(Table.FLOWS, List.of())
                  .withRemarks(Collections.nCopies(256, other))
                  .from(Origin.source("syslog")));
      queue = new RowQueue(site.store(), new SourceStatus("syslog"), LogFormat.NETFILTER);
      LogFormat.NETFILTER
          .newParser("", options(ZoneOffset.UTC, LateLines.HELD, null).asLive())
          .accept(happen(site, 1, 0, ZoneOffset.ofHours(-5), "fw"), () -> "", queue);
      queue.close();
      site.store().settleHeld(new HeldSelection(null, HoldCause.UNKNOWN_TIME), false);
      assertThat(SampleRows.count(site.store(), Table.FIREWALL)).isOne();
      site.assertExactOrCovered();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aShippersLinesAreExactOrCovered(long seed) throws Exception {
    try (SiteHistory site = new SiteHistory(top, seed)) {
      Random random = site.random();
      ZoneOffset zone = ZONES.get(random.nextInt(ZONES.size()));
      boolean isStated = random.nextBoolean();
      site.note(zone + ", stated " + isStated);
      Shipper shipper =
          new Shipper("a", LogFormat.NETFILTER, new SourceStatus("shippers"), new SenderMemory());
      for (int i = 0; i < 6; i++) {
        String line = happen(site, i, random.nextBoolean() ? 0 : 2_000, zone, "fw");
        // Only a stated shipper tells a retry from an equal line, by its offsets.
        String body = (isStated ? "{\"offset\":" + i + "," : "{") + "\"log\":\"" + line + "\"}";
        for (int attempts = 1 + random.nextInt(2); attempts > 0; attempts--) {
          LineOptions options =
              isStated
                  ? options(zone, LateLines.STORED, null)
                  : options(ZoneOffset.UTC, LateLines.DOUBTED, null);
          new Shipment(
                  body.getBytes(UTF_8), shipper, "a", options, new Shipment.Members("log", null))
              .store(site.store(), new RequestKey(body, null), false);
          if (random.nextInt(8) == 0) {
            site.crash(() -> {});
          }
        }
      }
      if (isStated) {
        site.assertExact();
      } else {
        site.assertExactOrCovered();
      }
    }
  }

  /** Returns the line of a packet that came so many minutes ago. */
  private static String happen(
      SiteHistory site, int port, int minutesAgo, ZoneId zone, String hosts) {
    Instant time =
        Instant.now().truncatedTo(ChronoUnit.SECONDS).minus(Duration.ofMinutes(minutesAgo));
    site.happened(
        new FirewallEvent(
            time.toEpochMilli(),
            IpAddress.parse("::1"),
            IpAddress.parse("::2"),
            9,
            port,
            6,
            "drop",
            "DROP",
            null));
    return "%s %s kernel: DROP IN=eth0 OUT= SRC=::1 DST=::2 PROTO=TCP SPT=9 DPT=%d SYN"
        .formatted(TRADITIONAL.format(time.atZone(zone)), hosts, port);
  }

  private static LineOptions options(ZoneId zone, LateLines late, @Nullable String header) {
    return new LineOptions(Clock.system(zone), null)
        .withSenders(new SenderSettings(late, header, Map.of()));
  }

  private static InetSocketAddress freeAddress() throws IOException {
    try (ServerSocket probe = new ServerSocket(0, 1, SENDER)) {
      return new InetSocketAddress(SENDER, probe.getLocalPort());
    }
  }

  private SyslogServer serve(SiteHistory site, ListeningAddress address, LineOptions options)
      throws IOException {
    queue = new RowQueue(site.store(), new SourceStatus("syslog"), LogFormat.NETFILTER);
    return new SyslogServer(
        address, "syslog", LogFormat.NETFILTER, options, new SenderMemory(), queue);
  }

  private void collect(SiteHistory site, Disk disk, ExporterSettings settings) {
    queue = new RowQueue(site.store(), new SourceStatus("netflow"), LogFormat.NETFLOW);
    NetflowCollector netflow = new NetflowCollector(disk, "templates");
    netflow.configure(
        queue,
        new SenderSettings(LateLines.STORED, null, Map.of(SENDER.getHostAddress(), settings)));
    collector = netflow.handlerFor(queue);
  }

  private void receive(int port, byte[] message) {
    collector.received(new InetSocketAddress(SENDER, port), ByteBuffer.wrap(message));
  }

  private void stopCollecting() throws IOException {
    collector.tick();
    collector.stopped();
    queue.close();
  }
}
