package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Terms;
import org.muster.core.testing.ExpectedFailure;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;

/** Some of 40 sites are alive, but serve only four of the seven questions that come each second. */
class LastCallTest {
  private static final int SITES = 40;

  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(SITES, 0.01);
  private final Site slow = trial.pact.sites().get(SlowestSite.SLOW_SITES.getFirst());

  @Test
  void aFewHoldUpNoAnswerAndCostNoOtherSite() {
    SlowestSite.slowDown(trial, 2, 4);

    Tally tally = steadyLoad(Shape.HISTOGRAM, 20_000);

    assertThat(tally.reasonsForMisses()).isEmpty();
    assertThat(tally.waitsOf(Shape.HISTOGRAM)).allMatch(millis -> millis < 5_000);
    assertThat(tally.worstCoverage()).isEqualTo((SITES - 2.0) / SITES);
  }

  @Test
  void moreThanATwentiethAreAwaited() {
    SlowestSite.slowDown(trial, 3, 4);

    assertThat(steadyLoad(Shape.HISTOGRAM, 10_000).worstCoverage())
        .isGreaterThanOrEqualTo((SITES - 2.0) / SITES);
  }

  @Test
  void aFloodedOneIsAwaited() {
    SlowestSite.slowDown(trial, 1, 4);
    slow.model().flood();

    assertThat(steadyLoad(Shape.FLAGSHIP, 10_000).coverage()).isEqualTo(1);
  }

  @Test
  void soIsOneThatTheTermsNeedOrHaveTimeFor() {
    SlowestSite.slowDown(trial, 1, 4);
    List<Reply> usual = askDuringTheLoad(Trial.TERMS.toBuilder());
    List<Reply> required = askDuringTheLoad(Trial.TERMS.toBuilder().addRequireSites(slow.name()));
    List<Reply> all = askDuringTheLoad(Trial.TERMS.toBuilder().setMinCoverage(1));
    List<Reply> patient = askDuringTheLoad(Trial.TERMS.toBuilder().setDeadlineMillis(60_000));

    var _ = steadyLoad(Shape.HISTOGRAM, 15_000);

    assertThat(missingFrom(usual))
        .singleElement()
        .returns(slow.name(), MissingSite::getSite)
        .returns(MissingSite.Reason.LATE, MissingSite::getReason);
    assertThat(List.of(required, all, patient)).allMatch(reply -> missingFrom(reply).isEmpty());
  }

  /** It would be left out half as late again as the others, and needs little longer than that. */
  @Test
  @ExpectedFailure(value = "burst-names-a-sound-site-late", showing = "the missing are [LATE]")
  void soIsTheSlowestInABurstThatIsSlowAtEverySite() {
    trial.pact.sites().forEach(site -> site.model().delayEachScan(120));
    slow.model().delayEachScan(220);

    Tally tally =
        Tally.of(trial, () -> new Load(trial, List.of(Shape.HISTOGRAM)).openLoop(400, 100));

    assertThat(tally.answers()).isEqualTo(40);
    assertThat(tally.worstCoverage()).as(tally.worstAnswer()).isEqualTo(1);
  }

  private List<Reply> askDuringTheLoad(Terms.Builder terms) {
    List<Reply> replies = new ArrayList<>();
    Site asker = trial.pact.sites().getFirst();
    trial.world.schedule(
        10_000, () -> trial.clients.ask(asker, Shape.HISTOGRAM, terms.build(), replies::add));
    return replies;
  }

  private static List<MissingSite> missingFrom(List<Reply> replies) {
    return ((Reply.Answered) replies.getFirst()).answer().missing();
  }

  private Tally steadyLoad(Shape shape, long millis) {
    return Tally.of(trial, () -> new Load(trial, List.of(shape)).openLoop(7, millis));
  }
}
