package org.muster.sql.functions;

import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.plan.Call.Operator;
import org.muster.core.query.Problem;
import org.muster.core.query.RaisedError;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.typing.Arithmetic;
import org.muster.sql.typing.Comparisons;
import org.muster.sql.typing.Conversions;
import org.muster.sql.typing.Digits;
import org.muster.sql.typing.ExplicitCasts;

/** Arithmetic, bits and rounding. */
final class NumberFunctions {
  private NumberFunctions() {}

  static void addTo(Functions functions) {
    functions.add("+", 1, 2, call -> call.size() == 1 ? call.number(0) : add(call));
    functions.add("-", 1, 2, call -> call.size() == 1 ? negate(call) : subtract(call));
    functions.add("*", 2, call -> Arithmetic.multiply(call.get(0), call.get(1)));
    functions.add("/", 2, call -> Arithmetic.divide(call.get(0), call.get(1)));
    functions.add("% mod", 2, call -> Arithmetic.modulo(call.get(0), call.get(1)));
    functions.add("div", 2, NumberFunctions::wholeQuotient);
    functions.add(
        "&",
        2,
        call ->
            AddressArithmetic.appliesTo(call)
                ? AddressArithmetic.bitwise(Operator.ADDRESS_AND, call)
                : bitwise(Operator.BIT_AND, call));
    functions.add(
        "|",
        2,
        call ->
            AddressArithmetic.appliesTo(call)
                ? AddressArithmetic.bitwise(Operator.ADDRESS_OR, call)
                : bitwise(Operator.BIT_OR, call));
    functions.add(
        "#",
        2,
        call ->
            Arithmetic.subtract(bitwise(Operator.BIT_OR, call), bitwise(Operator.BIT_AND, call)));
    functions.add("abs @", 1, call -> Terms.compute(Operator.ABS, call.number(0)));
    functions.add("sign", 1, call -> sign(integerAsDouble(call.number(0))));
    functions.add("ceil ceiling", 1, call -> rounding(Operator.CEIL, call));
    functions.add("floor", 1, call -> rounding(Operator.FLOOR, call));
    functions.add("round", 1, 2, call -> rounding(Operator.ROUND, call));
    functions.add("trunc", 1, 2, call -> rounding(Operator.TRUNC, call));
    functions.add(
        "sqrt",
        1,
        call ->
            isNumeric(call) ? numeric(Operator.SQRT_DIGITS, call) : real(Operator.SQRT, call, 0));
    functions.add("cbrt", 1, call -> real(Operator.CBRT, call, 0));
    functions.add("exp", 1, NumberFunctions::exponential);
    functions.add(
        "ln",
        1,
        call -> isNumeric(call) ? numeric(Operator.LN_DIGITS, call) : real(Operator.LN, call, 0));
    functions.add("log log10", 1, 2, NumberFunctions::logarithm);
    functions.add("power pow ^", 2, NumberFunctions::power);
    functions.add("pi", 0, _ -> Constant.floating(Math.PI));
    functions.add("width_bucket", 4, NumberFunctions::widthBucket);
    functions.add("pg_size_pretty", 1, NumberFormats::asSize);
  }

  static Term shift(Operator operator, Arguments call) {
    return Terms.compute(operator, whole(call, 0), call.integer(1));
  }

  static Term complement(Arguments call) {
    return AddressArithmetic.appliesTo(call)
        ? AddressArithmetic.complement(call)
        : Arithmetic.subtract(Constant.integer(-1), whole(call, 0));
  }

  private static Term add(Arguments call) {
    return AddressArithmetic.appliesTo(call)
        ? AddressArithmetic.add(call)
        : Arithmetic.add(call.get(0), call.get(1));
  }

  private static Term subtract(Arguments call) {
    return AddressArithmetic.appliesTo(call)
        ? AddressArithmetic.subtract(call)
        : Arithmetic.subtract(call.get(0), call.get(1));
  }

  private static Term negate(Arguments call) {
    return Terms.compute(
        Operator.NEGATE, call.get(0).type().isInterval() ? call.get(0) : call.number(0));
  }

  private static Term bitwise(Operator operator, Arguments call) {
    List<Term> pair = Conversions.unify(List.of(whole(call, 0), whole(call, 1)));
    return Apply.of(operator, pair.getFirst().type(), pair);
  }

  private static Term whole(Arguments call, int index) {
    Term term = Conversions.read(call.get(index), SqlType.INTEGER);
    return term.type().isInteger() ? term : call.as(index, SqlType.BIGINT);
  }

  private static Term sign(Term number) {
    Term positive =
        Terms.cast(
            Comparisons.compare(Operator.GREATER, number, Constant.integer(0)), SqlType.INTEGER);
    Term negative =
        Terms.cast(
            Comparisons.compare(Operator.LESS, number, Constant.integer(0)), SqlType.INTEGER);
    return Terms.cast(
        Arithmetic.subtract(positive, negative),
        number.type().equals(SqlType.DOUBLE) ? SqlType.DOUBLE : SqlType.WHOLE);
  }

  private static Term rounding(Operator operator, Arguments call) {
    Term number = call.size() == 1 ? integerAsDouble(call.number(0)) : call.number(0);
    if (!number.type().equals(SqlType.DOUBLE)) {
      return Arithmetic.toDigits(
          operator,
          number,
          call.size() == 1 ? 0 : (int) call.constant(1, SqlType.INTEGER, "0").asLong());
    }
    if (call.size() == 2) {
      throw new Rejection(
          call.function()
              + " with digits takes a numeric; write "
              + call.function()
              + "(x::numeric, n)");
    }
    return Terms.compute(operator == Operator.ROUND ? Operator.ROUND_TO_EVEN : operator, number);
  }

  /** Given an integer, PostgreSQL prefers a function's double form to its numeric one. */
  private static Term integerAsDouble(Term number) {
    return number.type().isInteger() ? Conversions.cast(number, SqlType.DOUBLE) : number;
  }

  private static Term real(Operator operator, Arguments call, int index) {
    return Terms.compute(operator, call.as(index, SqlType.DOUBLE));
  }

  /** Whether PostgreSQL picks the function's numeric form rather than its double one. */
  private static boolean isNumeric(Arguments call) {
    List<SqlType> types =
        call.terms().stream()
            .map(Term::type)
            .filter(type -> !type.equals(SqlType.UNKNOWN))
            .toList();
    return !types.contains(SqlType.DOUBLE) && !types.stream().allMatch(SqlType::isInteger);
  }

  private static Term numeric(Operator function, Arguments call) {
    return Digits.function(
        function,
        IntStream.range(0, call.size()).mapToObj(index -> asNumeric(call, index)).toList());
  }

  private static Term asNumeric(Arguments call, int index) {
    return ExplicitCasts.toNumeric(
        call.get(index).type().equals(SqlType.UNKNOWN) ? call.get(index) : call.number(index));
  }

  private static Term exponential(Arguments call) {
    if (isNumeric(call)) {
      return numeric(Operator.EXP_DIGITS, call);
    }
    Term result = real(Operator.EXP, call, 0);
    return Terms.failIf(
        Terms.test(Operator.EQUAL, result, Constant.floating(0)),
        RaisedError.text(Problem.OUT_OF_RANGE, Digits.UNDERFLOW),
        result);
  }

  private static Term logarithm(Arguments call) {
    if (call.size() == 2) {
      return numeric(Operator.LOG_DIGITS, call);
    }
    return isNumeric(call)
        ? Digits.function(Operator.LOG_DIGITS, List.of(Constant.integer(10), call.number(0)))
        : real(Operator.LOG10, call, 0);
  }

  private static Term power(Arguments call) {
    return isNumeric(call)
        ? numeric(Operator.POWER_DIGITS, call)
        : Terms.compute(Operator.POWER, call.as(0, SqlType.DOUBLE), call.as(1, SqlType.DOUBLE));
  }

  private static Term widthBucket(Arguments call) {
    Constant low = call.constant(1, SqlType.DOUBLE, "-1e308");
    Constant high = call.constant(2, SqlType.DOUBLE, "1e308");
    Constant count = call.constant(3, SqlType.INTEGER, "1");
    if (low.asDecimal().compareTo(high.asDecimal()) >= 0 || count.asLong() <= 0) {
      throw new Rejection(
          "width_bucket needs a low bound below the high one, and at least one bucket");
    }
    // As in PostgreSQL, a numeric keeps the work in decimal, where 0.3 is a third of 0.9.
    List<Term> numbers = Conversions.unify(List.of(call.number(0), call.number(1), call.number(2)));
    return bucket(
        integerAsDouble(numbers.get(0)),
        integerAsDouble(numbers.get(1)),
        integerAsDouble(numbers.get(2)),
        count);
  }

  private static Term bucket(Term value, Term low, Term high, Constant count) {
    Term place =
        Arithmetic.divide(
            Arithmetic.multiply(count, Arithmetic.subtract(value, low)),
            Arithmetic.subtract(high, low));
    return Apply.of(
        Operator.CASE,
        SqlType.INTEGER,
        Terms.test(Operator.LESS, value, low),
        Constant.integer(0),
        Terms.test(Operator.GREATER_OR_EQUAL, value, high),
        Arithmetic.add(count, Constant.integer(1)),
        // PostgreSQL adds first, which rounds a double that is just below a boundary up to it.
        place.type().equals(SqlType.DOUBLE)
            ? Apply.of(Operator.FLOOR, SqlType.INTEGER, Arithmetic.add(place, Constant.integer(1)))
            : Arithmetic.add(
                Apply.of(Operator.FLOOR, SqlType.INTEGER, place), Constant.integer(1)));
  }

  private static Term wholeQuotient(Arguments call) {
    if (asNumeric(call, 0).type().scale() > 0 || asNumeric(call, 1).type().scale() > 0) {
      throw new Rejection("div takes whole numbers; use trunc(a / b)");
    }
    return Terms.compute(Operator.DIVIDE, call.as(0, SqlType.WHOLE), call.as(1, SqlType.WHOLE));
  }
}
