package org.muster.sql.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Equality;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * Some row of a key is earlier than mine just if its earliest is. So a join that only tests, with
 * equalities and one inequality, needs one row for each key. Without this a hot key costs its rows
 * squared, and every one of them is sent.
 */
final class CompareWithExtremes implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Join join) || !join.kind().onlyTests()) {
      return node;
    }
    Map<Variable, Term> keys = new LinkedHashMap<>();
    Map<Variable, Aggregation> extremes = new LinkedHashMap<>();
    List<Term> conditions = new ArrayList<>();
    for (Term condition : join.conditions()) {
      if (!(condition instanceof Apply test) || test.arguments().size() != 2) {
        return node;
      }
      int side = Equality.spans(join, test.argument(0), test.argument(1)) ? 1 : 0;
      Term searched = test.argument(side);
      if (!Equality.spans(join, test.argument(1 - side), searched) || !Terms.cannotFail(searched)) {
        return node;
      }
      Variable column = Variable.holding(searched);
      boolean less = test.is(Operator.LESS) || test.is(Operator.LESS_OR_EQUAL);
      boolean greater = test.is(Operator.GREATER) || test.is(Operator.GREATER_OR_EQUAL);
      if (test.is(Operator.EQUAL) || test.is(Operator.IS_NOT_DISTINCT_FROM)) {
        column = Terms.assign(keys, searched);
      } else if ((less || greater) && isMeasured(searched.type())) {
        Aggregation.Kind kind = less == (side == 0) ? Aggregation.Kind.MIN : Aggregation.Kind.MAX;
        extremes.put(column, Aggregation.of(kind, searched.type(), searched));
      } else {
        return node;
      }
      List<Term> arguments = new ArrayList<>(test.arguments());
      arguments.set(side, column);
      conditions.add(Apply.of(test.operator(), test.type(), arguments));
    }
    if (extremes.size() != 1) {
      return node;
    }
    Node reduced = new Node.Aggregate(join.right(), keys, extremes, Node.Aggregate.Step.GROUPED);
    return join.with(join.left(), reduced, conditions);
  }

  private static boolean isMeasured(SqlType type) {
    return type.isNumber() || type.equals(SqlType.TIMESTAMP);
  }
}
