package org.muster.protocol.query.role;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** What this peer has done for queries since it started. */
public final class Counters {
  public enum Counter {
    QUERIES_ASKED,
    QUERIES_ROOTED,
    QUERIES_TURNED_AWAY,
    ROOT_FAILOVERS,
    /** Answers that a root gave this peer, and that failed its checks. */
    ANSWERS_REJECTED,
    AGGREGATOR_FAILOVERS,
    REDUCER_FAILOVERS,
    /** Speculative attempts that this peer started as a root. They also count as failovers. */
    BACKUPS,
    /** Aggregators and reducers that this peer, as a root, dismissed for what they reported. */
    LIARS_DISMISSED,
    /** Steps of other members that this peer has done again. */
    STEPS_CHECKED,
    /** Those of them that gave other bytes here, so that their rows had to be compared. */
    STEPS_COMPARED,
    /** Those of them that this peer did not confirm. */
    STEPS_DISPUTED,
    BROKEN_INVARIANTS,
    ROUNDS,
    /** Summed over the rounds that this peer started. */
    ROUND_PARTITIONS,
    CONTRIBUTIONS,
    CONTRIBUTION_BYTES,
    /** Contributions that waited for the link, and left behind another as deltas. */
    CONTRIBUTIONS_AS_DELTAS,
    /** Roles that this peer gave up, to keep one cell from pooling too many rows. */
    ROLES_DECLINED,
    CELLS_COLLECTED,
    SEALS,
    GROUPS_SPLIT,
    PARTITIONS_REDUCED,
    /** Rows that came to this peer, as a reducer, in blocks of seals. */
    REHASHED_ROWS_IN,
    /** The most other peers that sent this one rows for a single query. */
    WIDEST_FAN_IN
  }

  private final Map<Counter, Long> values = new EnumMap<>(Counter.class);

  public void add(Counter counter, long amount) {
    values.merge(counter, amount, Long::sum);
  }

  public void raise(Counter counter, long value) {
    values.merge(counter, value, Math::max);
  }

  public SortedMap<String, Long> byName() {
    SortedMap<String, Long> named = new TreeMap<>();
    for (Counter counter : Counter.values()) {
      named.put(counter.name().toLowerCase(Locale.ROOT), values.getOrDefault(counter, 0L));
    }
    return named;
  }
}
