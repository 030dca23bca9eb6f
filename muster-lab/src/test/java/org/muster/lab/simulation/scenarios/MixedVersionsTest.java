package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Audience;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.Site;

/** Roles can fall on peers of the other version. In a small pact, all the roles of a cell can. */
class MixedVersionsTest {
  private static final Terms ANY_COVERAGE = Trial.TERMS.toBuilder().setMinCoverage(0).build();
  private static final long PROMPT_MILLIS = 8_000;

  @ParameterizedTest
  @ValueSource(ints = {7, 15, 40, 150})
  void aChangedQuestionSoonCoversJustTheAskersVersionAndAnyOtherCoversAll(int sites) {
    Trial trial = new Run(Setup.of(sites), _ -> {}, false).found(sites, 0.05);
    for (Site asker : trial.pact.sites().subList(0, Math.min(sites, 21))) {
      List<String> alike =
          trial.pact.sites().stream()
              .filter(site -> site.model().agreesWith(asker.model(), Shape.CHANGED_OPERATOR))
              .map(Site::name)
              .toList();

      SeenAnswer changed = ask(trial, asker, Shape.CHANGED_OPERATOR);
      assertThat(changed.covered())
          .extracting(CoveredSite::getSite)
          .containsExactlyInAnyOrderElementsOf(alike);
      assertThat(changed.missing())
          .isNotEmpty()
          .allMatch(site -> site.getReason() == MissingSite.Reason.OUTDATED);
      assertThat(ask(trial, asker, Shape.TOP_TALKERS).missing()).isEmpty();
    }
    trial.healAndFinish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOnlySiteOfItsVersionIsSoonRefusedAndToldWhy(boolean addressesOnlyOthers) {
    Trial trial = new Run(Setup.of(1), _ -> {}, false).found(7, 0.05);
    List<String> others = trial.pact.sites().stream().limit(6).map(Site::name).toList();
    Terms terms =
        addressesOnlyOthers
            ? Audience.of(others, List.of(), List.of()).address(Trial.TERMS)
            : Trial.TERMS;
    Site asker = trial.pact.sites().getLast();
    long askedAt = trial.world.now();

    Reply reply =
        trial.world.await(
            30_000, done -> trial.clients.ask(asker, Shape.CHANGED_OPERATOR, terms, done));

    assertThat(((Reply.Refused) reply).refusal().getMissingList())
        .hasSize(6)
        .allMatch(site -> site.getReason() == MissingSite.Reason.OUTDATED);
    assertThat(trial.world.now() - askedAt).isLessThan(PROMPT_MILLIS / 2);
  }

  private static SeenAnswer ask(Trial trial, Site asker, Shape shape) {
    Reply reply =
        trial.world.await(
            PROMPT_MILLIS, done -> trial.clients.ask(asker, shape, ANY_COVERAGE, done));
    assertThat(reply).as("%s at %s", shape, asker).isInstanceOf(Reply.Answered.class);
    return ((Reply.Answered) reply).answer();
  }
}
