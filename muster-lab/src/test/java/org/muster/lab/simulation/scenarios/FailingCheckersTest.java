package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Site;

/** Some members of one cell still talk, but their engines fail, so they resign every check. */
class FailingCheckersTest {
  private static final Terms TERMS = Trial.TERMS.toBuilder().setMinCoverage(0.5).build();

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void theyCostNoAnswerAndNoOtherSite(int failing) {
    Trial trial = new Run(Setup.of(1), _ -> {}, false).found(32, 0.05);
    List<Site> broken =
        trial.pact.sites().stream()
            .map(site -> cellOf(trial, site))
            .max(Comparator.comparingInt(List::size))
            .orElseThrow()
            .subList(0, failing);
    broken.forEach(trial.faults::breakEngine);

    Tally tally = new Tally(trial);
    for (Site asker : trial.pact.sites()) {
      if (!broken.contains(asker)) {
        trial.clients.ask(asker, Shape.HISTOGRAM, TERMS, _ -> {});
        trial.awaitReplies();
      }
    }
    tally.close();

    assertThat(tally.answers()).isEqualTo(32 - failing);
    assertThat(tally.worstCoverage()).as(tally.worstAnswer()).isEqualTo(1);
  }

  private static List<Site> cellOf(Trial trial, Site member) {
    return trial.pact.sites().stream()
        .filter(site -> trial.pact.areCellMates(site.name(), member.name()))
        .toList();
  }
}
