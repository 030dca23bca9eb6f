package org.muster.protocol.answers;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.MapMaker;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.muster.core.roster.Roster;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Overlay;

/**
 * Who keeps an answer. Locators are grouped by their leading bits into <em>ranges</em>, and a range
 * is kept by the members nearest to it, so that repair costs by the range and not by the answer.
 */
final class Placement {
  static final int COPIES = 16;

  /** An ID is given out at this many copies, and repair keeps this many within reach. */
  static final int SAFE_COPIES = 12;

  /** The replicas and their first stand-ins. Only these can be reached through a coordinator. */
  static final int RIGHTFUL_RANKS = 2 * COPIES;

  /** How many of a locator's digits name its range. */
  static final int RANGE_DIGITS = 3;

  /** In a pact that has no room, a holder does not go on to offer its ranges to every member. */
  private static final int MOST_OFFERED = 4 * COPIES;

  private static final int RANGE_BITS = 4 * RANGE_DIGITS;

  /** Ranking every range takes some tens of milliseconds, so the peers of a process share it. */
  private static final Map<Roster, List<Set<String>>> REPLICA_SETS =
      new MapMaker().weakKeys().makeMap();

  private final Overlay overlay;
  private final Dht dht;

  Placement(Overlay overlay) {
    this.overlay = overlay;
    this.dht = Dht.of(overlay);
  }

  Dht dht() {
    return dht;
  }

  static int rangeOf(String locator) {
    return Integer.parseInt(locator, 0, RANGE_DIGITS, 16);
  }

  static boolean isRange(int number) {
    return number >>> RANGE_BITS == 0;
  }

  /** Where the range lies among the members' IDs. */
  private static long pointOf(int range) {
    return (long) range << (Long.SIZE - RANGE_BITS)
        | Hashing.murmur3_128().hashInt(range).asLong() >>> RANGE_BITS;
  }

  int safeCopies() {
    return Math.min(SAFE_COPIES, overlay.roster().members().size() / 2 + 1);
  }

  /**
   * How many of a range's other replicas a peer must hear from to be sure that one of them has each
   * answer, even if the peer's own lost copy was among the {@link #safeCopies}.
   */
  int readQuorum() {
    int replicas = Math.min(COPIES, overlay.roster().members().size());
    return Math.min(replicas - 1, replicas - safeCopies() + 1);
  }

  /** The replicas of each range that this site is a replica of, without repetitions. */
  List<Set<String>> replicaSetsOf(String site) {
    return REPLICA_SETS
        .computeIfAbsent(
            overlay.roster(),
            _ ->
                IntStream.range(0, 1 << RANGE_BITS)
                    .<Set<String>>mapToObj(range -> ImmutableSet.copyOf(nearest(range, COPIES)))
                    .distinct()
                    .toList())
        .stream()
        .filter(replicas -> replicas.contains(site))
        .toList();
  }

  /** The first members in the range's order of rank. Nothing else decides where a copy belongs. */
  List<String> nearest(int range, int count) {
    return dht.owners(pointOf(range), count);
  }

  boolean isRightful(String site, int range) {
    return nearest(range, RIGHTFUL_RANKS).contains(site);
  }

  /**
   * The range's replicas that seem to be alive, with stand-ins only if too few of those take
   * copies. Most absences are short, and copying a whole range for each would swamp the links.
   */
  List<String> inReach(int range, Predicate<String> isDeclining) {
    for (int count = COPIES; ; count *= 2) {
      List<String> candidates = nearest(range, count);
      List<String> alive = new ArrayList<>();
      int taking = 0;
      for (int rank = 0;
          rank < candidates.size() && (rank < COPIES || taking < SAFE_COPIES);
          rank++) {
        String site = candidates.get(rank);
        if (!overlay.detector().suspects(site)) {
          alive.add(site);
          taking += isDeclining.test(site) ? 0 : 1;
        }
      }
      if (taking >= SAFE_COPIES || candidates.size() < count || alive.size() >= MOST_OFFERED) {
        return alive;
      }
    }
  }
}
