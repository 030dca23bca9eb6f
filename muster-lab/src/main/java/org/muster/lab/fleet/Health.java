package org.muster.lab.fleet;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which sites were healthy, by the injector's schedule and never by the pact's own opinion.
 *
 * @param restartMillis how long a process that is started may take before it must be counted
 */
public record Health(Fleet fleet, List<Fault> faults, long restartMillis) {
  private static final long RESUME_MILLIS = 5_000;

  /** Machines' clocks differ a little. */
  private static final long CLOCK_MARGIN_MILLIS = 100;

  /** The sites that nothing was done to between two times. */
  public BitSet healthy(long fromMillis, long toMillis) {
    BitSet sites = fleet.founderSites();
    for (Fault fault : faults) {
      if (fault.kind() == Fault.Kind.JOIN) {
        if (recoveredMillis(fault) < fromMillis) {
          fleet.sitesOf(fault.process()).forEach(sites::set);
        }
      } else if (fault.startMillis() - CLOCK_MARGIN_MILLIS <= toMillis
          && recoveredMillis(fault) >= fromMillis) {
        fleet.sitesOf(fault.process()).forEach(sites::clear);
      }
    }
    return sites;
  }

  public BitSet healthyNow() {
    long now = System.currentTimeMillis();
    return healthy(now, now);
  }

  /** The sites that crashed, left, stalled or were cut off between two times. */
  public IntStream struck(long fromMillis, long toMillis) {
    return faults.stream()
        .filter(fault -> fault.kind() != Fault.Kind.JOIN)
        .filter(fault -> fault.startMillis() >= fromMillis && fault.startMillis() <= toMillis)
        .flatMapToInt(fault -> fleet.sitesOf(fault.process()));
  }

  /** The founders, and the sites that have been started by some time. */
  public int members(long millis) {
    long joins =
        faults.stream()
            .filter(fault -> fault.kind() == Fault.Kind.JOIN && fault.startMillis() <= millis)
            .count();
    return fleet.founders() + (int) joins * fleet.sitesPerProcess();
  }

  private long recoveredMillis(Fault fault) {
    return fault.endMillis() + (fault.kind() == Fault.Kind.STALL ? RESUME_MILLIS : restartMillis);
  }
}
