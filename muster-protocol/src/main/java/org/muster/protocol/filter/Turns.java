package org.muster.protocol.filter;

import java.util.Comparator;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.SplitMix;

/**
 * Whose turn it is to build filters. A peer whose clock or roster is wrong only misses a lease, and
 * then sends all its rows.
 */
final class Turns {
  static final long MILLIS = 20_000;

  /** A build and its publication can each take a turn or more in a surge. */
  private static final int MOST_BEHIND = 3;

  private Turns() {}

  static long at(long wallClockMillis) {
    return Math.floorDiv(wallClockMillis, MILLIS);
  }

  static boolean isRecent(long turn, long wallClockMillis) {
    long current = at(wallClockMillis);
    return turn >= current - MOST_BEHIND && turn <= current + 1;
  }

  /** By rendezvous hashing, so that rosters which differ a little nearly always agree. */
  static String builderOf(long turn, Roster roster) {
    return roster.members().stream()
        .max(Comparator.comparingLong(member -> SplitMix.at(member.id(), turn)))
        .map(Member::site)
        .orElse("");
  }
}
