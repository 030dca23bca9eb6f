package org.muster.protocol.answers;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;

/** Reads a peer's copies in turn, so that damage or loss is found before a copy is needed. */
final class Scrubber {
  private static final int COPIES_EACH_TURN = 32;

  private final ReplicaStore replicaStore;
  private int nextRange;
  private String lastRead = "";
  private boolean busy;

  Scrubber(ReplicaStore replicaStore) {
    this.replicaStore = replicaStore;
  }

  /**
   * Reads the next few copies. It does nothing if a slow disk is still busy with the previous ones.
   */
  void turn() {
    if (!busy) {
      scrub(Math.min(COPIES_EACH_TURN, replicaStore.size()));
    }
  }

  private void scrub(int count) {
    NavigableMap<Integer, Long> filled = replicaStore.digests();
    busy = count > 0 && !filled.isEmpty();
    if (busy) {
      int range = Objects.requireNonNullElse(filled.ceilingKey(nextRange), filled.firstKey());
      replicaStore.recount(range, locators -> scrubRange(range, locators, count));
    }
  }

  private void scrubRange(int range, List<String> locators, int count) {
    String after = range == nextRange ? lastRead : "";
    List<String> unread = locators.stream().filter(each -> each.compareTo(after) > 0).toList();
    boolean finishes = unread.size() <= count;
    List<String> chosen = finishes ? unread : unread.subList(0, count);
    nextRange = finishes ? range + 1 : range;
    lastRead = finishes ? "" : chosen.getLast();
    read(chosen, () -> scrub(count - Math.max(1, chosen.size())));
  }

  private void read(List<String> locators, Runnable done) {
    if (locators.isEmpty()) {
      done.run();
    } else {
      replicaStore.read(locators.getFirst(), _ -> read(locators.subList(1, locators.size()), done));
    }
  }
}
