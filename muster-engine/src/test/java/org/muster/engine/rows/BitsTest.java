package org.muster.engine.rows;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BitsTest {
  /** A conversion to a double could round just below a power of two. */
  @Test
  void theLengthIsRightAroundEveryPowerOfTwo() {
    for (int power = 0; power < Long.SIZE; power++) {
      for (long offset = -2; offset <= 2; offset++) {
        long number = (1L << power) + offset;
        assertThat(Bits.length(number)).isEqualTo(Long.SIZE - Long.numberOfLeadingZeros(number));
      }
    }
  }
}
