package org.muster.lab.simulation.scenarios;

import com.google.common.collect.Lists;
import org.muster.core.runtime.Scope;
import org.muster.lab.simulation.model.Machine;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.PactSize;
import org.muster.lab.simulation.pact.Site;
import org.muster.lab.testpact.Enrolment;

/**
 * A few hundred sites that wait as 3,000 real ones do. Every question takes seconds on an idle
 * pact, every machine is contended, and some site has always just restarted and is still slow.
 */
final class Crowd {
  private static final int CELL_SIZE = 47;
  private static final int SITES_PER_MACHINE = 24;
  private static final int CORES_PER_MACHINE = 8;
  private static final double CONTENDED_SPEED = 0.6;
  private static final int ANALYSTS = 200;

  /** They stand for the loops and disks of real peers too, which take no time in the model. */
  private static final int SHORTEST_ROUND_TRIP_MILLIS = 400;

  private static final int LONGEST_ROUND_TRIP_MILLIS = 600;

  /** A twentieth of 3,000 sites a minute. */
  private static final long RESTART_GAP_MILLIS = 400;

  private static final long DOWN_MILLIS = 3_000;
  private static final long COLD_MILLIS = 30_000;
  private static final double COLD_SLOWDOWN = 3;

  private Crowd() {}

  static ScenarioReport run(Run run) {
    Trial trial = found(run);
    Load load = new Load(trial);
    long millis = run.millis(45);
    Attack.measure(trial, "calm", () -> load.openLoop(Attack.QUERIES_PER_SECOND, millis / 2));
    Scope restarts = new Scope();
    keepRestarting(trial, restarts);
    Attack.measure(trial, "steady", () -> load.openLoop(Attack.QUERIES_PER_SECOND, millis));
    Attack.measure(trial, "surge", () -> load.closedLoop(ANALYSTS, millis));
    restarts.cancel();
    return trial.healAndFinish();
  }

  static Trial found(Run run) {
    int sites = run.sites(376);
    var enrolment = new Enrolment(sites, Enrolment.withFewFounders(sites).founders(), CELL_SIZE);
    return run.found(
        new PactSize(enrolment, 1, run.setup().cores().orElse(1)),
        pact -> {
          pact.world()
              .network()
              .setRoundTrips(SHORTEST_ROUND_TRIP_MILLIS, LONGEST_ROUND_TRIP_MILLIS);
          Lists.partition(Lists.transform(pact.sites(), Site::model), SITES_PER_MACHINE)
              .forEach(
                  sharing -> new Machine(sharing, CORES_PER_MACHINE, CONTENDED_SPEED).moveIn());
        });
  }

  private static void keepRestarting(Trial trial, Scope restarts) {
    if (restarts.isCancelled()) {
      return;
    }
    Site site = trial.anyServing();
    trial.faults.repairAfter(DOWN_MILLIS, trial.faults.strike(site, Outage.CRASH));
    site.model().slowDownFor(DOWN_MILLIS + COLD_MILLIS, COLD_SLOWDOWN);
    trial.world.schedule(RESTART_GAP_MILLIS, () -> keepRestarting(trial, restarts));
  }
}
