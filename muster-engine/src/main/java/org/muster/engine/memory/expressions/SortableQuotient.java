package org.muster.engine.memory.expressions;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.Calculations;
import org.muster.engine.kernels.LongDivision;
import org.muster.engine.kernels.Truths;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.Vector;

/**
 * A plan adds up and compares exact quotients as texts: it adds an offset that gives each the same
 * whole digits, and cuts that text into pieces. This computes the text or its pieces by {@link
 * LongDivision}, where spelling them out one after another takes some microseconds for each row.
 */
final class SortableQuotient {
  private static final int WHOLE_DIGITS = Estimates.OFFSET.length();
  private static final int PIECE_DIGITS = 27;
  private static final Pattern POWER_OF_TEN = Pattern.compile("1(0{0,9}+)\\.?((?<=\\.)0+|)");

  /** For a text, which is the most that a piece takes. */
  private static final int BYTES_PER_VALUE = 200;

  enum Form {
    TEXT,
    LENGTH,
    WHOLE,
    DECIMALS
  }

  /**
   * What an expression takes of such a text.
   *
   * @param skipped how many decimals come before those that it takes
   */
  record Piece(Operand dividend, Operand divisor, Form form, int skipped) {
    List<Operand> operands() {
      return List.of(dividend, divisor);
    }
  }

  /** A number, as a whole number of some unit. */
  record Operand(Expression units, LongDivision.Unit unit) {
    Operand(Expression units, int scale) {
      this(units, new LongDivision.Unit(scale, -1));
    }
  }

  private final Scalar dividends;
  private final Scalar divisors;
  private final Piece first;
  private final LongSupplier pageNumber;
  private final LongDivision division = new LongDivision();
  private final boolean[] nulls = new boolean[Page.MOST_ROWS];
  private long dividedPage = -1;
  private boolean isDivided;
  private boolean hasNulls;
  private final HeapPeak room;
  private int pieces;

  /** It serves all the pieces that have this one's operands, and divides once for each page. */
  SortableQuotient(
      Piece first, Function<Expression, Scalar> compiler, LongSupplier pageNumber, Heap heap) {
    room = new HeapPeak(heap);
    this.first = first;
    this.pageNumber = pageNumber;
    dividends = compiler.apply(first.dividend.units);
    divisors = compiler.apply(first.divisor.units);
  }

  /** The expression's decimals must have been {@linkplain Decimals#rewrite rewritten}. */
  static Optional<Piece> pieceOf(Expression expression, List<Type> columns) {
    return switch (expression.getCall().getOperator()) {
      case SUM_DIGITS -> of(expression, Form.TEXT, 0, columns);
      case BYTE_LENGTH -> of(argument(expression, 0), Form.LENGTH, 0, columns);
      case CAST ->
          expression.getType().getKind() == Type.Kind.HUGEINT
              ? numberOf(argument(expression, 0), columns)
              : Optional.empty();
      default -> Optional.empty();
    };
  }

  private static Optional<Piece> numberOf(Expression digits, List<Type> columns) {
    Expression cut = argument(digits, 0);
    if (is(digits, Call.Operator.SUM_DIGITS, 2)
        && textAt(digits, 1).equals("-" + Estimates.OFFSET)
        && is(cut, Call.Operator.SPLIT_PART, 3)
        && textAt(cut, 1).equals(".")
        && integerAt(cut, 2) == 1) {
      return of(argument(cut, 0), Form.WHOLE, 0, columns);
    }
    long skipped = integerAt(cut, 1) - WHOLE_DIGITS - 2;
    return is(digits, Call.Operator.PAD_RIGHT, 3)
            && integerAt(digits, 1) == PIECE_DIGITS
            && textAt(digits, 2).equals("0")
            && is(cut, Call.Operator.SUBSTRING, 2)
            && (skipped == 0 || skipped == PIECE_DIGITS)
        ? of(argument(cut, 0), Form.DECIMALS, (int) skipped, columns)
        : Optional.empty();
  }

  private static Optional<Piece> of(Expression text, Form form, int skipped, List<Type> columns) {
    Expression quotient = argument(text, 0);
    if (!is(text, Call.Operator.SUM_DIGITS, 2)
        || !textAt(text, 1).equals(Estimates.OFFSET)
        || !is(quotient, Call.Operator.QUOTIENT_DIGITS, 2)) {
      return Optional.empty();
    }
    return operandOf(argument(quotient, 0), columns)
        .flatMap(
            dividend ->
                operandOf(argument(quotient, 1), columns)
                    .map(divisor -> new Piece(dividend, divisor, form, skipped)));
  }

  private static Optional<Operand> operandOf(Expression number, List<Type> columns) {
    Type type = Expressions.typeOf(number, columns);
    if (Kernels.WHOLE.contains(type.getKind())) {
      return Optional.of(new Operand(number, 0));
    }
    if (is(number, Call.Operator.QUOTIENT_DIGITS, 2)) {
      Expression whole = argument(number, 0);
      return Optional.of(whole)
          .filter(_ -> Kernels.WHOLE.contains(Expressions.typeOf(whole, columns).getKind()))
          .flatMap(_ -> unitOfPower(argument(number, 1)))
          .map(unit -> new Operand(whole, unit));
    }
    if (!Decimals.hasShortScale(type)) {
      return Optional.empty();
    }
    return Decimals.unitsOf(number)
        .or(
            () ->
                Optional.of(number)
                    .filter(Expression::hasLiteral)
                    .map(
                        constant ->
                            new Decimals(columns).rewrite(Decimals.toUnits(constant, type))))
        .map(units -> new Operand(units, type.getScale()));
  }

  /** Present if the divisor is a constant power of ten. */
  private static Optional<LongDivision.Unit> unitOfPower(Expression divisor) {
    Literal constant = divisor.getLiteral();
    Matcher power =
        POWER_OF_TEN.matcher(constant.hasText() ? constant.getText() : constant.getDigits());
    if (!power.matches()) {
      return Optional.empty();
    }
    int decimals = constant.hasText() ? power.group(2).length() : divisor.getType().getScale();
    return Optional.of(new LongDivision.Unit(power.group(1).length(), decimals));
  }

  private static boolean is(Expression call, Call.Operator operator, int arguments) {
    return call.getCall().getOperator() == operator && Expressions.argumentCount(call) == arguments;
  }

  private static Expression argument(Expression call, int place) {
    return place < Expressions.argumentCount(call)
        ? call.getCall().getArguments(place)
        : Expression.getDefaultInstance();
  }

  private static String textAt(Expression call, int place) {
    return argument(call, place).getLiteral().getText();
  }

  private static long integerAt(Expression call, int place) {
    return argument(call, place).getLiteral().getInteger();
  }

  /** A page with a number that is too long, or a divisor of zero, is left to the other scalar. */
  Scalar scalarOf(Piece piece, Type type, Supplier<Scalar> otherwise) {
    Vector result = new Vector(Field.of(type).getFirst());
    pieces++;
    return page -> {
      room.reach((long) BYTES_PER_VALUE * pieces * page.size());
      if (!divide(page)) {
        return otherwise.get().evaluate(page);
      }
      result.clear();
      result.grow(page.size());
      fill(piece, result);
      if (hasNulls) {
        Calculations.addNulls(nulls, result.values(), result.allNulls(), page.size());
      }
      return List.of(result);
    };
  }

  private boolean divide(Page page) {
    if (dividedPage != pageNumber.getAsLong()) {
      Vector dividend = dividends.evaluate(page).getFirst();
      Vector divisor = divisors.evaluate(page).getFirst();
      ValueCopies.fill(nulls, 0, page.size(), false);
      hasNulls = false;
      for (Vector operand : List.of(dividend, divisor)) {
        boolean[] own = operand.nulls();
        if (own != null) {
          hasNulls = true;
          Truths.addMarks(own, nulls, page.size());
        }
      }
      isDivided =
          dividend.carries() == null
              && divisor.carries() == null
              && division.divide(
                  dividend.values(),
                  first.dividend.unit,
                  divisor.values(),
                  first.divisor.unit,
                  nulls,
                  page.size());
      dividedPage = pageNumber.getAsLong();
    }
    return isDivided;
  }

  /** The row of a NULL has the quotient zero, and so no carry. */
  private void fill(Piece piece, Vector result) {
    long[] values = result.values();
    int size = result.size();
    switch (piece.form) {
      case TEXT -> {
        for (int row = 0; row < size; row++) {
          values[row] = result.intern(division.text(row, WHOLE_DIGITS));
        }
      }
      case LENGTH -> division.copyLengths(WHOLE_DIGITS, values, size);
      case WHOLE -> division.copyWholes(values, size);
      case DECIMALS -> {
        long[] carries = new long[size];
        division.copyDecimals(piece.skipped, values, carries, size);
        for (int row = 0; row < size; row++) {
          result.setCarry(row, carries[row]);
        }
      }
    }
  }
}
