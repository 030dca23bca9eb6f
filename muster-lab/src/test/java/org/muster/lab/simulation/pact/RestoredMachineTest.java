package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.runtime.Cancellable;
import org.muster.testkit.world.SimulatedDisk;

class RestoredMachineTest {
  /** It reaches only the member that has never heard of the newcomer, and its operator accepts. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatWasPutBackIsNotReadyUntilItHasRelearnedANewcomer(boolean withItsMarks) {
    AnswerPact trial = new AnswerPact(3);
    Site restored = trial.pact.sites().get(1);
    Site unaware = trial.pact.sites().get(2);
    trial.world.runFor(10_000);
    SimulatedDisk.Backup state = restored.host().disk().backUp();
    SimulatedDisk.Backup marks =
        withItsMarks ? restored.host().keyDisk().backUp() : SimulatedDisk.Backup.EMPTY;
    Cancellable first = trial.faults.cutOff(List.of(unaware), true, true);
    Site newcomer = trial.pact.admit();
    assertThat(trial.world.runUntil(60_000, () -> newcomer.stack().membership().isReady()))
        .isTrue();

    Cancellable outage = trial.faults.loseDisk(restored, state);
    restored.host().keyDisk().restoreCopies(marks);
    trial.world.runFor(30_000);
    Cancellable second = trial.faults.cutOff(List.of(restored, unaware), true, true);
    first.cancel();
    outage.cancel();
    trial.world.runFor(10_000);
    restored.acceptLoss();
    assertThat(trial.world.runUntil(60_000, restored.stack()::isReady)).isFalse();

    second.cancel();
    assertThat(trial.world.runUntil(60_000, restored.stack()::isReady)).isTrue();
    assertThat(restored.stack().overlay().roster().knows(newcomer.name())).isTrue();
  }
}
