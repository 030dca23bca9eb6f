package org.muster.sql.tree;

import java.util.List;
import java.util.function.UnaryOperator;

/** One key of a sort. */
public record Order(Term term, boolean descending, boolean nullsFirst) {
  public static Order ascending(Term term) {
    return new Order(term, false, false);
  }

  public static List<Order> map(List<Order> order, UnaryOperator<Term> change) {
    return order.stream()
        .map(key -> new Order(change.apply(key.term), key.descending, key.nullsFirst))
        .toList();
  }
}
