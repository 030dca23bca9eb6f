package org.muster.protocol.answers;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.MapMaker;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.overlay.Overlay;

/**
 * Who keeps an answer. Locators are grouped by their leading bits into <em>shelves</em>, and a
 * shelf is kept by the members nearest to it, so that repair costs by the shelf and not by the
 * answer.
 */
final class Keepers {
  static final int COPIES = 16;

  /** An ID is given out at this many copies, and repair keeps this many within reach. */
  private static final int SAFE_COPIES = 12;

  private static final int SHELF_BITS = 12;

  /** Ranking every shelf takes some tens of milliseconds, so the peers of a process share it. */
  private static final Map<Roster, List<Set<String>>> REPLICA_SETS =
      new MapMaker().weakKeys().makeMap();

  private final Overlay overlay;

  Keepers(Overlay overlay) {
    this.overlay = overlay;
  }

  static int shelfOf(String locator) {
    return Integer.parseInt(locator, 0, SHELF_BITS / 4, 16);
  }

  /** Where the shelf lies among the members' IDs. */
  static long pointOf(int shelf) {
    return (long) shelf << (Long.SIZE - SHELF_BITS)
        | Hashing.murmur3_128().hashInt(shelf).asLong() >>> SHELF_BITS;
  }

  int safeCopies() {
    return Math.min(SAFE_COPIES, overlay.roster().members().size() / 2 + 1);
  }

  /**
   * How many of a shelf's other replicas a peer must hear from to be sure that one of them has each
   * answer, even if the peer's own lost copy was among the {@link #safeCopies}.
   */
  int readQuorum() {
    int replicas = Math.min(COPIES, overlay.roster().members().size());
    return Math.min(replicas - 1, replicas - safeCopies() + 1);
  }

  /** The replicas of each shelf that this site is a replica of, without repetitions. */
  List<Set<String>> replicaSetsOf(String site) {
    return REPLICA_SETS
        .computeIfAbsent(
            overlay.roster(),
            _ ->
                IntStream.range(0, 1 << SHELF_BITS)
                    .<Set<String>>mapToObj(shelf -> ImmutableSet.copyOf(nearest(shelf, COPIES)))
                    .distinct()
                    .toList())
        .stream()
        .filter(replicas -> replicas.contains(site))
        .toList();
  }

  /** The first members in the shelf's order of rank. Nothing else decides where a copy belongs. */
  List<String> nearest(int shelf, int count) {
    return overlay.nearest(pointOf(shelf), count).stream().map(Member::site).toList();
  }

  /**
   * The shelf's keepers that seem to be alive, with stand-ins only if those are too few. Most
   * absences are short, and copying a whole shelf for each would swamp the links.
   */
  List<String> inReach(int shelf) {
    for (int count = COPIES; ; count *= 2) {
      List<String> candidates = nearest(shelf, count);
      List<String> alive = new ArrayList<>();
      for (int rank = 0;
          rank < candidates.size() && (rank < COPIES || alive.size() < SAFE_COPIES);
          rank++) {
        if (!overlay.liveness().suspects(candidates.get(rank))) {
          alive.add(candidates.get(rank));
        }
      }
      if (alive.size() >= SAFE_COPIES || candidates.size() < count) {
        return alive;
      }
    }
  }
}
