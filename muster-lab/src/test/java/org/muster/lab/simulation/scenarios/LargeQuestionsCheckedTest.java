package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.lab.simulation.hostile.Misconduct;
import org.muster.lab.simulation.model.ModelQuestion;
import org.muster.lab.simulation.model.ScoutedShape;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.Site;
import org.muster.protocol.verification.SignedAnswer;

/** One member falsifies all that it holds, and questions are asked on the default terms. */
class LargeQuestionsCheckedTest {
  private static final int SITES = 12;

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(SITES, 1);
  private final Site liar = trial.pact.sites().getLast();

  private final List<Site> askers = trial.pact.sites().subList(0, SITES - 1);

  private int asked;

  @BeforeEach
  void compromiseASite() {
    trial.faults.compromise(liar, Set.of(Misconduct.FALSIFIED_STEPS));
    trial.world.runFor(30_000);
  }

  @Test
  void aLiarChangesNoneOf200LargeAnswers() throws IOException {
    for (int question = 0; question < 200; question++) {
      assertCheckedWhole(Shape.FLAGSHIP);
    }

    assertThat(dismissals()).isGreaterThan(50);
  }

  @Test
  void norAnyOfSmallQuestions() throws IOException {
    for (int turn = 0; turn < SITES; turn++) {
      assertCheckedWhole(Shape.HISTOGRAM);
      assertCheckedWhole(Shape.LOOKUP);
    }

    assertThat(dismissals()).isPositive();
  }

  /** One member can make a proof fail. */
  @Test
  void norAnyThatFollowsAScout() throws IOException {
    for (ScoutedShape shape : ScoutedShape.values()) {
      assertCheckedWhole(shape);
    }
  }

  private void assertCheckedWhole(ModelQuestion shape) throws IOException {
    SeenAnswer seen = ask(shape);
    assertThat(isExact(shape, seen)).isTrue();
    assertThat(SignedAnswer.parse(seen.json()).checked().orElseThrow().areAll()).isTrue();
  }

  private SeenAnswer ask(ModelQuestion shape) {
    Site asker = askers.get(asked++ % askers.size());
    Reply reply =
        trial.world.await(30_000, done -> trial.clients.ask(asker, shape, Trial.TERMS, done));
    assertThat(reply).isInstanceOf(Reply.Answered.class);
    return ((Reply.Answered) reply).answer();
  }

  private static boolean isExact(ModelQuestion shape, SeenAnswer answer) {
    return shape
        .passes()
        .exactAnswers(answer.sql(), answer.covered())
        .anyMatch(answer.rows()::equals);
  }

  private long dismissals() {
    return trial.pact.counters().getOrDefault("liars_dismissed", 0L);
  }
}
