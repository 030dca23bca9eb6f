package org.muster.protocol.answers;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.core.runtime.Loop;

/**
 * Reads this peer's copies from its disk for a site that is leaving. A damaged or deleted copy then
 * no longer counts as held, and is fetched from that site. The {@link Scrubber} would find it too
 * late.
 */
final class ReadBack {
  /** How long a reading serves the same site. It also bounds the work that a member can cause. */
  private static final long FRESH_MILLIS = 600_000;

  private static final class Progress {
    final Set<Integer> ranges = new HashSet<>();
    boolean isReading;
    long lastReadAt;
  }

  private final Loop loop;
  private final ReplicaStore replicaStore;
  private final Map<String, Progress> progressBySite = new HashMap<>();

  ReadBack(Loop loop, ReplicaStore replicaStore) {
    this.loop = loop;
    this.replicaStore = replicaStore;
  }

  /** Whether these ranges have lately been read for that site. If not, the reading is begun. */
  boolean isDone(String site, Collection<Integer> ranges) {
    progressBySite
        .values()
        .removeIf(one -> !one.isReading && loop.now() - one.lastReadAt > FRESH_MILLIS);
    Progress progress = progressBySite.computeIfAbsent(site, _ -> new Progress());
    if (!progress.isReading) {
      List<Integer> unread =
          ranges.stream().filter(Placement::isRange).filter(progress.ranges::add).toList();
      if (!unread.isEmpty()) {
        read(unread.iterator(), progress);
      }
    }
    return !progress.isReading;
  }

  private void read(Iterator<Integer> ranges, Progress progress) {
    progress.lastReadAt = loop.now();
    progress.isReading = ranges.hasNext();
    if (progress.isReading) {
      replicaStore.recountSurely(
          ranges.next(), locators -> replicaStore.digestsOf(locators, _ -> read(ranges, progress)));
    }
  }
}
