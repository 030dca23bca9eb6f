package org.muster.lab.simulation.pact;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.muster.core.runtime.Cancellable;

/**
 * Records when a site was under a fault, as the fault injector knows it. It does not depend on what
 * the protocol believes.
 */
public final class SiteHealth {
  private static final class Trouble {
    final long from;
    long until = Long.MAX_VALUE;

    Trouble(long from) {
      this.from = from;
    }
  }

  private final LongSupplier clock;
  private final List<Trouble> troubles = new ArrayList<>();

  SiteHealth(LongSupplier clock) {
    this.clock = clock;
  }

  /** Notes that a fault begins. Cancelling the result notes its end. */
  Cancellable beginTrouble() {
    Trouble trouble = new Trouble(clock.getAsLong());
    troubles.add(trouble);
    return () -> trouble.until = Math.min(trouble.until, clock.getAsLong());
  }

  public boolean wasGood(long from, long until) {
    for (Trouble trouble : troubles) {
      if (trouble.from <= until && trouble.until > from) {
        return false;
      }
    }
    return true;
  }

  public boolean isGood() {
    return wasGood(clock.getAsLong(), clock.getAsLong());
  }
}
