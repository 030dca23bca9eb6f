package org.muster.lab.simulation.scenarios;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.muster.lab.simulation.model.Machine;
import org.muster.lab.simulation.model.ModelSite;
import org.muster.lab.simulation.pact.PactSize;
import org.muster.lab.simulation.pact.Site;
import org.muster.lab.simulation.promises.BrokenPromise;
import org.muster.lab.testpact.Enrolment;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * The benchmark's corner: sites share machines, and a slow one holds both the largest site and a
 * flooded one. The pact gets the steady load, a burst, and the surge.
 */
final class Corner {
  private static final int CELL_SIZE = 47;
  private static final int SITES_PER_MACHINE = 12;
  private static final int CORES_PER_MACHINE = 4;
  private static final double SLOW_SPEED = 0.6;
  private static final int ANALYSTS = 200;

  private Corner() {}

  static ScenarioReport run(Run run) {
    Trial trial = found(run);
    Load load = new Load(trial);
    long millis = run.millis(60);
    Attack.measure(trial, "steady", () -> load.openLoop(Attack.QUERIES_PER_SECOND, millis));
    Site flooded = trial.pact.sites().get(LogDesign.FIRST_FLOODED_SITE);
    long before = rolesOf(flooded);
    Attack.measure(trial, "burst", () -> load.openLoop(ANALYSTS, 1_000));
    BrokenPromise.unless(
        rolesOf(flooded) == before,
        "corner",
        "the flooded site took %d more roles",
        rolesOf(flooded) - before);
    Attack.measure(trial, "surge", () -> load.closedLoop(ANALYSTS, millis));
    return trial.healAndFinish();
  }

  private static long rolesOf(Site site) {
    return site.counters().getOrDefault("cells_collected", 0L);
  }

  private static Trial found(Run run) {
    int sites = run.sites(72);
    var enrolment = new Enrolment(sites, Enrolment.withFewFounders(sites).founders(), CELL_SIZE);
    return run.found(
        new PactSize(enrolment, 1, run.setup().cores().orElse(1)),
        pact -> {
          List<ModelSite> models = new ArrayList<>(Lists.transform(pact.sites(), Site::model));
          models.get(LogDesign.FIRST_FLOODED_SITE).flood();
          Collections.swap(models, 0, SiteLogs.largestAmong(sites));
          double speed = SLOW_SPEED;
          for (List<ModelSite> sharing : Lists.partition(models, SITES_PER_MACHINE)) {
            new Machine(sharing, CORES_PER_MACHINE, speed).moveIn();
            speed = 1;
          }
        });
  }
}
