package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The hunt on two machines. Its times are simulated, so they are the same on any computer. */
class HuntTest {
  private static final Setup SMALL = small(1);

  @Test
  void aSeedGivesTheSameRunOnOneThreadAndOnThree() {
    Setup setup = SMALL.withConditions(new Conditions("hunt", 1, 1, false, 10_000, 2, 1));
    List<String> figures = run(setup);

    assertThat(run(setup.withConditions(setup.conditions().withThreads(3)))).isEqualTo(figures);
    assertThat(figures)
        .anyMatch(line -> line.startsWith("surge: "))
        .anyMatch(line -> line.endsWith("ms  distance"));
  }

  @Test
  void dearerPeersSpendMoreAndAnswerLater() {
    List<String> usual = run(SMALL.withConditions(costing(1, 10_000)));
    List<String> dear = run(SMALL.withConditions(costing(2, 10_000)));

    String cost = "answer: ([\\d.]+) \\(engine";
    assertThat(first(dear, cost) / first(usual, cost)).isBetween(1.6, 2.6);
    assertThat(waitForComputing(dear)).isGreaterThan(waitForComputing(usual));
    assertThat(medianWait(dear) + medianWaitsOfOtherSeeds(2))
        .isGreaterThan(medianWait(usual) + medianWaitsOfOtherSeeds(1));
  }

  /** Which peers get the roles can move one run's wait by as much as twice the costs do. */
  private static double medianWaitsOfOtherSeeds(double factor) {
    return IntStream.of(2, 3)
        .mapToDouble(seed -> medianWait(run(small(seed).withConditions(costing(factor, 10_000)))))
        .sum();
  }

  private static double medianWait(List<String> lines) {
    return first(lines, "calm: p50 ([\\d.]+)");
  }

  @Test
  void theWitnessesWorkIsChargedAsItHappens() {
    String syncs = "([\\d.]+) syncs";
    assertThat(first(run(SMALL.withConditions(costing(1, 1_000))), syncs))
        .isGreaterThan(first(run(SMALL.withConditions(costing(1, 10_000))), syncs));
  }

  private static Setup small(int seed) {
    return new Setup(
        seed, OptionalInt.of(16), OptionalInt.of(9), OptionalDouble.of(1), Conditions.USUAL);
  }

  private static Conditions costing(double factor, int commitMillis) {
    return new Conditions("hunt", factor, 0, false, commitMillis, 0, 1);
  }

  private static List<String> run(Setup setup) {
    List<String> lines = new ArrayList<>();
    ScenarioReport report = Scenario.HUNT.run(setup, lines::add);
    assertThat(report.answers()).isGreaterThan(60);
    lines.add(report.toString());
    return lines;
  }

  private static double waitForComputing(List<String> lines) {
    return first(lines, "(\\d+) ms  the engine")
        + first(lines, "(\\d+) ms  computing for ModelPlanner");
  }

  private static double first(List<String> lines, String pattern) {
    Matcher figure = Pattern.compile(pattern).matcher(String.join("\n", lines));
    assertThat(figure.find()).as(pattern).isTrue();
    return Double.parseDouble(figure.group(1));
  }
}
