package org.muster.sql.bind;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.plan.Call.Operator;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.WindowFunction;

/** LIMIT and OFFSET within each of many groups. */
final class Ranking {
  private Ranking() {}

  static Node keep(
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
