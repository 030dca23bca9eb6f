package org.muster.engine.memory.expressions;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.rows.DigitsFunction;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Numerics;

/**
 * Nested {@link DigitsFunction}s as one kernel. Spelling out what each gives the next, and reading
 * it again, would cost more than the arithmetic does.
 */
final class DigitsFormula {
  /** Even with its leading zeroes, such a number is short enough for {@link Numerics#parse}. */
  private static final int MOST_DIGITS = 900;

  private final List<Expression> operands = new ArrayList<>();
  private final Function<RowOperands, BigDecimal> value;

  DigitsFormula(Expression call) {
    value = of(call);
  }

  /** What must be evaluated for each page. */
  List<Expression> operands() {
    return operands;
  }

  String apply(RowOperands row) {
    return value.apply(row).toPlainString();
  }

  /** The formula, if the expression is one or turns one into a double. */
  static Optional<Expression> within(Expression expression) {
    Call call = expression.getCall();
    boolean isCast =
        call.getOperator() == Call.Operator.CAST
            && call.getArgumentsCount() == 1
            && expression.getType().getKind() == Type.Kind.DOUBLE;
    return Optional.of(isCast ? call.getArguments(0) : expression)
        .filter(inner -> DigitsFunction.of(inner.getCall().getOperator()).isPresent());
  }

  Double asDouble(RowOperands row) {
    return value.apply(row).doubleValue();
  }

  private Function<RowOperands, BigDecimal> of(Expression number) {
    Call call = number.getCall();
    Optional<DigitsFunction> function = DigitsFunction.of(call.getOperator());
    if (function.isPresent()) {
      List<Function<RowOperands, BigDecimal>> arguments =
          call.getArgumentsList().stream().map(this::of).toList();
      return row -> {
        BigDecimal result = function.get().apply(position -> arguments.get(position).apply(row));
        Fallback.unless(
            Math.max(result.precision(), result.scale()) <= MOST_DIGITS,
            Fallback.Reason.UNUSUAL_VALUE);
        return result;
      };
    }
    if (number.getLiteral().hasText() && Numerics.isPlain(number.getLiteral().getText())) {
      BigDecimal constant = Numerics.parse(number.getLiteral().getText());
      return _ -> constant;
    }
    int position = operands.size();
    Optional<Expression> units = Decimals.unitsOf(number);
    operands.add(units.orElse(number));
    int scale = units.isPresent() ? number.getType().getScale() : 0;
    return row -> row.exact(position).scaleByPowerOfTen(-scale);
  }
}
