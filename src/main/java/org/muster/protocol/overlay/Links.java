package org.muster.protocol.overlay;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;

/**
 * Keeps a local, fallible opinion of who is alive, and of the way to reach each.
 *
 * <p>A site is suspected when a probe goes unanswered or a dial fails, and cleared by any sign of
 * life. The opinion outlasts the query that formed it, so only the first query pays for a stall.
 * Suspected sites are tried again in the background, also through a neighbour, in case only the
 * direct link is cut.
 */
public final class Links {
  private static final long FORGET_AFTER_MILLIS = 60_000;

  /** A timer this late means that this peer was not running, so it could not have heard. */
  private static final long OWN_STALL_MILLIS = 100;

  /** A shorter silence may have been no more than a busy moment. */
  static final long ABSENCE_MILLIS = 3_000;

  private static final long LATELY_MILLIS = 15_000;

  /** The layer above. */
  interface Listener {
    void received(Route route, Frame frame);

    void suspected(String site);

    /** The site is back, or reached by a new link or route: frames may have been lost. */
    void reconnected(String site);
  }

  private final String self;
  private final Loop loop;
  private final Transport transport;
  private final Listener listener;
  private final Neighbourhood neighbours;
  private final Inbound inbound = new Inbound();
  private final Router router;
  private final Patience patience = new Patience();
  private final Tempo tempo;
  private final Retries retries;
  private final Map<String, Contact> contacts = new LinkedHashMap<>();

  Links(
      String self,
      Loop loop,
      Transport transport,
      Listener listener,
      Supplier<List<String>> neighbours) {
    this.self = self;
    this.loop = loop;
    this.transport = transport;
    this.listener = listener;
    this.neighbours = new Neighbourhood(loop, neighbours, this::isLinked);
    this.router = new Router(self, loop, transport, inbound);
    this.tempo = new Tempo(loop);
    this.retries = new Retries(loop, transport, router, this.neighbours, tempo);
  }

  void start() {
    transport.start(inbound);
  }

  /** False for a site that has never been tried. Asking keeps the background retries going. */
  public boolean suspects(String site) {
    Contact contact = contacts.get(site);
    if (contact == null || !contact.suspected) {
      return false;
    }
    contact.wantedAt = loop.now();
    return true;
  }

  /** Whether the site has been heard on a link that is still thought to be good. */
  public boolean isLinked(String site) {
    Contact contact = contacts.get(site);
    return contact != null && contact.linked && !contact.suspected;
  }

  /** Drawn at random. */
  public Optional<String> anyLinkedNeighbour() {
    return neighbours.anyLinked();
  }

  boolean hasMostNeighbours() {
    return neighbours.isMostlyLinked();
  }

  /** Whether the site was heard once, and is suspected now for a better reason than load. */
  boolean hasLost(String site) {
    Contact contact = contacts.get(site);
    return contact != null
        && contact.suspected
        && contact.heardAt != Contact.NEVER
        && (contact.refused || patience.repliesArePrompt(loop.now()));
  }

  /** Whether the site is linked, and needs no relay. */
  public boolean isLinkedDirectly(String site) {
    Contact contact = contacts.get(site);
    return contact != null && isLinked(site) && contact.route.relay() == null;
  }

  /** About how long rows that are sent now would wait for this site's line. */
  public long backlogMillis() {
    return transport.backlogMillis();
  }

  /** Whether the site joined, or came back from an absence, within this time. */
  public boolean hasJustArrived(String site, long millis) {
    Contact contact = contacts.get(site);
    return contact != null
        && contact.heardAt != Contact.NEVER
        && loop.now() - contact.arrivedAt < millis;
  }

  /** Makes sure of a link that will soon be needed, unless the site was heard this recently. */
  public void check(String site, long freshMillis) {
    if (site.equals(self)) {
      return;
    }
    Contact contact = wanted(site);
    boolean fresh = contact.linked && loop.now() - contact.heardAt <= freshMillis;
    if (!fresh && !contact.suspected && !contact.awaited) {
      probe(site, List.of());
    }
  }

  /**
   * Dials a suspected site afresh, if it fell silent lately and may only have been cut off. After a
   * cut has healed, the old link can stay silent for seconds.
   *
   * @return whether {@code over} will be run, which is when the site is heard, refuses, or has had
   *     its time
   */
  boolean takeSecondLook(String site, Runnable over) {
    Contact contact = contacts.get(site);
    if (contact == null || !contact.suspected || loop.now() - contact.suspectedAt > LATELY_MILLIS) {
      return false;
    }
    if (contact.onlookers.isEmpty()) {
      retries.redial(contact);
      Cancellable limit =
          loop.schedule(patience.millis(contact, loop.now()), contact::endSecondLook);
      contact.onlookers.add(limit::cancel);
    }
    return contact.onlookers.add(over);
  }

  /** Tries a suspected site now, rather than at its next retry, which may be seconds away. */
  void retryNow(String site) {
    Contact contact = contacts.get(site);
    if (contact != null && contact.suspected) {
      retries.hurry(contact);
    }
  }

  /** Links to a site that may still count on the absent one, and tells it to look. */
  void standInFor(String absent, String site) {
    check(site, Long.MAX_VALUE);
    sendDoubt(absent, site);
  }

  Route routeTo(String site) {
    return site.equals(self) ? Route.direct(self) : wanted(site).route;
  }

  void send(String site, Frame frame, long order) {
    router.send(routeTo(site), frame, order, Router.IGNORE);
  }

  /** Replies go back the way the request came, which is known to work in one direction at least. */
  Cancellable sendBy(Route route, Frame frame, long order, Runnable left) {
    return router.send(route, frame, order, left);
  }

  void sendFor(String origin, String site, Frame frame, long order) {
    if (site.equals(self)) {
      loop.execute(() -> listener.received(Route.direct(origin), frame));
    } else if (!suspects(site)) {
      var relayed =
          Frame.Relayed.newBuilder().setSite(site).setFrame(frame.toByteString()).setOrder(order);
      router.forward(origin, relayed.build());
    }
  }

  void probe(String site, List<Long> calls) {
    if (site.equals(self)) {
      router.probe(Route.direct(self), Router.UNTIMED, calls);
      return;
    }
    Contact contact = wanted(site);
    if (contact.route.relay() != null && retries.isRedialDue(contact)) {
      retries.redial(contact);
    }
    router.probe(contact.route, contact.linked ? loop.now() : Router.UNTIMED, calls);
    await(contact);
  }

  /** Runs the task if the probe that has just been sent takes clearly longer than usual. */
  void unlessHeardSoon(String site, Runnable task) {
    Contact contact = contacts.get(site);
    if (contact != null) {
      long sentAt = loop.now();
      loop.schedule(
          patience.overdueMillis(contact, sentAt),
          () -> {
            if (contact.heardAt < sentAt) {
              task.run();
            }
          });
    }
  }

  /** Whether there has been a sign of life from the site after that moment. */
  public boolean hasHeardSince(String site, long moment) {
    Contact contact = contacts.get(site);
    return contact != null && contact.heardAt > moment;
  }

  /** About how long the site takes to reply to something that needs no work. */
  long usualMillis(String site) {
    Contact contact = contacts.get(site);
    return contact == null ? 0 : patience.usualMillis(contact, loop.now());
  }

  Tempo tempo() {
    return tempo;
  }

  void forgetIdle() {
    long horizon = loop.now() - FORGET_AFTER_MILLIS;
    for (Contact contact : List.copyOf(contacts.values())) {
      if (!contact.linked && contact.wantedAt < horizon) {
        contact.stopTimer();
        contacts.remove(contact.site);
      }
    }
  }

  private Contact wanted(String site) {
    Contact contact = contacts.computeIfAbsent(site, Contact::new);
    contact.wantedAt = loop.now();
    return contact;
  }

  private void await(Contact contact) {
    if (contact.awaited || contact.suspected) {
      return;
    }
    long wait = patience.millis(contact, loop.now());
    long due = loop.now() + wait;
    contact.awaited = true;
    contact.timer =
        loop.schedule(
            wait,
            () -> {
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
                neighbours.audienceForDoubt().forEach(site -> sendDoubt(contact.site, site));
              }
            });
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

  private void sendDoubt(String about, String listener) {
    send(listener, Frame.newBuilder().setDoubt(about).build(), Transport.URGENT);
  }

  private final class Inbound implements Transport.Receiver {
    @Override
    public void received(String site, Frame frame) {
      Route route = Route.direct(site);
      if (!site.equals(self)) {
        heard(site);
      }
      switch (frame.getKindCase()) {
        case DOUBT -> doubted(frame.getDoubt());
        case TO_RELAY -> {
          if (!suspects(frame.getToRelay().getSite())) {
            router.forward(site, frame.getToRelay());
          }
        }
        case FROM_RELAY -> {
          String origin = frame.getFromRelay().getSite();
          if (!origin.equals(self)) {
            Router.unwrap(frame.getFromRelay())
                .ifPresent(inner -> deliver(new Route(origin, site), inner));
          }
        }
        default -> deliver(route, frame);
      }
    }

    @Override
    public void heard(String site) {
      Contact contact = contacts.computeIfAbsent(site, Contact::new);
      boolean wasLinked = contact.linked;
      contact.linked = true;
      contact.proven |= !wasLinked;
      // Behind a relay, a direct frame shows only that the link works towards this peer.
      if (contact.route.relay() == null) {
        alive(contact, !wasLinked);
      }
    }

    @Override
    public void broken(String site) {
      Contact contact = contacts.get(site);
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
      } else if (loop.now() - contact.wantedAt < FORGET_AFTER_MILLIS) {
        // Live peers close links too. A dead one will refuse the dial.
        contact.stopTimer();
        probe(site, List.of());
      }
    }

    private void deliver(Route route, Frame frame) {
      Contact contact = contacts.get(route.site());
      if (contact != null && frame.hasProbeReply()) {
        answered(contact, route, frame.getProbeReply().getProbeSentAt());
      } else if (contact != null && route.relay() != null && route.equals(contact.route)) {
        alive(contact, false);
      } else if (contact != null && route.relay() != null && contact.suspected) {
        // It has found a relay, which may be the only one that there is.
        router.hail(route);
      } else if (contact != null
          && route.relay() == null
          && contact.route.relay() != null
          && frame.hasProbe()) {
        // A relay is one more peer that can fail, so leave it as soon as the direct link may work.
        router.hail(route);
      }
      listener.received(route, frame);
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
        alive(contact, moved);
      }
    }

    private void alive(Contact contact, boolean newWay) {
      boolean wasSuspected = contact.suspected;
      if (contact.heardAt == Contact.NEVER
          || (wasSuspected && loop.now() - contact.suspectedAt > ABSENCE_MILLIS)) {
        contact.arrivedAt = loop.now();
      }
      contact.heardAt = loop.now();
      contact.suspected = false;
      contact.refused = false;
      contact.doubted = false;
      contact.stopTimer();
      if (wasSuspected || newWay) {
        listener.reconnected(contact.site);
        contact.endSecondLook();
      }
    }

    private void doubted(String site) {
      Contact contact = contacts.get(site);
      if (contact == null || !contact.linked) {
        return;
      }
      contact.doubted = true;
      if (!contact.suspected && !contact.awaited) {
        router.probe(contact.route, loop.now(), List.of());
        await(contact);
      }
    }
  }
}
