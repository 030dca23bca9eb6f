package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.testing.ExpectedFailure;
import org.muster.lab.simulation.model.Machine;
import org.muster.lab.simulation.model.ModelSite;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/** Admission in a pact whose rate is set exactly, by the time that its slowest sites take. */
@Execution(CONCURRENT)
class SlowestSiteTest {
  private static final int ANALYSTS = 200;

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(16, 0.001);
  private final Load load = new Load(trial, List.of(Shape.HISTOGRAM));

  @ParameterizedTest
  @CsvSource({"1, 12, 0", "3, 12, 6000", "3, 15, 10000"})
  void analystsWhomThePactCanJustCarryAreAllAnsweredInFull(
      int slowSites, int perSecond, long arrivalMillis) {
    slowDown(slowSites, perSecond);

    Tally tally = tally(() -> load.closedLoop(ANALYSTS, arrivalMillis, 40_000));

    assertThat(tally.reasonsForMisses()).isEmpty();
    assertThat(tally.coverage()).as(tally.worstAnswer()).isEqualTo(1);
  }

  @Test
  void aColdPactTurnsNothingOfTheSteadyLoadAway() {
    slowDown(3, 15);
    List<ModelSite> cold =
        SlowestSite.SLOW_SITES.stream().map(trial.pact.sites()::get).map(Site::model).toList();
    new Machine(cold, 3, 1 / 15.0).moveIn();
    trial.world.schedule(8_000, new Machine(cold, 3, 1 / 3.0)::moveIn);
    trial.world.schedule(12_000, new Machine(cold, 3, 1)::moveIn);

    Tally tally = tally(() -> load.openLoop(7, 40_000));

    assertThat(tally.reasonsForMisses()).isEmpty();
    assertThat(tally.coverage()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aFloodThatMeetsAnIdlePactLosesOnlyItsExcessAndAtOnce(int slowSites) {
    slowDown(slowSites, 20);

    Tally tally = tally(() -> load.openLoop(60, 30_000));

    assertThat(tally.answers()).isGreaterThan(20 * 35);
    assertThat(tally.slowMisses()).isZero();
    assertThat(tally.coverage()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 10", "3, 8", "3, 2"})
  void aSlowPactSoonGivesItsFullRateWithFullCoverage(int slowSites, int perSecond) {
    slowDown(slowSites, perSecond);
    load.openLoop(3 * perSecond, 35_000);

    Tally tally = tally(() -> load.openLoop(3 * perSecond, 50_000));

    assertThat(tally.answers()).isGreaterThan(perSecond * 45);
    assertThat(tally.refusals()).as(tally.reasonsForMisses()).isZero();
    assertTurnedAwayEarly(tally);
    assertThat(tally.coverage()).isGreaterThan(0.999);
  }

  @Test
  void lookUpsGetThroughAPactThatTurnsOthersAway() {
    slowDown(3, 4);
    Load mixed =
        new Load(trial, List.of(Shape.LOOKUP, Shape.HISTOGRAM, Shape.HISTOGRAM, Shape.HISTOGRAM));
    mixed.openLoop(7, 48_000);

    Tally tally = tally(() -> mixed.openLoop(7, 40_000));

    assertThat(tally.misses()).isPositive();
    assertThat(tally.waitsOf(Shape.LOOKUP)).hasSize(70).allMatch(millis -> millis < 3_000);
  }

  @Test
  void oneMembersFloodLeavesTheOthersTheirAnswers() {
    slowDown(3, 10);
    Site flooder = trial.pact.sites().getFirst();
    for (int sent = 0; sent < 1_200; sent++) {
      trial.world.schedule(
          25L * sent, () -> trial.clients.ask(flooder, Shape.HISTOGRAM, Trial.TERMS, _ -> {}));
    }
    List<Reply> replies = new ArrayList<>();
    for (int sent = 0; sent < 60; sent++) {
      trial.world.runFor(500);
      Site other = trial.pact.sites().get(1 + sent % 15);
      trial.clients.ask(other, Shape.HISTOGRAM, Trial.TERMS, replies::add);
    }
    trial.awaitReplies();

    assertThat(replies).hasSize(60).allMatch(Reply.Answered.class::isInstance);
  }

  @Test
  void aHopelesslySlowSiteCostsNoAnswerOfTheSteadyLoad() {
    slowDown(1, 1);

    Tally tally = tally(() -> load.openLoop(7, 80_000));

    assertThat(tally.reasonsForMisses()).isEmpty();
    assertThat(tally.worstCoverage()).isEqualTo(15 / 16.0);
  }

  @Test
  void analystsAreLetBackInOnceThePactCanCarryThem() {
    slowDown(3, 3);
    trial.world.schedule(25_000, () -> slowDown(3, 14));
    Tally[] later = new Tally[1];
    trial.world.schedule(55_000, () -> later[0] = new Tally(trial));

    Tally all = tally(() -> load.closedLoop(ANALYSTS, 75_000));

    assertThat(all.misses()).isPositive();
    assertThat(later[0].reasonsForMisses()).isEmpty();
  }

  @Test
  void analystsWhomThePactCannotCarryGetA429AndNoRefusal() {
    slowDown(3, 5);

    Tally tally = tally(() -> load.closedLoop(ANALYSTS, 20_000));

    // Fewer than 256 are open, so none may be turned away at once.
    assertThat(tally.slowMisses()).isPositive().isEqualTo(tally.misses());
    assertTurnedAwayEarly(tally);
    assertThat(tally.refusals()).as(tally.reasonsForMisses()).isZero();
    assertThat(tally.coverage()).isGreaterThan(0.99);
  }

  @Test
  @ExpectedFailure(value = "surge-leaves-healthy-sites-out", showing = "coverage")
  void aSurgeThatOneSiteCannotCarryStillCoversIt() {
    slowDown(1, 5);

    assertThat(tally(() -> load.closedLoop(ANALYSTS, 20_000)).coverage())
        .as("coverage")
        .isGreaterThan(0.999);
  }

  /** A question that waits for its turn is given up after two fifths of its time. */
  private static void assertTurnedAwayEarly(Tally tally) {
    assertThat(Tally.quantile(tally.turnedAwayMillis(), 0.95))
        .isLessThan(Trial.TERMS.getDeadlineMillis() / 2);
  }

  private void slowDown(int sites, int perSecond) {
    SlowestSite.slowDown(trial, sites, perSecond);
  }

  private Tally tally(Runnable asking) {
    return Tally.of(trial, asking);
  }
}
