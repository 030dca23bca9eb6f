package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.muster.core.testing.ExpectedFailure;

/** Several sites that are each other's witnesses lose their disks within seconds. */
class NeighbouringLossesTest {
  /**
   * With this seed, two sites that have all their batches lose their state, as do four of their
   * eight witnesses. A change of the protocol shifts the draws, so the seed may pass without a fix.
   */
  @Test
  @ExpectedFailure("five-neighbours-lost-their-disks")
  void theHealedPactAnswersOverAllItsMembers() {
    assertThat(Scenario.MIXED.run(Setup.of(578), _ -> {}).answers()).isPositive();
  }
}
