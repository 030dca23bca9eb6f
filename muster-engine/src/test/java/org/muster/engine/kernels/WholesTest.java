package org.muster.engine.kernels;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WholesTest {
  @ParameterizedTest
  @CsvSource({"32, true", "32, false", "64, true", "64, false"})
  void onlyTheLeastNumberOfAWidthHasNoNegative(int width, boolean all) {
    long least = -1L << (width - 1);
    long[] results = new long[2];

    assertThat(Wholes.negate(new long[] {least, 5}, all, width, results, 2)).isFalse();
    assertThat(Wholes.negate(new long[] {least + 1, 5}, all, width, results, 2)).isTrue();
    assertThat(results).containsExactly(~least, all ? -5 : 5);
  }
}
