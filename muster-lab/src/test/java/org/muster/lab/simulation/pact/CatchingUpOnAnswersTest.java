package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.testkit.world.SimulatedDisk;

/** A site that has lost its disk is ready only once it has its answers again. */
class CatchingUpOnAnswersTest {
  @Test
  void everySiteOfAPactWithOneFounderIsWholeWhenItIsReady() {
    AnswerPact trial = new AnswerPact(1);
    trial.growTo(30);
    trial.store(trial.pact.sites().getLast(), 40);
    trial.world.runFor(120_000);

    for (Site site : trial.pact.sites().subList(1, 30)) {
      List<String> before = site.answersDisk().names();
      wipe(trial, site);

      assertThat(trial.world.runUntil(60_000, site.stack()::isReady)).isTrue();
      assertThat(site.answersDisk().names()).as("%s", site).containsAll(before);
    }
  }

  @Test
  void silentReplicasAreWaitedFor() {
    AnswerPact trial = new AnswerPact(48);
    String id = trial.store(trial.pact.sites().getFirst(), 1).getFirst();
    trial.world.runFor(10_000);
    List<Site> holders = trial.holdersOf(id);
    Site wiped = holders.getFirst();
    List<Cancellable> outages =
        holders.stream().skip(1).map(site -> trial.faults.strike(site, Outage.CRASH)).toList();
    wipe(trial, wiped);

    assertThat(trial.world.runUntil(25_000, wiped.stack()::isReady)).isFalse();
    outages.forEach(Cancellable::cancel);
    assertThat(trial.world.runUntil(60_000, wiped.stack()::isReady)).isTrue();
    assertThat(trial.holdersOf(id)).contains(wiped);
  }

  @Test
  void wipedReplicasDoNotVouchForEachOther() {
    AnswerPact trial = new AnswerPact(48);
    String id = trial.store(trial.pact.sites().getFirst(), 1).getFirst();
    trial.world.runFor(60_000);
    List<Site> holders = trial.holdersOf(id);
    List<Site> wiped = holders.subList(0, 9);
    List<Cancellable> outages =
        holders.stream().skip(9).map(site -> trial.faults.strike(site, Outage.CRASH)).toList();
    wiped.forEach(site -> wipe(trial, site));

    assertThat(
            trial.world.runUntil(
                60_000, () -> wiped.stream().anyMatch(site -> site.stack().isReady())))
        .isFalse();
    outages.forEach(Cancellable::cancel);
    for (Site site : wiped) {
      assertThat(trial.world.runUntil(60_000, site.stack()::isReady)).isTrue();
      assertThat(trial.holdersOf(id)).contains(site);
    }
  }

  @Test
  void replicasThatAreGoneForGoodAreAwaitedUntilTheOperatorAcceptsTheLoss() {
    AnswerPact trial = new AnswerPact(48);
    String id = trial.store(trial.pact.sites().getFirst(), 1).getFirst();
    trial.world.runFor(10_000);
    List<Site> holders = trial.holdersOf(id);
    Site wiped = holders.getFirst();
    holders.stream().skip(2).forEach(trial.faults::destroy);
    wipe(trial, wiped);

    assertThat(trial.world.runUntil(60_000, wiped.stack()::isReady)).isFalse();
    wiped.stack().acceptLoss(_ -> {});
    assertThat(trial.world.runUntil(60_000, wiped.stack()::isReady)).isTrue();
    assertThat(trial.holdersOf(id)).contains(wiped);
  }

  private static void wipe(AnswerPact trial, Site site) {
    trial.faults.loseDisk(site, SimulatedDisk.Backup.EMPTY).cancel();
  }
}
