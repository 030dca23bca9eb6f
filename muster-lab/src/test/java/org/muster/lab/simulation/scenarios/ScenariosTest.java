package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each scenario at a size that suits the test suite. A broken promise throws. */
class ScenariosTest {
  @Test
  void everyPromiseHoldsUnderMixedFaults() throws InterruptedException {
    int threads = Math.min(8, Runtime.getRuntime().availableProcessors());
    Sweep sweep = Sweep.run(Scenario.MIXED, Setup.of(1), 200, threads, _ -> {});
    assertThat(sweep.failures()).extracting(Throwable::getMessage).isEmpty();
    assertThat(sweep.reports().stream().mapToInt(ScenarioReport::answers).sum())
        .isGreaterThan(5_000);
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({"LOST_WITNESSES, 1", "LOST_WITNESSES, 2", "LOST_REPLICAS, 1", "LOST_REPLICAS, 2"})
  void aSiteNeedsItsOperatorOnlyWhereItCannotTell(Scenario scenario, long seed) {
    assertThat(scenario.run(Setup.of(seed), _ -> {}).answers()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {272, 1306})
  void aPactThatGrewWhileItLostDisksGetsReady(int seed) {
    assertThat(Scenario.MIXED.run(Setup.of(seed), _ -> {}).answers()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {316, 462, 652, 775, 1212, 3578})
  void aSiteThatCannotTellWhatItLacksIsCountedOnceItsOperatorAccepts(int seed) {
    assertThat(Scenario.MIXED.run(Setup.of(seed), _ -> {}).answers()).isPositive();
  }

  /** In this seed, the aggregator's only other cell-mate is the asking peer. */
  @Test
  void anAggregatorWhoseSealCoversASiteThatIsThenExpelledMayStartAgain() {
    assertThat(Scenario.MIXED.run(Setup.of(90052), _ -> {}).answers()).isPositive();
  }

  @Test
  void aHostileMemberCostsNoAnswerAndGainsNothing() throws InterruptedException {
    int threads = Math.min(8, Runtime.getRuntime().availableProcessors());
    Sweep sweep = Sweep.run(Scenario.HOSTILE_MEMBER, Setup.of(1), 40, threads, _ -> {});
    assertThat(sweep.failures()).extracting(Throwable::getMessage).isEmpty();
  }

  /** In these, a lying reducer contradicts an honest aggregator whose cell has no other. */
  @ParameterizedTest
  @ValueSource(longs = {7078, 7142, 7441})
  void aLyingReducerCostsNoHonestSite(long seed) {
    assertThat(Scenario.HOSTILE_MEMBER.run(Setup.of(seed), _ -> {}).answers()).isPositive();
  }

  @Test
  void aSeedRunTwiceGivesTheSameTraceAndAnotherSeedDoesNot() {
    List<Long> traces = new ArrayList<>();
    for (int seed = 1; seed <= 5; seed++) {
      ScenarioReport first = Scenario.MIXED.run(Setup.of(seed), _ -> {});
      assertThat(Scenario.MIXED.narrate(Setup.of(seed), _ -> {})).isEqualTo(first);
      traces.add(first.trace());
    }
    assertThat(traces).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({
    "FAN_IN_COLLAPSE, 40, 1",
    "JOIN_KEY_SKEW, 200, 1",
    "DISSEMINATION_HOLES, 150, 60",
    "DURABILITY, 40, 900",
    "ATTACK, 40, 10",
    "CORNER, 24, 8",
    "SLOWEST_SITE, 16, 20",
    "VICTIM, 24, 10",
    "GROWTH, 40, 5",
    "OUTBOUND_ONLY, 32, 15",
    "GROUP_LOSSES, 60, 10",
    "SCOPES, 40, 15"
  })
  void holds(Scenario scenario, int sites, int seconds) {
    ScenarioReport report =
        scenario.run(Setup.of(1).withSites(sites).withSeconds(seconds), _ -> {});
    assertThat(report.answers()).isGreaterThan(10);
  }

  /** The line takes a minute to fill, so the scenario's bound on growth needs a cap beside it. */
  @Test
  @Execution(CONCURRENT)
  void anOverloadedPactKeepsItsRateAndItsStateLevelsOff() {
    StringBuilder notes = new StringBuilder();
    Scenario.OVERLOAD.run(Setup.of(1).withSites(12).withSeconds(120), notes::append);

    Matcher peaks = Pattern.compile("(\\d+) entries and bytes, then (\\d+)").matcher(notes);
    assertThat(peaks.find()).isTrue();
    assertThat(Math.max(Long.parseLong(peaks.group(1)), Long.parseLong(peaks.group(2))))
        .isLessThan(118_000);
    Matcher waiting = Pattern.compile("at most (\\d+) questions waited").matcher(notes);
    assertThat(waiting.find()).isTrue();
    assertThat(Integer.parseInt(waiting.group(1))).isLessThan(320);
  }
}
