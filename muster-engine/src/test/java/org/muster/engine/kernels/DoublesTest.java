package org.muster.engine.kernels;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DoublesTest {
  private final Random random = new Random(1);

  @Test
  void onlyTrueHalvesAreRoundedAwayFromZero() {
    long[] bits =
        Stream.of(0.5, -2.5, Math.nextDown(0.5), 0x1p52 + 1)
            .mapToLong(Double::doubleToLongBits)
            .toArray();

    Doubles.round(bits, bits, bits.length);

    assertThat(Arrays.stream(bits).mapToObj(Double::longBitsToDouble))
        .containsExactly(1.0, -3.0, 0.0, 0x1p52 + 1);
  }

  @Test
  void fifteenDigitsAreThoseOfExactArithmetic() {
    for (int trial = 0; trial < 100_000; trial++) {
      // A sixteenth digit of 5 is all but a half, and powers of ten change the number of decimals.
      String digits =
          trial % 4 == 0 ? "1" + "0".repeat(15) : random.nextLong(1L << 47, 1L << 49) + "5";
      double near = Double.parseDouble(digits + "e" + random.nextInt(-25, 3));
      long[] bits = {
        Double.doubleToLongBits(random.nextBoolean() ? near : -near) + random.nextInt(-9, 10)
      };
      BigDecimal exact = new BigDecimal(Double.longBitsToDouble(bits[0]));

      Doubles.keepSignificantDigits(bits, bits, 1);

      assertThat(Double.longBitsToDouble(bits[0]))
          .isEqualTo(exact.round(new MathContext(15, RoundingMode.HALF_EVEN)).doubleValue());
    }
  }

  @Test
  void aSumIsTheSameInAnyOrderThoughItsLargestTermsCancel() {
    for (int trial = 0; trial < 200; trial++) {
      long[] values = Longs.concat(values(random.nextInt(-900, 600), 200), new long[2]);
      values[values.length - 1] = values[0] + (100L << 52);
      values[values.length - 2] = values[values.length - 1] ^ Long.MIN_VALUE;
      double first = sum(values);

      Collections.shuffle(Longs.asList(values), random);

      assertThat(sum(values)).isEqualTo(first);
    }
  }

  @Test
  void aSumOfValuesOfLikeSizeIsRoundedOnlyOnce() {
    for (int exponent = -1074; exponent < 980; exponent += 13) {
      long[] values = values(exponent, 30);
      BigDecimal exact =
          Arrays.stream(values)
              .mapToObj(bits -> new BigDecimal(Double.longBitsToDouble(bits)))
              .reduce(BigDecimal.ZERO, BigDecimal::add);

      assertThat(sum(values)).isEqualTo(exact.doubleValue());
    }
  }

  @Test
  void aSumIsTheDoubleNearestToItsDigits() {
    for (int trial = 0; trial < 20_000; trial++) {
      long[] values = Arrays.copyOf(values(random.nextInt(-1074, 800), 130), random.nextInt(2, 6));
      // Terms that all but cancel leave only the lowest bins.
      values[1] = trial % 2 == 0 ? values[1] : (values[0] ^ Long.MIN_VALUE) ^ random.nextInt(2);
      BinnedSums sums = new BinnedSums();
      sums.resize(1);
      sums.add(new int[values.length], values.length, values);

      assertThat(sums.sum(0)).isEqualTo(Math.scalb(sums.digits(0).doubleValue(), sums.exponent(0)));
    }
  }

  private long[] values(int leastExponent, int exponents) {
    return random
        .doubles(100, 1, 2)
        .map(
            digits ->
                Math.scalb(
                    random.nextBoolean() ? digits : -digits,
                    leastExponent + random.nextInt(exponents)))
        .mapToLong(Double::doubleToLongBits)
        .toArray();
  }

  private static double sum(long[] values) {
    BinnedSums sums = new BinnedSums();
    sums.resize(1);
    sums.add(new int[values.length], values.length, values);
    return sums.sum(0);
  }
}
