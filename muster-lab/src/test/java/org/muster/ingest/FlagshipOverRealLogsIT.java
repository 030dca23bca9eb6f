package org.muster.ingest;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.muster.ingest.RealLogsIT.run;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.SparePorts;
import org.muster.lab.testpact.TestPact;
import org.muster.testkit.synthetic.SyntheticQuestion;

/** Asks the flagship question of sites that softflowd feeds, and whose logs logrotate rotates. */
class FlagshipOverRealLogsIT {
  private static final int SITES = 3;
  private static final List<String> NETFLOW_VERSIONS = List.of("5", "9", "10");
  private static final List<String> ROTATIONS =
      List.of("create\ncompress", "copytruncate\ncompress", "create\ncompress\ndelaycompress");
  private static final DateTimeFormatter SYSLOG_TIME =
      DateTimeFormatter.ofPattern("MMM ppd HH:mm:ss", Locale.US).withZone(UTC);

  private static final String FLAGSHIP =
      new SyntheticQuestion.Flagship(900, SITES - 1, false, 100).sql();
  private static final String DROPS_OF_THE_WIDESPREAD =
      """
      WITH widespread AS (SELECT src_ip FROM flows GROUP BY src_ip HAVING count(DISTINCT site) > 2)
      SELECT count(*), count(DISTINCT ts) FROM firewall JOIN widespread USING (src_ip)""";

  private final Instant start = Instant.now().minusSeconds(60);

  private List<String> expectedGaps = List.of();
  private Set<Integer> erasedClients = Set.of();

  @TempDir Path folder;

  @Test
  void theAnswersAreExactBeforeAndAfterImportsAreUndone() throws Exception {
    try (TestPact pact = TestPact.found(folder.resolve("pact"), PactDesign.of(SITES))) {
      startAndFeed(pact);

      pact.site(0).process().kill();
      expectedGaps =
          List.of(
              pact.site(0).site() + " unwatched",
              pact.site(0).site() + " not_listening",
              pact.site(1).site() + " unwatched");
      for (int site = 0; site < SITES; site++) {
        for (int from = 21; from < 81; from += 20) {
          rotate(logOf(pact.site(site)), ROTATIONS.get(site));
          Files.writeString(logOf(pact.site(site)), drops("gate", from, from + 20), APPEND);
        }
      }
      pact.start(List.of(pact.site(0)));
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(IOException.class)
          .untilAsserted(() -> assertAnswers(pact, 0, 243, 41));

      PactSite site = pact.site(1);
      String flows = loadAFlow(site);
      String drops = load(site, "ufw", drops("annex", 0, 90));
      assertAnswers(pact, 70_000, 333, 45);
      muster(site, "imports", "undo", flows);
      assertAnswers(pact, 0, 333, 45);
      muster(site, "imports", "undo", drops);
      assertAnswers(pact, 0, 243, 41);
    }
  }

  @Test
  void andAfterAnErasureAWithdrawalALostDiskAndARestore() throws Exception {
    try (TestPact pact = TestPact.found(folder.resolve("pact"), PactDesign.of(SITES))) {
      startAndFeed(pact);
      PactSite site = pact.site(1);
      Path configuration = Path.of(site.pidFile()).resolveSibling(site.site() + ".toml");
      Path archive = folder.resolve("site.zip");
      String flows = loadAFlow(site);
      log(
          pact,
          drops("gate", 21, 41) + drops("gate", 41, 43).replace("10.0.0.1", "10.0.0.2"),
          85,
          22);
      muster(site, "backup", configuration, archive);
      long mistake = log(pact, drops("gate", 44, 64), 105, 32);
      log(
          pact,
          drops("gate", 64, 66).replace("10.0.0.1", "10.0.0.2") + drops("gate", 66, 86),
          127,
          43);

      muster(site, "erase", "10.0.0.2");
      erasedClients = Set.of(2);
      muster(site, "batches", "withdraw", mistake);
      muster(site, "imports", "undo", flows);
      assertAnswers(pact, 0, 103, 31);

      site.process().kill();
      run("rm", "-r", site.stateDir());
      rotate(logOf(site), ROTATIONS.getFirst());
      Files.writeString(logOf(site), drops("gate", 86, 96), APPEND);
      muster(site, "restore", configuration, archive);
      pact.start(List.of(site));
      muster(site, "site", "accept-loss");
      expectedGaps =
          List.of(
              site.site() + " lost_logs",
              site.site() + " unwatched",
              site.site() + " not_listening");
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(IOException.class)
          .untilAsserted(() -> assertAnswers(pact, 0, 113, 36));
      assertThat(ask(pact, "SELECT count(*) FROM firewall")).containsExactly("[113]");
    }
  }

  private void startAndFeed(TestPact pact) throws Exception {
    Path capture = PacketCapture.write(folder.resolve("traffic.pcap"));
    List<String> collectors =
        List.of(
            addSources(pact.site(0), "10.0.0.0/23"),
            addSources(pact.site(1), "10.0.0.0/24"),
            addSources(pact.site(2), "203.0.113.0/24"));
    pact.start();
    for (int site = 0; site < SITES; site++) {
      run(PacketCapture.exporter(capture, NETFLOW_VERSIONS.get(site), collectors.get(site)));
      Files.writeString(logOf(pact.site(site)), drops("gate", 0, 21), APPEND);
    }
    await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> assertAnswers(pact, 0, 63, 11));
  }

  /** Gives the second site's log new lines after a rotation, and returns their batch. */
  private long log(TestPact pact, String lines, int drops, int seconds) throws Exception {
    PactSite site = pact.site(1);
    rotate(logOf(site), ROTATIONS.getFirst());
    Files.writeString(logOf(site), lines, APPEND);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertAnswers(pact, 70_000, drops, seconds));
    return Streams.stream(site.client().get("/v1/batches").path("batches"))
        .filter(batch -> batch.path("rows").asLong() == lines.lines().count())
        .findFirst()
        .orElseThrow()
        .path("sequence")
        .asLong();
  }

  private String loadAFlow(PactSite site) throws Exception {
    return load(
        site,
        "csv",
        "ts,src_ip,dst_ip,proto,packets,bytes\n%s,10.0.0.1,192.0.2.1,6,1,70000\n"
            .formatted(Instant.ofEpochSecond(start.getEpochSecond())));
  }

  /** Returns the address of the site's collector. */
  private String addSources(PactSite site, String blocked) throws IOException {
    String collector = "127.0.0.1:" + SparePorts.next();
    LoneSite.configure(
        site,
        """
        [[sources]]
        format = 'netflow'
        listen = '%s'
        [[sources]]
        format = 'ufw'
        path = '%s'
        time_zone = 'UTC'
        [[sources]]
        format = 'blocklist'
        path = '%s'
        """
            .formatted(
                collector,
                Files.createFile(logOf(site)),
                Files.writeString(folder.resolve(site.site() + ".blocked"), blocked + "\n")));
    return collector;
  }

  private Path logOf(PactSite site) {
    return folder.resolve(site.site() + ".log");
  }

  /** Each packet is sent twice in its second, so a rotation at an odd line parts equal lines. */
  private String drops(String host, int from, int to) {
    StringBuilder lines = new StringBuilder();
    for (int line = from; line < to; line++) {
      lines.append(
          "%s %s kernel: [UFW BLOCK] IN=eth0 OUT= SRC=10.0.0.1 DST=192.0.2.1 PROTO=TCP SPT=9 DPT=22\n"
              .formatted(SYSLOG_TIME.format(start.plusSeconds(line / 2)), host));
    }
    return lines.toString();
  }

  private void rotate(Path log, String directives) throws Exception {
    Path rules =
        Files.writeString(
            folder.resolve("logrotate.conf"), "%s {\nrotate 9\n%s\n}\n".formatted(log, directives));
    run("/usr/sbin/logrotate", "-f", "-s", rules + ".state", rules.toString());
  }

  /** Returns the import's ID. */
  private String load(PactSite site, String format, String text) throws Exception {
    Path file = Files.writeString(folder.resolve("import." + format), text);
    return muster(site, "import", "--format", format, "--time-zone=UTC", file)
        .replaceFirst("(?s).*imports undo ", "")
        .strip();
  }

  private static String muster(PactSite site, Object... arguments) throws Exception {
    Launcher.Result result =
        Launcher.muster(
            Map.of("MUSTER_URL", site.url().toString(), "MUSTER_TOKEN", site.token()), arguments);
    assertThat(result.exit()).as(result.err()).isZero();
    return result.out();
  }

  private void assertAnswers(TestPact pact, long importedBytes, int drops, int seconds)
      throws IOException {
    assertThat(ask(pact, FLAGSHIP)).containsExactly(row(0, 2, importedBytes), row(1, 1, 0));
    assertThat(ask(pact, DROPS_OF_THE_WIDESPREAD))
        .containsExactly(List.of(drops, seconds).toString());
  }

  private String row(int network, int sitesThatBlockIt, long importedBytes) {
    Collection<Long> clients = PacketCapture.bytesOfClientsIn(network, erasedClients);
    long bytes = clients.stream().mapToLong(Long::longValue).sum();
    return "[\"10.0.%d.0/24\", %d, %d]"
        .formatted(network, clients.size(), sitesThatBlockIt * bytes + importedBytes);
  }

  private List<String> ask(TestPact pact, String sql) throws IOException {
    Answer answer = pact.site(2).client().ask(Question.of(sql).withMinCoverage(1));
    assertThat(answer.manifest().covered())
        .hasSize(SITES)
        .allMatch(site -> site.heldRecords() == 0);
    // Rotations fall between a packet and its retry, which a copied line would look like.
    assertThat(answer.manifest().covered())
        .flatMap(site -> site.gaps().stream().map(gap -> site.site() + " " + gap.cause()).toList())
        .filteredOn(gap -> !gap.toString().endsWith(" possibly_repeated"))
        .isEqualTo(expectedGaps);
    return answer.rows().stream().map(Object::toString).toList();
  }
}
