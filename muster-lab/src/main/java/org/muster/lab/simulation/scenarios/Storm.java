package org.muster.lab.simulation.scenarios;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.pact.Faults;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.pact.Pact;
import org.muster.lab.simulation.pact.SimulatedChurn;
import org.muster.lab.simulation.pact.Site;
import org.muster.lab.simulation.promises.SameAnswerForever;
import org.muster.testkit.world.Flakiness;
import org.muster.testkit.world.SimulatedDisk;

/** Faults of a random choice of kinds, at random moments and for random times. */
final class Storm {
  private static final long TEN_MINUTES = 600_000;
  private static final int MOST_STEPS_TO_A_FAULT = 200;

  private enum Kind {
    OUTAGE,
    OUTAGE_BETWEEN_STEPS,
    MANY_OUTAGES,
    PARTITION,
    ONE_WAY_CUT,
    PAIR_CUT,
    NEARLY_CUT_OFF,
    FLAKY_LINKS,
    WRONG_CLOCK,
    FULL_DISK,
    FAILING_ENGINE,
    ABSTENTION,
    EMPTY_DISK,
    OLDER_DISK,
    DAMAGED_ANSWERS,
    JOIN,
    EXPULSION
  }

  private final Trial trial;
  private final Pact pact;
  private final Faults faults;
  private final RandomGenerator random;
  private final List<Kind> kinds = new ArrayList<>();
  private int harmsLeft;
  private boolean over;

  Storm(Trial trial) {
    this.trial = trial;
    pact = trial.pact;
    faults = trial.faults;
    random = trial.world.newRandom();
    while (kinds.isEmpty()) {
      for (Kind kind : Kind.values()) {
        if (random.nextInt(3) == 0) {
          kinds.add(kind);
        }
      }
    }
    // Any more damage could destroy an answer's last copy, which no protocol survives.
    harmsLeft = SameAnswerForever.promisedCopies(pact.sites().size() * 3 / 4) - 1;
  }

  Cancellable start() {
    double meanGapMillis = logUniform(150, 10_000);
    Cancellable striking =
        SimulatedChurn.atRandom(
            trial.world, meanGapMillis, _ -> strike(kinds.get(random.nextInt(kinds.size()))));
    return () -> {
      over = true;
      striking.cancel();
    };
  }

  private void strike(Kind kind) {
    Site site = pact.anySite(random);
    switch (kind) {
      case OUTAGE -> outage(site);
      case OUTAGE_BETWEEN_STEPS ->
          site.host()
              .loop()
              .afterSteps(random.nextInt(1, MOST_STEPS_TO_A_FAULT), () -> outage(site));
      case MANY_OUTAGES -> someSites().forEach(this::outage);
      case PARTITION -> forAWhile(faults.cutOff(someSites(), true, true));
      case ONE_WAY_CUT -> {
        boolean outward = random.nextBoolean();
        forAWhile(faults.cutOff(someSites(), outward, !outward));
      }
      case PAIR_CUT -> someSites().forEach(other -> forAWhile(faults.cutPair(site, other)));
      case NEARLY_CUT_OFF -> nearlyCutOff(site);
      case FLAKY_LINKS ->
          forAWhile(faults.makeFlaky(new Flakiness(chance(), chance(), chance(), chance() / 4)));
      case WRONG_CLOCK ->
          forAWhile(faults.skewClock(site, random.nextLong(-TEN_MINUTES, TEN_MINUTES)));
      case FULL_DISK -> someSites().forEach(full -> forAWhile(faults.fillDisk(full)));
      case FAILING_ENGINE -> forAWhile(faults.breakEngine(site));
      case ABSTENTION ->
          forAWhile(faults.keepOut(site, random.nextBoolean() ? Reason.DECLINED : Reason.STALE));
      case EMPTY_DISK -> harm(() -> forAWhile(faults.loseDisk(site, SimulatedDisk.Backup.EMPTY)));
      case OLDER_DISK -> {
        SimulatedDisk.Backup backup = site.host().disk().backUp();
        trial.world.schedule(aWhile(), () -> harm(() -> forAWhile(faults.loseDisk(site, backup))));
      }
      case DAMAGED_ANSWERS -> harm(() -> faults.damageAnswers(site));
      case JOIN -> join();
      case EXPULSION -> expel(site);
    }
  }

  private void outage(Site site) {
    if (!over) {
      forAWhile(
          faults.strike(
              site, List.of(Outage.values()).get(random.nextInt(Outage.values().length))));
    }
  }

  /**
   * Cuts a site off from most peers, so that some see it as alive and others as dead, for longer
   * than a query lasts.
   */
  private void nearlyCutOff(Site site) {
    List<String> spared = List.of(pact.anySite(random).name(), pact.anySite(random).name());
    faults.repairAfter(aWhile() + aWhile(), faults.cutOffExcept(site, spared::contains));
  }

  private void harm(Runnable fault) {
    if (!over && harmsLeft > 0) {
      harmsLeft--;
      fault.run();
    }
  }

  private void join() {
    if (pact.sites().size() < 2 * pact.foundersLeft() + 3) {
      pact.admit();
    }
  }

  private void expel(Site site) {
    long expelled = pact.sites().stream().filter(Site::isExpelled).count();
    pact.anyServing(random)
        .filter(member -> !member.equals(site) && 4 * (expelled + 1) <= pact.foundersLeft())
        .ifPresent(member -> harm(() -> faults.expel(site, member)));
  }

  /** Draws a set of sites: often one or two, and sometimes most of them. */
  private List<Site> someSites() {
    double share = logUniform(0.02, 1);
    List<Site> some = new ArrayList<>(List.of(pact.anySite(random)));
    pact.sites().stream()
        .filter(site -> !some.contains(site) && random.nextDouble() < share)
        .forEach(some::add);
    return some;
  }

  private void forAWhile(Cancellable fault) {
    faults.repairAfter(aWhile(), fault);
  }

  private long aWhile() {
    return (long) logUniform(100, 40_000);
  }

  private double chance() {
    return random.nextBoolean() ? 0 : logUniform(0.005, 0.3);
  }

  private double logUniform(double least, double most) {
    return least * StrictMath.pow(most / least, random.nextDouble());
  }
}
