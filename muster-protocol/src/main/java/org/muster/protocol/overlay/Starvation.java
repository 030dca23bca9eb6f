package org.muster.protocol.overlay;

import com.google.common.collect.EvictingQueue;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntSupplier;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.SplitMix;

/**
 * Knows which peers are <em>starved</em>: they get a processor only now and then. Such a peer
 * clears each suspicion of it soon, so the failure detector does not keep roles from it, and it
 * delays every step of those roles.
 *
 * <p>Others could find that out only by losing a query's time to it. But the peer itself sees its
 * timers run late, and so it tells them. It speaks only of itself, and can therefore be believed.
 */
final class Starvation {
  private static final long LONGEST_GAP_MILLIS = 750;

  /** A timer that is later than this shows a stall. After one, the timers follow at this gap. */
  private static final long STALL_MILLIS = 150;

  /** A peer is starved if it stalls so many times while it runs for {@link #SPELL_MILLIS}. */
  private static final int STALLS = 3;

  private static final long SPELL_MILLIS = 4_000;
  private static final long ANNOUNCING_GAP_MILLIS = 10_000;
  private static final long MEMORY_MILLIS = 25_000;

  /** If more of the sites in reach are starved, moving their roles would only add to the load. */
  private static final double OUTLIER_SHARE = 1 / 3.0;

  /** While most are starved, each says so this seldom, since all that telling starves them more. */
  private static final long WIDESPREAD_GAP_MILLIS = 60_000;

  private static final long WIDESPREAD_MEMORY_MILLIS = WIDESPREAD_GAP_MILLIS + MEMORY_MILLIS;

  /** Fewer than these cannot keep one another busy with telling and retrying. */
  private static final int FEWEST_WIDESPREAD = 32;

  private final Loop loop;
  private final IntSupplier sitesInReach;
  private final Queue<Long> stalls = EvictingQueue.create(STALLS);
  private final Map<String, Long> toldAt = new HashMap<>();
  private long lostMillis;
  private long stalledAt = Contact.NEVER;
  private long announcedAt = Contact.NEVER;
  private long widespreadAt = Contact.NEVER;

  Starvation(Loop loop, IntSupplier sitesInReach) {
    this.loop = loop;
    this.sitesInReach = sitesInReach;
  }

  /** Watches this peer from now on, and has it announce itself for as long as it is starved. */
  void watch(Runnable announce) {
    // Timers at a fixed gap could keep falling into the moments in which the peer runs.
    long scatter = Math.floorMod(SplitMix.at(loop.now(), 0), LONGEST_GAP_MILLIS - STALL_MILLIS);
    long gap = STALL_MILLIS + (loop.now() - stalledAt < SPELL_MILLIS ? 0 : scatter);
    long due = loop.now() + gap;
    loop.schedule(
        gap,
        () -> {
          if (loop.now() - due > STALL_MILLIS) {
            stalled(loop.now() - due, announce);
          }
          watch(announce);
        });
  }

  /** Whether this peer has said that it is starved, and will not say so again yet. */
  boolean hasJustAnnounced() {
    return loop.now() - announcedAt < ANNOUNCING_GAP_MILLIS;
  }

  /** The site says that it is starved. */
  void told(String site) {
    toldAt.put(site, loop.now());
  }

  /** Whether the site has lately said that it is starved, and few others have. */
  boolean singlesOut(String site) {
    return isRecent(toldAt.getOrDefault(site, Contact.NEVER))
        && toldAt.values().stream().filter(this::isRecent).count()
            <= Math.ceil(OUTLIER_SHARE * sitesInReach.getAsInt())
        && !mostAreStarved();
  }

  /** Whether this peer has lately been starved together with most of the many in its reach. */
  boolean isWidespread() {
    return isRecent(widespreadAt);
  }

  private boolean isRecent(long moment) {
    return loop.now() - moment <= MEMORY_MILLIS;
  }

  private boolean mostAreStarved() {
    toldAt.values().removeIf(moment -> loop.now() - moment > WIDESPREAD_MEMORY_MILLIS);
    return toldAt.size() >= FEWEST_WIDESPREAD && 2 * toldAt.size() > sitesInReach.getAsInt();
  }

  private void stalled(long millis, Runnable announce) {
    stalledAt = loop.now();
    lostMillis += millis;
    long ranMillis = stalledAt - lostMillis;
    stalls.add(ranMillis);
    if (stalls.size() < STALLS || ranMillis - stalls.element() >= SPELL_MILLIS) {
      return;
    }
    long gap = ANNOUNCING_GAP_MILLIS;
    if (mostAreStarved()) {
      widespreadAt = stalledAt;
      gap = WIDESPREAD_GAP_MILLIS;
    }
    if (stalledAt - announcedAt >= gap) {
      announcedAt = stalledAt;
      announce.run();
    }
  }
}
