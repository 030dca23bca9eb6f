package org.muster.protocol.overlay;

import com.google.common.collect.EvictingQueue;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.SplitMix;

/**
 * Knows which peers are <em>starved</em>: they get a processor only now and then. Such a peer
 * clears each suspicion of it soon, so the failure detector does not keep roles from it, and it
 * delays every step of those roles.
 *
 * <p>Others could find that out only by losing a query's time to it. But the peer itself sees its
 * timers run late, so it tells them once, and marks all its frames until it has recovered. It
 * speaks only of itself, and can therefore be believed.
 */
final class Starvation {
  private static final long LONGEST_GAP_MILLIS = 750;

  /** A timer that is later than this shows a stall. After one, the timers follow at this gap. */
  private static final long STALL_MILLIS = 150;

  /** A peer is starved if it stalls so many times while it runs for {@link #SPELL_MILLIS}. */
  private static final int STALLS = 3;

  private static final long SPELL_MILLIS = 4_000;

  /** For how long after its last stall a peer counts itself as starved. */
  private static final long OWN_MEMORY_MILLIS = 10_000;

  /** A peer that is starved on and off tells all its links no more often than this. */
  private static final long ONSET_GAP_MILLIS = 60_000;

  /** If more of the sites in reach are starved, moving their roles would only add to the load. */
  private static final double OUTLIER_SHARE = 1 / 3.0;

  private final Loop loop;
  private final Supplier<List<String>> sitesInReach;
  private final Queue<Long> stalls = EvictingQueue.create(STALLS);
  private final Set<String> starved = new HashSet<>();
  private long lostMillis;
  private long stalledAt = Contact.NEVER;
  private long starvedAt = Contact.NEVER;
  private long onsetAt = Contact.NEVER;
  private long countedAt = Contact.NEVER;
  private int othersInReach;
  private long othersStarved;

  Starvation(Loop loop, Supplier<List<String>> sitesInReach) {
    this.loop = loop;
    this.sitesInReach = sitesInReach;
  }

  /** Watches this peer from now on, and runs the task when it becomes one of a few starved. */
  void watch(Runnable onOnset) {
    // Timers at a fixed gap could keep falling into the moments in which the peer runs.
    long scatter = Math.floorMod(SplitMix.at(loop.now(), 0), LONGEST_GAP_MILLIS - STALL_MILLIS);
    long gap = STALL_MILLIS + (loop.now() - stalledAt < SPELL_MILLIS ? 0 : scatter);
    long due = loop.now() + gap;
    loop.schedule(
        gap,
        () -> {
          if (loop.now() - due > STALL_MILLIS + loop.tickMillis()) {
            stalled(loop.now() - due, onOnset);
          }
          watch(onOnset);
        });
  }

  boolean isStarvedHere() {
    return loop.now() - starvedAt <= OWN_MEMORY_MILLIS;
  }

  /** What the site's newest frame has said. */
  void told(String site, boolean isStarved) {
    if (isStarved ? starved.add(site) : starved.remove(site)) {
      countedAt = Contact.NEVER;
    }
  }

  /** Whether the site last said that it is starved, and few others did. */
  boolean singlesOut(String site) {
    return starved.contains(site) && areFewStarved();
  }

  boolean singlesOutThisPeer() {
    return isStarvedHere() && areFewStarved();
  }

  /** A root asks about every site of a query in one review, so a count serves for its moment. */
  private boolean areFewStarved() {
    if (countedAt != loop.now()) {
      countedAt = loop.now();
      List<String> others = sitesInReach.get();
      othersInReach = others.size();
      othersStarved = others.stream().filter(starved::contains).count();
    }
    return othersStarved + (isStarvedHere() ? 1 : 0)
        <= Math.ceil(OUTLIER_SHARE * (othersInReach + 1));
  }

  private void stalled(long millis, Runnable onOnset) {
    stalledAt = loop.now();
    lostMillis += millis;
    long ranMillis = stalledAt - lostMillis;
    stalls.add(ranMillis);
    if (stalls.size() == STALLS && ranMillis - stalls.element() < SPELL_MILLIS) {
      boolean isOnset = !isStarvedHere() && stalledAt - onsetAt >= ONSET_GAP_MILLIS;
      starvedAt = stalledAt;
      if (isOnset && areFewStarved()) {
        onsetAt = stalledAt;
        onOnset.run();
      }
    }
  }
}
