package org.muster.sql.typing;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.TreeMemory;

/**
 * Quotients, variances, roots and logarithms of numerics. They are bound as doubles, which are
 * fast. Where their last digits matter they are written out instead, with the digits that
 * PostgreSQL gives.
 */
public final class Digits {
  public static final int SORTABLE_WHOLE_DIGITS = 40;
  public static final String UNDERFLOW = "value out of range: underflow";

  /** A sum of this size keeps 17 digits when 10^11 summands are each cut off at 54 decimals. */
  public static final double LEAST_CUT_SUM = 1e-26;

  /** With this added, all numbers that are not too large are positive and of one length. */
  private static final BigDecimal OFFSET =
      BigDecimal.valueOf(5).movePointRight(SORTABLE_WHOLE_DIGITS - 1);

  /** These bound a reciprocal, so that products of quotients have room in 38 digits. */
  private static final MathContext RECIPROCAL_DIGITS = new MathContext(3, RoundingMode.UNNECESSARY);

  private static final int MOST_DECIMALS = 12;

  private Digits() {}

  /**
   * Dividing by a constant such as 8, 1000 or 1e6 is an exact multiplication. Otherwise constants
   * are left unfolded, so that {@link #inFull} can find the exact operands.
   */
  static Term quotient(Term dividend, Term divisor) {
    Optional<BigDecimal> reciprocal =
        positive(divisor)
            .flatMap(Digits::reciprocalOf)
            .filter(factor -> dividend.type().scale() + factor.scale() <= MOST_DECIMALS);
    if (reciprocal.isPresent()) {
      SqlType type = SqlType.numeric(reciprocal.get().scale()).withVaryingScale();
      return Arithmetic.multiply(dividend, new Constant(type, reciprocal.get()));
    }
    return Arithmetic.quotient(
        Terms.compute(
            Operator.DIVIDE,
            Terms.cast(dividend, SqlType.DOUBLE),
            Terms.cast(divisor, SqlType.DOUBLE)));
  }

  /** The divisor, if this is a multiplication that stands for a division by a constant. */
  public static Optional<Constant> constantDivisor(Term product) {
    return product.argumentsOf(Operator.MULTIPLY).stream()
        .skip(1)
        .filter(factor -> factor instanceof Constant && factor.type().scaleVaries())
        .findFirst()
        .flatMap(Digits::positive)
        .flatMap(factor -> exactly(() -> BigDecimal.ONE.divide(factor)))
        .map(Digits::of);
  }

  private static Optional<BigDecimal> positive(Term term) {
    return term.variables().isEmpty()
            && Folding.fold(term) instanceof Constant constant
            && !constant.isNull()
        ? Optional.of(constant.asDecimal()).filter(number -> number.signum() > 0)
        : Optional.empty();
  }

  /** It has at least one decimal, so that the product is not taken for a whole number. */
  private static Optional<BigDecimal> reciprocalOf(BigDecimal divisor) {
    return exactly(() -> BigDecimal.ONE.divide(divisor, RECIPROCAL_DIGITS))
        .filter(factor -> factor.scale() > 0);
  }

  private static Optional<BigDecimal> exactly(Supplier<BigDecimal> division) {
    try {
      return Optional.of(division.get());
    } catch (ArithmeticException endless) {
      return Optional.empty();
    }
  }

  public static Term asQuotient(Term digits) {
    return Arithmetic.quotient(Terms.cast(digits, SqlType.DOUBLE));
  }

  /** A double as a numeric. The COALESCE hides any division in it, which was not an exact one. */
  public static Term ofDouble(Term value) {
    return Arithmetic.quotient(Terms.compute(Operator.COALESCE, value));
  }

  /** A root, a power or a logarithm of numerics. The planner later writes out its arguments. */
  public static Term function(Operator operator, List<Term> arguments) {
    return asQuotient(Apply.of(operator, SqlType.DIGITS, arguments));
  }

  /** Whether the term is the digits within a {@link #function}. */
  public static boolean isFunction(Term digits) {
    return digits instanceof Apply call
        && switch (call.operator()) {
          case SQRT_DIGITS,
              LN_DIGITS,
              LOG_DIGITS,
              EXP_DIGITS,
              POWER_DIGITS,
              ROOT_OF_VARIANCE_DIGITS ->
              true;
          default -> false;
        };
  }

  /** The term with all its digits, if it came from one of the above. */
  public static Optional<Term> inFull(Term term) {
    if (!term.is(Operator.SIGNIFICANT_DIGITS)) {
      return Optional.empty();
    }
    Term inexact = inexact(term);
    if (uncast(inexact).type().equals(SqlType.DIGITS)) {
      return Optional.of(uncast(inexact));
    }
    List<Term> operands =
        inexact.argumentsOf(Operator.DIVIDE).stream().map(Digits::uncast).toList();
    return operands.size() == 2 && operands.stream().allMatch(operand -> operand.type().isExact())
        ? Optional.of(Apply.of(Operator.QUOTIENT_DIGITS, SqlType.DIGITS, operands))
        : Optional.empty();
  }

  public static Constant of(BigDecimal number) {
    TreeMemory.addCharacters(number.precision() + Math.abs((long) number.scale()));
    return new Constant(SqlType.DIGITS, number.toPlainString());
  }

  /** This and the next take exact numbers or digits. */
  public static Term sum(Term left, Term right) {
    return Apply.of(Operator.SUM_DIGITS, SqlType.DIGITS, left, right);
  }

  public static Term product(Term left, Term right) {
    return Apply.of(Operator.PRODUCT_DIGITS, SqlType.DIGITS, left, right);
  }

  /** Adding zero writes an exact number out. */
  public static Term written(Term number) {
    return number.type().isExact() ? sum(number, Constant.integer(0)) : number;
  }

  /** The digits with a point and without trailing zeros, so that equal numbers are equal texts. */
  public static Term canonical(Term number) {
    if (number instanceof Constant constant && !constant.isNull()) {
      BigDecimal bare = constant.asDecimal().stripTrailingZeros();
      return new Constant(SqlType.DIGITS, bare.toPlainString() + (bare.scale() > 0 ? "" : "."));
    }
    return Terms.compute(
        Operator.TRIM_RIGHT, sum(number, of(new BigDecimal("0.0"))), Constant.text("0"));
  }

  public static Term wholePart(Term digits) {
    return Apply.of(
        Operator.SPLIT_PART, SqlType.TEXT, digits, Constant.text("."), Constant.integer(1));
  }

  /** Whether the double is zero, or so near it that it has fewer than 15 digits. */
  public static Term isTiny(Term value) {
    return Terms.test(
        Operator.LESS, Terms.compute(Operator.ABS, value), Constant.floating(Double.MIN_NORMAL));
  }

  /** Digits that sort as texts in the order of the numbers, if those are below 10^39. */
  public static Term sortable(Term number) {
    return sum(number, of(OFFSET));
  }

  public static Term ofSortable(Term sortable) {
    return sum(sortable, of(OFFSET.negate()));
  }

  private static Term inexact(Term quotient) {
    return quotient.argumentsOf(Operator.SIGNIFICANT_DIGITS).getFirst();
  }

  private static Term uncast(Term term) {
    return term.is(Operator.CAST) ? term.argumentsOf(Operator.CAST).getFirst() : term;
  }
}
