package org.muster.engine.memory;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Estimates;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.rows.Numerics;

/**
 * A sort that wants a few of an aggregate's groups, by something that rises with one count or sum.
 *
 * @param score over the aggregate's result. It is a double that is within {@link Estimates#ERROR}
 *     of the sort's first key
 * @param total the one column that the score reads
 * @param wanted how many groups are within the sort's limit
 */
public record Ranking(Expression score, int total, boolean nullsLead, int wanted) {
  /** Above this, a quotient has too few digits to be sure to rise with its dividend. */
  private static final long GREATEST_DIVIDEND = 1L << 44;

  private static final Type DOUBLE =
      Type.newBuilder().setKind(Type.Kind.DOUBLE).setNullable(true).build();
  private static final Set<Type.Kind> NUMBERS =
      EnumSet.of(
          Type.Kind.INTEGER,
          Type.Kind.BIGINT,
          Type.Kind.HUGEINT,
          Type.Kind.DECIMAL,
          Type.Kind.DOUBLE);

  /** The sort's input is a projection of the aggregate's result. */
  public static Optional<Ranking> of(Sort sort, Pipeline input) {
    if (!InMemoryEngine.hasSmallLimit(sort, input.types()) || !sort.getKeys(0).getDescending()) {
      return Optional.empty();
    }
    List<Type> columns = input.source().types();
    Expression key = input.outputs().get(sort.getKeys(0).getColumn());
    Expression score = Estimates.ofSortKey(key, columns).orElseGet(() -> asDouble(key));
    return risesWith(score)
        .filter(_ -> Interpreter.supports(score, columns))
        .map(
            total ->
                new Ranking(
                    score,
                    total,
                    sort.getKeys(0).getNullsFirst(),
                    (int) Math.max(1, sort.getOffset() + sort.getLimit())));
  }

  /** The groups that rank before any whose total is at most a bound. */
  Optional<Pipeline> above(long bound, Pipeline groups) {
    Type type = groups.types().get(total);
    boolean isPlain = score.equals(asDouble(Expressions.column(total)));
    Expression limit = Expressions.literal(type.getKind(), Literal.newBuilder().setInteger(bound));
    Expression reached = Expressions.substitute(score, _ -> limit);
    Expression margin =
        Expressions.call(
            DOUBLE,
            Call.Operator.MULTIPLY,
            List.of(
                reached,
                Expressions.literal(
                    Type.Kind.DOUBLE, Literal.newBuilder().setFloating(1 + 3 * Estimates.ERROR))));
    Expression test =
        isPlain
            ? Expressions.condition(Call.Operator.GREATER, Expressions.column(total), limit)
            : Expressions.condition(Call.Operator.GREATER, score, margin);
    return isPlain || (bound >= 0 && bound <= GREATEST_DIVIDEND)
        ? groups.filterIfSupported(List.of(test))
        : Optional.empty();
  }

  private static Expression asDouble(Expression number) {
    return Expressions.call(DOUBLE, Call.Operator.CAST, List.of(number));
  }

  /**
   * The one column that a number is computed from, if it never falls as that grows, has the same
   * sign or none, and is NULL only where that is.
   */
  private static Optional<Integer> risesWith(Expression number) {
    if (!number.hasCall()) {
      return Optional.of(number.getColumn()).filter(_ -> number.hasColumn());
    }
    List<Expression> operands = number.getCall().getArgumentsList();
    Call.Operator operator = number.getCall().getOperator();
    boolean isNumber =
        NUMBERS.contains(number.getType().getKind())
            || operator == Call.Operator.QUOTIENT_DIGITS
            || operator == Call.Operator.PRODUCT_DIGITS;
    if (!isNumber || operands.isEmpty()) {
      return Optional.empty();
    }
    boolean byPositive = operands.size() == 2 && isPositive(operands.getLast());
    return switch (operator) {
      case CAST, ROUND, ROUND_TO_EVEN, TRUNC, FLOOR, CEIL, SIGNIFICANT_DIGITS ->
          operands.size() == 1 ? risesWith(operands.getFirst()) : Optional.empty();
      case DIVIDE, QUOTIENT_DIGITS ->
          byPositive ? risesWith(operands.getFirst()) : Optional.empty();
      case MULTIPLY, PRODUCT_DIGITS -> {
        if (byPositive) {
          yield risesWith(operands.getFirst());
        }
        yield operands.size() == 2 && isPositive(operands.getFirst())
            ? risesWith(operands.getLast())
            : Optional.empty();
      }
      // Such a condition is never true.
      case CASE ->
          operands.size() == 3
                  && operands.getFirst().getCall().getOperator() == Call.Operator.FAIL_IF
                  && Expressions.columnsOf(number).size() == 1
              ? risesWith(operands.getLast())
              : Optional.empty();
      default -> Optional.empty();
    };
  }

  private static boolean isPositive(Expression constant) {
    if (constant.getCall().getOperator() == Call.Operator.CAST) {
      return constant.getType().getKind() == Type.Kind.DOUBLE
          && isPositive(constant.getCall().getArguments(0));
    }
    Literal literal = constant.getLiteral();
    String digits = literal.hasDigits() ? literal.getDigits() : literal.getText();
    return literal.getInteger() > 0
        || literal.getFloating() > 0
        || (Numerics.isPlain(digits) && Numerics.parse(digits).signum() > 0);
  }
}
