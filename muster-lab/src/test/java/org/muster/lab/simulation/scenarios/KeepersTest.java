package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.muster.lab.simulation.hostile.Misconduct;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/** The two members that keep the pact's line lie, or are lost. */
class KeepersTest {
  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(16, 0.001);

  @Test
  void aKeeperThatTurnsEveryQuestionAwayStopsNone() {
    List<Site> keepers = keepers();
    trial.faults.compromise(keepers.getFirst(), Set.of(Misconduct.FALSE_OVERLOAD));

    assertThat(askAllBut(keepers)).allMatch(Reply.Answered.class::isInstance);
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "PAUSE"})
  void questionsAreAnsweredWhenBothKeepersAreLostFromALongLine(Outage outage) {
    List<Site> keepers = keepers();
    SlowestSite.slowDown(trial, 3, 3);
    new Load(trial, List.of(Shape.HISTOGRAM)).openLoop(60, 2_000);
    trial.world.runFor(9_000);
    assertThat(trial.pact.counters().get("queries_turned_away")).isPositive();

    keepers.forEach(keeper -> trial.faults.strike(keeper, outage));
    SlowestSite.slowDown(trial, 3, 100);

    assertThat(askAllBut(keepers)).allMatch(Reply.Answered.class::isInstance);
  }

  private List<Site> keepers() {
    trial.clients.ask(trial.anyServing(), Shape.HISTOGRAM, Trial.TERMS, _ -> {});
    trial.world.runUntil(5_000, () -> holdersOfTickets().size() == 2);
    List<Site> keepers = holdersOfTickets();
    assertThat(keepers).hasSize(2);
    trial.awaitReplies();
    return keepers;
  }

  private List<Site> holdersOfTickets() {
    return trial.pact.sites().stream()
        .filter(site -> site.counters().getOrDefault("tickets_held", 0L) > 0)
        .toList();
  }

  /** Asks each of the other sites in turn. */
  private List<Reply> askAllBut(List<Site> keepers) {
    return trial.pact.sites().stream()
        .filter(site -> !keepers.contains(site))
        .map(
            site ->
                trial.world.<Reply>await(
                    30_000, done -> trial.clients.ask(site, Shape.HISTOGRAM, Trial.TERMS, done)))
        .toList();
  }
}
