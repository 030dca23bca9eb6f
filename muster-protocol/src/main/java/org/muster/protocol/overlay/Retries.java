package org.muster.protocol.overlay;

import org.muster.core.runtime.Loop;
import org.muster.core.transport.Transport;

/** Tries suspected sites again: directly, on a fresh link, and through a neighbour. */
final class Retries {
  /** TCP backs off for ever longer on a dead link, so a fresh dial sees a healed cut sooner. */
  private static final long REDIAL_AFTER_MILLIS = 6_000;

  private static final long SHORTEST_HURRY_MILLIS = 500;

  private final Loop loop;
  private final Transport transport;
  private final Router router;
  private final Neighbourhood neighbours;
  private final Tempo tempo;

  Retries(Loop loop, Transport transport, Router router, Neighbourhood neighbours, Tempo tempo) {
    this.loop = loop;
    this.transport = transport;
    this.router = router;
    this.neighbours = neighbours;
    this.tempo = tempo;
  }

  /**
   * For a site that has just been suspected. Its link may have been backing off since it was last
   * heard, or longer: frames that come in after a cut do not show that any get out.
   */
  void begin(Contact contact) {
    if (!contact.linked) {
      contact.triedSince = loop.now();
    } else if (contact.proven) {
      contact.triedSince = contact.heardAt;
    }
    contact.proven = false;
    retry(contact, 0);
  }

  /** One more try, besides the regular ones. */
  void hurry(Contact contact) {
    if (loop.now() - contact.hurriedAt >= SHORTEST_HURRY_MILLIS) {
      contact.hurriedAt = loop.now();
      router.hail(Route.direct(contact.site));
    }
  }

  /** Whether TCP is waiting to try again, as far as can be told: on the link, or on a dial. */
  boolean isStuck(Contact contact) {
    return contact.linked ? transport.isBackingOff(contact.site) : contact.awaited;
  }

  boolean isRedialDue(Contact contact) {
    return loop.now() - contact.triedSince > REDIAL_AFTER_MILLIS;
  }

  void redial(Contact contact) {
    transport.disconnect(contact.site);
    contact.linked = false;
    contact.triedSince = loop.now();
    router.hail(Route.direct(contact.site));
  }

  private void retry(Contact contact, int retry) {
    Absence absence = Absence.of(contact, loop.now(), transport, neighbours);
    contact.absence = absence;
    if (absence != Absence.STALLED && isRedialDue(contact)) {
      redial(contact);
    } else if (absence.triesDirectly(retry)) {
      router.hail(Route.direct(contact.site));
    }
    if (absence.triesRelay(retry)) {
      neighbours.anyLinked().ifPresent(relay -> router.hail(new Route(contact.site, relay)));
    }
    long gap = absence.gapMillisAfter(retry);
    boolean recent = loop.now() - contact.suspectedAt < Verdicts.ABSENCE_MILLIS;
    contact.timer =
        loop.schedule(recent ? tempo.quicken(gap) : gap, () -> retry(contact, retry + 1));
  }
}
