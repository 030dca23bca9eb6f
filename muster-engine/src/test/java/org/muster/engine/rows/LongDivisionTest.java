package org.muster.engine.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.muster.engine.kernels.LongDivision;

class LongDivisionTest {
  private static final int WHOLE_DIGITS = 40;
  private static final BigDecimal OFFSET = BigDecimal.valueOf(5).movePointRight(WHOLE_DIGITS - 1);

  @Test
  void everyPieceIsThatOfTheExactQuotient() {
    Random random = new Random(1);
    LongDivision division = new LongDivision();
    int divided = 0;
    for (int round = 0; round < 60_000; round++) {
      long[] dividend = {number(random)};
      long[] divisor = {number(random)};
      LongDivision.Unit upper = unit(random);
      LongDivision.Unit lower = unit(random);
      if (!division.divide(dividend, upper, divisor, lower, new boolean[1], 1)) {
        continue;
      }
      divided++;
      BigDecimal exact = Numerics.divide(exact(dividend[0], upper), exact(divisor[0], lower));
      String text = exact.add(OFFSET).toPlainString();
      assertThat(division.text(0, WHOLE_DIGITS)).isEqualTo(text);

      long[] value = new long[1];
      long[] carry = new long[1];
      division.copyWholes(value, 1);
      assertThat(value[0]).isEqualTo(exact.setScale(0, RoundingMode.FLOOR).longValueExact());
      division.copyLengths(WHOLE_DIGITS, value, 1);
      assertThat(value[0]).isEqualTo(text.length());
      String decimals = (text + "0".repeat(60)).substring(WHOLE_DIGITS + 1);
      for (int skipped : new int[] {0, 27}) {
        division.copyDecimals(skipped, value, carry, 1);
        assertThat(BigInteger.valueOf(carry[0]).shiftLeft(64).add(BigInteger.valueOf(value[0])))
            .isEqualTo(new BigInteger(decimals.substring(skipped, skipped + 27)));
      }
    }
    assertThat(divided).isGreaterThan(30_000);
  }

  private static LongDivision.Unit unit(Random random) {
    return new LongDivision.Unit(
        random.nextInt(3) == 0 ? random.nextInt(10) : 0,
        random.nextInt(4) == 0 ? random.nextInt(3) : -1);
  }

  private static BigDecimal exact(long units, LongDivision.Unit unit) {
    return unit.powerScale() < 0
        ? BigDecimal.valueOf(units, unit.scale())
        : Numerics.divide(
            BigDecimal.valueOf(units),
            BigDecimal.TEN.pow(unit.scale()).setScale(unit.powerScale()));
  }

  /** Those beside a power of ten change the scale, or round up through many nines. */
  private static long number(Random random) {
    long sign = random.nextInt(4) == 0 ? -1 : 1;
    return random.nextBoolean()
        ? random.nextLong() >> random.nextInt(64)
        : sign * LongMath.pow(10, random.nextInt(19)) + random.nextInt(3) - 1;
  }
}
