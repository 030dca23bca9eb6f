package org.muster.lab.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.muster.lab.fleet.CounterReadings;
import org.muster.lab.fleet.Health;
import org.muster.lab.load.Analyst;
import org.muster.lab.load.AskingPatterns;
import org.muster.lab.load.AskingTerms;
import org.muster.lab.load.Exactness;
import org.muster.lab.load.Inquiry;
import org.muster.lab.load.Outcome;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.QuestionMix;

/** Drives a running pact through the phases of a workload, and reports. */
public final class Benchmark {
  private interface Pattern {
    List<Inquiry> run(AskingPatterns traffic) throws InterruptedException;
  }

  private final LogDesign scenario;
  private final Workload workload;
  private final PrintWriter progress;
  private final QuestionMix questions;
  private final List<Phase.Recording> recordings = new ArrayList<>();

  public Benchmark(LogDesign scenario, int sites, Workload workload, PrintWriter progress) {
    this.scenario = scenario;
    this.workload = workload;
    this.progress = progress;
    questions = new QuestionMix(scenario, sites, workload.shapes(), scenario.seed());
  }

  public void warmUp(Health health) throws InterruptedException {
    progress.printf("Warming up for %d s.%n", workload.warmUpSeconds());
    AskingPatterns traffic = traffic(health, AskingTerms.USUAL);
    tell(traffic.steady(workload.rate(), Duration.ofSeconds(workload.warmUpSeconds())));
  }

  public void measure(Health health) throws InterruptedException {
    if (workload.steadySeconds() > 0) {
      Duration length = Duration.ofSeconds(workload.steadySeconds());
      String load = workload.rate() + " questions a second, on schedule";
      record(
          "steady",
          load,
          health,
          AskingTerms.USUAL,
          traffic -> traffic.steady(workload.rate(), length));
    }
    if (workload.surgeSeconds() > 0) {
      Duration length = Duration.ofSeconds(workload.surgeSeconds());
      String load = workload.analysts() + " analysts, back to back";
      record(
          "surge",
          load,
          health,
          AskingTerms.USUAL,
          traffic -> traffic.backToBack(workload.analysts(), length));
    }
    if (workload.burst() > 0) {
      AskingTerms patient =
          AskingTerms.USUAL.withDeadline(Duration.ofSeconds(Workload.BURST_DEADLINE_SECONDS));
      String load = workload.burst() + " questions at once";
      record(
          "burst",
          load,
          health,
          patient,
          traffic -> traffic.backToBack(workload.burst(), Duration.ZERO));
    }
  }

  /** Checks the answers, which needs the pact no more, and writes the report's files. */
  public Report report(Report.Size size, Health health, Path folder) throws IOException {
    List<Phase> phases =
        recordings.stream().map(recording -> Phase.of(recording, health, scenario)).toList();
    List<Inquiry> all =
        recordings.stream().flatMap(recording -> recording.inquiries().stream()).toList();
    // A first draft, so that a costly run's figures survive a check that is cut short.
    write(
        new Report(size, phases, Exactness.check(all, scenario, size.sites(), Duration.ZERO)),
        health,
        folder);
    progress.printf("Checking the answers, for %d s at most.%n", workload.checkSeconds());
    Duration allowance = Duration.ofSeconds(workload.checkSeconds());
    Report report =
        new Report(size, phases, Exactness.check(all, scenario, size.sites(), allowance));
    write(report, health, folder);
    return report;
  }

  private void write(Report report, Health health, Path folder) throws IOException {
    Files.createDirectories(folder);
    Files.writeString(folder.resolve("report.txt"), report.text());
    Files.writeString(folder.resolve("waits.svg"), Plot.of(report, recordings, health.faults()));
    Files.writeString(folder.resolve("questions.csv"), table());
    new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writerWithDefaultPrettyPrinter()
        .writeValue(folder.resolve("report.json").toFile(), report);
  }

  private void record(String name, String load, Health health, AskingTerms terms, Pattern pattern)
      throws InterruptedException {
    progress.printf("Phase %s: %s.%n", name, load);
    CounterReadings before = recordings.isEmpty() ? read(health) : recordings.getLast().after();
    List<Inquiry> inquiries = pattern.run(traffic(health, terms));
    recordings.add(new Phase.Recording(name, load, inquiries, before, read(health)));
    tell(inquiries);
  }

  private AskingPatterns traffic(Health health, AskingTerms terms) {
    Analyst analyst = new Analyst(health);
    return new AskingPatterns(due -> analyst.ask(questions.get(), terms, due));
  }

  private static CounterReadings read(Health health) throws InterruptedException {
    return CounterReadings.read(health.fleet(), health.healthyNow());
  }

  private void tell(List<Inquiry> inquiries) {
    Waits waits = Waits.of(inquiries);
    progress.printf(
        "  %d asked, %d missed, p50 %d ms, p99 %d ms%n",
        waits.asked(), waits.missed(), waits.p50Millis(), waits.p99Millis());
  }

  private String table() {
    StringBuilder table =
        new StringBuilder("phase,sent_ms,wait_ms,shape,asker,outcome,covered,id\n");
    for (Phase.Recording recording : recordings) {
      for (Inquiry inquiry : recording.inquiries()) {
        String answer =
            inquiry.outcome() instanceof Outcome.Answered answered
                ? answered.roll().coveredSites().length + "," + answered.id()
                : ",";
        table.append(
            "%s,%s,%s,%s,%s,%s,%s\n"
                .formatted(
                    recording.name(),
                    inquiry.sentMillis(),
                    inquiry.waitMillis(),
                    inquiry.question().shape().label(),
                    inquiry.asker(),
                    inquiry.outcome().label(),
                    answer));
      }
    }
    return table.toString();
  }
}
