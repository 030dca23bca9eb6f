package org.muster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.muster.ingest.Findings.SAMPLES;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.Launcher.Result;
import org.muster.lab.testpact.SparePorts;

/** Follows logs all the way from files and exporters, through a real peer, into answers. */
class RealLogsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path folder;

  @Test
  void importsFilesAndSaysWhatWasMalformed() throws Exception {
    try (LoneSite peer = new LoneSite(folder, "")) {
      assertThat(load(peer, "zeek", "zeek.log", "zeek.json").exit()).isZero();
      assertThat(peer.ask("SELECT sum(packets), sum(bytes) FROM flows")).isEqualTo("78 46448");

      Result firewall = load(peer, "netfilter", "netfilter.log");
      assertThat(firewall.exit()).isZero();
      assertThat(firewall.err()).contains("netfilter.log:3: no IN=");
      assertThat(firewall.out())
          .contains("1 rows stored", "3 malformed (1 missing_field, 2 no_verdict)");

      Result again = load(peer, "netfilter", "netfilter.log");
      assertThat(again.exit()).isZero();
      assertThat(again.out()).startsWith("0 rows stored; 1 already stored");

      Result unknown = load(peer, "netfilter", "mikrotik.log");
      assertThat(unknown.exit()).isEqualTo(1);
      assertThat(unknown.err()).contains("Nothing was stored");

      load(peer, "blocklist", "blocklist.txt", "blocklist-ipv6.txt");
      assertThat(load(peer, "blocklist", "zeek.log").exit()).isEqualTo(1);
      assertThat(peer.ask("SELECT count(*) FROM blocklist")).isEqualTo("5");
      assertThat(load(peer, "zeke", "zeek.log").exit()).isEqualTo(2);
    }
  }

  @Test
  void takesInSflowAndFirewallsLiveAndImportsAMappedTable() throws Exception {
    int sflow = SparePorts.next();
    int syslog = SparePorts.next();
    String sources =
        """
        [[sources]]
        format = 'sflow'
        listen = '127.0.0.1:%d'
        [[sources]]
        format = 'mikrotik'
        listen = '127.0.0.1:%d'
        [[sources]]
        format = 'proxmox'
        path = '%s'
        """
            .formatted(sflow, syslog, SAMPLES.resolve("proxmox.log").toAbsolutePath());
    try (LoneSite peer = new LoneSite(folder, sources);
        DatagramSocket socket = new DatagramSocket()) {
      byte[] samples = SflowDatagrams.ofASwitch();
      socket.send(
          new DatagramPacket(samples, samples.length, InetAddress.getLoopbackAddress(), sflow));
      byte[] timeless =
          "firewall,info drop input: in:a out:b, proto 47, 10.0.0.1->10.0.0.2, len 9"
              .getBytes(UTF_8);
      socket.send(
          new DatagramPacket(timeless, timeless.length, InetAddress.getLoopbackAddress(), syslog));
      String recent = " WHERE ts > now() - INTERVAL '5' MINUTE";
      await().atMost(PATIENCE).until(() -> peer.ask("SELECT count(*) FROM firewall").equals("3"));
      assertThat(peer.ask("SELECT proto FROM firewall" + recent)).isEqualTo("47");
      await().atMost(PATIENCE).until(() -> peer.ask("SELECT count(*) FROM flows").equals("3"));
      assertThat(peer.ask("SELECT sum(bytes * sampling) FROM flows" + recent)).isEqualTo("581632");

      Path table =
          Files.writeString(folder.resolve("export.csv"), "at,a,b,size,x\n1,::1,::2,77,\n");
      Result mapped =
          Launcher.muster(
              "import",
              "--url",
              peer.site().url(),
              "--token",
              peer.site().token(),
              "--format=csv",
              "--map=ts=at,src_ip=a,dst_ip=b,bytes=size,proto=:gre",
              table.toString());
      assertThat(mapped.out()).startsWith("1 rows stored");
      assertThat(peer.ask("SELECT bytes FROM flows WHERE proto = 47")).isEqualTo("77");
    }
  }

  @Test
  void aMappedNameThatNoJsonRecordHasIsReportedAndCanBeCorrected() throws Exception {
    String start = "{\"ts\":1799056800,\"src_ip\":\"::1\",\"dst_ip\":\"::2\",\"bytes\":5,";
    Path tcp =
        Files.writeString(folder.resolve("tcp.json"), start + "\"proto\":6,\"dport\":443}\n");
    Path icmp = Files.writeString(folder.resolve("icmp.json"), start + "\"proto\":58}\n");
    try (LoneSite peer = new LoneSite(folder, "")) {
      Result misspelt = at(peer, "import", "--format=jsonl", "--map=dst_port=dprot", tcp, icmp);
      assertThat(misspelt.exit()).isOne();
      assertThat(misspelt.err()).contains("no record has the field of --map dst_port=dprot");
      assertThat(peer.ask("SELECT count(*) FROM flows")).isEqualTo("0");

      String right = "--map=dst_port=port|dport,reply=answer|:false,rule=";
      assertThat(at(peer, "import", "--format=jsonl", right, icmp, tcp).exit()).isZero();
      assertThat(peer.ask("SELECT sum(dst_port) + count(*) FROM flows")).isEqualTo("445");
    }
  }

  @Test
  void anImportIsTriedCorrectedAndUndone() throws Exception {
    Path table =
        Files.writeString(
            folder.resolve("export.csv"),
            "ts,src_ip,dst_ip,proto,action\n2027-01-04T10:00:00,::1,::2,6,drop\n");
    String hours = "SELECT coalesce(sum(extract(hour FROM ts))::int, 0) FROM firewall";
    try (LoneSite peer = new LoneSite(folder, "")) {
      Result tried = at(peer, "import", "--format=csv", "--dry-run", table);
      assertThat(tried.out()).contains("1 rows", "ts=2027-01-04T10:00:00");
      assertThat(peer.ask(hours)).isEqualTo("0");
      assertThat(at(peer, "import", "--format=csv", table).exit()).isZero();
      assertThat(at(peer, "import", "--format=csv", "--replace", table).exit()).isOne();

      Result again = at(peer, "import", "--format=csv", "--time-zone=CET", table);
      assertThat(again.exit()).isOne();
      assertThat(again.err()).contains("--replace");
      assertThat(peer.ask(hours)).isEqualTo("10");
      Result replaced = at(peer, "import", "--format=csv", "--time-zone=CET", "--replace", table);
      assertThat(replaced.exit()).isZero();
      assertThat(peer.ask(hours)).isEqualTo("9");

      String id = replaced.out().replaceFirst("(?s).*imports undo ", "").strip();
      assertThat(at(peer, "imports", "list").out()).contains(id, "export.csv");
      assertThat(at(peer, "imports", "undo", id).out()).startsWith("1 rows withdrawn");
      assertThat(peer.ask(hours)).isEqualTo("0");
      assertThat(at(peer, "import", "--format=csv", table).exit()).isZero();
      assertThat(peer.ask(hours)).isEqualTo("10");

      String other = "2027-01-04T01:00:00,::1,::2,6,drop\n";
      Files.writeString(table, Files.readString(table).replaceFirst("\n", "\n" + other));
      Result overlapping = at(peer, "import", "--format=csv", table);
      assertThat(overlapping.exit()).isOne();
      assertThat(overlapping.out()).startsWith("1 rows stored; 1 records held");

      assertThat(at(peer, "import", "--format=csv", table).out()).startsWith("0 rows stored");
      String shared = overlapping.out().replaceFirst("(?s).*imports undo ", "").strip();
      assertThat(at(peer, "imports", "undo", shared).err())
          .contains("Nothing was undone", "export.csv");
      assertThat(peer.ask(hours)).isEqualTo("11");
      assertThat(at(peer, "imports", "undo", "--with-shared", shared).exit()).isZero();
      assertThat(peer.ask(hours)).isEqualTo("10");
    }
  }

  @Test
  void statusNamesASourceThatStoresNothingThoughOtherLogsArrive() throws Exception {
    Path log = Files.copy(SAMPLES.resolve("mikrotik.log"), folder.resolve("router.log"));
    try (LoneSite peer =
        new LoneSite(folder, "[[sources]]\nformat = 'netfilter'\npath = '" + log + "'")) {
      assertThat(load(peer, "zeek", "zeek.json").exit()).isZero();
      await().atMost(PATIENCE).until(() -> peer.firstSource().get("skipped").asLong() == 3);
      assertThat(
              Launcher.muster("status", "--url", peer.site().url(), "--token", peer.site().token())
                  .out())
          .contains("router.log", "none of its records gives a row");

      Files.write(log, Files.readAllBytes(SAMPLES.resolve("unifi.log")), APPEND);
      await()
          .atMost(PATIENCE)
          .until(() -> !peer.site().client().get("/v1/health").toString().contains("router.log"));
    }
  }

  @Test
  void killingAPeerThatFollowsAFileLosesAndDoublesNoLine() throws Exception {
    Path log = folder.resolve("conn.log");
    try (LoneSite peer =
        new LoneSite(folder, "[[sources]]\nformat = 'zeek'\npath = '" + log + "'")) {
      await()
          .atMost(PATIENCE)
          .until(
              () -> peer.site().client().get("/v1/health").toString().contains("there is no file"));
      Files.writeString(log, ZeekLog.header(0));
      AtomicBoolean writing = new AtomicBoolean(true);
      CompletableFuture<Long> written = CompletableFuture.supplyAsync(() -> write(log, writing));
      try {
        for (int kill = 0; kill < 4; kill++) {
          await().atMost(PATIENCE).until(() -> peer.firstSource().get("stored").asLong() > 0);
          peer.site().process().kill();
          peer.start();
        }
      } finally {
        writing.set(false);
      }
      long lines = written.get();
      String sql = "SELECT count(*), count(DISTINCT bytes), max(bytes) + 1 FROM flows";
      await().atMost(PATIENCE).until(() -> peer.ask(sql).endsWith(" " + lines));
      assertThat(peer.ask(sql)).isEqualTo(lines + " " + lines + " " + lines);
    }
  }

  @Test
  void softflowdsFlowsGiveTheTotalsThatNfdumpReads() throws Exception {
    int port = SparePorts.next();
    Path capture = PacketCapture.write(folder.resolve("traffic.pcap"));
    Path archive = Files.createDirectory(folder.resolve("nfcapd"));
    try (LoneSite peer =
        new LoneSite(
            folder, "[[sources]]\nformat = 'netflow'\nlisten = '127.0.0.1:" + port + "'")) {
      export(capture, port, archive);
      String expected = nfdumpTotals(archive);
      assertThat(expected).matches("6 .*\n17 .*");
      String sql =
          "SELECT proto, count(*), sum(packets), sum(bytes) FROM flows GROUP BY 1 ORDER BY 1";
      await().atMost(PATIENCE).untilAsserted(() -> assertThat(peer.ask(sql)).isEqualTo(expected));
      assertThat(peer.firstSource().get("malformed")).isEmpty();
      assertThat(
              Launcher.muster(
                      "query",
                      "--url",
                      peer.site().url(),
                      "--token",
                      peer.site().token(),
                      "--format",
                      "json",
                      sql)
                  .out())
          .contains("covered")
          .doesNotContain("held_records", "gaps");
    }
  }

  /** Sends the capture's flows in each version, to the peer and to nfcapd alike. */
  private void export(Path capture, int peerPort, Path archive) throws Exception {
    int port = SparePorts.next();
    Path output = folder.resolve("nfcapd.log");
    Process collector =
        new ProcessBuilder(
                "nfcapd",
                "-b",
                "127.0.0.1",
                "-p",
                "" + port,
                "-B",
                "2000000",
                "-w",
                archive.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      await().atMost(PATIENCE).until(() -> Files.readString(output).contains("Startup"));
      for (String version : List.of("5", "9", "10")) {
        String both = "127.0.0.1:" + peerPort + ",127.0.0.1:" + port;
        run(PacketCapture.exporter(capture, version, both));
      }
      await()
          .atMost(PATIENCE)
          .until(() -> run("ss", "-Hlun", "sport", ":" + port).matches("(?s)UNCONN +0 .*"));
    } finally {
      collector.destroy();
      collector.waitFor();
    }
  }

  private static String nfdumpTotals(Path archive) throws Exception {
    String format = "fmt:%pr %fl %pkt %byt";
    List<String> lines = new ArrayList<>();
    for (String protocol : List.of("tcp", "udp")) {
      String total =
          run(
              "nfdump",
              "-R",
              archive.toString(),
              "-qN",
              "-A",
              "proto",
              "-o",
              format,
              "proto " + protocol);
      lines.add(total.strip().replaceAll(" +", " "));
    }
    return String.join("\n", lines);
  }

  /** Writes lines, split at any byte, and now and then rotates the file. Returns how many. */
  private static long write(Path log, AtomicBoolean writing) {
    long lines = 0;
    try {
      for (int round = 1; writing.get(); round++) {
        String text = ZeekLog.lines(lines, 50);
        lines += 50;
        Files.writeString(log, text.substring(0, round % text.length()), APPEND);
        Thread.sleep(5);
        Files.writeString(log, text.substring(round % text.length()), APPEND);
        if (round % 150 == 0) {
          Files.move(log, log.resolveSibling("conn.log." + round));
          Files.writeString(log, ZeekLog.header(round));
        }
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
    return lines;
  }

  private static Result load(LoneSite peer, String format, String... samples) throws Exception {
    List<Object> arguments = new ArrayList<>(List.of("import", "--format", format));
    for (String sample : samples) {
      arguments.add(SAMPLES.resolve(sample).toAbsolutePath());
    }
    return at(peer, arguments.toArray());
  }

  private static Result at(LoneSite peer, Object... command) throws Exception {
    List<Object> arguments = new ArrayList<>(List.of(command));
    arguments.addAll(List.of("--url", peer.site().url(), "--token", peer.site().token()));
    return Launcher.muster(arguments.toArray());
  }

  static String run(String... command) throws Exception {
    Result result = Launcher.run(Map.of(), List.of(command));
    assertThat(result.exit()).as(result.err()).isZero();
    return result.out();
  }
}
