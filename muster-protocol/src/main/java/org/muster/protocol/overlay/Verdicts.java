package org.muster.protocol.overlay;

import java.util.List;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;

/** Decides from what comes in, and from what does not, whether a site is there and by which way. */
final class Verdicts {
  /** A shorter silence may have been no more than a busy moment. */
  static final long ABSENCE_MILLIS = 3_000;

  /** A timer this late means that this peer was not running, so it could not have heard. */
  private static final long OWN_STALL_MILLIS = 100;

  private final Loop loop;
  private final Router router;
  private final Contacts contacts;
  private final Neighbourhood neighbours;
  private final TimeoutEstimator patience;
  private final Retries retries;
  private final Healing healing;
  private final FailureDetector.Listener listener;

  Verdicts(
      Loop loop,
      Router router,
      Contacts contacts,
      Neighbourhood neighbours,
      TimeoutEstimator patience,
      Retries retries,
      FailureDetector.Listener listener) {
    this.loop = loop;
    this.router = router;
    this.contacts = contacts;
    this.neighbours = neighbours;
    this.patience = patience;
    this.retries = retries;
    this.healing = new Healing(loop, router, contacts, neighbours, retries, this::pardon);
    this.listener = listener;
  }

  /** Asks for a sign of life, and suspects the site if none comes. */
  void probe(Contact contact, List<Long> calls) {
    if (contact.route.relay() != null && retries.isRedialDue(contact)) {
      retries.redial(contact);
    }
    router.probe(contact.route, contact.linked ? loop.now() : Router.UNTIMED, calls);
    await(contact);
  }

  void heard(String site) {
    Contact contact = contacts.findOrAdd(site);
    boolean wasLinked = contact.linked;
    contact.linked = true;
    contact.proven |= !wasLinked;
    // Behind a relay, a direct frame shows only that the link works towards this peer.
    if (contact.route.relay() == null) {
      clear(contact, !wasLinked);
    }
  }

  void received(Route route, Frame frame) {
    Contact contact = contacts.find(route.site());
    if (contact == null) {
      return;
    }
    if (frame.hasProbeReply()) {
      answered(contact, route, frame.getProbeReply().getProbeSentAt());
    } else if (route.relay() != null && route.equals(contact.route)) {
      clear(contact, false);
    } else if (route.relay() != null && contact.suspected) {
      // It has found a relay, which may be the only one that there is.
      router.hail(route);
    } else if (route.relay() == null && contact.route.relay() != null && frame.hasProbe()) {
      // A relay is one more peer that can fail, so leave it as soon as the direct link may work.
      router.hail(route);
    }
  }

  void broken(String site) {
    Contact contact = contacts.find(site);
    if (contact == null) {
      return;
    }
    boolean wasLinked = contact.linked;
    contact.linked = false;
    contact.endSecondLook();
    if (contact.route.relay() != null || contact.suspected) {
      return;
    }
    if (!wasLinked) {
      contact.refused = contact.heardAt != Contact.NEVER;
      suspect(contact);
    } else if (contacts.isWanted(contact)) {
      // Live peers close links too. A dead one will refuse the dial.
      contact.stopTimer();
      probe(contacts.want(site), List.of());
    }
  }

  /** A neighbour has found the site silent. */
  void doubted(String site) {
    Contact contact = contacts.find(site);
    if (contact == null || !contact.linked) {
      return;
    }
    contact.doubted = true;
    if (!contact.suspected && !contact.awaited) {
      router.probe(contact.route, loop.now(), List.of());
      await(contact);
    }
  }

  /** Another site has seen a cut heal. */
  void healedElsewhere() {
    healing.lookAgain();
  }

  private void pardon(Contact contact) {
    contact.stopTimer();
    contact.suspected = false;
    await(contact);
    listener.reconnected(contact.site);
  }

  private void await(Contact contact) {
    if (contact.awaited || contact.suspected) {
      return;
    }
    long wait = patience.millis(contact, loop.now());
    long due = loop.now() + wait;
    contact.awaited = true;
    contact.timer = loop.schedule(wait, () -> runOutOfPatience(contact, due));
  }

  private void runOutOfPatience(Contact contact, long due) {
    contact.awaited = false;
    if (loop.now() - due > OWN_STALL_MILLIS) {
      await(contact);
      return;
    }
    // A handshake that drags is more often a busy site than a stalled one.
    boolean isNews = contact.linked && !contact.doubted;
    suspect(contact);
    if (isNews && patience.repliesArePrompt(loop.now())) {
      // A stall closes no socket, so each neighbour would lose a query's time to it.
      for (String neighbour : neighbours.audienceForDoubt()) {
        router.doubt(contacts.want(neighbour).route, contact.site);
      }
    }
  }

  /** A probe's reply proves its route in both directions. */
  private void answered(Contact contact, Route route, long sentAt) {
    if (sentAt != Router.UNTIMED && route.relay() == null) {
      patience.replied(contact, loop.now() - sentAt, loop.now());
    }
    contact.proven |= route.relay() == null;
    boolean better = contact.suspected || route.relay() == null;
    boolean moved = better && !route.equals(contact.route);
    if (moved) {
      contact.route = route;
    }
    if (route.equals(contact.route)) {
      clear(contact, moved);
    }
  }

  private void suspect(Contact contact) {
    if (contact.suspected) {
      return;
    }
    contact.stopTimer();
    contact.suspected = true;
    contact.suspectedAt = loop.now();
    contact.route = Route.direct(contact.site);
    retries.begin(contact);
    listener.suspected(contact.site);
  }

  private void clear(Contact contact, boolean newWay) {
    boolean wasSuspected = contact.suspected;
    boolean wasCutOff =
        wasSuspected && contact.heardAt != Contact.NEVER && healing.seemsCutOff(contact);

    if (contact.heardAt == Contact.NEVER
        || (wasSuspected && loop.now() - contact.suspectedAt > ABSENCE_MILLIS)) {
      contact.arrivedAt = loop.now();
    }
    contact.heardAt = loop.now();
    contact.suspected = false;
    contact.refused = false;
    contact.doubted = false;
    contact.stopTimer();
    if (wasCutOff) {
      healing.cameBack(contact);
    }
    if (wasSuspected || newWay) {
      listener.reconnected(contact.site);
      contact.endSecondLook();
    }
  }
}
