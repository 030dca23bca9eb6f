package org.muster.sql.passes;

import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;

/**
 * Writes a number of any size as a small integer, to within about 6%. It discloses less that way.
 */
final class LogScale {
  /** All codes are below this. */
  static final int CODES = 4096;

  static final int ZERO = CODES / 2;

  private static final double STEPS = 16;

  private LogScale() {}

  static Term encode(Term number) {
    Term value = Terms.cast(number, SqlType.DOUBLE);
    Term size =
        Terms.compute(
            Operator.MULTIPLY,
            Terms.compute(
                Operator.LN,
                Terms.compute(
                    Operator.ADD, Terms.compute(Operator.ABS, value), Constant.floating(1))),
            Constant.floating(STEPS));
    Term signed =
        Terms.choose(
            Terms.test(Operator.LESS, value, Constant.floating(0)),
            Terms.compute(Operator.NEGATE, size),
            size);
    Term code =
        Terms.compute(
            Operator.ADD,
            Terms.cast(Terms.compute(Operator.FLOOR, signed), SqlType.INTEGER),
            Constant.integer(ZERO));
    return Terms.compute(Operator.BIT_AND, code, Constant.integer(CODES - 1));
  }

  /** The least number that has this code. */
  static double decode(int code) {
    int signed = Math.clamp(code, 0, CODES) - ZERO;
    return Math.copySign(Math.expm1(Math.abs(signed) / STEPS), signed);
  }
}
