package org.muster.lab.simulation.scenarios;

import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.pact.SimulatedChurn;

/**
 * The load that Muster is built for: a steady phase, in which a twentieth of the sites are also
 * lost together, and a surge. The scenario only measures, and fails only if a promise is broken.
 */
final class Attack {
  static final double CHURN_PER_MINUTE = 0.05;
  static final double QUERIES_PER_SECOND = 7;

  /** Absences last a minute on average, so the share of absent sites takes a while to build up. */
  static final long WARM_UP_MILLIS = 60_000;

  private static final double LOST_TOGETHER = 0.05;
  private static final int ANALYSTS = 200;

  private Attack() {}

  static ScenarioReport run(Run run) {
    Trial trial = run.found(run.sites(3_000), 1);
    long millis = run.millis(60);
    SimulatedChurn churn = new SimulatedChurn(trial.pact, trial.faults);
    Cancellable churning = churn.start(CHURN_PER_MINUTE);
    Load load = new Load(trial);
    load.openLoop(1, WARM_UP_MILLIS);

    trial.world.schedule(millis / 2, () -> churn.loseTogether(LOST_TOGETHER));
    measure(trial, "steady", () -> load.openLoop(QUERIES_PER_SECOND, millis));
    measure(trial, "surge", () -> load.closedLoop(ANALYSTS, millis / 2));
    churning.cancel();
    return trial.healAndFinish();
  }

  static void measure(Trial trial, String phase, Runnable load) {
    Tally tally = new Tally(trial);
    Costs costs = new Costs(trial);
    load.run();
    tally.close();
    tally.report(phase);
    tally.reportShapes();
    costs.report();
  }
}
