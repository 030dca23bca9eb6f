package org.muster.sql.rewrite;

import java.math.BigDecimal;
import java.util.function.Function;
import org.muster.core.plan.Call.Operator;
import org.muster.core.query.Problem;
import org.muster.core.query.RaisedError;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Aggregation.Kind;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.typing.Arithmetic;
import org.muster.sql.typing.Digits;

/**
 * Adds up quotients with all their digits. Each is cut into its whole part and limbs of decimals,
 * whose sums are exact and merge in any order.
 */
final class QuotientSums {
  /** This leaves room in 128 bits for the sum of 10^11 limbs. */
  private static final int LIMB_DIGITS = 27;

  /** The characters of a sortable text before its first decimal. */
  private static final int BEFORE_DECIMALS = Digits.SORTABLE_WHOLE_DIGITS + 1;

  private QuotientSums() {}

  /** The digits of the sum. The collector computes an aggregation, and gives its column. */
  static Term of(Term value, QuotientTerms terms, Function<Aggregation, Term> collector) {
    // A product has the decimals of all its factors, and more whole digits than one limb holds.
    int factors = terms.factors(value);
    int shift = factors > 1 || terms.hasPower(value) ? LIMB_DIGITS : 0;
    int decimals = (factors + 1) * LIMB_DIGITS + shift;
    // This text is never negative, and has its point at a fixed place, or its whole part overflows.
    Term text = Digits.sortable(movePoint(terms.digits(value), -shift));
    Function<Term, Term> sum =
        digits ->
            collector.apply(
                Aggregation.of(Kind.SUM, SqlType.WHOLE, Terms.cast(digits, SqlType.WHOLE)));
    Term total = sum.apply(Digits.ofSortable(Digits.wholePart(text)));
    for (int last = LIMB_DIGITS; last <= decimals; last += LIMB_DIGITS) {
      Term rest =
          Apply.of(
              Operator.SUBSTRING,
              SqlType.TEXT,
              text,
              Constant.integer(BEFORE_DECIMALS + last - LIMB_DIGITS + 1L));
      Term limb =
          Terms.compute(
              Operator.PAD_RIGHT, rest, Constant.integer(LIMB_DIGITS), Constant.text("0"));
      // The unit's trailing zero leaves something to cut off below, however long the summands are.
      Term unit = Digits.of(new BigDecimal("1.0").movePointLeft(last));
      total = Digits.sum(total, Digits.product(sum.apply(limb), unit));
    }
    // As in PostgreSQL, the sum has as many decimals as its longest summand.
    Term longest =
        collector.apply(
            Aggregation.of(
                Kind.MAX, SqlType.INTEGER, Apply.of(Operator.BYTE_LENGTH, SqlType.INTEGER, text)));
    Term surplus = Arithmetic.subtract(longest, Constant.integer(BEFORE_DECIMALS + decimals + 1L));
    Term exact =
        Terms.compute(
            Operator.LEFT,
            movePoint(total, shift),
            Arithmetic.subtract(surplus, Constant.integer(shift)));
    Term tooLong = Terms.test(Operator.GREATER_OR_EQUAL, surplus, Constant.integer(0));
    if (!terms.hasPower(value)) {
      return Terms.failIf(
          tooLong,
          RaisedError.text(
              Problem.TOO_MANY_DECIMALS,
              "numerics of over "
                  + (decimals - shift)
                  + " decimals cannot be added up; round them first"),
          exact);
    }
    // Powers can be tiny. Their sum is cut off, or is made in doubles if that would leave too
    // little.
    Term inDoubles = sumInDoubles(terms.refine(value), collector);
    Term isTiny =
        Terms.test(
            Operator.LESS,
            Terms.compute(Operator.ABS, Terms.cast(movePoint(total, shift), SqlType.DOUBLE)),
            Constant.floating(Digits.LEAST_CUT_SUM));
    return Terms.choose(
        tooLong,
        Terms.choose(
            isTiny,
            Apply.of(Operator.DOUBLE_DIGITS, SqlType.DIGITS, inDoubles),
            movePoint(total, shift)),
        exact);
  }

  private static Term sumInDoubles(Term value, Function<Aggregation, Term> collector) {
    Term sum = collector.apply(Aggregation.of(Kind.SUM, SqlType.QUOTIENT, value));
    Term largest =
        collector.apply(
            Aggregation.of(Kind.MAX, SqlType.QUOTIENT, Terms.compute(Operator.ABS, value)));
    return Terms.failIf(
        Terms.test(
            Operator.LESS,
            Terms.cast(Terms.compute(Operator.ABS, sum), SqlType.DOUBLE),
            Arithmetic.multiply(largest, Constant.floating(1e-2))),
        "very small powers cancel in this sum; round them first, or cast them to double precision",
        sum);
  }

  private static Term movePoint(Term digits, int places) {
    return places == 0
        ? digits
        : Digits.product(digits, Digits.of(BigDecimal.ONE.movePointRight(places)));
  }
}
