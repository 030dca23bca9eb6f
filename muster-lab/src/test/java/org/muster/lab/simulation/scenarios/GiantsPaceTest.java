package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Site;

/** A flooded site on a thin link, which is asked fewer than ten questions in ten seconds. */
class GiantsPaceTest {
  private final Trial trial = new Run(Setup.of(1), _ -> {}, false).found(12, 1, 2);
  private final Site victim = trial.pact.sites().get(2);

  @Test
  void itIsAGiantIfTheyKeepItsLinkBehind() {
    ask(0.8);

    assertThat(trial.pact.sites().getFirst().knownGiants()).containsExactly(victim.name());
  }

  @Test
  void itIsNoGiantIfItsLinkKeepsUp() {
    ask(0.35);

    assertThat(trial.pact.sites().getFirst().knownGiants()).isEmpty();
  }

  /** Each contribution takes 1.5 s on the link. */
  private void ask(double perSecond) {
    victim.model().flood();
    victim.model().padBatchesTo(8 << 20);
    new Load(trial, List.of(Shape.FLAGSHIP)).openLoop(perSecond, 35_000);
  }
}
