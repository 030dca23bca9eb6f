package org.muster.protocol.answers;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.muster.core.runtime.Loop;
import org.muster.protocol.answers.wire.Offer;

/**
 * Lists this peer's copies on its disk for a site that is leaving, and reads those that have few
 * other successors. A deleted or damaged copy then no longer counts as held, and is fetched from
 * that site. The {@link Scrubber} would find it too late.
 */
final class ReadBack {
  /** How long a reading serves the same site. It also bounds the work that a member can cause. */
  private static final long FRESH_MILLIS = 600_000;

  private static final class Progress {
    final Set<Integer> toList = new HashSet<>();
    final Set<Integer> toRead = new HashSet<>();
    boolean isReading;
    long lastReadAt;
  }

  private final Loop loop;
  private final ReplicaStore replicaStore;
  private final Map<String, Progress> progressBySite = new HashMap<>();
  private final ListMultimap<Integer, Consumer<List<String>>> awaitingByRange =
      ArrayListMultimap.create();

  ReadBack(Loop loop, ReplicaStore replicaStore) {
    this.loop = loop;
    this.replicaStore = replicaStore;
  }

  /**
   * Whether the offered ranges have lately been listed for that site, and read if it asks for that.
   * If not, the work is begun.
   */
  boolean isDone(String site, Offer offer) {
    progressBySite
        .values()
        .removeIf(one -> !one.isReading && loop.now() - one.lastReadAt > FRESH_MILLIS);
    Progress progress = progressBySite.computeIfAbsent(site, _ -> new Progress());
    if (!progress.isReading) {
      Set<Integer> due = new TreeSet<>();
      addNew(offer.getDigestByRangeMap().keySet(), progress.toList, due);
      addNew(offer.getRangesToReadList(), progress.toRead, due);
      if (!due.isEmpty()) {
        read(due.iterator(), progress);
      }
    }
    return !progress.isReading;
  }

  private static void addNew(Collection<Integer> ranges, Set<Integer> known, Set<Integer> due) {
    ranges.stream().filter(Placement::isRange).filter(known::add).forEach(due::add);
  }

  private void read(Iterator<Integer> ranges, Progress progress) {
    progress.lastReadAt = loop.now();
    progress.isReading = ranges.hasNext();
    if (progress.isReading) {
      int range = ranges.next();
      recount(
          range,
          locators ->
              replicaStore.digestsOf(
                  progress.toRead.contains(range) ? locators : List.of(),
                  _ -> read(ranges, progress)));
    }
  }

  /** Sites that leave together share a listing, since only one of a range counts at a time. */
  private void recount(int range, Consumer<List<String>> done) {
    boolean isFirst = !awaitingByRange.containsKey(range);
    awaitingByRange.put(range, done);
    if (isFirst) {
      replicaStore.recountSurely(
          range, locators -> awaitingByRange.removeAll(range).forEach(one -> one.accept(locators)));
    }
  }
}
