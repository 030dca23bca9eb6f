package org.muster.protocol.overlay;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Transport;

/**
 * This peer's local, fallible opinion of who is alive.
 *
 * <p>A site is suspected when a probe goes unanswered or a dial fails, and cleared by any sign of
 * life ({@link Verdicts}). The opinion outlasts the query that formed it, so only the first query
 * pays for a stall. Suspected sites are tried again in the background ({@link Retries}).
 */
public final class FailureDetector {
  private static final long LATELY_MILLIS = 15_000;

  /** Hears when the opinion of a site changes. */
  interface Listener {
    void suspected(String site);

    /** The site is back, or reached by a new link or route: frames may have been lost. */
    void reconnected(String site);
  }

  private final String self;
  private final Loop loop;
  private final Router router;
  private final Contacts contacts;
  private final Neighbourhood neighbours;
  private final TimeoutEstimator patience = new TimeoutEstimator();
  private final Tempo tempo;
  private final Retries retries;
  private final Verdicts verdicts;

  FailureDetector(
      String self,
      Loop loop,
      Transport transport,
      Router router,
      Supplier<List<String>> neighbours,
      Listener listener) {
    this.self = self;
    this.loop = loop;
    this.router = router;
    this.contacts = new Contacts(loop);
    this.neighbours = new Neighbourhood(loop, neighbours, this::isLinked);
    this.tempo = new Tempo(loop);
    this.retries = new Retries(loop, transport, router, this.neighbours, tempo);
    this.verdicts =
        new Verdicts(loop, router, contacts, this.neighbours, patience, retries, listener);
  }

  /** False for a site that has never been tried. Asking keeps the background retries going. */
  public boolean suspects(String site) {
    Contact contact = contacts.find(site);
    if (contact == null || !contact.suspected) {
      return false;
    }
    contact.wantedAt = loop.now();
    return true;
  }

  /** Whether the site has been heard on a link that is still thought to be good. */
  public boolean isLinked(String site) {
    Contact contact = contacts.find(site);
    return contact != null && contact.linked && !contact.suspected;
  }

  /** Whether the site is thought to be within reach, on a link or through a relay. */
  public boolean isReachable(String site) {
    Contact contact = contacts.find(site);
    return contact != null
        && !contact.suspected
        && (contact.linked || contact.route.relay() != null);
  }

  /** Whether the site is linked, and needs no relay. */
  public boolean isLinkedDirectly(String site) {
    Contact contact = contacts.find(site);
    return contact != null && isLinked(site) && contact.route.relay() == null;
  }

  /** Whether the site joined, or came back from an absence, within this time. */
  public boolean hasJustArrived(String site, long millis) {
    Contact contact = contacts.find(site);
    return contact != null
        && contact.heardAt != Contact.NEVER
        && loop.now() - contact.arrivedAt < millis;
  }

  /** Whether there has been a sign of life from the site after that moment. */
  public boolean hasHeardSince(String site, long moment) {
    Contact contact = contacts.find(site);
    return contact != null && contact.heardAt > moment;
  }

  /** Drawn at random. */
  public Optional<String> anyLinkedNeighbour() {
    return neighbours.anyLinked();
  }

  /** Makes sure of a link that will soon be needed, unless the site was heard this recently. */
  public void check(String site, long freshMillis) {
    if (site.equals(self)) {
      return;
    }
    Contact contact = contacts.want(site);
    boolean fresh = contact.linked && loop.now() - contact.heardAt <= freshMillis;
    if (!fresh && !contact.suspected && !contact.awaited) {
      verdicts.probe(contact, List.of());
    }
  }

  boolean hasMostNeighbours() {
    return neighbours.isMostlyLinked();
  }

  /** Whether the site was heard once, and is suspected now for a better reason than load. */
  boolean hasLost(String site) {
    Contact contact = contacts.find(site);
    return contact != null
        && contact.suspected
        && contact.heardAt != Contact.NEVER
        && (contact.refused || patience.repliesArePrompt(loop.now()));
  }

  /** About how long the site takes to reply to something that needs no work. */
  long usualMillis(String site) {
    Contact contact = contacts.find(site);
    return contact == null ? 0 : patience.usualMillis(contact, loop.now());
  }

  Route routeTo(String site) {
    return site.equals(self) ? Route.direct(self) : contacts.want(site).route;
  }

  void probe(String site, List<Long> calls) {
    if (site.equals(self)) {
      router.probe(Route.direct(self), Router.UNTIMED, calls);
    } else {
      verdicts.probe(contacts.want(site), calls);
    }
  }

  /** Runs the task if the probe that has just been sent takes clearly longer than usual. */
  void unlessHeardSoon(String site, Runnable task) {
    Contact contact = contacts.find(site);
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

  /**
   * Dials a suspected site afresh, if it fell silent lately and may only have been cut off. After a
   * cut has healed, the old link can stay silent for seconds.
   *
   * @return whether {@code over} will be run, which is when the site is heard, refuses, or has had
   *     its time
   */
  boolean takeSecondLook(String site, Runnable over) {
    Contact contact = contacts.find(site);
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
    Contact contact = contacts.find(site);
    if (contact != null && contact.suspected) {
      retries.hurry(contact);
    }
  }

  /** Links to a site that may still count on the absent one, and tells it to look. */
  void standInFor(String absent, String site) {
    check(site, Long.MAX_VALUE);
    router.doubt(routeTo(site), absent);
  }

  void forgetIdle() {
    contacts.forgetIdle();
  }

  Tempo tempo() {
    return tempo;
  }

  Verdicts verdicts() {
    return verdicts;
  }
}
