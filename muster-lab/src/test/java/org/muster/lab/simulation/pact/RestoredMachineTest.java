package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.runtime.Cancellable;
import org.muster.testkit.world.SimulatedDisk;

class RestoredMachineTest {
  /** It reaches only the member that has never heard of the newcomer, and its operator accepts. */
  @ParameterizedTest
  @ValueSource(strings = {"a new machine", "copied files", "an image"})
  void aMachineThatWasPutBackIsNotReadyUntilItHasRelearnedANewcomer(String how) {
    AnswerPact trial = new AnswerPact(3);
    Site restored = trial.pact.sites().get(1);
    Site unaware = trial.pact.sites().get(2);
    trial.world.runFor(10_000);
    SimulatedDisk.Backup state = restored.host().disk().backUp();
    SimulatedDisk.Backup marks =
        how.equals("a new machine")
            ? SimulatedDisk.Backup.EMPTY
            : restored.host().keyDisk().backUp();
    Cancellable first = trial.faults.cutOff(List.of(unaware), true, true);
    Site newcomer = trial.pact.admit();
    assertThat(trial.world.runUntil(60_000, () -> newcomer.stack().membership().isReady()))
        .isTrue();

    Cancellable outage = trial.faults.loseDisk(restored, state);
    if (how.equals("an image")) {
      restored.host().keyDisk().restore(marks);
    } else {
      restored.host().keyDisk().restoreCopies(marks);
    }
    trial.world.runFor(30_000);
    Cancellable second = trial.faults.cutOff(List.of(restored, unaware), true, true);
    first.cancel();
    outage.cancel();
    trial.world.runFor(10_000);
    restored.acceptLoss();
    assertThat(trial.world.runUntil(60_000, restored.stack()::isReady)).isFalse();
    restored.start();
    restored.acceptLoss();
    assertThat(trial.world.runUntil(60_000, restored.stack()::isReady)).isFalse();

    second.cancel();
    assertThat(trial.world.runUntil(60_000, restored.stack()::isReady)).isTrue();
    assertThat(restored.stack().overlay().roster().knows(newcomer.name())).isTrue();
  }

  @Test
  void aPactWhoseMembersAllLosePowerComesBackByItself() {
    AnswerPact trial = new AnswerPact(5);
    List<Site> sites = trial.pact.sites();
    sites.forEach(site -> site.stop(true));
    sites.forEach(Site::start);

    assertThat(
            trial.world.runUntil(
                60_000, () -> sites.stream().allMatch(site -> site.stack().isReady())))
        .isTrue();
  }

  @Test
  void aBareMajorityThatRebootsTakesATieOnlyOnItsOperatorsWord() {
    AnswerPact trial = new AnswerPact(5);
    trial.pact.sites().subList(3, 5).forEach(site -> site.stop(false));
    trial.world.runFor(60_000);
    Site rebooted = trial.pact.sites().getFirst();
    rebooted.stop(true);
    rebooted.start();
    assertThat(trial.world.runUntil(60_000, rebooted.stack()::isReady)).isFalse();

    rebooted.stack().membership().openPact();
    assertThat(trial.world.runUntil(60_000, rebooted.stack()::isReady)).isTrue();
    trial.world.runFor(1_000);
    rebooted.stop(false);
    rebooted.start();
    assertThat(trial.world.runUntil(60_000, rebooted.stack()::isReady)).isTrue();
  }
}
