package org.muster.protocol.overlay;

import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.protocol.overlay.Contact.Link;
import org.muster.protocol.overlay.Contact.State;

/**
 * This peer's local, fallible opinion of which sites are alive, and of the route to each.
 *
 * <p>Each site is in one {@link State}, and every transition is in this class. A site is suspected
 * when a probe times out or a dial fails, and any sign of life makes it trusted again. The opinion
 * outlasts the query that formed it, so only the first query pays for a stall. As in SWIM, a
 * suspected site is also probed through a neighbour, and a new suspicion is passed on. Unlike in
 * SWIM, no peer takes another's word: it probes for itself.
 *
 * <p>An outbound-only site is never dialled. Until it has dialled this peer, frames go to it
 * through one of its {@link Relays}. It dials whoever reaches it in that way, if that peer can be
 * dialled.
 *
 * <p>The scripts in this package's test resources show the transitions one event at a time.
 */
public final class FailureDetector {
  /** Marks a probe whose reply would say nothing about the round trip. */
  static final long UNTIMED = Long.MIN_VALUE;

  /** A timer that is this late shows that this peer was not running, so it could not have heard. */
  private static final long OWN_STALL_MILLIS = 100;

  /** A shorter suspicion may have been no more than a busy moment. */
  private static final long ABSENCE_MILLIS = 3_000;

  /** The gap between retries starts at this, and grows by as much each time. */
  private static final long RETRY_STEP_MILLIS = 500;

  private static final long LONGEST_RETRY_GAP_MILLIS = 4_000;
  private static final long RETRY_GAP_WHEN_GONE_MILLIS = 20_000;

  /** A sole founder may come back with a disk on which it is alone, and then dials nobody. */
  private static final long SOLE_FOUNDER_GAP_MILLIS = 2_000;

  private static final int RETRIES_PER_RELAY = 4;
  private static final int RELAYS_TRIED_AT_ONCE = 3;

  /** TCP waits ever longer on a dead link, so a fresh dial notices a healed cut sooner. */
  private static final long REDIAL_MILLIS = 6_000;

  /** How long a silent link is kept because the machine at its other end acknowledges frames. */
  private static final long LONGEST_STALL_MILLIS = 120_000;

  /** A site that has been suspected for longer than this gets no second look. */
  private static final long SECOND_LOOK_MILLIS = 15_000;

  /** A shorter silence may be congestion, and a fresh dial would drop what is queued. */
  private static final long SHORTEST_CUT_MILLIS = 1_000;

  private static final long HEALING_GAP_MILLIS = 2_000;

  /** If this share of the neighbours seems cut off, the cause is a partition and not churn. */
  private static final double PARTITION_SHARE = 1 / 8.0;

  private static final long FORGET_MILLIS = 60_000;

  /** A restart, a reboot or a change of route is over sooner than this. */
  private static final long LONG_SILENCE_MILLIS = 300_000;

  /** A dial of {@link #lookAfresh} is given this long before another replaces it. */
  public static final long FRESH_LOOK_MILLIS = 1_000;

  /** Hears when the opinion of a site changes. */
  interface Listener {
    void suspected(String site);

    /** The site is back, or is reached by a new link or route, so frames may have been lost. */
    void reconnected(String site);

    /** Whether any call to the site is open. */
    boolean waitsFor(String site);
  }

  private final String self;
  private final Loop loop;
  private final Transport transport;
  private final BiConsumer<Route, Frame> sender;
  private final Listener listener;
  private final Map<String, Contact> contacts = new LinkedHashMap<>();
  private final Neighbourhood neighbours;
  private final Relays relays;
  private final TimeoutEstimator timeouts;
  private final Retries retries;
  private final BooleanSupplier isStarvedHere;
  private long healedAt = Contact.NEVER;

  /**
   * @param sender sends a frame ahead of all queues
   */
  FailureDetector(
      String self,
      Loop loop,
      Transport transport,
      BiConsumer<Route, Frame> sender,
      Supplier<List<String>> neighbours,
      Relays relays,
      BooleanSupplier isStarvedHere,
      Listener listener) {
    this.self = self;
    this.loop = loop;
    this.transport = transport;
    this.sender = sender;
    this.listener = listener;
    this.neighbours = new Neighbourhood(loop, neighbours, this::isLinked);
    this.relays = relays;
    this.timeouts = new TimeoutEstimator(isStarvedHere);
    this.retries = new Retries(loop);
    this.isStarvedHere = isStarvedHere;
  }

  // What the rest of the peer can ask.

  /** False for a site that has never been tried. Asking keeps the background retries going. */
  public boolean suspects(String site) {
    Contact contact = contacts.get(site);
    if (contact == null || !contact.state.isSuspected()) {
      return false;
    }
    contact.wantedAt = loop.now();
    return true;
  }

  /** Whether the site has been heard on a link that is still thought to be good. */
  public boolean isLinked(String site) {
    return test(site, contact -> contact.hasLink() && !contact.state.isSuspected());
  }

  /** Whether the site is thought to be within reach, on a link or through a relay. */
  public boolean isReachable(String site) {
    return test(
        site,
        contact -> (contact.hasLink() || contact.isRelayed()) && !contact.state.isSuspected());
  }

  /** Whether the site is linked, and needs no relay. */
  public boolean isLinkedDirectly(String site) {
    return isLinked(site) && !test(site, Contact::isRelayed);
  }

  /** Whether the site joined, or came back from an absence, within this time. */
  public boolean hasJustArrived(String site, long millis) {
    return test(site, contact -> contact.wasEverHeard() && loop.now() - contact.arrivedAt < millis);
  }

  /** Whether there has been a sign of life from the site after that moment. */
  public boolean hasHeardSince(String site, long moment) {
    return test(site, contact -> contact.heardAt > moment);
  }

  /** Whether the site has been suspected for too long for a busy moment to be the cause. */
  public boolean isAbsent(String site) {
    return test(
        site,
        contact ->
            contact.state.isSuspected() && loop.now() - contact.suspectedAt > ABSENCE_MILLIS);
  }

  /**
   * Until when a busy moment could explain a suspected site's silence. That is never so for one
   * that has refused a dial, as a dead one does, or that has never been heard.
   */
  public long mayBeBusyUntil(String site) {
    Contact contact = contacts.get(site);
    return contact != null && contact.wasEverHeard() && !hasRefused(contact)
        ? contact.missedAt + ABSENCE_MILLIS
        : Contact.NEVER;
  }

  /** Whether the site is suspected, and has not been heard for five minutes. */
  public boolean isLongSilent(String site) {
    return test(
        site,
        contact ->
            contact.state.isSuspected() && loop.now() - contact.missedAt >= LONG_SILENCE_MILLIS);
  }

  /** Whether the site's machine takes what is sent, even if its peer is too busy to reply. */
  public boolean isAcknowledged(String site) {
    return transport.isAcknowledged(site);
  }

  public boolean isBackingOff(String site) {
    return transport.isBackingOff(site);
  }

  /** How many of these sites' machines have taken a dial that their peers have yet to answer. */
  public long handshakesWith(List<String> sites) {
    return sites.stream()
        .filter(site -> test(site, contact -> !contact.hasLink()) && transport.isAcknowledged(site))
        .count();
  }

  /** A linked neighbour, drawn at random. */
  public Optional<String> anyLinkedNeighbour() {
    return neighbours.any(this::isLinked);
  }

  /** All the sites that are {@linkplain #isReachable within reach}, neighbours or not. */
  List<String> reachable() {
    return contacts.keySet().stream().filter(this::isReachable).toList();
  }

  /** About how long the site takes to reply to something that needs no work. */
  long usualMillis(String site) {
    Contact contact = contacts.get(site);
    return contact == null ? 0 : timeouts.usualMillis(contact, loop.now());
  }

  Route routeTo(String site) {
    return site.equals(self) ? Route.direct(self) : want(site).route;
  }

  State stateOf(String site) {
    Contact contact = contacts.get(site);
    return contact == null ? State.TRUSTED : contact.state;
  }

  long heardAt(String site) {
    Contact contact = contacts.get(site);
    return contact == null ? Contact.NEVER : contact.heardAt;
  }

  /** Whether the site is suspected for its silence, and not because it refused a dial. */
  boolean hasTimedOut(String site) {
    return test(site, contact -> contact.state.isSuspected() && !hasRefused(contact));
  }

  // Events from the rest of the peer.

  /** Probes a site that will soon be needed, unless it has been heard on a link this recently. */
  public void check(String site, long freshMillis) {
    if (site.equals(self)) {
      return;
    }
    Contact contact = want(site);
    boolean fresh = contact.hasLink() && loop.now() - contact.heardAt <= freshMillis;
    if (!fresh && contact.state == State.TRUSTED) {
      probe(site, List.of());
    }
  }

  /** Asks for a sign of life and renews these calls. The site is suspected if no sign comes. */
  void probe(String site, List<Long> calls) {
    if (site.equals(self)) {
      sendProbe(Route.direct(self), UNTIMED, calls);
      return;
    }
    Contact contact = want(site);
    if (contact.isRelayed() && isRedialDue(contact) && !relays.isOutboundOnly(site)) {
      redial(contact);
    }
    if (contact.state.isAwaited()
        && contact.wasEverHeard()
        && !contact.hasLink()
        && !contact.isRelayed()) {
      // A probe already waits for the dial, and a new link has all calls renewed.
      return;
    }
    sendProbe(contact.route, contact.hasLink() ? loop.now() : UNTIMED, calls);
    if (contact.state == State.TRUSTED) {
      await(contact, State.PROBED);
    }
  }

  /** A frame has been sent. If it needs a dial, the handshake serves as a probe. */
  void awaitDial(String site) {
    Contact contact = contacts.get(site);
    if (contact != null
        && contact.state == State.TRUSTED
        && !contact.hasLink()
        && !contact.isRelayed()) {
      await(contact, State.PROBED);
    }
  }

  /** Runs the task if the probe that has just been sent takes clearly longer than usual. */
  void unlessHeardSoon(String site, Runnable task) {
    Contact contact = contacts.get(site);
    if (contact != null) {
      long sentAt = loop.now();
      loop.schedule(
          timeouts.overdueMillis(contact, sentAt),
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
   * @return whether {@code over} will be run, which happens when the site is heard, refuses the
   *     dial, or times out
   */
  public boolean takeSecondLook(String site, Runnable over) {
    Contact contact = contacts.get(site);
    if (contact == null
        || !contact.state.isSuspected()
        || loop.now() - contact.suspectedAt > SECOND_LOOK_MILLIS) {
      return false;
    }
    if (contact.onlookers.isEmpty()) {
      redial(contact);
      // The dial goes first, since only a direct reply shows that a cut has healed.
      loop.schedule(timeouts.overdueMillis(contact, loop.now()), () -> trySeveralRelays(contact));
      Cancellable limit =
          loop.schedule(timeouts.millis(contact, loop.now()), () -> endSecondLook(contact));
      contact.onlookers.add(limit::cancel);
    }
    return contact.onlookers.add(over);
  }

  /** Links that have been idle may be cut too, so one relay would often be too few. */
  private void trySeveralRelays(Contact contact) {
    if (contact.state == State.SILENT) {
      neighbours
          .some(RELAYS_TRIED_AT_ONCE, this::isLinkedDirectly)
          .forEach(relay -> tryRoute(new Route(contact.site, relay)));
    }
  }

  /**
   * Asks a site for a sign of life. A suspected one is dialled afresh, however long it has been
   * silent. A retry that is under way will not do, since it may have been lost just before a cut
   * healed.
   */
  public void lookAfresh(String site) {
    if (want(site).state.isSuspected()) {
      dialAfresh(site);
    } else {
      check(site, -1);
    }
  }

  /** Tries for a new link, unless that has just been done. */
  private void dialAfresh(String site) {
    Contact contact = want(site);
    if (loop.now() - contact.lookedAt >= FRESH_LOOK_MILLIS) {
      contact.lookedAt = loop.now();
      redial(contact);
    }
  }

  /**
   * Names a peer that is known to reach the site, and so can relay if the direct way is cut. A
   * neighbour drawn at random seldom can when the site is cut off from most of the pact.
   */
  public void suggestRelay(String site, String relay) {
    if (site.equals(self)
        || relay.equals(self)
        || relay.equals(site)
        || relays.isOutboundOnly(site)) {
      return;
    }
    Contact contact = want(site);
    // If that peer is itself reached through a relay, that relay is a way out of this one's cut.
    contact.suggestedRoute = new Route(site, requireNonNullElse(routeTo(relay).relay(), relay));
    if (contact.state.isSuspected() && contact.state != State.STALLED) {
      tryRoute(contact.suggestedRoute);
    }
  }

  /**
   * Keeps late replies from stretching any timeout beyond this, until the result is cancelled. A
   * short question would be over before it had noticed the next stall.
   */
  public Cancellable limitTimeouts(long millis) {
    if (millis >= TimeoutEstimator.STALL_MILLIS) {
      return Cancellable.NOTHING;
    }
    Cancellable limit = timeouts.limitTo(millis);
    for (Contact contact : contacts.values()) {
      if (contact.state.isAwaited()) {
        long due = contact.awaitedAt + timeouts.millis(contact, loop.now());
        if (due < contact.dueAt) {
          timeOutAt(contact, Math.max(due, loop.now()));
        }
      }
    }
    return limit;
  }

  /** Forgets the sites that have no link and that nobody has asked about lately. */
  void forgetIdle() {
    for (Contact contact : List.copyOf(contacts.values())) {
      if (!contact.hasLink() && !isWanted(contact)) {
        contact.timer.cancel();
        contacts.remove(contact.site);
      }
    }
  }

  // Events from the network.

  /** A handshake is over. If the site has restarted, nothing else may show that calls are lost. */
  void connected(String site) {
    boolean replacesLink = isLinkedDirectly(site);
    heard(site);
    if (replacesLink) {
      listener.reconnected(site);
    }
  }

  /** Something has come in on the direct link: a handshake, a frame, or part of a frame. */
  void heard(String site) {
    Contact contact = contacts.computeIfAbsent(site, Contact::new);
    boolean isNewLink = !contact.hasLink();
    if (isNewLink) {
      contact.link = Link.TWO_WAY;
    }
    // If a relay is in use, a direct frame shows only that the link works towards this peer.
    if (!contact.isRelayed()) {
      trust(contact, isNewLink);
    }
  }

  /** A whole frame has come by this route. */
  void received(Route route, Frame frame) {
    if (route.relay() != null
        && relays.isOutboundOnly(self)
        && !relays.isOutboundOnly(route.site())) {
      // The sender cannot dial this peer, but this peer can dial the sender.
      hurry(want(route.site()));
    }
    Contact contact = contacts.get(route.site());
    if (contact == null) {
      return;
    }
    // A probe that has waited behind rows says nothing about the round trip.
    if (frame.hasProbeReply() && !OutgoingCalls.hasWaitedItsTurn(frame.getProbeReply())) {
      answered(contact, route, frame.getProbeReply().getProbeSentAt());
    } else if (route.relay() != null && route.equals(contact.route)) {
      trust(contact, false);
    } else if (route.relay() != null && contact.state.isSuspected()) {
      // The site has found a relay, which may be the only one that works.
      tryRoute(route);
    } else if (route.relay() != null && !frame.hasProbe() && hasQuietLink(contact)) {
      // The site has found the link cut. Finding that again would cost its query another timeout.
      tryRoute(contact.route);
      contact.triedAt = loop.now();
      contact.route = route;
      trust(contact, true);
    } else if (route.relay() == null && contact.isRelayed() && frame.hasProbe()) {
      // A relay is one more peer that can fail, so it is left as soon as the direct link works.
      tryRoute(route);
    }
  }

  private boolean hasQuietLink(Contact contact) {
    return contact.hasLink()
        && !contact.isRelayed()
        && loop.now() - contact.heardAt > SHORTEST_CUT_MILLIS;
  }

  /** The direct link has closed, or a dial has failed. */
  void broken(String site) {
    Contact contact = contacts.get(site);
    if (contact == null) {
      return;
    }
    boolean dialFailed = !contact.hasLink();
    contact.link = Link.NONE;
    endSecondLook(contact);
    if (contact.isRelayed() || contact.state.isSuspected()) {
      return;
    }
    if (dialFailed) {
      suspect(contact, State.REFUSED);
    } else if (isWanted(contact)) {
      // Live peers close links too, so this dials again. A dead peer will refuse the dial.
      enter(contact, State.TRUSTED);
      probe(site, List.of());
    }
  }

  /** A neighbour says that it has found the site silent. */
  void doubted(String site) {
    Contact contact = contacts.get(site);
    if (contact == null || !contact.hasLink()) {
      return;
    }
    if (contact.state == State.TRUSTED) {
      sendProbe(contact.route, loop.now(), List.of());
      await(contact, State.DOUBTED);
    } else if (contact.state == State.PROBED) {
      contact.state = State.DOUBTED;
    }
  }

  /**
   * This peer or a neighbour has seen a cut heal. The links across a partition would come back one
   * by one, each when TCP next tries, and answers would meanwhile leave out sites that can be
   * reached. So every site that seems cut off is dialled afresh, and is told to do the same.
   */
  void healed() {
    // To a starved peer, one site or another always seems to be back from a cut.
    if (loop.now() - healedAt < HEALING_GAP_MILLIS || isStarvedHere.getAsBoolean()) {
      return;
    }
    healedAt = loop.now();
    List<Contact> cutOff = contacts.values().stream().filter(this::seemsCutOff).toList();
    boolean wasPartition = neighbours.shareOf(cutOff) >= PARTITION_SHARE;
    for (Contact contact : cutOff) {
      redial(contact);
      tellHealed(contact);
    }
    if (wasPartition) {
      neighbours.linked().forEach(site -> tellHealed(want(site)));
    }
    // Under mere churn the suspected sites are dead, and queries must not wait for them again.
    for (Contact contact : cutOff) {
      if (wasPartition || !contact.state.isSuspected()) {
        // Word of healing may keep coming, and must not put off a suspicion for ever.
        if (!contact.isAwaitedSinceHealing) {
          await(contact, State.PROBED);
          contact.isAwaitedSinceHealing = true;
        }
        listener.reconnected(contact.site);
      }
    }
  }

  // Transitions.

  /** A probe's reply proves that its route works in both directions. */
  private void answered(Contact contact, Route route, long sentAt) {
    boolean direct = route.relay() == null;
    if (direct && sentAt != UNTIMED) {
      timeouts.replied(contact, loop.now() - sentAt, loop.now());
    }
    if (direct && contact.hasLink()) {
      contact.link = Link.TWO_WAY;
    }
    boolean needsRoute =
        contact.state.isSuspected()
            || (contact.state.isAwaited()
                && contact.isRelayed()
                && relays.isOutboundOnly(contact.site));
    boolean moved = (direct || needsRoute) && !route.equals(contact.route);
    if (moved) {
      contact.route = route;
    }
    if (route.equals(contact.route)) {
      trust(contact, moved);
    }
  }

  /** Any state becomes TRUSTED. */
  private void trust(Contact contact, boolean byNewWay) {
    boolean wasSuspected = contact.state.isSuspected();
    // A relay that gets round a cut does not show that the cut has healed.
    boolean isDetour = contact.isRelayed() && !relays.isOutboundOnly(contact.site);
    boolean wasCutOff = wasSuspected && !isDetour && contact.wasEverHeard() && seemsCutOff(contact);
    if (!contact.wasEverHeard()
        || (wasSuspected && loop.now() - contact.suspectedAt > ABSENCE_MILLIS)) {
      contact.arrivedAt = loop.now();
    }
    contact.heardAt = loop.now();
    contact.missedAt = Contact.NEVER;
    enter(contact, State.TRUSTED);
    if (wasCutOff) {
      // The other end may never have missed this peer, and may still miss others.
      tellHealed(contact);
      healed();
    }
    if (wasSuspected || byNewWay) {
      listener.reconnected(contact.site);
      endSecondLook(contact);
    }
  }

  /** Enters PROBED or DOUBTED, and starts the timeout. */
  private void await(Contact contact, State state) {
    enter(contact, state);
    long timeout = timeouts.millis(contact, loop.now());
    contact.awaitedAt = loop.now();
    timeOutAt(contact, loop.now() + timeout);
    if (contact.isRelayed() && relays.isOutboundOnly(contact.site)) {
      long sentAt = loop.now();
      loop.schedule(timeout / 2, () -> tryOtherRelays(contact, sentAt));
    }
  }

  private void timeOutAt(Contact contact, long due) {
    contact.timer.cancel();
    contact.dueAt = due;
    contact.timer = loop.schedule(due - loop.now(), () -> timedOut(contact, due));
  }

  /** The silence may be the relay's, and a healthy site must not be left out for that. */
  private void tryOtherRelays(Contact contact, long sentAt) {
    if (contact.state.isAwaited() && contact.heardAt < sentAt) {
      relays.of(contact.site).stream()
          .filter(relay -> !relay.equals(contact.route.relay()) && !suspects(relay))
          .limit(RELAYS_TRIED_AT_ONCE)
          .forEach(relay -> tryRoute(new Route(contact.site, relay)));
    }
  }

  /** PROBED or DOUBTED becomes suspected. */
  private void timedOut(Contact contact, long due) {
    if (loop.now() - due > OWN_STALL_MILLIS + loop.tickMillis()) {
      await(contact, contact.state);
      return;
    }
    // A slow handshake is more often a busy site than a stalled one, so it is not passed on.
    boolean isNews = contact.state == State.PROBED && contact.hasLink();
    suspect(contact, State.SILENT);
    if (isNews && timeouts.repliesArePrompt(loop.now())) {
      // A stall closes no socket, so each neighbour would otherwise lose a query's time to it.
      Frame doubt = Frame.newBuilder().setDoubt(contact.site).build();
      neighbours.audienceForDoubt().forEach(site -> sender.accept(want(site).route, doubt));
    }
  }

  /** Enters SILENT or REFUSED, and starts the retries. */
  private void suspect(Contact contact, State state) {
    enter(contact, state);
    contact.suspectedAt = loop.now();
    if (contact.missedAt == Contact.NEVER) {
      contact.missedAt = loop.now();
    }
    contact.route = Route.direct(contact.site);
    // TCP may have been backing off ever since the link was last known to work in both directions.
    if (contact.link == Link.NONE) {
      contact.triedAt = loop.now();
    } else if (contact.link == Link.TWO_WAY) {
      contact.triedAt = contact.heardAt;
      contact.link = Link.UNPROVEN;
    }
    retry(contact, 0);
    listener.suspected(contact.site);
  }

  /**
   * Moves between the four suspected states, and tries the site again. A hundred neighbours try
   * every absent site, so each state leaves out the tries that cannot help.
   */
  private void retry(Contact contact, int number) {
    State state = diagnose(contact);
    enter(contact, state);
    if (state == State.STALLED) {
      // A new link or a relay would do no better, and would leave the site a handshake to do.
      if (isWorthProbing(contact)) {
        contact.retriedAt = loop.now();
        tryRoute(Route.direct(contact.site));
      }
    } else {
      if (isRedialDue(contact)) {
        redial(contact);
      } else if (number > 0) {
        tryRoute(shortestRoute(contact));
      }
      if (number % RETRIES_PER_RELAY == 0 || (number == 1 && state != State.GONE)) {
        relayedRoute(contact.site).ifPresent(this::tryRoute);
        // The neighbour is tried alone at first, so that the suggested peer does not relay for all.
        if (number > 0 && contact.suggestedRoute != null) {
          tryRoute(contact.suggestedRoute);
        }
      }
    }
    Runnable queueUp =
        () ->
            contact.timer =
                retries.inTurn(listener.waitsFor(contact.site), () -> retry(contact, number + 1));
    contact.timer = loop.schedule(retryGap(contact, number), queueUp);
  }

  /**
   * A stalled site will find a probe in its socket, and reply. Further ones only show whether its
   * link has been cut meanwhile.
   */
  private boolean isWorthProbing(Contact contact) {
    long triedAt = Math.max(contact.retriedAt, contact.suspectedAt);
    long gap = listener.waitsFor(contact.site) ? triedAt - contact.suspectedAt : Long.MAX_VALUE;
    return loop.now() - triedAt >= Math.min(gap, RETRY_GAP_WHEN_GONE_MILLIS);
  }

  private State diagnose(Contact contact) {
    if (hasRefused(contact)) {
      // When many refuse at once the cause is more likely a firewall, whose end nobody announces.
      // A site that has never been heard may not know of this peer, and so would not dial it.
      return contact.wasEverHeard()
              && neighbours.has(contact.site)
              && neighbours.isMostlyLinked()
              && !relays.isOutboundOnly(self)
          ? State.GONE
          : State.REFUSED;
    }
    return loop.now() - contact.suspectedAt < LONGEST_STALL_MILLIS
            && transport.isAcknowledged(contact.site)
        ? State.STALLED
        : State.SILENT;
  }

  private static void enter(Contact contact, State state) {
    contact.timer.cancel();
    contact.timer = Cancellable.NOTHING;
    contact.state = state;
    contact.isAwaitedSinceHealing &= state.isAwaited();
  }

  private long retryGap(Contact contact, int number) {
    long gap = Math.min(LONGEST_RETRY_GAP_MILLIS, RETRY_STEP_MILLIS * (number + 1));
    if (contact.state == State.GONE) {
      gap = number == 0 ? LONGEST_RETRY_GAP_MILLIS : RETRY_GAP_WHEN_GONE_MILLIS;
    }
    if (relays.roster().get().isSoleFounder(contact.site)) {
      gap = Math.min(gap, SOLE_FOUNDER_GAP_MILLIS);
    }
    return gap;
  }

  /** After a short cut, TCP may be backing off on the link to a site that is not suspected yet. */
  private boolean seemsCutOff(Contact contact) {
    return switch (contact.state) {
      case TRUSTED, PROBED, DOUBTED ->
          contact.hasLink()
              ? transport.isBackingOff(contact.site)
              : contact.state.isAwaited() && !transport.isAcknowledged(contact.site);
      case SILENT -> loop.now() - contact.heardAt > SHORTEST_CUT_MILLIS;
      case STALLED, REFUSED, GONE -> false;
    };
  }

  private static boolean hasRefused(Contact contact) {
    return contact.state == State.REFUSED || contact.state == State.GONE;
  }

  private boolean isRedialDue(Contact contact) {
    return loop.now() - contact.triedAt > REDIAL_MILLIS;
  }

  /** The link to an outbound-only site is kept, because only that site could replace it. */
  private void redial(Contact contact) {
    if (!relays.isOutboundOnly(contact.site)) {
      transport.disconnect(contact.site);
      contact.link = Link.NONE;
    }
    contact.triedAt = loop.now();
    tryRoute(shortestRoute(contact));
  }

  private void hurry(Contact contact) {
    if (loop.now() - contact.hurriedAt >= RETRY_STEP_MILLIS) {
      contact.hurriedAt = loop.now();
      tryRoute(shortestRoute(contact));
    }
  }

  /** The direct route, unless that would need a dial that the site cannot accept. */
  private Route shortestRoute(Contact contact) {
    Route direct = Route.direct(contact.site);
    return contact.hasLink() || !relays.isOutboundOnly(contact.site)
        ? direct
        : relayedRoute(contact.site).orElse(direct);
  }

  private Optional<Route> relayedRoute(String site) {
    if (!relays.isOutboundOnly(site)) {
      boolean isYetToStart = test(site, contact -> hasRefused(contact) && !contact.wasEverHeard());
      Predicate<String> isCheap = isYetToStart ? relays.cheapWaysTo(site) : _ -> true;
      // A frame goes to its relay by the direct link, so one that needs a relay itself will not do.
      return neighbours
          .any(isCheap.and(this::isLinkedDirectly))
          .map(relay -> new Route(site, relay));
    }
    Optional<String> chosen =
        neighbours.preferablyLinked(
            relays.of(site).stream().filter(relay -> !suspects(relay)).toList());
    // The relay need not be a neighbour, so nothing else would find out that it is down.
    chosen.ifPresent(relay -> check(relay, Long.MAX_VALUE));
    return chosen.map(relay -> new Route(site, relay));
  }

  private static void endSecondLook(Contact contact) {
    List<Runnable> waiting = List.copyOf(contact.onlookers);
    contact.onlookers.clear();
    waiting.forEach(Runnable::run);
  }

  /** Sends a probe that only asks whether the route works. */
  private void tryRoute(Route route) {
    sendProbe(route, UNTIMED, List.of());
  }

  private void sendProbe(Route route, long sentAt, List<Long> calls) {
    var probe = Frame.Probe.newBuilder().setSentAt(sentAt).addAllCalls(calls);
    sender.accept(route, Frame.newBuilder().setProbe(probe).build());
  }

  private void tellHealed(Contact contact) {
    sender.accept(contact.route, Frame.newBuilder().setHealed(true).build());
  }

  private Contact want(String site) {
    Contact contact = contacts.computeIfAbsent(site, Contact::new);
    contact.wantedAt = loop.now();
    if (!contact.isRelayed() && !contact.state.isSuspected() && !site.equals(self)) {
      contact.route = shortestRoute(contact);
    }
    return contact;
  }

  private boolean isWanted(Contact contact) {
    return loop.now() - contact.wantedAt < FORGET_MILLIS;
  }

  private boolean test(String site, Predicate<Contact> condition) {
    Contact contact = contacts.get(site);
    return contact != null && condition.test(contact);
  }
}
