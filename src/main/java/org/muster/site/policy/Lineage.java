package org.muster.site.policy;

import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Type;

/**
 * The stored columns that one column of a plan was made from.
 *
 * @param plain the stored column that this one is, unchanged, if it is one
 * @param sources the {@link StoredColumn#bit}s of all that its value was made from
 * @param traits a set of the constants here
 */
record Lineage(@Nullable StoredColumn plain, long sources, int traits) {
  static final Lineage CONSTANT = new Lineage(null, 0, 0);

  /** The value is itself an address or a network, whatever type the plan claims for it. */
  static final int ADDRESS = 1;

  static Lineage of(StoredColumn column) {
    boolean address = column.kind() == Type.Kind.INET || column.kind() == Type.Kind.CIDR;
    return new Lineage(column, column.bit(), address ? ADDRESS : 0);
  }

  /** Of a value that is computed from this one and the other. */
  Lineage and(Lineage other) {
    return new Lineage(null, sources | other.sources, traits | other.traits);
  }

  Lineage without(int lostTraits) {
    return new Lineage(null, sources, traits & ~lostTraits);
  }

  boolean has(int anyOf) {
    return (traits & anyOf) != 0;
  }
}
