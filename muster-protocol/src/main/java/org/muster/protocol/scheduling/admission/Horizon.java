package org.muster.protocol.scheduling.admission;

import static org.muster.protocol.scheduling.admission.OwnLoad.PERIOD_MILLIS;
import static org.muster.protocol.scheduling.admission.OwnLoad.RECENT_MILLIS;

import org.muster.core.query.Precedence;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;

/** How much of the pact's queue must be under way, so that its slowest site always has work. */
final class Horizon {
  /** With fewer, a pact that is not busy would stand still while one site stalls. */
  private static final int LEAST_QUERIES = 32;

  /** A pile is this many more than usual, since a large pact usually has nearly as many open. */
  private static final int SMALLEST_PILE = 10;

  /** It lasts until only so many more are left, or its last look-ups would meet all the scans. */
  private static final int REST_OF_A_PILE = 3;

  private final Loop loop;
  private final PactLoad pact;
  private long piledSince = Long.MAX_VALUE;

  Horizon(Loop loop, PactLoad pact) {
    this.loop = loop;
    this.pact = pact;
  }

  /** Whether those before that place will have ended in a few seconds. */
  boolean includes(long place) {
    return !isOnlyForLookUps()
        && pact.ahead(place) <= Math.max(LEAST_QUERIES, pact.recentRate() * RECENT_MILLIS);
  }

  /** Whether far more look-ups than usual have just come, which need all the processors. */
  boolean isOnlyForLookUps() {
    double usual = pact.count(LoadReport::getLookUpsServed) * RECENT_MILLIS / PERIOD_MILLIS;
    boolean werePiled = piledSince != Long.MAX_VALUE;
    boolean arePiled = pact.openLookUps() > usual + (werePiled ? REST_OF_A_PILE : SMALLEST_PILE);
    piledSince = arePiled ? Math.min(piledSince, loop.now()) : Long.MAX_VALUE;
    return arePiled && loop.now() - piledSince < Precedence.LOOK_UP_MILLIS;
  }
}
