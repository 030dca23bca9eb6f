package org.muster.peer.policy;

import org.jspecify.annotations.Nullable;

/**
 * The stored columns that one column of a plan was made from.
 *
 * @param plain the stored column that this one is, unchanged, if it is one
 * @param sources the {@link StoredColumn#bit}s of all that its value was made from
 */
record Lineage(@Nullable StoredColumn plain, long sources) {
  static final Lineage CONSTANT = new Lineage(null, 0);

  static Lineage of(StoredColumn column) {
    return new Lineage(column, column.bit());
  }

  /** Of a value that is computed from this one and the other. */
  Lineage and(Lineage other) {
    return new Lineage(null, sources | other.sources);
  }
}
