package org.muster.sql.tree;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call.Operator;

/** LIMIT and OFFSET within each of many groups. */
public final class Ranking {
  private Ranking() {}

  public static Node keep(
      Node input, List<Variable> partition, List<Order> order, long offset, @Nullable Long limit) {
    WindowFunction rowNumber = WindowFunction.rowNumber(order);
    Variable rank = rowNumber.newColumn();
    List<Term> range = new ArrayList<>();
    if (offset > 0) {
      range.add(Terms.test(Operator.GREATER, rank, Constant.bigint(offset)));
    }
    if (limit != null) {
      range.add(Terms.test(Operator.LESS_OR_EQUAL, rank, Constant.bigint(offset + limit)));
    }
    return new Node.Window(input, partition, ImmutableMap.of(rank, rowNumber)).filter(range);
  }
}
