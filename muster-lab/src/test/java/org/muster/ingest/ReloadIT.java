package org.muster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Question;
import org.muster.lab.testpact.SiteProcess;
import org.muster.lab.testpact.SparePorts;

class ReloadIT {
  private static final String SOURCE =
      "\n[[sources]]\nformat = 'netfilter'\nlisten = '127.0.0.1:%d'\n";
  private static final String RELOADED = "has reloaded";
  private static final String PACKET =
      "kernel: IN=eth0 OUT= SRC=192.0.2.1 DST=192.0.2.2 PROTO=TCP SPT=9 DPT=22 SYN";

  @TempDir Path folder;

  @Test
  void sourcesAndPolicyChangeWithNoDatagramLostAndWrongOnesChangeNothing() throws Exception {
    int port = SparePorts.next();
    int added = SparePorts.next();
    String dropping = SOURCE.formatted(port) + "default_action = 'drop'\n";
    try (LoneSite peer = new LoneSite(folder, dropping);
        DatagramSocket exporter = new DatagramSocket();
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      String first = Files.readString(LoneSite.configurationOf(peer.site()));
      String second =
          first.replace("= 'drop'", "= 'allow'")
              + SOURCE.formatted(added)
              + "default_action = 'allow'\n";
      AtomicInteger sent = new AtomicInteger();
      Future<?> sending =
          timer.scheduleWithFixedDelay(
              () -> send(exporter, port, sent), 0, 2, TimeUnit.MILLISECONDS);

      reload(peer, second + "nonsense = 1", "nonsense");
      assertThat(peer.site().client().get("/v1/health").toString()).contains("reload_refused");
      reload(peer, second + SOURCE.formatted(exporter.getLocalPort()), "Cannot listen");
      reload(peer, second.replace("[policy]", "[policy]\nscan_cores = 1"), "policy.scan_cores");
      assertThat(peer.site().client().get("/v1/sources").path("sources")).hasSize(1);
      awaitAnswer(peer, "SELECT DISTINCT action FROM firewall", "drop");

      reload(peer, second, RELOADED);
      assertThat(peer.site().client().get("/v1/health").toString())
          .doesNotContain("reload_refused");
      send(exporter, added, sent);
      awaitAnswer(peer, "SELECT DISTINCT action FROM firewall ORDER BY 1", "allow\ndrop");
      reload(peer, first, RELOADED);
      new DatagramSocket(added).close();
      sending.cancel(false);
      int total = timer.submit(sent::get).get();
      awaitAnswer(peer, "SELECT count(*) FROM firewall", Integer.toString(total));

      reload(
          peer,
          first.replace("[policy]", "[policy]\ncolumns = { 'firewall.action' = 'never' }"),
          RELOADED);
      assertThatThrownBy(() -> peer.ask("SELECT DISTINCT action FROM firewall"))
          .hasMessageContaining("0 of 1");
    }
  }

  @Test
  @SuppressWarnings("InlineFormatString") // Its name tells what the text is.
  void aSenderThatIsNoLongerTrustedEndsAtItsNextMessage() throws Exception {
    for (String name : List.of("kept", "stolen")) {
      String make =
          "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=%1$s -out %1$s.pem -keyout %1$s.key"
              + " && cat %1$s.pem >> senders.pem";
      assertThat(launch(make.formatted(name)).waitFor()).isZero();
    }
    int port = SparePorts.next();
    String source =
        SOURCE.formatted(port)
            + "default_action = 'drop'\ntls_certificate = '%1$s/kept.pem'\n".formatted(folder)
            + "tls_key = '%1$s/kept.key'\ntls_client_ca = '%1$s/senders.pem'\n".formatted(folder);
    String connect = "exec openssl s_client -cert %1$s.pem -key %1$s.key -connect 127.0.0.1:%2$d";
    try (LoneSite peer = new LoneSite(folder, source)) {
      List<Process> senders =
          List.of(
              launch(connect.formatted("kept", port)), launch(connect.formatted("stolen", port)));
      try {
        writeALineTo(senders);
        awaitAnswer(peer, "SELECT count(*) FROM firewall", "2");

        Files.writeString(
            folder.resolve("senders.pem"), Files.readString(folder.resolve("kept.pem")));
        reload(peer, Files.readString(LoneSite.configurationOf(peer.site())), RELOADED);
        writeALineTo(senders);

        assertThat(senders.getLast().waitFor(30, TimeUnit.SECONDS)).as("hung up on").isTrue();
        awaitAnswer(peer, "SELECT count(*) FROM firewall", "3");
      } finally {
        senders.forEach(Process::destroyForcibly);
      }
    }
  }

  private Process launch(String script) throws IOException {
    return new ProcessBuilder("sh", "-c", script)
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private static void writeALineTo(List<Process> senders) throws IOException {
    for (Process sender : senders) {
      sender.outputWriter().append("<4>" + PACKET + "\n").flush();
    }
  }

  @Test
  void aReloadAmidEveryStepOfAStartLeavesThePeerRunningAndReloading() throws Exception {
    try (LoneSite peer = new LoneSite(folder, "")) {
      peer.site().process().stop();
      Path log = folder.resolve("launched.log");
      Path configuration = LoneSite.configurationOf(peer.site());
      Process launched =
          new ProcessBuilder("./muster", "peer", configuration.toString())
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        // By its first child, the launcher has run its first line.
        await()
            .pollInterval(Duration.ofMillis(1))
            .until(() -> launched.children().findAny().isPresent());
        await()
            .atMost(Duration.ofMinutes(2))
            .pollInterval(Duration.ofMillis(20))
            .failFast(() -> !launched.isAlive())
            .until(
                () -> {
                  SiteProcess.signal("HUP", List.of(launched.toHandle()));
                  return Files.readString(log).contains(RELOADED);
                });
      } finally {
        launched.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void aRenewedCertificateIsServedAfterAReloadAndHalfARenewalChangesNothing() throws Exception {
    try (LoneSite peer = new LoneSite(folder, "")) {
      SiteProcess process = peer.site().process();
      process.stop();
      Path file = LoneSite.configurationOf(peer.site());
      String configuration =
          Files.readString(file)
              .replace(
                  "[api]",
                  "[api]\ntls_certificate = '%s/api.pem'\ntls_key = '%<s/api.key'"
                      .formatted(folder));
      Files.writeString(file, configuration);
      certify("first", "api.key");
      process.start();
      await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> assertServes(peer, "first"));

      certify("half", "other.key");
      reload(peer, configuration, "the key is not that of the certificate");
      certify("second", "api.key");
      reload(
          peer,
          configuration
              + SOURCE
                  .formatted(peer.site().url().getPort())
                  .replace("127.0.0.1", peer.site().url().getHost()),
          "Cannot listen");
      assertServes(peer, "first");

      reload(peer, configuration, RELOADED);
      assertServes(peer, "second");
    }
  }

  @Test
  void aBlocklistThatIsTooLargeForTheHeapIsRefusedAndTheNextIsLoaded() throws Exception {
    Path list = Files.writeString(folder.resolve("list.txt"), "192.0.2.1\n");
    String source = "\n[[sources]]\nformat = 'blocklist'\npath = '%s'\n".formatted(list);
    try (LoneSite peer = new LoneSite(folder, source, "-Xmx200m")) {
      awaitAnswer(peer, "SELECT count(*) FROM blocklist", "1");
      Path large = Files.writeString(folder.resolve("next"), "198.51.100.1\n".repeat(4_400_000));
      Files.move(large, list, StandardCopyOption.ATOMIC_MOVE);
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> peer.firstSource().toString().contains("too large for MUSTER_MEMORY"));
      assertThat(peer.ask("SELECT count(*) FROM blocklist")).isEqualTo("1");

      Files.writeString(list, "192.0.2.1\n192.0.2.2\n");
      awaitAnswer(peer, "SELECT count(*) FROM blocklist", "2");
    }
  }

  private void certify(String name, String key) throws IOException {
    shell(
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=%s -out api.pem -keyout %s"
            .formatted(name, key));
  }

  private void assertServes(LoneSite peer, String name) throws IOException {
    for (String port :
        List.of(
            peer.site().url().getAuthority(), peer.site().sqlAddress() + " -starttls postgres")) {
      assertThat(shell("openssl s_client -connect " + port + " </dev/null"))
          .containsPattern("CN ?= ?" + name);
    }
  }

  private String shell(String command) throws IOException {
    Process shell =
        new ProcessBuilder("sh", "-c", command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    return new String(shell.getInputStream().readAllBytes(), UTF_8);
  }

  private static void send(DatagramSocket exporter, int port, AtomicInteger sent) {
    byte[] bytes = PACKET.getBytes(UTF_8);
    try {
      exporter.send(
          new DatagramPacket(bytes, bytes.length, InetAddress.getLoopbackAddress(), port));
      sent.incrementAndGet();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Test
  void whatIsSentBetweenAListenersRemovalAndItsReturnLiesInAGap() throws Exception {
    int port = SparePorts.next();
    String source = SOURCE.formatted(port) + "default_action = 'drop'\n";
    try (LoneSite peer = new LoneSite(folder, source);
        DatagramSocket firewall = new DatagramSocket()) {
      String listening = Files.readString(LoneSite.configurationOf(peer.site()));
      AtomicInteger sent = new AtomicInteger();
      send(firewall, port, sent);
      awaitAnswer(peer, "SELECT count(*) FROM firewall", "1");

      reload(peer, listening.replace(source, ""), RELOADED);
      Instant lostAt = Instant.ofEpochMilli(System.currentTimeMillis());
      send(firewall, port, sent);
      reload(peer, listening, RELOADED);
      send(firewall, port, sent);

      awaitAnswer(peer, "SELECT count(*) FROM firewall", "2");
      String sql = "SELECT count(*) FROM firewall WHERE ts = '%s'".formatted(lostAt);
      assertThat(peer.site().client().ask(Question.of(sql)).json()).contains("not_listening");
    }
  }

  private static void reload(LoneSite peer, String configuration, String logged)
      throws IOException {
    SiteProcess process = peer.site().process();
    int before = Files.readString(process.logFile()).length();
    Files.writeString(LoneSite.configurationOf(peer.site()), configuration);
    SiteProcess.signal("HUP", List.of(process.handle().orElseThrow()));
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () ->
                assertThat(Files.readString(process.logFile()).substring(before)).contains(logged));
  }

  private static void awaitAnswer(LoneSite peer, String sql, String rows) {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(peer.ask(sql)).isEqualTo(rows));
  }
}
