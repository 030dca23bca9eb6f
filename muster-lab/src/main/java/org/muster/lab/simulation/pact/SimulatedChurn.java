package org.muster.lab.simulation.pact;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.testkit.world.World;

/** The attack load's churn: sites crash, lose power, stall or join, in equal parts. */
public final class SimulatedChurn {
  private static final double MEAN_ABSENCE_MILLIS = 60_000;

  private final Pact pact;
  private final Faults faults;
  private final RandomGenerator random;

  public SimulatedChurn(Pact pact, Faults faults) {
    this.pact = pact;
    this.faults = faults;
    random = pact.world().newRandom();
  }

  /** Runs the action at random moments, as a Poisson process does, until it is cancelled. */
  public static Cancellable atRandom(
      World world, double meanGapMillis, Consumer<RandomGenerator> action) {
    RandomGenerator random = world.newRandom();
    var repeating =
        new Runnable() {
          boolean stopped;

          @Override
          public void run() {
            if (!stopped) {
              action.accept(random);
              scheduleNext();
            }
          }

          void scheduleNext() {
            world.schedule(Math.round(meanGapMillis * random.nextExponential()), this);
          }
        };
    repeating.scheduleNext();
    return () -> repeating.stopped = true;
  }

  public Cancellable start(double sharePerMinute) {
    return atRandom(pact.world(), 60_000 / (sharePerMinute * pact.sites().size()), _ -> once());
  }

  /** Takes a share of the sites down at one instant. */
  public void loseTogether(double share) {
    for (long lost = Math.round(share * pact.sites().size()); lost > 0; lost--) {
      takeOut(random.nextBoolean() ? Outage.CRASH : Outage.POWER_LOSS);
    }
  }

  private void once() {
    int kind = random.nextInt(Outage.values().length + 1);
    if (kind == Outage.values().length) {
      pact.admit();
    } else {
      takeOut(List.of(Outage.values()).get(kind));
    }
  }

  private void takeOut(Outage outage) {
    long absence = Math.round(MEAN_ABSENCE_MILLIS * random.nextExponential());
    pact.anyServing(random)
        .ifPresent(site -> faults.repairAfter(absence, faults.strike(site, outage)));
  }
}
