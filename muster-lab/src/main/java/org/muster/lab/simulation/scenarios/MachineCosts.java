package org.muster.lab.simulation.scenarios;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.muster.lab.simulation.pact.Deployment;
import org.muster.lab.simulation.pact.ScheduledChurn;
import org.muster.lab.simulation.pact.Site;
import org.muster.testkit.world.TimedMachine;
import org.muster.testkit.world.TimedProcess;
import org.muster.testkit.world.TimedProcess.Usage;

/**
 * Counts processor time and syncs, from its creation until it is reported. Like the benchmark, it
 * measures only the peers that no fault touched.
 */
final class MachineCosts {
  private final Trial trial;
  private final Deployment deployment;
  private final ScheduledChurn churn;
  private final long from;
  private final List<Usage> before;
  private final List<Double> busyBefore;

  MachineCosts(Trial trial, Deployment deployment, ScheduledChurn churn) {
    this.trial = trial;
    this.deployment = deployment;
    this.churn = churn;
    from = trial.world.now();
    before = trial.pact.sites().stream().map(MachineCosts::usageOf).toList();
    busyBefore = deployment.machines().stream().map(TimedMachine::busyMillis).toList();
  }

  void report(int answers) {
    double millis = (double) trial.world.now() - from;
    double loop = mean(Usage::loopMillis) / answers;
    double engine = mean(Usage::engineMillis) / answers;
    double aside = mean(Usage::asideMillis) / answers;
    double upkeep = deployment.costs().upkeepCores() * millis / answers;
    trial.note(
        "  CPU ms for a site and answer: %.1f (engine %.1f, loop %.1f, disks and manifests %.1f, upkeep %.1f); %.1f syncs",
        engine + loop + aside + upkeep, engine, loop, aside, upkeep, mean(Usage::syncs) / answers);
    List<Double> idle = new ArrayList<>();
    for (TimedMachine machine : deployment.machines()) {
      idle.add(100 * (1 - (machine.busyMillis() - busyBefore.get(idle.size())) / millis));
    }
    idle.sort(null);
    trial.note(
        "  idle: the median machine %.0f%%, the busiest %.0f%%",
        idle.get(idle.size() / 2), idle.getFirst());
  }

  private double mean(ToDoubleFunction<Usage> figure) {
    return IntStream.range(0, before.size())
        .filter(site -> churn.wasHealthy(site, from, trial.world.now()))
        .mapToDouble(
            site ->
                figure.applyAsDouble(usageOf(trial.pact.sites().get(site)))
                    - figure.applyAsDouble(before.get(site)))
        .average()
        .orElse(0);
  }

  private static Usage usageOf(Site site) {
    return site.host().loop().timed().map(TimedProcess::usage).orElseThrow();
  }
}
