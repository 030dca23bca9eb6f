package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.attestation.CheckedSteps;
import org.muster.core.query.Attestation;
import org.muster.core.query.Terms;
import org.muster.core.query.Warning;
import org.muster.lab.simulation.hostile.Misconduct;
import org.muster.lab.simulation.model.ModelQuestion;
import org.muster.lab.simulation.model.ScoutedShape;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.SimulatedClients;
import org.muster.lab.simulation.pact.Site;
import org.muster.protocol.verification.SignedAnswer;

/**
 * Large passes have a sample of their steps checked, and one member falsifies all that it holds.
 */
class SampledChecksTest {
  private static final int SITES = 12;

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(SITES, 1);
  private final Site liar = trial.pact.sites().getLast();

  /** No promise is shown their answers, since some are false. */
  private final SimulatedClients clients = new SimulatedClients(trial.world);

  /** A small site would expect the flagship to be a small question. */
  private final List<Site> askers =
      trial.pact.sites().stream()
          .filter(site -> !site.equals(liar) && rowsOfTheFlagshipAt(site) > 10_000)
          .toList();

  private int asked;

  @BeforeEach
  void compromiseASite() {
    clients.sampleChecks();
    trial.faults.compromise(liar, Set.of(Misconduct.FALSIFIED_STEPS));
    trial.world.runFor(30_000);
  }

  @Test
  void aLiarIsCaughtOnceIn16TimesAndEachAnswerThatItChangedHasAWarning() throws IOException {
    int caught = 0;
    int uncaught = 0;
    while (caught + uncaught < 200) {
      long dismissals = dismissals();
      long ledByLiar = count(liar, "queries_rooted");
      SeenAnswer seen = ask(Shape.FLAGSHIP, Trial.TERMS);
      SignedAnswer answer = SignedAnswer.parse(seen.json());
      List<Attestation> lies =
          Stream.concat(
                  answer.manifest().getSealsList().stream(),
                  answer.manifest().getStepsList().stream())
              .filter(step -> step.getSite().equals(liar.name()))
              .toList();

      CheckedSteps checked = answer.checked().orElseThrow();
      assertThat(16 * checked.steps()).isGreaterThanOrEqualTo(checked.of());
      if (!isExact(Shape.FLAGSHIP, seen)) {
        uncaught++;
        assertThat(answer.manifest().getRoot().getSite()).isNotEqualTo(liar.name());
        assertThat(lies).isNotEmpty().allMatch(step -> step.getChecksCount() == 0);
        assertThat(answer.warnings()).extracting(Warning::getCode).contains(CheckedSteps.SAMPLED);
      } else if (dismissals() > dismissals && count(liar, "queries_rooted") == ledByLiar) {
        // A root's own steps are always checked, so those catches are not counted.
        caught++;
      }
    }

    // A sixteenth is 12.5, with a standard deviation of 3.4.
    assertThat(caught).isBetween(6, 25);
  }

  @Test
  void smallQuestionsAndThoseThatAskForItAreCheckedWhole() throws IOException {
    for (int turn = 0; turn < SITES; turn++) {
      assertCheckedWhole(Shape.FLAGSHIP, Trial.TERMS.toBuilder().setAllChecked(true).build());
      assertCheckedWhole(Shape.HISTOGRAM, Trial.TERMS);
      assertCheckedWhole(Shape.LOOKUP, Trial.TERMS);
    }

    assertThat(dismissals()).isPositive();
  }

  /** One member can make a proof fail. */
  @Test
  void soIsALargePassThatFollowsAScout() throws IOException {
    for (ScoutedShape shape : ScoutedShape.values()) {
      assertCheckedWhole(shape, Trial.TERMS);
    }
  }

  private void assertCheckedWhole(ModelQuestion shape, Terms terms) throws IOException {
    SeenAnswer seen = ask(shape, terms);
    assertThat(isExact(shape, seen)).isTrue();
    assertThat(SignedAnswer.parse(seen.json()).checked().orElseThrow().areAll()).isTrue();
  }

  private SeenAnswer ask(ModelQuestion shape, Terms terms) {
    Site asker = askers.get(asked++ % askers.size());
    Reply reply = trial.world.await(30_000, done -> clients.ask(asker, shape, terms, done));
    assertThat(reply).isInstanceOf(Reply.Answered.class);
    return ((Reply.Answered) reply).answer();
  }

  private static long rowsOfTheFlagshipAt(Site site) {
    return Shape.FLAGSHIP.passes().rowsSentBy(site.model(), Shape.FLAGSHIP.passes().first());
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

  private static long count(Site site, String counter) {
    return site.counters().getOrDefault(counter, 0L);
  }
}
