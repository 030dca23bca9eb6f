package org.muster.engine.kernels;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

/** Products with an inverse must give what the processor's division does. */
class DivisionsTest {
  private final Random random = new Random(1);

  @Test
  void quotientsAndRemaindersAreExactAtEveryMagnitude() {
    long[] result = new long[1];
    for (int trial = 0; trial < 100_000; trial++) {
      long divisor = Math.max(2, positive());
      long value = Math.max(0, positive() / divisor * divisor + random.nextInt(-1, 2));

      assertThat(Calculations.divideLarge(new long[] {value}, divisor, false, result, 1)).isTrue();
      assertThat(result[0]).isEqualTo(value / divisor);
      assertThat(Calculations.divideLarge(new long[] {value}, divisor, true, result, 1)).isTrue();
      assertThat(result[0]).isEqualTo(value % divisor);
    }
    assertThat(Calculations.divideLarge(new long[] {-7}, 2, false, result, 1)).isFalse();
  }

  @Test
  void onlyMultiplesThatAreNotNegativeAreDivisible() {
    for (int trial = 0; trial < 100_000; trial++) {
      long divisor = Math.max(1, positive());
      long multiple = positive() / divisor * divisor;
      long value = (trial % 5 == 0 ? -multiple : multiple) + random.nextInt(-1, 2);
      long[] values = {multiple, value};

      assertThat(ValueChecks.firstIndivisible(values, 0, 2, divisor))
          .isEqualTo(value >= 0 && value % divisor == 0 ? 2 : 1);
      ValueCopies.divide(values, 1, divisor);
      assertThat(values[0]).isEqualTo(multiple / divisor);
    }
  }

  private long positive() {
    return (random.nextInt(9) == 0 ? -1 : random.nextLong()) >>> random.nextInt(1, Long.SIZE);
  }
}
