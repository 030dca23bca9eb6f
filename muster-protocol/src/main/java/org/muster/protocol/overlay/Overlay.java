package org.muster.protocol.overlay;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.identity.Notary;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Transport;

/** One peer's place in the pact. It keeps the links open that queries will need. */
public final class Overlay {
  private static final long KEEP_ALIVE_MILLIS = 20_000;

  /** Whoever finds a site silent tells the others, so not all need to look in every turn. */
  private static final int PROBED_EACH_TURN = 3;

  /** The transport closes a link that has been idle for ten minutes. */
  private static final long LONGEST_IDLE_MILLIS = 480_000;

  private static final long DIAL_GAP_MILLIS = 50;

  /** Only an outbound-only site can mend its links, so it must be quick to notice a dead one. */
  private static final long RELAY_KEEP_ALIVE_MILLIS = 2_000;

  private final String self;
  private final Loop loop;
  private final Supplier<Roster> roster;
  private final Notary notary;
  private final Relays relays;
  private final Calls calls;
  private final FirstDials firstDials;
  private @Nullable Roster neighboursRoster;
  private List<String> neighbours = List.of();
  private boolean listening;
  private boolean settled;
  private boolean started;
  private boolean keepsRelaysAlive;

  public Overlay(
      String self, Loop loop, Transport transport, Supplier<Roster> roster, Notary notary) {
    this.notary = notary;
    this.self = self;
    this.loop = loop;
    this.roster = roster;
    this.relays = new Relays(self, roster);
    this.calls =
        new Calls(
            self,
            loop,
            transport,
            new OriginProofs(
                self, notary, roster, transport.run().orElseGet(loop.random()::nextLong)),
            notary,
            this::neighbours,
            relays);
    this.firstDials = new FirstDials(loop, calls.links().detector());
  }

  /** Begins to take and make calls, but dials nobody of its own accord. */
  public void listen() {
    if (!listening) {
      listening = true;
      links().start();
    }
  }

  /** Listens, dials this peer's neighbours, and keeps those links open from now on. */
  public void start() {
    listen();
    firstDials.start(inDiallingOrder());
    // Only now, or the first neighbours would count as new ones, and be dialled out of turn.
    started = true;
    scheduleKeepAlive();
    keepRelaysAlive();
  }

  /** Runs the task once every neighbour has been dialled, or now if no start is under way. */
  public void afterFirstDials(Runnable task) {
    firstDials.whenOver(task);
  }

  public String self() {
    return self;
  }

  public Loop loop() {
    return loop;
  }

  public Roster roster() {
    return roster.get();
  }

  public Notary notary() {
    return notary;
  }

  /** Empty for a stranger and for a site that has departed, whose signatures then fail. */
  public ByteString keyOf(String site) {
    return roster().find(site).map(Member::publicKey).orElse(ByteString.EMPTY);
  }

  public Calls calls() {
    return calls;
  }

  public Links links() {
    return calls.links();
  }

  public DiskStalls diskStalls() {
    return links().diskStalls();
  }

  public FailureDetector detector() {
    return links().detector();
  }

  /** Whether every neighbour has been heard or given up on since this peer started. */
  public boolean isSettled() {
    settled =
        settled
            || neighbours().stream()
                .allMatch(site -> detector().isReachable(site) || detector().suspects(site));
    return settled;
  }

  /**
   * This peer's cell-mates, then the owners of its slots and of their partners in every cell, and
   * then its {@link Relays}.
   *
   * <p>Who is alive plays no part. If it did, the first peer to start would own every slot, and
   * dial the whole pact.
   */
  @SuppressWarnings("ReferenceEquality") // Rosters are immutable, and large.
  public List<String> neighbours() {
    Roster current = roster();
    if (current != neighboursRoster) {
      neighboursRoster = current;
      Set<String> before = new HashSet<>(neighbours);
      neighbours =
          current.find(self).map(member -> neighboursOf(member, current)).orElse(List.of());
      if (started) {
        neighbours.stream().filter(site -> !before.contains(site)).forEach(this::dialSoon);
        if (!keepsRelaysAlive && relays.isOutboundOnly(self)) {
          keepsRelaysAlive = true;
          loop.execute(this::keepRelaysAlive);
        }
      }
    }
    return neighbours;
  }

  /** Up to {@code count} members, by the exclusive-or distance of their IDs from a point. */
  public List<Member> nearest(long point, int count) {
    List<Member> candidates = roster().members();
    // Members that share more leading bits with the point are nearer than all that share fewer.
    for (int bits = 1; bits <= 2 * Cells.MOST_BITS; bits++) {
      Cells cells = new Cells(roster(), bits);
      List<Member> nearer = cells.members(cells.cellOf(point));
      if (nearer.size() < count) {
        break;
      }
      candidates = nearer;
    }
    List<Member> sorted = new ArrayList<>(candidates);
    sorted.sort(Comparator.comparing(member -> member.id() ^ point, Long::compareUnsigned));
    return sorted.subList(0, Math.min(count, sorted.size()));
  }

  private List<String> neighboursOf(Member member, Roster current) {
    Cells cells = Cells.of(current);
    int home = cells.cellOf(member.id());
    Set<String> sites = new LinkedHashSet<>();
    cells.members(home).forEach(mate -> sites.add(mate.site()));
    for (int slot = 0; slot < cells.slots(); slot++) {
      if (cells.owner(slot, home, _ -> true).orElseThrow().site().equals(self)) {
        for (int cell = 0; cell < cells.count(); cell++) {
          cells.holders(slot, cell).forEach(holder -> sites.add(holder.site()));
        }
      }
    }
    sites.addAll(relays.of(self));
    sites.remove(self);
    return List.copyOf(sites);
  }

  /**
   * A new neighbour may have given this peer up for gone, and be waiting for its call. Both ends
   * hear of a new roster at once, so each waits a random moment, or both would shake hands.
   */
  private void dialSoon(String site) {
    long delay = loop.random().nextLong(DIAL_GAP_MILLIS * neighbours.size());
    loop.schedule(delay, () -> detector().check(site, Long.MAX_VALUE));
  }

  /** A site that can be dialled needs no relays, and so is not woken for them. */
  private void keepRelaysAlive() {
    keepsRelaysAlive = relays.isOutboundOnly(self);
    if (keepsRelaysAlive) {
      loop.schedule(RELAY_KEEP_ALIVE_MILLIS, this::keepRelaysAlive);
    }
    relays.of(self).forEach(relay -> detector().check(relay, RELAY_KEEP_ALIVE_MILLIS));
  }

  /**
   * Round the ring of IDs from this peer on, so that of two peers, one comes to the other first.
   */
  private List<String> inDiallingOrder() {
    long own = Member.idOf(self);
    return neighbours().stream()
        .sorted(Comparator.comparing(site -> Member.idOf(site) - own, Long::compareUnsigned))
        .toList();
  }

  private void scheduleKeepAlive() {
    loop.schedule(
        KEEP_ALIVE_MILLIS + loop.random().nextInt(2_000), () -> afterFirstDials(this::keepAlive));
  }

  private void keepAlive() {
    scheduleKeepAlive();
    neighbours().forEach(site -> detector().check(site, LONGEST_IDLE_MILLIS));
    neighbours().stream()
        .filter(detector()::isReachable)
        .sorted(Comparator.comparingLong(detector()::heardAt))
        .limit(PROBED_EACH_TURN)
        .forEach(site -> detector().check(site, KEEP_ALIVE_MILLIS));
    detector().forgetIdle();
  }
}
