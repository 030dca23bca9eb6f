package org.muster.lab.simulation.scenarios;

import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.pact.SimulatedChurn;
import org.muster.lab.simulation.promises.BrokenPromise;

/**
 * At 5% churn a minute, every question is answered over 99.9% of the healthy sites. At 20%, answers
 * are still exact and still name every other site, which the promises' checkers see to.
 */
final class DisseminationHoles {
  private static final String NAME = "dissemination holes";
  private static final double QUERIES_PER_SECOND = 2;
  private static final double LEAST_COVERAGE = 0.999;

  private DisseminationHoles() {}

  static ScenarioReport run(Run run) {
    Trial trial = run.found(run.sites(3_000), 1);
    Tally usual = underChurn(trial, 0.05, run.millis(180));
    BrokenPromise.unless(usual.misses() == 0, NAME, "%d questions got no answer", usual.misses());
    BrokenPromise.unless(
        usual.worstCoverage() >= LEAST_COVERAGE,
        NAME,
        "too few healthy sites %s",
        usual.worstAnswer());
    Tally severe = underChurn(trial, 0.2, run.millis(180));
    BrokenPromise.unless(severe.answers() > 0, NAME, "nothing was answered at 20%% churn");
    return trial.healAndFinish();
  }

  private static Tally underChurn(Trial trial, double sharePerMinute, long millis) {
    Cancellable churning = new SimulatedChurn(trial.pact, trial.faults).start(sharePerMinute);
    Tally tally = new Tally(trial);
    Load.scouting(trial).openLoop(QUERIES_PER_SECOND, millis);
    tally.close();
    churning.cancel();
    tally.report(Math.round(100 * sharePerMinute) + "% churn a minute");
    return tally;
  }
}
