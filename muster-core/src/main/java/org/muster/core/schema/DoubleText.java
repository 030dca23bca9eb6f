package org.muster.core.schema;

import java.math.BigDecimal;
import java.util.Locale;

/** Writes a double's shortest digits, with an exponent only if it is below 0.0001, or large. */
public enum DoubleText {
  POSTGRESQL(15),

  /** What a plan's cast to text gives. */
  PLAN(16);

  private final int firstExponent;

  DoubleText(int firstExponent) {
    this.firstExponent = firstExponent;
  }

  public String of(BigDecimal value) {
    BigDecimal digits = value.stripTrailingZeros();
    int exponent = digits.precision() - digits.scale() - 1;
    return exponent >= -4 && exponent < firstExponent
        ? digits.toPlainString()
        : String.format(
            Locale.ROOT,
            "%se%+03d",
            digits.movePointLeft(exponent).stripTrailingZeros().toPlainString(),
            exponent);
  }
}
