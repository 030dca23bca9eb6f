package org.muster.lab.simulation.scenarios;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Site;
import org.muster.lab.simulation.promises.SameAnswerForever;
import org.muster.testkit.world.SimulatedDisk;

/**
 * Disks that are lost together. With an even seed they are just enough to have held every trace of
 * something, so an operator accepts the loss at any site that waits. With an odd seed they are one
 * fewer, and the pact must mend itself.
 */
final class LostDisks {
  private static final int SITES = 32;
  private static final double SCALE = 0.001;
  private static final int WITNESS_QUORUM = 4;
  private static final long SETTLING_MILLIS = 30_000;
  private static final long UNAIDED_MILLIS = 60_000;

  private LostDisks() {}

  /** A site loses its disk, and so do half of its witnesses. */
  static ScenarioReport ofWitnesses(Run run) {
    Trial trial = foundAndAsk(run);
    Site site = trial.pact.sites().getLast();
    List<Site> losers = new ArrayList<>(site.nearestOthers(WITNESS_QUORUM - spared(run)));
    losers.add(site);
    wipe(trial, losers);
    return trial.healAndFinish();
  }

  /** As many disks are lost as an answer has copies, and one of those sites never returns. */
  static ScenarioReport ofReplicas(Run run) {
    Trial trial = foundAndAsk(run);
    List<Site> sites = trial.pact.sites().reversed();
    int lost = SameAnswerForever.promisedCopies(sites.size()) - spared(run);
    trial.faults.destroy(sites.getFirst());
    wipe(trial, sites.subList(1, lost));
    return trial.healAndFinish();
  }

  private static int spared(Run run) {
    return Math.floorMod(run.setup().seed(), 2);
  }

  private static Trial foundAndAsk(Run run) {
    Trial trial = run.found(SITES, SCALE);
    trial.ask(trial.anyServing(), Shape.HISTOGRAM);
    trial.world.runFor(SETTLING_MILLIS);
    return trial;
  }

  private static void wipe(Trial trial, List<Site> sites) {
    List<Cancellable> outages =
        sites.stream()
            .map(site -> trial.faults.loseDisk(site, SimulatedDisk.Backup.EMPTY))
            .toList();
    outages.forEach(Cancellable::cancel);
    trial.world.runFor(UNAIDED_MILLIS);
  }
}
