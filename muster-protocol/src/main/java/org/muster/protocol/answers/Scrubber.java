package org.muster.protocol.answers;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;

/** Reads a peer's copies in turn, so that damage or loss is found before a copy is needed. */
final class Scrubber {
  private static final int COPIES_EACH_TURN = 32;

  private final Shelves shelves;
  private int nextShelf;
  private String lastRead = "";
  private boolean busy;

  Scrubber(Shelves shelves) {
    this.shelves = shelves;
  }

  /** Does nothing while a slow disk is still at the last turn. */
  void turn() {
    if (!busy) {
      scrub(Math.min(COPIES_EACH_TURN, shelves.size()));
    }
  }

  private void scrub(int count) {
    NavigableMap<Integer, Long> filled = shelves.digests();
    busy = count > 0 && !filled.isEmpty();
    if (busy) {
      int shelf = Objects.requireNonNullElse(filled.ceilingKey(nextShelf), filled.firstKey());
      shelves.recount(shelf, locators -> scrubShelf(shelf, locators, count));
    }
  }

  private void scrubShelf(int shelf, List<String> locators, int count) {
    String after = shelf == nextShelf ? lastRead : "";
    List<String> unread = locators.stream().filter(each -> each.compareTo(after) > 0).toList();
    boolean finishes = unread.size() <= count;
    List<String> chosen = finishes ? unread : unread.subList(0, count);
    nextShelf = finishes ? shelf + 1 : shelf;
    lastRead = finishes ? "" : chosen.getLast();
    read(chosen, () -> scrub(count - Math.max(1, chosen.size())));
  }

  private void read(List<String> locators, Runnable done) {
    if (locators.isEmpty()) {
      done.run();
    } else {
      shelves.read(locators.getFirst(), _ -> read(locators.subList(1, locators.size()), done));
    }
  }
}
