package org.muster.peer.policy;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import org.jspecify.annotations.Nullable;

/**
 * The stored columns that one column of a plan was made from.
 *
 * @param plain the stored column that this one is, unchanged, if it is one
 * @param sources all that its value was made from
 */
record Lineage(@Nullable StoredColumn plain, ImmutableSet<StoredColumn> sources) {
  static final Lineage CONSTANT = new Lineage(null, ImmutableSet.of());

  static Lineage of(StoredColumn column) {
    return new Lineage(column, ImmutableSet.of(column));
  }

  /** Of a value that is computed from this one and the other. */
  Lineage and(Lineage other) {
    if (sources.isEmpty() || other.sources.isEmpty()) {
      return new Lineage(null, sources.isEmpty() ? other.sources : sources);
    }
    return new Lineage(
        null,
        sources.containsAll(other.sources)
            ? sources
            : Sets.union(sources, other.sources).immutableCopy());
  }
}
