package org.muster.peer.standing;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.muster.peer.standing.ReportedRows.Group;
import org.muster.peer.standing.ReportedRows.Values;

/**
 * What the latest present tick owed to records that are dated after its time.
 *
 * <p>A present tick reads whole snapshots, while a made-up one reads no record after its own time.
 * Such a row would seem to have gone in the made-up ticks, and be new again after them. So before
 * the first of those, the present tick is repeated with the bound, and the two are compared.
 *
 * @param uncheckedAsOfMillis the time of that tick until it has been repeated, and then 0
 * @param rows the keys that it lacks with the bound, and that no made-up tick has had yet
 * @param values those keys, and the keys that have other values with the bound
 */
record ReadAhead(long uncheckedAsOfMillis, Set<Long> rows, Set<Long> values) {
  static final ReadAhead NONE = new ReadAhead(0, Set.of(), Set.of());

  static ReadAhead unchecked(long asOfMillis) {
    return new ReadAhead(asOfMillis, Set.of(), Set.of());
  }

  static ReadAhead of(Map<Long, Values> reported, Map<Long, Group> bounded) {
    Map<Long, Values> differing =
        Maps.filterEntries(
            reported,
            row -> {
              Group group = bounded.get(row.getKey());
              return group == null || group.values().digest() != row.getValue().digest();
            });
    return new ReadAhead(
        0,
        Set.copyOf(Sets.difference(reported.keySet(), bounded.keySet())),
        Set.copyOf(differing.keySet()));
  }

  /** Whether the bound can explain what a made-up tick has for a key, which is null if nothing. */
  boolean explains(long key, @Nullable Group found, Values reported) {
    return found == null
        ? rows.contains(key)
        : values.contains(key) && !found.values().hasClearlyOutgrown(reported);
  }

  /** Once a made-up tick has had a key, a later one can show that it has gone. */
  ReadAhead after(Map<Long, Group> madeUp) {
    return new ReadAhead(
        uncheckedAsOfMillis, Set.copyOf(Sets.difference(rows, madeUp.keySet())), values);
  }
}
