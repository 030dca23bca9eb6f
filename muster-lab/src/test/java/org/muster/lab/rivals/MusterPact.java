package org.muster.lab.rivals;

import static com.google.common.collect.MoreCollectors.onlyElement;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.lab.fleet.CounterReadings;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.Hosts;
import org.muster.lab.reference.Reference;
import org.muster.lab.reference.RowComparison;
import org.muster.sql.reference.Programs;
import org.muster.testkit.SeededPact;

/** Muster as some checkout builds it, with the machine's own links, since the rivals have those. */
final class MusterPact implements Contender {
  private final String name;
  private final Path launcher;
  private final Contest contest;
  private final Path folder;
  private final Fleet fleet;
  private final AtomicInteger asked = new AtomicInteger();

  MusterPact(String name, Path checkout, Contest contest, int sitesPerProcess, Path folder)
      throws IOException {
    this.name = name;
    this.launcher = checkout.toAbsolutePath().resolve("muster");
    this.contest = contest;
    this.folder = folder;
    List<String> fresh = Hosts.loopback(Math.ceilDiv(contest.sites(), sitesPerProcess));
    List<String> hosts =
        Notes.kept(folder.resolve("hosts.txt"), String.join("\n", fresh)).lines().toList();
    fleet = new Fleet(contest.scenario().seed(), hosts, contest.sites(), sitesPerProcess, false);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public void start() throws IOException {
    share(List.of());
  }

  @Override
  public void stop() throws IOException {
    share(List.of("--stop"));
  }

  @Override
  public Session open() {
    int site =
        ThreadLocalRandom.current().nextInt(Math.max(1, contest.sites() - fleet.sitesPerProcess()));
    return new Session() {
      @Override
      public List<List<String>> rows() throws IOException {
        return answer(site, Contest.WINDOW_SECONDS).rows().stream()
            .map(row -> row.stream().map(JsonNode::asText).toList())
            .toList();
      }

      // The window moves a little each time, so that remembering results would gain nothing.
      @Override
      public void ask() throws IOException {
        answer(site, Contest.WINDOW_SECONDS - 60 + asked.getAndIncrement() * 37 % 121);
      }
    };
  }

  @Override
  public void signalLastSite(String signal) throws IOException {
    int first = fleet.sitesOf(fleet.foundingProcesses() - 1).min().orElseThrow();
    Path pidFile =
        folder.resolve("processes").resolve(SeededPact.siteName(first)).resolve("peer.pid");
    Programs.signal(signal, Long.parseLong(Files.readString(pidFile).strip()));
  }

  /** Holds one answer against the snapshots that its manifest names. */
  void checkAnswer() throws IOException {
    Answer answer = answer(0, Contest.WINDOW_SECONDS);
    SortedMap<String, Long> sequences = new TreeMap<>();
    answer.manifest().covered().forEach(site -> sequences.put(site.site(), site.sequence()));
    var expected =
        new Reference(contest.scenario())
            .rows(contest.flagship(), Instant.parse(answer.asOf()), sequences);
    RowComparison.difference(expected, answer.rows())
        .ifPresent(
            difference -> {
              throw new IllegalStateException("Wrong answer: " + difference);
            });
  }

  double cpuSeconds() throws InterruptedException {
    CounterReadings counters = CounterReadings.read(fleet, fleet.founderSites());
    return counters
            .sites()
            .filter(site -> site % fleet.sitesPerProcess() == 0)
            .mapToLong(site -> counters.value(site, "process_cpu_ms"))
            .sum()
        / 1e3;
  }

  Path storeOf(int site) throws IOException {
    Path state = folder.resolve("state").resolve(SeededPact.siteName(site));
    try (Stream<Path> files = Files.walk(state)) {
      return files.filter(path -> path.endsWith("logs.duckdb")).collect(onlyElement());
    }
  }

  /** Throws unless every site is covered, so that leaving out a slow one cannot look fast. */
  void askAllSites(String sql) throws IOException {
    answer(0, sql, 1);
  }

  /** All sites but the one that may be stalled must be covered. */
  private Answer answer(int site, int windowSeconds) throws IOException {
    double allButOne = Math.max(0.5, (contest.sites() - 1.5) / contest.sites());
    return answer(site, contest.flagship(windowSeconds).sql(), allButOne);
  }

  private Answer answer(int site, String sql, double minCoverage) throws IOException {
    return fleet
        .client(site)
        .ask(
            Question.of(sql)
                .withAsOf(contest.asOf())
                .withMinCoverage(minCoverage)
                .withDeadline(Duration.ofSeconds(30)));
  }

  private void share(List<String> more) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                launcher.toString(),
                "share",
                "--plain-links",
                "--dir=" + folder,
                "--hosts=" + String.join(",", fleet.hosts()),
                "--sites=" + contest.sites(),
                "--per-process=" + fleet.sitesPerProcess(),
                "--scale=" + contest.scenario().scale(),
                "--founded=" + contest.scenario().originMillis() / 1000));
    command.addAll(more);
    Programs.run(command);
  }
}
