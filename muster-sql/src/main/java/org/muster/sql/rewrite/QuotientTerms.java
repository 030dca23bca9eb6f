package org.muster.sql.rewrite;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call.Operator;
import org.muster.core.query.Problem;
import org.muster.core.query.RaisedError;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.typing.Arithmetic;
import org.muster.sql.typing.Digits;

/**
 * Rewrites the terms of one node so that no result hangs on a quotient's 15 digits.
 *
 * <p>A comparison or a rounding is made in doubles if it is clear, and otherwise with all the
 * digits that PostgreSQL has.
 *
 * @param digitColumns for each column of quotients that is long, the column of their digits
 * @param factors for columns of quotients, their {@link #factors}
 * @param powers the columns for which {@link #hasPower} is true
 */
record QuotientTerms(
    Map<Variable, Variable> digitColumns, Map<Variable, Integer> factors, Set<Variable> powers) {
  /** Doubles may be wrong by this fraction of the values that they were computed from. */
  private static final double ERROR_OF_DOUBLES = 1e-11;

  private static final Constant ZERO = Constant.floating(0);

  /** Arithmetic on two numbers, of which neither is a double. */
  private record Operation(Operator operator, Term left, Term right) {
    static Optional<Operation> of(Term term) {
      if (!term.is(Operator.SIGNIFICANT_DIGITS)
          || !(((Apply) term).argument(0) instanceof Apply call)) {
        return Optional.empty();
      }
      List<Term> operands =
          call.arguments().stream()
              .flatMap(operand -> operand.argumentsOf(Operator.CAST).stream())
              .toList();
      return switch (call.operator()) {
        case ADD, SUBTRACT, MULTIPLY, DIVIDE ->
            operands.size() == 2
                ? Optional.of(
                    new Operation(call.operator(), operands.getFirst(), operands.getLast()))
                : Optional.empty();
        default -> Optional.empty();
      };
    }

    boolean adds() {
      return operator == Operator.ADD || operator == Operator.SUBTRACT;
    }

    Term inDoubles(Term first, Term second) {
      return Terms.compute(
          operator, Terms.cast(first, SqlType.DOUBLE), Terms.cast(second, SqlType.DOUBLE));
    }
  }

  QuotientTerms() {
    this(new HashMap<>(), new HashMap<>(), new HashSet<>());
  }

  void addAll(QuotientTerms others) {
    digitColumns.putAll(others.digitColumns);
    factors.putAll(others.factors);
    powers.addAll(others.powers);
  }

  /** The same term, in which each quotient's double is right in nearly all of its 15 digits. */
  Term refine(Term term) {
    return term.replace(
        part ->
            part instanceof Apply call && !call.arguments().isEmpty() ? refineCall(call) : null);
  }

  /** Whether the term is a quotient with more digits than its double holds. */
  boolean isLong(Term term) {
    if (!term.type().equals(SqlType.QUOTIENT)) {
      return false;
    }
    if (Operation.of(term).isPresent()) {
      return !movesThePoint(term) || isLong(operands(term).getFirst());
    }
    return term instanceof Variable
        ? digitColumns.containsKey(term)
        : source(term).filter(number -> !number.type().equals(SqlType.INTEGER)).isPresent()
            || operands(term).stream().anyMatch(this::isLong);
  }

  /** Whether the quotient is made from a power, which can be tiny, with hundreds of decimals. */
  boolean hasPower(Term number) {
    Optional<Apply> function = function(number);
    return powers.contains(number)
        || function
            .filter(call -> call.is(Operator.EXP_DIGITS) || call.is(Operator.POWER_DIGITS))
            .isPresent()
        || function.map(Apply::arguments).orElseGet(() -> operands(number)).stream()
            .anyMatch(this::hasPower);
  }

  /** How many quotients are multiplied in the number, each of which adds its decimals. */
  int factors(Term number) {
    IntStream ofOperands =
        function(number).map(Apply::arguments).orElseGet(() -> operands(number)).stream()
            .filter(this::isLong)
            .mapToInt(this::factors);
    return Math.max(
        factors.getOrDefault(number, 1),
        Operation.of(number).filter(step -> step.operator == Operator.MULTIPLY).isPresent()
            ? ofOperands.sum()
            : ofOperands.max().orElse(0));
  }

  /** The digits of the root, power or logarithm that the quotient is, if it is one. */
  static Optional<Apply> function(Term quotient) {
    return source(quotient).filter(Digits::isFunction).map(Apply.class::cast);
  }

  /** The number with all its digits, as a term of type DIGITS. */
  Term digits(Term number) {
    return Digits.written(exactly(number));
  }

  /** The size of the values that the number was computed from, to which its error is related. */
  private Term magnitude(Term number) {
    if (number.is(Operator.NEGATE) || number.is(Operator.ABS)) {
      return magnitude(((Apply) number).argument(0));
    }
    if (!adds(number)) {
      return abs(plain(number));
    }
    Operation step = Operation.of(number).orElseThrow();
    Term left = magnitude(step.left);
    if (step.operator != Operator.DIVIDE) {
      return Terms.compute(
          step.adds() ? Operator.ADD : Operator.MULTIPLY, left, magnitude(step.right));
    }
    Term size = abs(plain(step.right));
    Term share = Arithmetic.divide(left, size);
    if (!adds(step.right)) {
      return share;
    }
    // NULL may be divided by zero, as it is in the average of no values.
    Term divisor = Terms.onlyIf(Terms.test(Operator.NOT_EQUAL, size, ZERO), size);
    return Arithmetic.multiply(share, Arithmetic.divide(magnitude(step.right), divisor));
  }

  /** A text that sorts as the quotient does. Trailing zeros come last. */
  Term sortable(Term quotient) {
    return Terms.failIf(
        Terms.test(Operator.GREATER, abs(plain(quotient)), Constant.floating(1e39)),
        RaisedError.text(
            Problem.TOO_LONG_TO_SORT,
            "a numeric of over 39 digits cannot be sorted; cast it to double precision"),
        Digits.sortable(exactly(quotient)));
  }

  private @Nullable Term refineCall(Apply call) {
    Term first = call.argument(0);
    return switch (call.operator()) {
      case SIGNIFICANT_DIGITS ->
          adds(call) ? unlessTiny(call, Digits.asQuotient(digits(call))) : inRange(call);
      case CAST -> refineCast(first, call.type());
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, IS_NOT_DISTINCT_FROM ->
          isLong(first) || isLong(call.argument(1)) ? refineComparison(call) : null;
      case IN -> isLong(first) ? call.mapArguments(each -> Digits.canonical(exactly(each))) : null;
      case ROUND, FLOOR, CEIL, TRUNC -> isLong(first) ? refineRounding(call) : null;
      default -> Digits.isFunction(call) ? call.mapArguments(this::exactly) : null;
    };
  }

  private @Nullable Term refineCast(Term number, SqlType type) {
    if (number instanceof Apply call && Digits.isFunction(call)) {
      return FunctionsInDoubles.of(
          call.operator(),
          call.arguments().stream().map(this::accurate).toList(),
          Terms.cast(refine(call), type));
    }
    return isLong(number) ? Terms.cast(exactly(number), type) : null;
  }

  private Term refineComparison(Apply comparison) {
    Term left = comparison.argument(0);
    Term right = comparison.argument(1);
    Term difference = Arithmetic.subtract(left, right);
    // An equality of columns stays one, so that it can still be joined on.
    if ((comparison.is(Operator.EQUAL) || comparison.is(Operator.IS_NOT_DISTINCT_FROM))
        && comparison.arguments().stream().noneMatch(side -> side.variables().isEmpty())) {
      return comparison.mapArguments(side -> Digits.canonical(exactly(side)));
    }
    Term exact = Terms.cast(exactly(difference), SqlType.DOUBLE);
    Term close = isSmall(plain(difference), magnitude(difference));
    return Terms.choose(
        close,
        Terms.test(comparison.operator(), exact, ZERO),
        comparison.mapArguments(this::inRange));
  }

  private Term refineRounding(Apply rounding) {
    Term value = rounding.argument(0);
    Term exact = Terms.cast(round(rounding.operator(), digits(value)), rounding.type());
    // The boundaries of ROUND lie halfway between those of the others.
    Term shift = Constant.numeric(new BigDecimal(rounding.is(Operator.ROUND) ? "0.5" : "0"));
    Term place = Arithmetic.add(plain(value), shift);
    return Terms.choose(
        isSmall(Arithmetic.subtract(place, Terms.compute(Operator.ROUND, place)), magnitude(value)),
        exact,
        rounding.mapArguments(this::inRange));
  }

  private static Term round(Operator operator, Term digits) {
    Term whole = truncated(digits);
    Term fraction =
        Terms.cast(Digits.sum(digits, Terms.compute(Operator.NEGATE, whole)), SqlType.DOUBLE);
    return switch (operator) {
      case FLOOR -> Arithmetic.subtract(whole, oneIf(Operator.LESS, fraction));
      case CEIL -> Arithmetic.add(whole, oneIf(Operator.GREATER, fraction));
      case ROUND ->
          Arithmetic.subtract(truncated(Digits.product(digits, Constant.integer(2))), whole);
      default -> whole;
    };
  }

  /** The decimals are cut from the text, since DuckDB's cast fails on too many of them. */
  private static Term truncated(Term digits) {
    return Terms.cast(Digits.wholePart(digits), SqlType.WHOLE);
  }

  private static Term oneIf(Operator comparison, Term number) {
    return Terms.cast(Terms.test(comparison, number, ZERO), SqlType.INTEGER);
  }

  /** The number as PostgreSQL computes it, in an exact type or as DIGITS. */
  private Term exactly(Term number) {
    if (!number.type().equals(SqlType.QUOTIENT)) {
      return withDecimalsOfQuotients(number);
    }
    if (number instanceof Constant constant) {
      return constant.isNull()
          ? Constant.nullOf(SqlType.DIGITS)
          : Digits.of(constant.asDecimal().stripTrailingZeros());
    }
    if (number instanceof Apply call && !operands(call).isEmpty()) {
      return Operation.of(call).map(this::exactly).orElseGet(() -> digitsOfCall(call));
    }
    return source(number)
        .map(this::exactly)
        .or(() -> Optional.ofNullable(digitColumns.get(number)))
        .orElseGet(() -> Apply.of(Operator.DOUBLE_DIGITS, SqlType.DIGITS, refine(number)));
  }

  /** A division by a constant is exact, but PostgreSQL gives it more decimals, which carry on. */
  private Term withDecimalsOfQuotients(Term exact) {
    if (!dividesByConstant(exact)) {
      return refine(exact);
    }
    if (!(exact instanceof Apply call)) {
      return requireNonNull(digitColumns.get(exact));
    }
    return Digits.constantDivisor(call)
        .<Term>map(
            divisor ->
                Apply.of(
                    Operator.QUOTIENT_DIGITS, SqlType.DIGITS, exactly(call.argument(0)), divisor))
        .orElseGet(
            () ->
                call.is(Operator.CAST)
                    ? exactly(call.argument(0))
                    : exactly(new Operation(call.operator(), call.argument(0), call.argument(1))));
  }

  boolean dividesByConstant(Term exact) {
    if (!exact.type().scaleVaries()) {
      return false;
    }
    if (!(exact instanceof Apply call)) {
      return digitColumns.containsKey(exact);
    }
    return switch (call.operator()) {
      case ADD, SUBTRACT, MULTIPLY, CAST ->
          Digits.constantDivisor(call).isPresent()
              || call.arguments().stream().anyMatch(this::dividesByConstant);
      default -> false;
    };
  }

  private Term exactly(Operation operation) {
    Term left = exactly(operation.left);
    Term right = exactly(operation.right);
    return switch (operation.operator) {
      case ADD -> Digits.sum(left, right);
      case SUBTRACT -> Digits.sum(left, negated(right));
      case MULTIPLY -> Digits.product(left, right);
      default -> Apply.of(Operator.QUOTIENT_DIGITS, SqlType.DIGITS, left, right);
    };
  }

  private Term digitsOfCall(Apply call) {
    return switch (call.operator()) {
      case NEGATE -> negated(exactly(call.argument(0)));
      case ABS -> Terms.compute(Operator.TRIM_LEFT, digits(call.argument(0)), Constant.text("-"));
      default ->
          Apply.of(
              call.operator(),
              SqlType.DIGITS,
              call.arguments().stream()
                  .map(part -> part.type().equals(SqlType.BOOLEAN) ? refine(part) : digits(part))
                  .toList());
    };
  }

  /** The arithmetic in doubles, with each step rounded to 15 digits. */
  private Term asWritten(Term number) {
    return Operation.of(number)
        .map(
            step ->
                Arithmetic.quotient(step.inDoubles(asWritten(step.left), asWritten(step.right))))
        .orElseGet(
            () ->
                number instanceof Apply call && call.is(Operator.SIGNIFICANT_DIGITS)
                    ? call.mapArguments(this::refine)
                    : refine(number));
  }

  /** The same without the rounding, which is costly. */
  private Term plain(Term number) {
    return Operation.of(number)
        .map(step -> step.inDoubles(plain(step.left), plain(step.right)))
        .orElseGet(
            () ->
                source(number)
                    .map(exact -> refine(Terms.cast(exact, SqlType.DOUBLE)))
                    .orElseGet(() -> Terms.cast(refine(number), SqlType.DOUBLE)));
  }

  /** The same, and right in nearly all its digits even where a difference has cancelled most. */
  private Term accurate(Term number) {
    return adds(number) ? Terms.cast(exactly(number), SqlType.DOUBLE) : plain(number);
  }

  /** The exact number, or the digits, that a quotient was converted from. */
  private static Optional<Term> source(Term quotient) {
    Term inner =
        quotient.is(Operator.SIGNIFICANT_DIGITS) ? ((Apply) quotient).argument(0) : quotient;
    return inner.argumentsOf(Operator.CAST).stream()
        .filter(number -> number.type().isExact() || number.type().equals(SqlType.DIGITS))
        .filter(_ -> quotient.type().equals(SqlType.QUOTIENT))
        .findFirst();
  }

  /** The numbers that a quotient's digits can be computed from. */
  private static List<Term> operands(Term quotient) {
    if (!(quotient instanceof Apply call)) {
      return List.of();
    }
    return switch (call.operator()) {
      case NEGATE, ABS, CASE, COALESCE ->
          call.arguments().stream().filter(part -> part.type().isNumber()).toList();
      default -> Operation.of(call).map(step -> List.of(step.left, step.right)).orElse(List.of());
    };
  }

  /** Whether the arithmetic has a sum or a difference, in which the known digits may cancel. */
  private static boolean adds(Term number) {
    return Operation.of(number)
        .filter(step -> step.adds() || adds(step.left) || adds(step.right))
        .isPresent();
  }

  /** Whether it is a quotient times a power of ten, as in round(x, 2). That adds no digits. */
  private static boolean movesThePoint(Term number) {
    return Operation.of(number)
        .filter(
            step ->
                step.operator == Operator.MULTIPLY
                    && step.left.type().equals(SqlType.QUOTIENT)
                    && Folding.fold(step.right) instanceof Constant factor
                    && !factor.isNull()
                    && factor
                        .asDecimal()
                        .stripTrailingZeros()
                        .unscaledValue()
                        .equals(BigInteger.ONE))
        .isPresent();
  }

  private Term inRange(Term number) {
    return unlessTiny(number, asWritten(number));
  }

  /** A product of quotients can be too near zero for a double. One of exact numbers cannot. */
  private Term unlessTiny(Term number, Term value) {
    if (!multipliesQuotients(number)) {
      return value;
    }
    Term notZero =
        Terms.test(
            Operator.NOT_EQUAL,
            Digits.canonical(exactly(number)),
            Digits.canonical(Constant.integer(0)));
    Term lost = Terms.and(notZero, Digits.isTiny(Terms.cast(exactly(number), SqlType.DOUBLE)));
    return Terms.failIf(
        Terms.onlyIf(Digits.isTiny(plain(number)), lost),
        RaisedError.text(Problem.OUT_OF_RANGE, Digits.UNDERFLOW),
        value);
  }

  private static boolean multipliesQuotients(Term number) {
    return Operation.of(number)
        .filter(
            step ->
                (!step.adds()
                        && step.left.type().equals(SqlType.QUOTIENT)
                        && step.right.type().equals(SqlType.QUOTIENT))
                    || multipliesQuotients(step.left)
                    || multipliesQuotients(step.right))
        .isPresent();
  }

  private static Term isSmall(Term value, Term magnitude) {
    return Terms.test(
        Operator.LESS,
        abs(value),
        Terms.compute(Operator.MULTIPLY, magnitude, Constant.floating(ERROR_OF_DOUBLES)));
  }

  private static Term abs(Term number) {
    return Terms.compute(Operator.ABS, number);
  }

  private static Term negated(Term number) {
    return Digits.product(number, Constant.integer(-1));
  }
}
