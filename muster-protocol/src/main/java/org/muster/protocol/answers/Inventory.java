package org.muster.protocol.answers;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * All that a peer keeps in memory about its copies: a count and a digest for each range, and the
 * names of the damaged ones. Answers never expire, so the other names are only on disk.
 */
final class Inventory {
  /**
   * The most damaged copies that are remembered. A later scrub finds any others, once these have
   * been replaced.
   */
  private static final int MOST_DAMAGED = 100_000;

  private record Tally(int copies, long digest) {
    Tally plus(Tally other) {
      return new Tally(copies + other.copies, digest ^ other.digest);
    }
  }

  private final NavigableMap<Integer, Tally> tallies = new TreeMap<>();
  private final Set<String> damaged = new HashSet<>();
  private long losses;

  /** Returns a number that changes whenever a copy that was counted is no longer held. */
  long losses() {
    return losses;
  }

  int copies() {
    return tallies.values().stream().mapToInt(Tally::copies).sum();
  }

  NavigableMap<Integer, Long> digests() {
    return Maps.transformValues(tallies, Tally::digest);
  }

  boolean isDamaged(String locator) {
    return damaged.contains(locator);
  }

  /** Counts a new copy, or one that replaces a damaged one. */
  void add(String locator) {
    damaged.remove(locator);
    count(locator, 1);
  }

  /** Marks a copy as damaged, and returns whether it was not marked before. */
  boolean markDamaged(String locator) {
    boolean isNews = damaged.size() < MOST_DAMAGED && damaged.add(locator);
    if (isNews) {
      count(locator, -1);
      losses++;
    }
    return isNews;
  }

  /** Stops counting a copy whose file has been deleted. */
  void remove(String locator) {
    if (!damaged.remove(locator)) {
      count(locator, -1);
      losses++;
    }
  }

  /** Resets a range from the list of its files, since files may have vanished from the disk. */
  void recount(int range, List<String> files) {
    Tally before = tallies.remove(range);
    files.stream().filter(locator -> !isDamaged(locator)).forEach(locator -> count(locator, 1));
    losses += Objects.equals(before, tallies.get(range)) ? 0 : 1;
  }

  private void count(String locator, int change) {
    long hash = Long.parseUnsignedLong(locator, locator.length() - 16, locator.length(), 16);
    tallies.merge(
        Placement.rangeOf(locator),
        new Tally(change, hash),
        (before, step) -> before.copies + change == 0 ? null : before.plus(step));
  }
}
