package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Cautions;
import org.muster.core.query.Terms;
import org.muster.core.testing.ExpectedFailure;
import org.muster.lab.simulation.model.Shape;
import org.muster.protocol.query.asking.PlannedQuestion;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.testkit.world.World;

/** A scout has 12 s of its question's 20. The pass that answers needs what it leaves. */
class ScoutTest {
  /** It has no role in its own query. */
  private static final int ASKER = 0;

  @Test
  @ExpectedFailure(value = "scout-used-up-the-time", showing = "the scout's milliseconds")
  void leavesASlowSiteTheTimeForThePassThatAnswers() {
    for (int sites : new int[] {2, 4, 7, 20}) {
      assertThat(millisOfAScout(sites, ASKER, 13_000, 0.45))
          .as("the scout's milliseconds with %d sites", sites)
          .isLessThan(3_000);
    }
  }

  @Test
  @ExpectedFailure(value = "scout-used-up-the-time", showing = "the scout's milliseconds")
  void evenIfThatSiteHasARoleAndOneCore() {
    for (int slow = 0; slow < 4; slow++) {
      assertThat(millisOfAScout(4, slow, 13_000, 0.45))
          .as("the scout's milliseconds for site %d", slow)
          .isLessThan(3_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 20})
  void awaitsOneThatIsOnlyALittleSlower(int sites) {
    assertThat(millisOfAScout(sites, 1, 1_200, 0.45)).isGreaterThan(1_200);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 20})
  void andOneThatItsTermsNeed(int sites) {
    assertThat(millisOfAScout(sites, 1, 5_000, 1)).isGreaterThan(5_000);
  }

  private static long millisOfAScout(int sites, int slow, long scanMillis, double coverage) {
    World world = new World(sites);
    Pact pact = new Pact(world, new PactSize(sites, 0.01, 1));
    world.runFor(30_000);
    pact.sites().get(slow).model().delayEachScan(scanMillis);
    Site asker = pact.sites().get(ASKER);
    var scout =
        new PlannedQuestion(
            Shape.HISTOGRAM + " 1",
            Shape.HISTOGRAM.plan(),
            asker.host().loop().wallClock(),
            Terms.newBuilder().setMinCoverage(coverage).setDeadlineMillis(20_000).build(),
            "analyst",
            true,
            1,
            Cautions.getDefaultInstance(),
            0);
    long askedAt = world.now();
    QueryResult outcome = world.await(20_000, done -> asker.stack().ask(scout, 12_000, done));
    assertThat(outcome).isInstanceOf(QueryResult.Answered.class);
    return world.now() - askedAt;
  }
}
