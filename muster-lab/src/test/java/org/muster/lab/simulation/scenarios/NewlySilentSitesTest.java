package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/** At 400 sites, one is "a few in a thousand" and three are not. */
class NewlySilentSitesTest {
  private static final long PAUSE_MILLIS = 2_500;

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(400, 0.01, 1);

  @Test
  void theRootGoesOnWithoutAFewUnlessTheTermsNeedThem() {
    List<Site> sites = trial.pact.sites();
    assertThat(missingWhilePaused(sites.subList(100, 101), Trial.TERMS)).isEqualTo(1);
    assertThat(missingWhilePaused(sites.subList(200, 203), Trial.TERMS)).isZero();

    Site required = sites.get(300);
    Terms terms = Trial.TERMS.toBuilder().addRequireSites(required.name()).build();
    assertThat(missingWhilePaused(List.of(required), terms)).isZero();
  }

  private int missingWhilePaused(List<Site> paused, Terms terms) {
    trial.world.runFor(10_000);
    for (Site site : paused) {
      trial.faults.repairAfter(PAUSE_MILLIS, trial.faults.strike(site, Outage.PAUSE));
    }
    List<Reply> replies = new ArrayList<>();
    trial.clients.ask(trial.pact.sites().getFirst(), Shape.HISTOGRAM, terms, replies::add);
    trial.awaitReplies();
    return ((Reply.Answered) replies.getFirst()).answer().missing().size();
  }
}
