package org.muster.peer.policy;

import java.util.List;

/**
 * An upper bound on a relation: how many rows it has, and what each of their values can carry.
 *
 * @param rows infinite unless the plan itself limits them. What the schema says about a column's
 *     values is no limit, because another member's contribution need not keep to it
 */
record RowBound(double rows, List<Weight> columns) {
  static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** The same rows, each of which can occur this many times. */
  RowBound repeated(double times) {
    return new RowBound(
        rows * times, columns.stream().map(weight -> weight.repeated(times)).toList());
  }

  /** The same rows, or NULLs in their place. */
  RowBound orNull() {
    return new RowBound(rows, columns.stream().map(Weight::orNull).toList());
  }

  boolean hasValueOfAnyLength() {
    return columns.stream().anyMatch(Weight::hasAnyLength);
  }

  /** Whether the plan has built a value of any length, which it can have filled as it likes. */
  boolean hasBuiltText() {
    return columns.stream()
        .anyMatch(each -> each.hasAnyLength() && each.detail() != Weight.Detail.TEXT);
  }

  /** The same rows, with this weight for each value of any length. */
  RowBound withTextsAs(Weight text) {
    return new RowBound(
        rows, columns.stream().map(each -> each.hasAnyLength() ? text : each).toList());
  }

  Weight column(int position) throws Declined {
    Declined.unlessWellFormed(position >= 0 && position < columns.size());
    return columns.get(position);
  }
}
