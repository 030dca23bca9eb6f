package org.muster.engine.duckdb.sql;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;

/** A join's conditions, and which of its sides each of them looks at. */
record JoinConditions(List<Expression> all, int leftWidth) {
  private static final Set<Call.Operator> EQUALITIES =
      EnumSet.of(Call.Operator.EQUAL, Call.Operator.IS_NOT_DISTINCT_FROM);

  static JoinConditions of(List<Expression> conditions, int leftWidth) {
    List<Expression> conjuncts = new ArrayList<>();
    conditions.forEach(condition -> flatten(condition, conjuncts));
    return new JoinConditions(conjuncts, leftWidth);
  }

  boolean onlyEquateSides() {
    return all.stream().allMatch(this::equatesSides);
  }

  boolean equatesSides(Expression condition) {
    return EQUALITIES.contains(condition.getCall().getOperator()) && spansSides(condition);
  }

  /** An IP_IN with the address on one side and the network on the other. */
  Optional<Expression> containment() {
    return all.stream().filter(this::isContainment).findFirst();
  }

  /**
   * For a condition {@code COALESCE(a, b)} of two containments, the conditions of two inner joins
   * that together have this one's pairs, and that can each be hashed. Otherwise none.
   */
  List<JoinConditions> alternatives() {
    for (Expression condition : all) {
      List<Expression> tests = condition.getCall().getArgumentsList();
      if (condition.getCall().getOperator() == Call.Operator.COALESCE
          && tests.size() == 2
          && tests.stream().allMatch(this::isContainment)) {
        Call.Builder isNull =
            Call.newBuilder().setOperator(Call.Operator.IS_NULL).addArguments(tests.getFirst());
        Expression undecided = condition.toBuilder().setCall(isNull).build();
        return List.of(
            replacing(condition, List.of(tests.getFirst())),
            replacing(condition, List.of(tests.getLast(), undecided)));
      }
    }
    return List.of();
  }

  private JoinConditions replacing(Expression condition, List<Expression> others) {
    List<Expression> changed = new ArrayList<>(all);
    changed.remove(condition);
    changed.addAll(others);
    return new JoinConditions(changed, leftWidth);
  }

  private boolean isContainment(Expression condition) {
    return condition.getCall().getOperator() == Call.Operator.IP_IN && spansSides(condition);
  }

  boolean isOnLeft(Expression expression) {
    SortedSet<Integer> columns = columnsOf(List.of(expression));
    return !columns.isEmpty() && columns.last() < leftWidth;
  }

  /** The columns of one side that any condition reads, numbered within that side. */
  List<Integer> columnsRead(boolean ofLeft) {
    SortedSet<Integer> columns = columnsOf(all);
    return ofLeft
        ? List.copyOf(columns.headSet(leftWidth))
        : columns.tailSet(leftWidth).stream().map(column -> column - leftWidth).toList();
  }

  private boolean isOnRight(Expression expression) {
    SortedSet<Integer> columns = columnsOf(List.of(expression));
    return !columns.isEmpty() && columns.first() >= leftWidth;
  }

  private boolean spansSides(Expression condition) {
    List<Expression> operands = condition.getCall().getArgumentsList();
    return operands.size() == 2
        && ((isOnLeft(operands.get(0)) && isOnRight(operands.get(1)))
            || (isOnRight(operands.get(0)) && isOnLeft(operands.get(1))));
  }

  private static SortedSet<Integer> columnsOf(List<Expression> expressions) {
    SortedSet<Integer> columns = new TreeSet<>();
    for (Expression expression : expressions) {
      if (expression.hasColumn()) {
        columns.add(expression.getColumn());
      }
      columns.addAll(columnsOf(expression.getCall().getArgumentsList()));
    }
    return columns;
  }

  private static void flatten(Expression condition, List<Expression> conjuncts) {
    if (condition.hasCall() && condition.getCall().getOperator() == Call.Operator.AND) {
      condition.getCall().getArgumentsList().forEach(each -> flatten(each, conjuncts));
    } else {
      conjuncts.add(condition);
    }
  }
}
