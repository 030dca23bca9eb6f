package org.muster.lab.simulation.scenarios;

import java.util.List;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.promises.BrokenPromise;

/**
 * A few sites set the pact's rate. It must carry what they can, and leave them out of no answer.
 */
final class SlowestSite {
  /** Their thin links keep roles from them, so each has one job for a question. */
  static final List<Integer> SLOW_SITES = List.of(2, 7, 12);

  private static final String NAME = "slowest site";

  private SlowestSite() {}

  static ScenarioReport run(Run run) {
    Trial trial = run.found(Math.max(run.sites(16), SLOW_SITES.getLast() + 1), 0.001);
    Load load = new Load(trial, List.of(Shape.HISTOGRAM));
    long millis = run.millis(20);

    slowDown(trial, SLOW_SITES.size(), 12);
    Tally surge = Tally.of(trial, () -> load.closedLoop(200, millis));
    check("surge", surge, surge.misses());

    slowDown(trial, SLOW_SITES.size(), 20);
    Tally flood = Tally.of(trial, () -> load.openLoop(60, millis));
    check("flood", flood, flood.slowMisses());
    return trial.healAndFinish();
  }

  static void slowDown(Trial trial, int sites, int perSecond) {
    for (int number : SLOW_SITES.subList(0, sites)) {
      trial.pact.sites().get(number).model().delayEachJob(1_000 / perSecond - 1);
    }
  }

  private static void check(String phase, Tally tally, int faults) {
    tally.report(phase);
    BrokenPromise.unless(
        faults == 0 && tally.coverage() == 1,
        NAME,
        "in the %s: %s %s",
        phase,
        tally.reasonsForMisses(),
        tally.worstAnswer());
  }
}
