package org.muster.engine.kernels;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SketchingTest {
  @Test
  void aNegativeGroupDoesNotHideAHeavyOneInItsBucket() {
    assertThat(weightOfOneBucket(1_000, -999)).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void aBucketNeverWrapsRound() {
    assertThat(weightOfOneBucket(1, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE))
        .isEqualTo(Sketching.UNBOUNDED);
  }

  private static long weightOfOneBucket(long... values) {
    long[] weights = new long[2];
    Sketching.add(new int[values.length], Integer.SIZE - 1, values, weights);
    return weights[0];
  }
}
