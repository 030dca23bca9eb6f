package org.muster.engine.rows;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import java.util.Optional;
import org.apache.commons.math3.util.FastMath;
import org.muster.core.plan.Call;

/**
 * Logarithms, roots and powers of doubles, for both engines. They are computed in Java, since the C
 * library's last bit changes with its version and the processor, and a checker must get the bits
 * that the holder got.
 */
public enum RealFunction {
  LN,
  LOG10,
  EXP,
  CBRT,
  POWER;

  public static Optional<RealFunction> of(Call.Operator operator) {
    return Enums.getIfPresent(RealFunction.class, operator.name()).toJavaUtil();
  }

  public String sqlName() {
    return "real_" + Ascii.toLowerCase(name());
  }

  public int arity() {
    return this == POWER ? 2 : 1;
  }

  /** The numbers are the bits of doubles. Only a power reads the second argument. */
  public void apply(long[] firsts, long[] seconds, long[] target, int size) {
    for (int row = 0; row < size; row++) {
      double value = longBitsToDouble(firsts[row]);
      target[row] =
          doubleToRawLongBits(
              switch (this) {
                case LN -> FastMath.log(value);
                case LOG10 -> FastMath.log10(value);
                case EXP -> FastMath.exp(value);
                case CBRT -> FastMath.cbrt(value);
                case POWER -> FastMath.pow(value, longBitsToDouble(seconds[row]));
              });
    }
  }
}
