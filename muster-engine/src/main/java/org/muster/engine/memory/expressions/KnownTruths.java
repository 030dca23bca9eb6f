package org.muster.engine.memory.expressions;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;

/**
 * Folds the comparisons of constant texts in a condition, and the logic above them. A plan that
 * spares a flooded site tests each site's name, and what it asks of that one then costs the others
 * nothing.
 */
public final class KnownTruths {
  private static final Expression FALSE =
      Expressions.literal(Type.Kind.BOOLEAN, Literal.newBuilder().setBoolean(false));

  private KnownTruths() {}

  /** Whether the condition is a constant with this truth. */
  public static boolean is(boolean truth, Expression condition) {
    return condition.getLiteral().hasBoolean() && condition.getLiteral().getBoolean() == truth;
  }

  /** A false conjunct leaves the others in place, since they say which times a scan is of. */
  static Expression foldConjuncts(Expression expression) {
    List<Expression> conjuncts = Expressions.conjuncts(expression);
    return conjuncts.size() == 1
        ? fold(expression)
        : Expressions.call(
            expression.getType(), Call.Operator.AND, Lists.transform(conjuncts, KnownTruths::fold));
  }

  private static Expression fold(Expression expression) {
    List<Expression> operands = expression.getCall().getArgumentsList();
    Call.Operator operator = expression.getCall().getOperator();
    return switch (operator) {
      case EQUAL, NOT_EQUAL ->
          operands.size() == 2 && isText(operands.getFirst()) && isText(operands.getLast())
              ? constant(
                  operands.getFirst().getLiteral().equals(operands.getLast().getLiteral())
                      == (operator == Call.Operator.EQUAL))
              : expression;
      case AND, OR -> operands.isEmpty() ? expression : joined(expression, operator);
      default -> expression;
    };
  }

  private static Expression joined(Expression expression, Call.Operator operator) {
    boolean deciding = operator == Call.Operator.OR;
    List<Expression> open = new ArrayList<>();
    for (Expression operand : expression.getCall().getArgumentsList()) {
      Expression folded = fold(operand);
      if (is(deciding, folded)) {
        return folded;
      }
      if (!is(!deciding, folded)) {
        open.add(folded);
      }
    }
    return switch (open.size()) {
      case 0 -> constant(!deciding);
      case 1 -> open.getFirst();
      default -> Expressions.call(expression.getType(), operator, open);
    };
  }

  private static boolean isText(Expression expression) {
    return expression.getLiteral().hasText();
  }

  private static Expression constant(boolean truth) {
    return truth ? Expressions.truth() : FALSE;
  }
}
