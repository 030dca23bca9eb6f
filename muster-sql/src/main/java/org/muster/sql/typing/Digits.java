package org.muster.sql.typing;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;

/**
 * Quotients and variances of exact numbers. A query computes with them as doubles, which is fast.
 * One that goes straight into the answer is written out instead, with the digits PostgreSQL gives.
 */
public final class Digits {
  /** Below this a double has digits to spare, and writing them all out is not worth its cost. */
  public static final double LARGE = 1e9;

  private static final SqlType KEY = SqlType.numeric(8);
  private static final BigDecimal KEY_LIMIT = BigDecimal.TEN.pow(29).setScale(KEY.scale());

  /** These bound a reciprocal, so that products of quotients have room in 38 digits. */
  private static final MathContext RECIPROCAL_DIGITS = new MathContext(3, RoundingMode.UNNECESSARY);

  private static final int MOST_DECIMALS = 12;

  /** An exact number, divided by a positive constant. */
  public record Fraction(Term dividend, Term divisor) {
    /** Divides something else, such as the sum of the dividends, by the same constant. */
    public Term withDividend(Term other) {
      return quotient(other, divisor);
    }
  }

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

  /** The term as a fraction, if it is one in all the rows where it is not NULL. */
  public static Optional<Fraction> asFraction(Term term) {
    List<Term> branches = term.argumentsOf(Operator.CASE);
    if (branches.size() == 3 && branches.getLast().equals(Constant.nullOf(SqlType.QUOTIENT))) {
      return asFraction(branches.get(1))
          .map(
              part -> new Fraction(Terms.onlyIf(branches.getFirst(), part.dividend), part.divisor));
    }
    return inFull(term)
        .map(digits -> digits.argumentsOf(Operator.QUOTIENT_DIGITS))
        .filter(operands -> operands.size() == 2 && positive(operands.getLast()).isPresent())
        .map(operands -> new Fraction(operands.getFirst(), operands.getLast()));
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
    try {
      BigDecimal reciprocal = BigDecimal.ONE.divide(divisor, RECIPROCAL_DIGITS);
      return Optional.of(reciprocal).filter(factor -> factor.scale() > 0);
    } catch (ArithmeticException endless) {
      return Optional.empty();
    }
  }

  public static Term asQuotient(Term digits) {
    return Arithmetic.quotient(Terms.cast(digits, SqlType.DOUBLE));
  }

  /** A double as a numeric. The COALESCE hides any division in it, which was not an exact one. */
  static Term ofDouble(Term value) {
    return Arithmetic.quotient(Terms.compute(Operator.COALESCE, value));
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

  /**
   * A key to sort by before such a term, since large quotients that are shown to differ may be one
   * double. All small ones tie on it, and so do those too large for it to hold.
   */
  public static Optional<Term> finerKey(Term term) {
    return inFull(term)
        .map(
            digits -> {
              Term beyond =
                  Terms.choose(
                      Comparisons.compare(Operator.GREATER, inexact(term), Constant.floating(0)),
                      new Constant(KEY, KEY_LIMIT),
                      Terms.onlyIf(
                          Terms.isNotNull(inexact(term)), new Constant(KEY, KEY_LIMIT.negate())));
              return Terms.choose(
                  below(term, LARGE),
                  new Constant(KEY, BigDecimal.ZERO.setScale(KEY.scale())),
                  Terms.choose(
                      below(term, KEY_LIMIT.doubleValue()), Terms.cast(digits, KEY), beyond));
            });
  }

  private static Term below(Term quotient, double limit) {
    return Terms.test(
        Operator.LESS, Terms.compute(Operator.ABS, inexact(quotient)), Constant.floating(limit));
  }

  private static Term inexact(Term quotient) {
    return quotient.argumentsOf(Operator.SIGNIFICANT_DIGITS).getFirst();
  }

  private static Term uncast(Term term) {
    return term.is(Operator.CAST) ? term.argumentsOf(Operator.CAST).getFirst() : term;
  }
}
