package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.muster.core.query.Audience;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.Site;

/** In a pact of seven, only the asker and one other site can answer, so the asker must check. */
class OnlyOtherSiteTest {
  private static final Terms ANY_COVERAGE = Trial.TERMS.toBuilder().setMinCoverage(0).build();

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(7, 0.05);
  private final List<Site> sites = trial.pact.sites();

  @ParameterizedTest
  @EnumSource(Outage.class)
  void theAnswerCoversBothAndNamesAllTheRest(Outage outage) {
    // It takes a majority of the pact to store an answer, so the question addresses only four.
    sites.subList(2, 4).forEach(site -> trial.faults.strike(site, outage));
    List<String> scope = sites.subList(0, 4).stream().map(Site::name).toList();

    SeenAnswer answer = ask(Audience.of(scope, List.of(), List.of()).address(ANY_COVERAGE));

    assertThat(answer.missing())
        .extracting(MissingSite::getReason)
        .containsExactly(Reason.UNREACHABLE, Reason.UNREACHABLE);
  }

  @Test
  void aThirdSiteThatIsBackGivesNoRowsSinceTheAskerWouldSeeThem() {
    Terms terms = ANY_COVERAGE.toBuilder().setOnlyOtherSite(sites.get(1).name()).build();

    assertThat(ask(terms).missing()).hasSize(5);
  }

  private SeenAnswer ask(Terms terms) {
    Reply reply =
        trial.world.await(
            30_000, done -> trial.clients.ask(sites.getFirst(), Shape.HISTOGRAM, terms, done));
    assertThat(reply).isInstanceOf(Reply.Answered.class);
    SeenAnswer answer = ((Reply.Answered) reply).answer();
    assertThat(answer.covered())
        .extracting(CoveredSite::getSite)
        .containsExactly(sites.get(0).name(), sites.get(1).name());
    return answer;
  }
}
