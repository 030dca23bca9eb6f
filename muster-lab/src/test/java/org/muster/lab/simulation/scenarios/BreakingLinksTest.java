package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Terms;
import org.muster.core.testing.ExpectedFailure;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Pact;
import org.muster.lab.simulation.pact.Reply;
import org.muster.testkit.world.Flakiness;

class BreakingLinksTest {
  private static final Terms EVERY_SITE = Trial.TERMS.toBuilder().setMinCoverage(1).build();

  /**
   * One question in 45 would fail if pushes began again, so this many show that whatever the draws
   * are.
   */
  private static final int QUESTIONS = 600;

  /**
   * About one question in 200 is still refused, so the first 600 are all answered by luck in one
   * draw of 15. This many are in fewer than one draw of 100,000.
   */
  private static final int MOST_QUESTIONS = 3_000;

  private static final int QUESTIONS_PER_SEED = 30;

  private static int unanswered;

  @BeforeAll
  static void ask() {
    for (int seed = 1; seed <= QUESTIONS / QUESTIONS_PER_SEED; seed++) {
      unanswered += unansweredWith(seed);
    }
  }

  private static int unansweredWith(int seed) {
    Trial trial = new Run(Setup.of(seed), _ -> {}, false).found(6, 1, 1, Pact::shrinkLimits);
    trial.faults.makeFlaky(new Flakiness(0, 0, 0.2, 0.06));
    int count = 0;
    for (int question = 0; question < QUESTIONS_PER_SEED; question++) {
      Reply reply =
          trial.world.await(
              30_000,
              done -> trial.clients.ask(trial.anyServing(), Shape.HISTOGRAM, EVERY_SITE, done));
      count += reply instanceof Reply.Answered ? 0 : 1;
    }
    return count;
  }

  @Test
  @ExpectedFailure(value = "last-check-misses-the-deadline", showing = "unanswered")
  void theyCostTimeButNoAnswer() {
    assertThat(unanswered).as("unanswered").isZero();
    for (int seed = QUESTIONS / QUESTIONS_PER_SEED + 1;
        seed <= MOST_QUESTIONS / QUESTIONS_PER_SEED;
        seed++) {
      assertThat(unansweredWith(seed)).as("unanswered with seed %d", seed).isZero();
    }
  }

  /** One in 150 fails at worst. One in 14 would if a lost reply had the rows sent again. */
  @Test
  void theyCostFewAnswers() {
    assertThat(unanswered).isLessThanOrEqualTo(QUESTIONS / 60);
  }
}
