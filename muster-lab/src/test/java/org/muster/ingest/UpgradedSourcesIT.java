package org.muster.ingest;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.lab.testpact.Launcher;

/** A real peer goes on from what one of release 0.2.0 has left. See make-state-format-4. */
class UpgradedSourcesIT {
  private static final int COLLECTOR_PORT = 4739;

  /** The collector's files are named after its port, so it is the address that is chosen freely. */
  private final InetAddress collector =
      InetAddresses.fromInteger(0x7fcc0001 + ThreadLocalRandom.current().nextInt(0xfffe));

  private final Set<Integer> logged = new TreeSet<>();
  @TempDir Path folder;

  @ParameterizedTest(name = "after SIG{0}")
  @ValueSource(strings = {"TERM", "KILL"})
  void noRecordIsLostOrDoubled(String signal) throws Exception {
    String sections =
        """
        [retention]
        days = 3650
        [[sources]]
        format = "netfilter"
        path = "/proc/self/cwd/files/*.log"
        [[sources]]
        format = "netflow"
        listen = "%s:%d"
        """
            .formatted(collector.getHostAddress(), COLLECTOR_PORT);
    try (LoneSite peer = LoneSite.notStarted(folder, sections)) {
      unpack(signal);
      for (int first : new int[] {0, 100, 1_000, 2_000, 3_000, 4_000}) {
        IntStream.range(first, first + 100).forEach(logged::add);
      }
      append("a.log", 200, 210);
      append("b.log", 1_100, 1_110);
      Files.move(file("files/b.log"), file("files/b.log.1"));
      append("b.log", 1_110, 1_120);
      append("new.log", 5_000, 5_010);
      peer.startInItsFolder();
      // An only member cannot tell unpacked files from ones that were put back.
      peer.site().client().acceptLoss(true);

      assertThat(ship(peer, "", Files.readString(file("sent/bare")))).doesNotContain("held");
      String wrapped = Files.readString(file("sent/wrapped"));
      assertThat(ship(peer, "?field=log", wrapped)).doesNotContain("held");
      assertThat(ship(peer, "", lines(3_090, 3_110))).contains("\"held_records\":10");
      assertThat(ship(peer, "?field=log", wrapped.lines().skip(95).collect(joining("\n"))))
          .contains("\"held_records\":5");
      export(3);
      awaitEachRecordOnce(peer, 3_000);

      peer.site().process().kill();
      append("quiet.log", 2_100, 2_110);
      peer.startInItsFolder();
      export(4);
      awaitEachRecordOnce(peer, 4_000);
    }
  }

  private void unpack(String signal) throws Exception {
    Path archive = folder.resolve("archive");
    try (var packed = getClass().getResourceAsStream("state-format-4-" + signal + ".tar.gz")) {
      Files.copy(packed, archive);
    }
    List<String> tar = List.of("tar", "-xzf", archive.toString(), "-C", file("").toString());
    assertThat(Launcher.run(Map.of(), tar).exit()).isZero();
  }

  private void awaitEachRecordOnce(LoneSite peer, int bytes) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              assertThat(
                      peer.ask("SELECT src_port FROM firewall ORDER BY 1")
                          .lines()
                          .map(Integer::valueOf))
                  .containsExactlyElementsOf(logged);
              assertThat(peer.ask("SELECT sum(bytes) FROM flows")).isEqualTo("" + bytes);
            });
  }

  private String lines(int from, int to) {
    IntStream.range(from, to).forEach(logged::add);
    return IntStream.range(from, to)
        .mapToObj(
            number ->
                "%s gate kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=TCP SPT=%d DPT=22 SYN\n"
                    .formatted(Instant.ofEpochSecond(1_799_000_000 + number), number))
        .collect(joining());
  }

  /** The file is newer than all earlier ones, even if this clock is behind the archive's. */
  private void append(String name, int from, int to) throws IOException {
    Path log = Files.writeString(file("files/" + name), lines(from, to), CREATE, APPEND);
    Instant packed = Files.getLastModifiedTime(file("sent")).toInstant();
    Files.setLastModifiedTime(log, FileTime.from(packed.plusSeconds(10).plusMillis(logged.size())));
  }

  private void export(int minute) throws IOException {
    byte[] message = Files.readAllBytes(file("sent/minute-" + minute));
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.send(new DatagramPacket(message, message.length, collector, COLLECTOR_PORT));
    }
  }

  private static String ship(LoneSite peer, String query, String body) throws Exception {
    try (HttpClient client = LoneSite.newClient()) {
      HttpResponse<String> reply = peer.post(client, "logs/netfilter" + query, body);
      assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
      return reply.body();
    }
  }

  private Path file(String name) {
    return folder.resolve("pact").resolve(name);
  }
}
