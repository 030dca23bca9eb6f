package org.muster.engine.memory;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Expression;
import org.muster.engine.memory.expressions.Expressions;

/** An operand of a join's condition that reads only one side, in terms of that side's columns. */
record JoinOperand(boolean isOnLeft, Expression expression) {
  /** The two operands of a condition, in its order. Empty unless each is of a different side. */
  static List<JoinOperand> pairOf(Expression condition, int leftWidth) {
    List<Expression> operands = condition.getCall().getArgumentsList();
    List<JoinOperand> pair =
        operands.stream().flatMap(each -> of(each, leftWidth).stream()).toList();
    return operands.size() == 2
            && pair.size() == 2
            && pair.getFirst().isOnLeft != pair.getLast().isOnLeft
        ? pair
        : List.of();
  }

  private static Optional<JoinOperand> of(Expression operand, int leftWidth) {
    List<Integer> columns = Expressions.columnsOf(operand);
    if (columns.isEmpty() || (columns.getFirst() < leftWidth && columns.getLast() >= leftWidth)) {
      return Optional.empty();
    }
    boolean isOnLeft = columns.getFirst() < leftWidth;
    int first = isOnLeft ? 0 : leftWidth;
    return Optional.of(
        new JoinOperand(
            isOnLeft,
            Expressions.substitute(operand, column -> Expressions.column(column - first))));
  }
}
