package org.muster.engine.memory.expressions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.muster.core.plan.Type.Kind.BIGINT;
import static org.muster.core.plan.Type.Kind.BOOLEAN;
import static org.muster.core.plan.Type.Kind.CIDR;
import static org.muster.core.plan.Type.Kind.DECIMAL;
import static org.muster.core.plan.Type.Kind.DOUBLE;
import static org.muster.core.plan.Type.Kind.HUGEINT;
import static org.muster.core.plan.Type.Kind.INET;
import static org.muster.core.plan.Type.Kind.INTEGER;
import static org.muster.core.plan.Type.Kind.TEXT;
import static org.muster.core.plan.Type.Kind.TIMESTAMP;

import com.google.common.hash.Hashing;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.engine.rows.DigitsFunction;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Numerics;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.SqlOrder;
import org.muster.engine.text.TextFunction;

/**
 * The kernels that make an object for each row: those of texts, and of numbers that are spelled
 * out. They are slow, so the {@link Interpreter} gives them as few rows as it can.
 */
final class RowKernels {
  private static final Set<Type.Kind> EXACT = EnumSet.of(BIGINT, HUGEINT, DECIMAL);
  private static final Set<Type.Kind> DIGITS = EnumSet.of(BIGINT, HUGEINT, DECIMAL, TEXT);

  /** Long texts are left to DuckDB, which has a budget for them. */
  private static final int MOST_CHARACTERS_IN_PAGE = 1 << 19;

  /** Longer whole numbers could overflow the carry of a sum. */
  private static final int MOST_BITS = 96;

  private interface OfRow extends Function<RowOperands, Object> {}

  private final Call call;
  private final Type type;
  private final Type.Kind kind;
  private final List<Type.Kind> kinds = new ArrayList<>();

  private RowKernels(Expression expression, List<Type> argumentTypes) {
    call = expression.getCall();
    type = expression.getType();
    kind = type.getKind();
    argumentTypes.forEach(each -> kinds.add(each.getKind() == INTEGER ? BIGINT : each.getKind()));
  }

  /** As {@link Kernels#find}. */
  static Optional<Supplier<Kernel>> find(Expression call, List<Type> argumentTypes) {
    return argumentTypes.isEmpty()
        ? Optional.empty()
        : new RowKernels(call, argumentTypes).find().map(each -> () -> rowByRow(each).strict());
  }

  @SuppressWarnings("deprecation") // SQL's md5 protects nothing.
  private Optional<OfRow> find() {
    return switch (call.getOperator()) {
      case LENGTH ->
          when(is(INTEGER, TEXT), in -> in.text(0).codePointCount(0, in.text(0).length()));
      case BYTE_LENGTH -> when(is(INTEGER, TEXT), in -> in.text(0).getBytes(UTF_8).length);
      case CODE_POINT ->
          when(is(INTEGER, TEXT), in -> in.text(0).codePoints().findFirst().orElse(0));
      case MD5 ->
          when(is(TEXT, TEXT), in -> Hashing.md5().hashString(in.text(0), UTF_8).toString());
      case CONCAT -> when(kind == TEXT && Set.of(TEXT).containsAll(kinds), RowOperands::joined);
      case HOST -> when(is(TEXT, INET) || is(TEXT, CIDR), in -> in.address().toString());
      case EQUAL -> comparison(order -> order == 0);
      case NOT_EQUAL -> comparison(order -> order != 0);
      case LESS -> comparison(order -> order < 0);
      case LESS_OR_EQUAL -> comparison(order -> order <= 0);
      case GREATER -> comparison(order -> order > 0);
      case GREATER_OR_EQUAL -> comparison(order -> order >= 0);
      case ADD -> arithmetic(BigDecimal::add);
      case SUBTRACT -> arithmetic(BigDecimal::subtract);
      case MULTIPLY -> arithmetic(BigDecimal::multiply);
      case NEGATE -> when(is(DECIMAL, DECIMAL), in -> spelled(in.exact(0).negate()));
      case ABS -> when(is(DECIMAL, DECIMAL), in -> spelled(in.exact(0).abs()));
      case CAST -> kinds.size() == 1 ? cast(kinds.getFirst()) : Optional.empty();
      case DOUBLE_DIGITS ->
          when(is(TEXT, DOUBLE), in -> Numerics.of(in.floating(0)).toPlainString());
      case FORMAT_TIME ->
          is(TEXT, TIMESTAMP, TEXT) && call.getArguments(1).getLiteral().hasText()
              ? Dates.formatter(call.getArguments(1).getLiteral().getText())
                  .map(formatter -> in -> Dates.format(formatter, in.number(0)))
              : Optional.empty();
      default -> sharedWithDuckDb();
    };
  }

  private Optional<OfRow> sharedWithDuckDb() {
    return TextFunction.of(call.getOperator())
        .filter(function -> function.result() == kind && function.parameters().equals(kinds))
        .<OfRow>map(function -> function::apply)
        .or(
            () ->
                DigitsFunction.of(call.getOperator())
                    .filter(function -> function.arguments() == kinds.size())
                    .filter(_ -> kind == TEXT && DIGITS.containsAll(kinds))
                    .map(
                        _ ->
                            new DigitsFormula(Expression.newBuilder().setCall(call).build())
                                ::apply));
  }

  private Optional<OfRow> cast(Type.Kind from) {
    return switch (kind) {
      case INTEGER, BIGINT, HUGEINT ->
          from == TEXT
              ? when(
                  true,
                  in ->
                      kind == HUGEINT
                          ? new BigInteger(in.digits())
                          : inRange(new BigInteger(in.digits())))
              : when(
                  from == DECIMAL,
                  in -> inRange(in.exact(0).setScale(0, RoundingMode.HALF_UP).toBigInteger()));
      case DECIMAL ->
          from == TEXT
              ? when(true, in -> spelled(Numerics.parse(in.digits())))
              : when(EXACT.contains(from), in -> spelled(in.exact(0)));
      case DOUBLE ->
          when(
              from == TEXT,
              DigitsFormula.within(Expression.newBuilder().setType(type).setCall(call).build())
                  .<OfRow>map(formula -> new DigitsFormula(formula)::asDouble)
                  .orElse(in -> Double.parseDouble(in.digits())));
      case TEXT ->
          from == INET || from == CIDR
              ? when(true, RowOperands::network)
              : when(EXACT.contains(from), in -> in.exact(0).toPlainString());
      default -> Optional.empty();
    };
  }

  private Optional<OfRow> comparison(IntPredicate holds) {
    return is(BOOLEAN, TEXT, TEXT)
        ? when(true, in -> holds.test(SqlOrder.compareTexts(in.text(0), in.text(1))))
        : when(
            kind == BOOLEAN && areTwoExact(), in -> holds.test(in.exact(0).compareTo(in.exact(1))));
  }

  private Optional<OfRow> arithmetic(BinaryOperator<BigDecimal> operator) {
    return when(
        kind == DECIMAL && areTwoExact() && kinds.contains(DECIMAL),
        in -> spelled(operator.apply(in.exact(0), in.exact(1))));
  }

  private boolean areTwoExact() {
    return kinds.size() == 2 && EXACT.containsAll(kinds);
  }

  private String spelled(BigDecimal number) {
    BigDecimal rounded = number.setScale(type.getScale(), RoundingMode.HALF_UP);
    Fallback.unless(
        Math.max(rounded.precision(), rounded.scale()) < Numerics.MAX_SCALE,
        Fallback.Reason.UNUSUAL_VALUE);
    return rounded.toPlainString();
  }

  private long inRange(BigInteger number) {
    return kind == INTEGER ? number.intValueExact() : number.longValueExact();
  }

  private boolean is(Type.Kind gives, Type.Kind... takes) {
    return kind == gives && kinds.equals(List.of(takes));
  }

  private static Optional<OfRow> when(boolean applies, OfRow function) {
    return applies ? Optional.of(function) : Optional.empty();
  }

  private static Kernel rowByRow(OfRow function) {
    RowOperands operands = new RowOperands();
    return (arguments, fields, size) -> {
      Vector result = fields.getFirst();
      long[] values = result.values();
      long characters = 0;
      for (int row = 0; row < size; row++) {
        operands.turnTo(arguments, row);
        if (operands.hasNull()) {
          values[row] = 0;
        } else {
          if (operands.repeat()) {
            values[row] = values[row - 1];
            result.setCarry(row, result.carry(row - 1));
          } else {
            values[row] = valueOf(function, operands, result, row);
          }
          characters += result.field() == Field.VARCHAR ? result.text(row).length() : 0;
        }
        Fallback.unless(characters <= MOST_CHARACTERS_IN_PAGE, Fallback.Reason.TOO_MUCH_TEXT);
      }
    };
  }

  private static long valueOf(OfRow function, RowOperands operands, Vector result, int row) {
    Interruption.check();
    try {
      return switch (function.apply(operands)) {
        case String text -> result.intern(text);
        case BigInteger whole when result.field() == Field.HUGEINT -> {
          Fallback.unless(whole.bitLength() <= MOST_BITS, Fallback.Reason.UNUSUAL_VALUE);
          result.setCarry(
              row, whole.shiftRight(Long.SIZE).longValue() + (whole.longValue() >>> 63));
          yield whole.longValue();
        }
        case Boolean truth -> truth ? 1 : 0;
        case Double floating -> {
          Fallback.unless(Double.isFinite(floating), Fallback.Reason.UNUSUAL_VALUE);
          yield Double.doubleToRawLongBits(floating);
        }
        case Object number -> ((Number) number).longValue();
      };
    } catch (QueryException
        | IllegalArgumentException
        | ArithmeticException
        | StackOverflowError perhapsForAnUnwantedRow) {
      throw new Fallback(Fallback.Reason.UNUSUAL_VALUE);
    }
  }
}
