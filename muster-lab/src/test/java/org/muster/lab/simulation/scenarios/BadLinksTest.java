package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.Site;
import org.muster.testkit.world.Flakiness;

/** Directed tests of link faults that random runs hit only once in thousands of seeds. */
class BadLinksTest {
  private static final Terms EVERYONE = Trial.TERMS.toBuilder().setMinCoverage(1).build();

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(40, 0.05);

  @Test
  void aQuestionThatNeedsEveryoneIsAnsweredWhileASiteJoins() {
    List<Reply> replies = new ArrayList<>();
    for (int joiner = 0; joiner < 4; joiner++) {
      trial.pact.admit();
      for (int question = 0; question < 20; question++) {
        trial.clients.ask(
            trial.pact.sites().get(question), Shape.HISTOGRAM, EVERYONE, replies::add);
        trial.world.runFor(100);
      }
      trial.awaitReplies();
    }
    assertThat(replies).hasSize(80).allMatch(Reply.Answered.class::isInstance);
  }

  @Test
  void aQuestionIsAnsweredThoughEveryAggregatorWasStillStarting() {
    List<Site> others = trial.pact.sites().subList(1, 40);
    List<Cancellable> crashes =
        others.stream().map(site -> trial.faults.strike(site, Outage.CRASH)).toList();
    trial.world.runFor(3_000);
    List<Reply> replies = new ArrayList<>();
    for (Cancellable crash : crashes) {
      crash.cancel();
      trial.clients.ask(trial.pact.sites().getFirst(), Shape.HISTOGRAM, EVERYONE, replies::add);
      trial.world.runFor(50);
    }
    trial.awaitReplies();
    assertThat(replies).hasSize(39).allMatch(Reply.Answered.class::isInstance);
  }

  @Test
  void aRequiredSiteThatIsStillStartingIsAwaited() {
    Site starting = trial.pact.sites().getLast();
    trial.faults.repairAfter(4_000, trial.faults.keepOut(starting, MissingSite.Reason.RECOVERING));
    List<Reply> replies = new ArrayList<>();
    Terms terms = Trial.TERMS.toBuilder().addRequireSites(starting.name()).build();
    trial.clients.ask(trial.pact.sites().getFirst(), Shape.FLAGSHIP, terms, replies::add);
    trial.awaitReplies();
    assertThat(replies).singleElement().isInstanceOf(Reply.Answered.class);
  }

  @Test
  void aQuestionThatHadTooFewSitesDoesNotThenWaitForOneThatSaidNo() {
    Site starting = trial.pact.sites().getLast();
    trial.faults.repairAfter(1_000, trial.faults.keepOut(starting, MissingSite.Reason.RECOVERING));
    trial.faults.keepOut(trial.pact.sites().get(1), MissingSite.Reason.STALE);
    List<Reply> replies = new ArrayList<>();
    Terms terms = Trial.TERMS.toBuilder().addRequireSites(starting.name()).build();
    trial.clients.ask(trial.pact.sites().getFirst(), Shape.HISTOGRAM, terms, replies::add);
    trial.world.runFor(4_000);
    assertThat(replies).singleElement().isInstanceOf(Reply.Answered.class);
  }

  @Test
  void everyQuestionIsAnsweredThoughAQuarterOfAllFramesIsLost() {
    trial.faults.makeFlaky(new Flakiness(0.25, 0.1, 0.1, 0));
    List<Reply> replies = new ArrayList<>();
    for (int question = 0; question < 20; question++) {
      trial.clients.ask(trial.anyServing(), Shape.FLAGSHIP, Trial.TERMS, replies::add);
      trial.world.runFor(500);
    }
    trial.awaitReplies();
    assertThat(replies).hasSize(20).allMatch(Reply.Answered.class::isInstance);
  }

  /**
   * The site's cell-mates are down, so every root has to call it, over a link whose TCP has backed
   * off.
   */
  @Test
  void aSiteThatIsAloneInItsCellIsCoveredSoonAfterItsCutHeals() {
    Site alone = trial.anyServing();
    for (Site site : trial.pact.sites()) {
      if (!site.equals(alone) && trial.pact.areCellMates(site.name(), alone.name())) {
        trial.faults.strike(site, Outage.CRASH);
      }
    }
    for (int cutMillis = 2_000; cutMillis <= 8_000; cutMillis += 1_000) {
      askAll();
      trial.awaitReplies();
      Cancellable cut = trial.faults.cutOff(List.of(alone), true, true);
      askAll();
      trial.world.runFor(cutMillis);
      cut.cancel();
      trial.world.runFor(1_500);
      List<Reply> replies = askAll();
      trial.awaitReplies();
      assertThat(replies)
          .as("after a cut of %d ms", cutMillis)
          .allMatch(
              reply ->
                  reply instanceof Reply.Answered(SeenAnswer answer)
                      && answer.covered().stream()
                          .anyMatch(site -> site.getSite().equals(alone.name())));
    }
  }

  private List<Reply> askAll() {
    List<Reply> replies = new ArrayList<>();
    for (Site site : trial.pact.sites()) {
      if (site.health().isGood()) {
        trial.clients.ask(site, Shape.HISTOGRAM, Trial.TERMS, replies::add);
      }
    }
    return replies;
  }
}
