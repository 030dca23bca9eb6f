package org.muster.lab.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.lab.emulation.MachineTime;
import org.muster.lab.fleet.CounterReadings;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.Health;
import org.muster.lab.fleet.Machines;
import org.muster.lab.load.Analyst;
import org.muster.lab.load.AskingPatterns;
import org.muster.lab.load.AskingTerms;
import org.muster.lab.load.Exactness;
import org.muster.lab.load.Inquiry;
import org.muster.lab.load.Newcomers;
import org.muster.lab.load.Outcome;
import org.muster.lab.load.RowCheck;
import org.muster.lab.reference.mapreduce.RecipeRunner;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.synthetic.LogDesign;

/** Puts one load to a running pact, records what comes of it, and reports. */
final class Benchmark {
  private interface Pattern {
    List<Inquiry> run() throws InterruptedException;
  }

  private final Report.Size size;
  private final LogDesign scenario;
  private final Workload workload;
  private final List<Integer> homes;
  private final Newcomers newcomers;
  private final Machines machines;
  private final Path folder;
  private final PrintWriter progress;
  private final List<Phase.Recording> recordings = new ArrayList<>();
  private Fetches fetches = Fetches.NONE;

  /** The homes are the analysts' sites. With none, each question is asked at any healthy site. */
  Benchmark(
      Report.Size size,
      LogDesign scenario,
      Workload workload,
      List<Integer> homes,
      Newcomers newcomers,
      Machines machines,
      Path folder,
      PrintWriter progress) {
    this.size = size;
    this.scenario = scenario;
    this.workload = workload;
    this.homes = homes;
    this.newcomers = newcomers;
    this.machines = machines;
    this.folder = folder;
    this.progress = progress;
  }

  /** The steady load on peers that have just started, which is reported by itself. */
  void begin(Load.Together load, Health health) throws IOException, InterruptedException {
    if (workload.firstSeconds() > 0) {
      steady("first " + workload.firstSeconds() + " s", workload.firstSeconds(), load, health);
    }
  }

  void measure(Load.Together load, Health health) throws IOException, InterruptedException {
    newcomers.expect(health.members(Long.MAX_VALUE));
    if (workload.steadySeconds() > 0 && load.hasSteadyPhase()) {
      steady("steady", workload.steadySeconds(), load, health);
    }
    if (workload.surgeSeconds() > 0) {
      Duration length = Duration.ofSeconds(workload.surgeSeconds());
      record(
          "surge",
          workload.analysts() + " analysts, back to back",
          health,
          () -> traffic(load, health, AskingTerms.USUAL).backToBack(workload.analysts(), length));
    }
    if (workload.burst() > 0) {
      AskingTerms patient =
          AskingTerms.USUAL.withDeadline(Duration.ofSeconds(Workload.BURST_DEADLINE_SECONDS));
      record(
          "burst",
          workload.burst() + " questions at once",
          health,
          () -> traffic(load, health, patient).backToBack(workload.burst(), Duration.ZERO));
    }
  }

  /** Each shape is a phase of its own, and so has its own cost. */
  void askAlone(Load.Alone load, Health health) throws IOException, InterruptedException {
    for (List<BenchQuestion> spellings : load.questions()) {
      int analyst = recordings.size();
      record(
          spellings.getFirst().shapeName(),
          Phase.ALONE,
          health,
          () ->
              spellings.stream()
                  .map(
                      one ->
                          ask(health, analyst, one, AskingTerms.USUAL, System.currentTimeMillis()))
                  .toList());
    }
  }

  /** So that a costly run's figures survive whatever happens to the rest of it. */
  void writeDraft() throws IOException {
    write(check((_, _) -> Optional.empty(), Duration.ZERO, 0));
  }

  void fetchAnswers(Fleet fleet) throws IOException {
    fetches = Fetches.of(inquiries(), fleet);
  }

  Report checkAndReport(RecipeRunner reference) throws IOException {
    long start = System.nanoTime();
    reference.load(latestSnapshots());
    progress.printf(
        "The reference has the logs for %s, after %.0f s. Checking answers for %d s.%n",
        size.load(), (System.nanoTime() - start) / 1e9, workload.checkSeconds());
    RowCheck rows =
        (question, answer) ->
            reference
                .run(question.recipe().orElseThrow(), answer.asOf(), answer.roll().snapshots())
                .difference(answer.rows());
    return write(check(rows, Duration.ofSeconds(workload.checkSeconds()), workload.checkAtLeast()));
  }

  private Exactness check(RowCheck rows, Duration allowance, int atLeast) {
    IdentityHashMap<Inquiry, Integer> lost = new IdentityHashMap<>();
    for (Phase.Recording recording : recordings) {
      recording.inquiries().forEach(inquiry -> lost.put(inquiry, recording.sitesLost(inquiry)));
    }
    return Exactness.check(
        inquiries(),
        newcomers.members(),
        rows,
        new Exactness.Sampling(
            allowance, atLeast, scenario.seed(), inquiry -> lost.getOrDefault(inquiry, 0)));
  }

  private Map<Integer, Long> latestSnapshots() {
    Map<Integer, Long> latest = new HashMap<>();
    for (Inquiry inquiry : inquiries()) {
      if (inquiry.outcome() instanceof Outcome.Answered answer
          && inquiry.question().recipe().isPresent()) {
        answer
            .roll()
            .snapshots()
            .forEach((site, sequence) -> latest.merge(site, sequence, Math::max));
      }
    }
    return latest;
  }

  private List<Inquiry> inquiries() {
    return recordings.stream().flatMap(recording -> recording.inquiries().stream()).toList();
  }

  private Report write(Exactness exactness) throws IOException {
    List<Phase> phases = recordings.stream().map(one -> Phase.of(one, scenario)).toList();
    Report report = new Report(size, phases, exactness, fetches);
    Files.createDirectories(folder);
    Files.writeString(folder.resolve("report.txt"), report.text());
    Files.writeString(folder.resolve("waits.svg"), Plot.of(report, recordings));
    Files.writeString(folder.resolve("questions.csv"), table());
    Files.writeString(folder.resolve("sites.csv"), SiteTable.of(recordings));
    new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writerWithDefaultPrettyPrinter()
        .writeValue(folder.resolve("report.json").toFile(), report);
    return report;
  }

  private void steady(String name, int seconds, Load.Together load, Health health)
      throws IOException, InterruptedException {
    record(
        name,
        workload.rate() + " questions a second, on schedule",
        health,
        () ->
            traffic(load, health, AskingTerms.USUAL)
                .steady(workload.rate(), Duration.ofSeconds(seconds)));
  }

  private void record(String name, String load, Health health, Pattern pattern)
      throws IOException, InterruptedException {
    progress.printf("Phase %s: %s.%n", name, load);
    CounterReadings before = recordings.isEmpty() ? read(health) : recordings.getLast().after();
    List<MachineTime> start = machines.times();
    List<Inquiry> inquiries = pattern.run();
    List<MachineTime> spent =
        Streams.zip(machines.times().stream(), start.stream(), MachineTime::since).toList();
    recordings.add(new Phase.Recording(name, load, health, inquiries, before, read(health), spent));
    Waits waits = Waits.of(inquiries);
    progress.printf(
        "  %d asked, %d missed, p50 %d ms, p99 %d ms%n",
        waits.asked(), waits.missed(), waits.p50Millis(), waits.p99Millis());
  }

  private AskingPatterns traffic(Load.Together load, Health health, AskingTerms terms) {
    return new AskingPatterns(
        (analyst, due) -> ask(health, analyst, load.questions().get(), terms, due));
  }

  private Inquiry ask(
      Health health, int analyst, BenchQuestion question, AskingTerms terms, long dueMillis) {
    return homes.isEmpty()
        ? new Analyst(health).ask(question, terms, dueMillis)
        : new Analyst(health)
            .askFrom(homes.get(analyst % homes.size()), question, terms, dueMillis);
  }

  private static CounterReadings read(Health health) throws InterruptedException {
    return CounterReadings.readWithEngine(health.fleet(), health.healthyNow());
  }

  private String table() {
    StringBuilder table =
        new StringBuilder(
            "phase,sent_ms,wait_ms,shape,asker,outcome,covered,id,class,message,sql\n");
    for (Phase.Recording recording : recordings) {
      for (Inquiry inquiry : recording.inquiries()) {
        String answer =
            inquiry.outcome() instanceof Outcome.Answered answered
                ? answered.roll().coveredSites().length + "," + answered.id()
                : ",";
        table.append(
            "%s,%s,%s,%s,%s,%s,%s,%s,%s,%s\n"
                .formatted(
                    field(recording.name()),
                    inquiry.sentMillis(),
                    inquiry.waitMillis(),
                    field(inquiry.question().shapeName()),
                    inquiry.asker(),
                    inquiry.outcome().label(),
                    answer,
                    inquiry.question().questionClass().label(),
                    field(inquiry.outcome().message()),
                    field(inquiry.question().sql())));
      }
    }
    return table.toString();
  }

  private static String field(String text) {
    return text.matches("\\w*")
        ? text
        : '"' + text.replaceAll("\\s+", " ").replace("\"", "\"\"") + '"';
  }
}
