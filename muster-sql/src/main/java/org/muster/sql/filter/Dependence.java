package org.muster.sql.filter;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Set;

/**
 * How the rows of a relation depend on what the sites withhold. Columns are known by position.
 *
 * @param addresses columns that hold the address which a row is about
 * @param counts columns that are NULL, or at most the number of sites that have that address
 */
record Dependence(Kind kind, int width, Set<Integer> addresses, Set<Integer> counts) {
  enum Kind {
    /** The rows are the same whatever is withheld. */
    NONE,
    /** The rows are the same, and none is about an address that some site has withheld. */
    TESTED,
    /** Rows about withheld addresses may be missing, extra or wrong. The others are the same. */
    BY_ADDRESS,
    /** Any row may differ. */
    ANY
  }

  static Dependence none(int width) {
    return new Dependence(Kind.NONE, width, Set.of(), Set.of());
  }

  static Dependence any(int width) {
    return new Dependence(Kind.ANY, width, Set.of(), Set.of());
  }

  /** Rows that have lost their address can no longer be told apart by it. */
  static Dependence of(Kind kind, int width, Set<Integer> addresses, Set<Integer> counts) {
    if (kind == Kind.ANY || (kind == Kind.BY_ADDRESS && addresses.isEmpty())) {
      return any(width);
    }
    return kind == Kind.NONE || addresses.isEmpty()
        ? none(width)
        : new Dependence(kind, width, addresses, counts);
  }

  boolean isExact() {
    return kind == Kind.NONE || kind == Kind.TESTED;
  }

  Dependence as(Kind other) {
    return of(other, width, addresses, counts);
  }

  /** The same rows, as the right side of a join whose left side is this wide. */
  Dependence after(int columns) {
    return new Dependence(
        kind, columns + width, shifted(addresses, columns), shifted(counts, columns));
  }

  /** The same rows, with further columns. */
  Dependence widenedTo(int columns, Set<Integer> moreCounts) {
    return of(kind, columns, addresses, Sets.union(counts, moreCounts).immutableCopy());
  }

  private static Set<Integer> shifted(Set<Integer> columns, int by) {
    return columns.stream().map(column -> column + by).collect(ImmutableSet.toImmutableSet());
  }
}
