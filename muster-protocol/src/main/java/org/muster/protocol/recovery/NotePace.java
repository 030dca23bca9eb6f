package org.muster.protocol.recovery;

import java.util.HashMap;
import java.util.Map;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.Links;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.RenewalPolicy;

/**
 * How long this site's notes have lately taken to reach other members' disks. If the whole vicinity
 * is too slow for an acknowledgement, telling all of it again only slows it more, and ending the
 * calls on time throws away every reply.
 */
final class NotePace {
  /** A batch is announced within this time. After a longer lull, the disks may be quick again. */
  private static final long MEMORY_MILLIS = 2 * Announcer.ANNOUNCE_EVERY_MILLIS;

  private static final long LONGEST_LAG_MILLIS = 20_000;

  /** A member that was slow is called again after this time. */
  private static final long RETRY_MILLIS = 300_000;

  /** Since when each member has been told of notes without writing one in time. */
  private final Map<String, Long> behindSince = new HashMap<>();

  private final Loop loop;
  private final Links links;
  private long lagMillis;
  private long measuredAt;

  NotePace(Overlay overlay) {
    this.loop = overlay.loop();
    this.links = overlay.links();
  }

  /** A note has been written, or given up although its witnesses were in reach. */
  void waitedSince(long sentAt) {
    // A quick reply proves little, since a note that is repeated needs no write.
    if (loop.now() - sentAt > Recovery.ACKNOWLEDGE_WITHIN_MILLIS) {
      lagMillis = Math.clamp(loop.now() - sentAt, lagMillis() * 3 / 4, LONGEST_LAG_MILLIS);
      measuredAt = loop.now();
    }
  }

  void told(String site) {
    behindSince.values().removeIf(since -> loop.now() - since > RETRY_MILLIS);
    behindSince.putIfAbsent(site, loop.now());
  }

  void wrote(String site, long toldAt) {
    if (loop.now() - toldAt <= Recovery.ACKNOWLEDGE_WITHIN_MILLIS) {
      behindSince.remove(site);
    }
  }

  boolean isSlow(String site) {
    return loop.now() - behindSince.getOrDefault(site, loop.now())
        > Recovery.ACKNOWLEDGE_WITHIN_MILLIS;
  }

  /** A note's calls are renewed seldom if they are slow, but once at least before they end. */
  RenewalPolicy renewal() {
    if (lagMillis() >= Announcement.LIFETIME_MILLIS) {
      return RenewalPolicy.RARE;
    }
    return lagMillis() > 0 ? RenewalPolicy.PATIENT : RenewalPolicy.NORMAL;
  }

  /** Zero unless a recent note was too late for an acknowledgement, or most peers are starved. */
  long lagMillis() {
    return Math.max(
        loop.now() - measuredAt <= MEMORY_MILLIS ? lagMillis : 0,
        links.isStarvedWithMost() ? Announcement.LIFETIME_MILLIS : 0);
  }
}
