package org.muster.protocol.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.overlay.Overlay;

/**
 * Gets a starting peer a roster that it can trust, before it holds a roll call among that roster.
 *
 * <p>A new or wiped peer knows only the charter, and the founders in it may have been expelled
 * since. They would pass for the whole pact. The peer's only other evidence is its
 * <em>contacts</em>, the addresses that its operator has configured. So it copies their rosters
 * first, and goes on when the established members that it has heard outnumber the contacts that it
 * has not. An admitted member may substitute for a silent contact, and a founder counts only if it
 * is a contact. But substitutes may themselves have been expelled, and hide it. So a site that has
 * never been ready with this disk needs the roster of at least one contact, or its operator's word.
 *
 * <p>Further contacts that the peer's disk or the charter accounts for are not waited for, since
 * the roll call counts them. An ordinary restart therefore skips all this.
 *
 * <p>A contact that was outvoted is dialled until its roster has been copied, in this run and in
 * later ones.
 */
final class Bootstrap {
  /** How long every contact is awaited before the others may outvote it. */
  private static final long GRACE_MILLIS = 2_000;

  /**
   * How long the founders are left alone while some contact answers. They are asked last, because
   * every site of a starting pact knows them and they would be swamped.
   */
  private static final long FOUNDERS_SPARED_MILLIS = 30_000;

  /** How often a contact is dialled once the peer has gone on without it. */
  private static final long OUTVOTED_GAP_MILLIS = 5_000;

  /** How many members are asked at a time, beyond the number that would be enough. */
  private static final int SPARE_CALLS = 2;

  private final Overlay overlay;
  private final Gossip gossip;
  private final ContactAddresses contacts;
  private final List<String> awaited;
  private final boolean needsAContact;
  private final BooleanSupplier selfIsEstablished;
  private final Runnable done;
  private final long startedAt;
  private final Map<String, String> siteAtAddress = new HashMap<>();
  private final Set<String> beingAsked = new HashSet<>();

  /** Sites that have answered, whether or not they have finished joining themselves. */
  private final Set<String> heard = new HashSet<>();

  /**
   * The sites in {@link #heard} that have finished joining, and whose rosters this peer has copied.
   */
  private final Set<String> copied = new HashSet<>();

  private boolean finished;

  /**
   * @param standing what this peer's disk says of the last time that it was ready
   */
  Bootstrap(
      Overlay overlay,
      Gossip gossip,
      ContactAddresses contacts,
      Standing standing,
      BooleanSupplier selfIsEstablished,
      Runnable done) {
    this.overlay = overlay;
    this.gossip = gossip;
    this.contacts = contacts;
    this.selfIsEstablished = selfIsEstablished;
    this.done = done;
    this.startedAt = overlay.loop().now();
    this.needsAContact =
        !contacts.addresses().isEmpty()
            && standing.getGeneration() <= 0
            && standing.getContactsCount() == 0;
    this.awaited =
        contacts.addresses().stream()
            .filter(address -> !standing.getContactsList().contains(address))
            .filter(address -> overlay.roster().sitesAt(address).isEmpty())
            .toList();
  }

  void start() {
    tryAgain(1);
  }

  boolean isFinished() {
    return finished;
  }

  /** Goes on without a contact's roster, if the site has found members and lacks nothing else. */
  void acceptSubstitutes() {
    if (!finished
        && !heard.isEmpty()
        && (silentContacts().findAny().isEmpty() || hasHeardEnough())) {
      finish();
    }
  }

  boolean hasOutdatedContacts() {
    return contacts.areOutdated(overlay.roster());
  }

  /** Returns the contacts for which a later start need not wait. */
  List<String> accountedFor() {
    List<String> unheard = silentContacts().toList();
    return contacts.addresses().stream().filter(address -> !unheard.contains(address)).toList();
  }

  private void tryAgain(int attempt) {
    finishIfDue();
    if (finished && silentContacts().findAny().isEmpty()) {
      return;
    }
    for (String address : finished ? silentContacts().toList() : contacts.addresses()) {
      String site = siteAtAddress.get(address);
      if (site != null) {
        ask(site);
      } else {
        contacts.identifier().identify(address, answerer -> authenticated(address, answerer));
      }
    }
    if (!finished && elapsedMillis() >= GRACE_MILLIS) {
      substitutes().forEach(this::ask);
    }
    long gap = finished ? OUTVOTED_GAP_MILLIS : Membership.retryGapMillis(attempt);
    overlay.loop().schedule(gap, () -> tryAgain(attempt + 1));
  }

  private void authenticated(String address, String site) {
    siteAtAddress.put(address, site);
    ask(site);
  }

  /**
   * Picks some members that have not been heard yet, to substitute for silent contacts. Linked
   * members come first, and the rest are drawn at random.
   */
  private List<String> substitutes() {
    boolean foundersToo = heard.isEmpty() || elapsedMillis() >= FOUNDERS_SPARED_MILLIS;
    List<String> sites =
        new ArrayList<>(
            overlay.roster().members().stream()
                .map(Member::site)
                .filter(site -> !site.equals(overlay.self()) && !copied.contains(site))
                .filter(site -> foundersToo || isAdmitted(site))
                .filter(site -> !overlay.detector().suspects(site))
                .toList());
    Collections.shuffle(sites, overlay.loop().random());
    sites.sort(
        Comparator.<String, Boolean>comparing(heard::contains)
            .thenComparing(site -> !isAdmitted(site))
            .thenComparing(site -> !overlay.detector().isLinked(site)));
    return sites.stream().limit(silentContacts().count() + 1 + SPARE_CALLS).toList();
  }

  private void ask(String site) {
    if (copied.contains(site) || !beingAsked.add(site)) {
      return;
    }
    Attempt.call(
        overlay,
        site,
        CellRollCall.CALL_MEMBER,
        RollCallRequest.getDefaultInstance(),
        reply -> {
          if (reply.getEstablishedCount() == 0) {
            noteAnswer(site, false);
          } else {
            gossip.absorb(
                site,
                reply.getDigest(),
                whole -> {
                  if (whole) {
                    noteAnswer(site, true);
                  } else {
                    noteSilence(site);
                  }
                });
          }
        },
        () -> noteSilence(site));
  }

  private void noteAnswer(String site, boolean established) {
    beingAsked.remove(site);
    heard.add(site);
    if (established) {
      copied.add(site);
    }
    finishIfDue();
  }

  private void noteSilence(String site) {
    beingAsked.remove(site);
    heard.remove(site);
    siteAtAddress.values().removeIf(site::equals);
  }

  private void finishIfDue() {
    if (!finished
        && (!needsAContact || hasHeardAContact())
        && (awaited.isEmpty() || hasHeardEnough())) {
      finish();
    }
  }

  private void finish() {
    finished = true;
    done.run();
  }

  /** A contact that is still joining will do only for a founder, whose pact is just starting. */
  private boolean hasHeardAContact() {
    Set<String> enough = selfIsEstablished.getAsBoolean() ? heard : copied;
    return siteAtAddress.values().stream()
        .anyMatch(site -> enough.contains(site) && !overlay.roster().hasDeparted(site));
  }

  private boolean hasHeardEnough() {
    long silent = silentContacts().count();
    long votes = copied.stream().filter(this::hasVote).count();
    if (silent == 0) {
      // When a pact first starts, its founders' contacts are all newcomers, so a founder needs no
      // vote.
      return votes > 0 || selfIsEstablished.getAsBoolean();
    }
    return votes > silent && elapsedMillis() >= GRACE_MILLIS;
  }

  /**
   * Returns the contacts that have not replied, except those that signed records show to have
   * departed.
   */
  private Stream<String> silentContacts() {
    Roster roster = overlay.roster();
    return awaited.stream()
        .filter(address -> !heard.contains(siteAtAddress.get(address)))
        .filter(address -> !roster.isAbandoned(address));
  }

  private boolean hasVote(String site) {
    return !overlay.roster().hasDeparted(site)
        && (isAdmitted(site) || siteAtAddress.containsValue(site));
  }

  private boolean isAdmitted(String site) {
    return overlay.roster().generationOf(site) > 0;
  }

  private long elapsedMillis() {
    return overlay.loop().now() - startedAt;
  }
}
