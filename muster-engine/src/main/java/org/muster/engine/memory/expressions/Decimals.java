package org.muster.engine.memory.expressions;

import static org.muster.core.plan.Call.Operator.ABS;
import static org.muster.core.plan.Call.Operator.ADD;
import static org.muster.core.plan.Call.Operator.CASE;
import static org.muster.core.plan.Call.Operator.CAST;
import static org.muster.core.plan.Call.Operator.DIVIDE;
import static org.muster.core.plan.Call.Operator.GREATER;
import static org.muster.core.plan.Call.Operator.LESS;
import static org.muster.core.plan.Call.Operator.MODULO;
import static org.muster.core.plan.Call.Operator.MULTIPLY;
import static org.muster.core.plan.Call.Operator.ROUND;
import static org.muster.core.plan.Call.Operator.SUBTRACT;
import static org.muster.core.plan.Type.Kind.DECIMAL;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;

/**
 * Rewrites arithmetic on decimals as that of whole numbers, in units of the last digit. Rows hold a
 * decimal as its text, which is then read or spelled only where an expression begins or ends.
 */
public final class Decimals {
  /** With more digits after the point, everyday values would not fit in 64 bits. */
  private static final int MOST_SCALE = 9;

  private static final int MOST_DIGITS = 18;

  private static final Type WHOLE =
      Type.newBuilder().setKind(Type.Kind.HUGEINT).setNullable(true).build();
  private static final Type FLOATING = WHOLE.toBuilder().setKind(Type.Kind.DOUBLE).build();

  /** A whole number times a constant. Constants are kept apart, since they often cancel. */
  private record Multiple(Expression whole, BigDecimal unit) {}

  private final List<Type> columns;
  private final Map<Expression, Expression> rewritten = new HashMap<>();
  private final Map<Expression, Optional<Multiple>> multiples = new HashMap<>();

  Decimals(List<Type> columns) {
    this.columns = columns;
  }

  /** Whether both are decimals with the same scale. */
  public static boolean areAlike(Type one, Type other) {
    return one.getKind() == DECIMAL
        && other.getKind() == DECIMAL
        && one.getScale() == other.getScale();
  }

  /** Whether it is a decimal whose everyday values fit in 64 bits as units. */
  public static boolean hasShortScale(Type type) {
    return type.getKind() == DECIMAL && type.getScale() <= MOST_SCALE;
  }

  /** A decimal of the given type, in units of its last digit. */
  public static Expression toUnits(Expression decimal, Type type) {
    Expression power = constant(BigDecimal.TEN.pow(type.getScale()));
    return call(WHOLE, CAST, call(type, MULTIPLY, decimal, power));
  }

  /** The reverse of {@link #toUnits}. */
  public static Expression ofUnits(Expression units, Type type) {
    Literal.Builder unit = Literal.newBuilder().setDigits(unit(type.getScale()).toPlainString());
    return call(
        type, MULTIPLY, units, Expression.newBuilder().setType(type).setLiteral(unit).build());
  }

  /** Present if the decimal is what {@link #ofUnits} made of a call. */
  static Optional<Expression> unitsOf(Expression decimal) {
    Type type = decimal.getType();
    return decimal.getCall().getArgumentsList().stream()
        .findFirst()
        .filter(units -> type.getKind() == DECIMAL && units.getType().getKind() == WHOLE.getKind())
        .filter(units -> decimal.equals(ofUnits(units, type)));
  }

  /** An expression with the same values. */
  Expression rewrite(Expression expression) {
    if (!expression.hasCall() || !hasDecimals(expression)) {
      return expression;
    }
    Expression known = rewritten.get(expression);
    if (known == null) {
      known =
          inWholeNumbers(expression)
              .orElseGet(() -> withArguments(expression, expression.getType(), this::rewrite));
      rewritten.put(expression, known);
    }
    return known;
  }

  private boolean hasDecimals(Expression expression) {
    for (int i = 0, count = Expressions.argumentCount(expression); i < count; i++) {
      if (hasDecimals(expression.getCall().getArguments(i))) {
        return true;
      }
    }
    return isDecimal(expression);
  }

  private Optional<Expression> inWholeNumbers(Expression expression) {
    Type type = expression.getType();
    List<Expression> arguments = expression.getCall().getArgumentsList();
    if (type.getKind() == DECIMAL) {
      return computed(expression)
          .map(number -> ofUnits(units(number, type.getScale(), ROUND), type));
    }
    if (!arguments.stream().allMatch(this::isShort)
        || arguments.stream().noneMatch(this::isDecimal)) {
      return Optional.empty();
    }
    if (Kernels.WHOLE.contains(type.getKind())) {
      return computed(expression).map(number -> cast(units(number, 0, ROUND), type));
    }
    int scale = greatestScale(arguments);
    return switch (expression.getCall().getOperator()) {
      case EQUAL,
          NOT_EQUAL,
          LESS,
          LESS_OR_EQUAL,
          GREATER,
          GREATER_OR_EQUAL,
          IS_NOT_DISTINCT_FROM,
          IS_NULL,
          IN ->
          Optional.of(withArguments(expression, type, each -> units(each, scale)));
      case CAST ->
          type.getKind() == Type.Kind.DOUBLE
              ? Optional.of(toDouble(units(arguments.getFirst(), scale), scale))
              : Optional.empty();
      default -> Optional.empty();
    };
  }

  /** Present if the call can be computed without spelling a number out. */
  private Optional<Multiple> computed(Expression expression) {
    Optional<Multiple> known = multiples.get(expression);
    if (known == null) {
      known = compute(expression);
      multiples.put(expression, known);
    }
    return known;
  }

  private Optional<Multiple> compute(Expression expression) {
    Interruption.check();
    Call.Operator operator = expression.getCall().getOperator();
    List<Expression> numbers =
        expression.getCall().getArgumentsList().stream()
            .filter(each -> operator != CASE || typeOf(each).getKind() != Type.Kind.BOOLEAN)
            .toList();
    if (numbers.isEmpty() || !isShort(expression) || !numbers.stream().allMatch(this::isShort)) {
      return Optional.empty();
    }
    int scale = greatestScale(numbers);
    return Optional.ofNullable(
        switch (operator) {
          case CAST -> multiple(numbers.getFirst());
          case MULTIPLY -> product(multiple(numbers.getFirst()), multiple(numbers.getLast()));
          case ADD, SUBTRACT, MODULO, NEGATE, ABS, CASE, COALESCE ->
              new Multiple(
                  withArguments(
                      expression,
                      WHOLE,
                      each -> isShort(each) ? units(each, scale) : rewrite(each)),
                  unit(scale));
          case ROUND, TRUNC, FLOOR, CEIL ->
              new Multiple(units(multiple(numbers.getFirst()), 0, operator), BigDecimal.ONE);
          default -> null;
        });
  }

  private Multiple multiple(Expression number) {
    Type type = typeOf(number);
    Literal literal = number.getLiteral();
    if (number.hasLiteral() && Constants.isPlain(literal, type)) {
      return switch (literal.getValueCase()) {
        case DIGITS -> new Multiple(constant(BigDecimal.ONE), new BigDecimal(literal.getDigits()));
        case INTEGER ->
            new Multiple(constant(BigDecimal.ONE), BigDecimal.valueOf(literal.getInteger()));
        default -> new Multiple(number.toBuilder().setType(WHOLE).build(), BigDecimal.ONE);
      };
    }
    if (type.getKind() != DECIMAL) {
      return new Multiple(cast(rewrite(number), WHOLE), BigDecimal.ONE);
    }
    int scale = type.getScale();
    return computed(number)
        .map(
            exact ->
                exact.unit.scale() <= scale
                    ? exact
                    : new Multiple(units(exact, scale, ROUND), unit(scale)))
        .orElseGet(() -> new Multiple(toUnits(rewrite(number), type), unit(scale)));
  }

  private static Multiple product(Multiple one, Multiple other) {
    return new Multiple(times(one.whole, other.whole), one.unit.multiply(other.unit));
  }

  private Expression units(Expression number, int scale) {
    return units(multiple(number), scale, ROUND);
  }

  /** The operator says what becomes of the digits beyond the scale. */
  private static Expression units(Multiple number, int scale, Call.Operator rounding) {
    BigDecimal factor = number.unit.movePointRight(scale).stripTrailingZeros();
    int excess = Math.max(0, factor.scale());
    Expression finer = times(number.whole, constant(factor.movePointRight(excess)));
    if (excess == 0) {
      return finer;
    }
    Expression divisor = constant(BigDecimal.TEN.pow(excess));
    Expression quotient = call(WHOLE, DIVIDE, finer, divisor);
    Expression rest = call(WHOLE, MODULO, finer, divisor);
    Expression zero = constant(BigDecimal.ZERO);
    return switch (rounding) {
      case TRUNC -> quotient;
      case FLOOR ->
          call(
              WHOLE,
              SUBTRACT,
              quotient,
              call(WHOLE, CAST, Expressions.condition(LESS, rest, zero)));
      case CEIL ->
          call(WHOLE, ADD, quotient, call(WHOLE, CAST, Expressions.condition(GREATER, rest, zero)));
      default ->
          call(WHOLE, ADD, quotient, call(WHOLE, DIVIDE, call(WHOLE, ADD, rest, rest), divisor));
    };
  }

  /**
   * As in DuckDB, which converts the whole part by itself if a double cannot hold all the digits.
   */
  private static Expression toDouble(Expression units, int scale) {
    BigDecimal power = BigDecimal.TEN.pow(scale);
    Expression divisor =
        Expressions.literal(
            Type.Kind.DOUBLE, Literal.newBuilder().setFloating(power.doubleValue()));
    UnaryOperator<Expression> fraction =
        whole -> call(FLOATING, DIVIDE, call(FLOATING, CAST, whole), divisor);
    return call(
        FLOATING,
        CASE,
        Expressions.condition(
            GREATER, call(WHOLE, ABS, units), constant(BigDecimal.valueOf(1L << 53))),
        call(
            FLOATING,
            ADD,
            call(FLOATING, CAST, call(WHOLE, DIVIDE, units, constant(power))),
            fraction.apply(call(WHOLE, MODULO, units, constant(power)))),
        fraction.apply(units));
  }

  private boolean isDecimal(Expression expression) {
    return typeOf(expression).getKind() == DECIMAL;
  }

  private boolean isShort(Expression number) {
    Type type = typeOf(number);
    return number.getLiteral().getDigits().length() <= MOST_DIGITS
        && (Kernels.WHOLE.contains(type.getKind()) || hasShortScale(type));
  }

  private int greatestScale(List<Expression> numbers) {
    return numbers.stream()
        .filter(this::isDecimal)
        .mapToInt(each -> typeOf(each).getScale())
        .max()
        .orElse(0);
  }

  private Type typeOf(Expression expression) {
    return Expressions.typeOf(expression, columns);
  }

  private Expression cast(Expression whole, Type type) {
    return typeOf(whole).getKind() == type.getKind() ? whole : call(type, CAST, whole);
  }

  private static Expression times(Expression one, Expression other) {
    if (one.getLiteral().getDigits().equals("1")) {
      return other;
    }
    return other.getLiteral().getDigits().equals("1") ? one : call(WHOLE, MULTIPLY, one, other);
  }

  private static BigDecimal unit(int scale) {
    return BigDecimal.ONE.movePointLeft(scale);
  }

  private static Expression constant(BigDecimal whole) {
    return Expressions.literal(
        Type.Kind.HUGEINT, Literal.newBuilder().setDigits(whole.toPlainString()));
  }

  private static Expression withArguments(
      Expression expression, Type type, UnaryOperator<Expression> change) {
    Call call = expression.getCall();
    return Expressions.call(
        type, call.getOperator(), call.getArgumentsList().stream().map(change).toList());
  }

  private static Expression call(Type type, Call.Operator operator, Expression... arguments) {
    return Expressions.call(type, operator, List.of(arguments));
  }
}
