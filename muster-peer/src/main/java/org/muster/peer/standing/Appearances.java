package org.muster.peer.standing;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * When a standing question's answers had which keys. A past tick that is asked again reports only
 * what it did not have the first time.
 *
 * @param runs the least recently seen first
 */
record Appearances(List<Run> runs) {
  static final Appearances NONE = new Appearances(List.of());

  /** The hash of a key, and the times of the first and last of some ticks in a row that had it. */
  record Run(long key, long from, long to) {
    boolean adjoins(long asOf, long intervalMillis) {
      // A tick that is over one interval late is made up, so no two are further apart than this.
      return asOf >= from - 2 * intervalMillis && asOf <= to + 2 * intervalMillis;
    }
  }

  Set<Long> keysAround(long asOf, long intervalMillis) {
    return runs.stream()
        .filter(run -> run.adjoins(asOf, intervalMillis))
        .map(Run::key)
        .collect(toSet());
  }

  Appearances and(Set<Long> keys, long asOf, long intervalMillis) {
    Set<Long> fresh = new HashSet<>(keys);
    List<Run> all = new ArrayList<>();
    List<Run> seen = new ArrayList<>();
    for (Run run : runs) {
      if (run.adjoins(asOf, intervalMillis) && fresh.remove(run.key())) {
        seen.add(new Run(run.key(), Math.min(run.from(), asOf), Math.max(run.to(), asOf)));
      } else {
        all.add(run);
      }
    }
    all.addAll(seen);
    fresh.forEach(key -> all.add(new Run(key, asOf, asOf)));
    int forgotten = Math.max(0, all.size() - ReportedRows.MOST_ROWS);
    return new Appearances(List.copyOf(all.subList(forgotten, all.size())));
  }
}
