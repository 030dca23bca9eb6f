package org.muster.lab.simulation.scenarios;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The results of consecutive seeds, which run side by side and share nothing. */
public record Sweep(List<ScenarioReport> reports, List<Scenario.Failure> failures) {
  /**
   * Runs the seeds. Failures are reported in the order of their seeds, without waiting for the end.
   */
  public static Sweep run(
      Scenario scenario, Setup first, int seeds, int threads, Consumer<Scenario.Failure> onFailure)
      throws InterruptedException {
    List<ScenarioReport> reports = new ArrayList<>();
    List<Scenario.Failure> failures = new ArrayList<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      List<Future<ScenarioReport>> runs =
          IntStream.range(0, seeds)
              .mapToObj(
                  step ->
                      pool.submit(() -> scenario.run(first.withSeed(first.seed() + step), _ -> {})))
              .toList();
      for (Future<ScenarioReport> run : runs) {
        try {
          reports.add(run.get());
        } catch (ExecutionException ended) {
          if (!(ended.getCause() instanceof Scenario.Failure failure)) {
            pool.shutdownNow();
            throw new IllegalStateException("The simulator itself failed", ended);
          }
          failures.add(failure);
          onFailure.accept(failure);
        }
      }
    }
    return new Sweep(reports, failures);
  }

  public String summary() {
    IntSummaryStatistics sites =
        reports.stream().mapToInt(ScenarioReport::sites).summaryStatistics();
    String counts =
        String.format(
            Locale.ROOT, "%,d seeds passed and %,d failed", reports.size(), failures.size());
    return reports.isEmpty()
        ? counts
        : String.format(
            Locale.ROOT,
            "%s. Those that passed: %,d to %,d sites, %,d queries, %,d answers, %,d frames",
            counts,
            sites.getMin(),
            sites.getMax(),
            reports.stream().mapToLong(ScenarioReport::queries).sum(),
            reports.stream().mapToLong(ScenarioReport::answers).sum(),
            reports.stream().mapToLong(ScenarioReport::frames).sum());
  }
}
