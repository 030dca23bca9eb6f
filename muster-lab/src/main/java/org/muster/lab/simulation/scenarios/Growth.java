package org.muster.lab.simulation.scenarios;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Ballast;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.FramePurposes;
import org.muster.lab.simulation.pact.SimulatedChurn;

/** The two figures that must grow slowly with the pact: the wait, and the busiest peer's bytes. */
final class Growth {
  private static final int LONE_QUERIES = 9;

  /** The frames that carry the manifest, which has to grow with the pact. */
  private static final ImmutableSet<String> MANIFEST =
      ImmutableSet.of("aggregate report", "place", "keep", "run report");

  private Growth() {}

  static ScenarioReport run(Run run) {
    int sites = run.sites(3_000);
    Trial trial = run.found(sites, 1);
    List<Long> busiest = new ArrayList<>();
    for (int query = 0; query < LONE_QUERIES; query++) {
      busiest.add(busiestPeersBytes(trial));
    }
    long median = Tally.quantile(busiest, 0.5);
    trial.note(
        "one flagship question, the manifest aside: the busiest peer moves %.1f MB, or %.0f kB times"
            + " the square root of %d",
        median / 1e6, median / 1e3 / Math.sqrt(sites), sites);

    Cancellable churning =
        new SimulatedChurn(trial.pact, trial.faults).start(Attack.CHURN_PER_MINUTE);
    Load load = new Load(trial);
    load.openLoop(1, Attack.WARM_UP_MILLIS);
    Tally tally = new Tally(trial);
    WaitBreakdown steps = new WaitBreakdown(trial);
    SetMultimap<String, String> receiversBySender = HashMultimap.create();
    Cancellable watching =
        trial.world.network().observe((from, to, _) -> receiversBySender.put(from, to));
    load.openLoop(Attack.QUERIES_PER_SECOND, run.millis(120));
    tally.close();
    watching.cancel();
    tally.report("steady");
    var links =
        receiversBySender.asMap().values().stream().mapToInt(Collection::size).summaryStatistics();
    trial.note("  links that a peer used: mean %.1f, most %d", links.getAverage(), links.getMax());
    steps.report();
    churning.cancel();
    return trial.healAndFinish();
  }

  private static long busiestPeersBytes(Trial trial) {
    Map<String, Long> bytesBySite = new HashMap<>();
    Ballast ballast = new Ballast();
    FramePurposes traffic =
        new FramePurposes(
            (from, to, purpose, frame) -> {
              long bytes = MANIFEST.contains(purpose) ? 0 : ballast.weigh(frame, 0).bytes();
              bytesBySite.merge(from, bytes, Long::sum);
              bytesBySite.merge(to, bytes, Long::sum);
            });
    Cancellable watching = trial.world.network().observe(traffic);
    trial.ask(trial.anyServing(), Shape.FLAGSHIP);
    watching.cancel();
    return Collections.max(bytesBySite.values());
  }
}
