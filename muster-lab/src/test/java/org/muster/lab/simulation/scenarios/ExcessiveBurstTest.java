package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.Site;

/** An idle pact is asked, at one moment, more than it can answer by the deadline. */
class ExcessiveBurstTest {
  private static final int SITES = 24;

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(SITES, 1, 0.02);
  private final List<SeenAnswer> answers = new ArrayList<>();
  private final List<Long> turnedAwayMillis = new ArrayList<>();

  /** The pact's largest sites compute about one contribution a second. */
  @ParameterizedTest
  @CsvSource({"80, 20000, 0.9, 14", "80, 20000, 0.5, 12", "240, 60000, 1, 40"})
  void whatFitsIsAnsweredAndMostOfTheRestIsTurnedAwayEarly(
      int questions, long deadlineMillis, double minCoverage, int leastAnswers) {
    Terms terms =
        Terms.newBuilder().setDeadlineMillis(deadlineMillis).setMinCoverage(minCoverage).build();
    checkBurst(trial::anyServing, questions, terms, leastAnswers);
  }

  @Test
  void soItIsAtOnePeerAndAgainStraightAfterwards() {
    Site asker = trial.anyServing();
    checkBurst(() -> asker, 80, Trial.TERMS, 14);
    checkBurst(() -> asker, 80, Trial.TERMS, 14);
  }

  @Test
  void patientQuestionsAmongThemAreAllAnswered() {
    Terms patient = Trial.TERMS.toBuilder().setDeadlineMillis(120_000).build();
    List<Reply> replies = new ArrayList<>();
    for (int question = 0; question < 20; question++) {
      trial.world.schedule(
          500, () -> trial.clients.ask(trial.anyServing(), Shape.HISTOGRAM, patient, replies::add));
    }
    checkBurst(trial::anyServing, 80, Trial.TERMS, 10);

    assertThat(replies).hasSize(20).allMatch(Reply.Answered.class::isInstance);
  }

  /** Fewer than 256 are open, so the excess first waits for two fifths of its time. */
  @Test
  void aBurstThatGoesOnIsTurnedAwayInUnderHalfOfItsTime() {
    Load load = new Load(trial, List.of(Shape.HISTOGRAM));
    load.openLoop(10, 35_000);

    Tally later = Tally.of(trial, () -> load.openLoop(10, 15_000));

    assertThat(later.refusals()).as(later.reasonsForMisses()).isZero();
    assertThat(later.turnedAwayMillis())
        .isNotEmpty()
        .allMatch(millis -> millis < Trial.TERMS.getDeadlineMillis() / 2);
  }

  @Test
  void beyond256OpenQuestionsTheAskingPeersTurnTheRestAwayAtOnce() {
    for (int question = 0; question < 1_500; question++) {
      if (question == 1_000) {
        turnedAwayMillis.clear();
      }
      long sentAt = trial.world.now();
      trial.clients.ask(
          trial.anyServing(), Shape.HISTOGRAM, Trial.TERMS, reply -> note(reply, sentAt));
      trial.world.runFor(5);
    }

    // A 429 takes one round trip to the keepers.
    assertThat(turnedAwayMillis).hasSizeGreaterThan(400);
    assertThat(Tally.quantile(turnedAwayMillis, 0.95)).isLessThan(300);
  }

  @Test
  void theFewAnswersOfAVeryShortBurstCoverTheSitesToo() {
    Terms terms = Terms.newBuilder().setDeadlineMillis(4_000).setMinCoverage(0.5).build();
    sendBurst(trial::anyServing, 40, terms, 1);

    assertMissingAtMostOneIn(20);
  }

  private void checkBurst(Supplier<Site> askers, int questions, Terms terms, int leastAnswers) {
    sendBurst(askers, questions, terms, leastAnswers);
    assertMissingAtMostOneIn(20);
  }

  private void assertMissingAtMostOneIn(int sites) {
    assertThat(answers.stream().mapToInt(answer -> answer.missing().size()).sum())
        .as("missing sites, at 1 in %d", sites)
        .isLessThanOrEqualTo(answers.size() * SITES / sites);
  }

  private void sendBurst(Supplier<Site> askers, int questions, Terms terms, int leastAnswers) {
    answers.clear();
    turnedAwayMillis.clear();
    long sentAt = trial.world.now();
    for (int question = 0; question < questions; question++) {
      trial.clients.ask(askers.get(), Shape.HISTOGRAM, terms, reply -> note(reply, sentAt));
    }
    trial.awaitReplies();

    assertThat(answers).hasSizeGreaterThanOrEqualTo(leastAnswers);
    assertThat(questions - answers.size() - turnedAwayMillis.size())
        .isLessThanOrEqualTo(questions / 10);
    assertThat(turnedAwayMillis.get(turnedAwayMillis.size() / 2))
        .isLessThan(terms.getDeadlineMillis() / 2);
  }

  private void note(Reply reply, long sentAt) {
    if (reply instanceof Reply.Answered(SeenAnswer answer)) {
      answers.add(answer);
    } else if (reply instanceof Reply.Overloaded) {
      turnedAwayMillis.add(trial.world.now() - sentAt);
    }
  }
}
