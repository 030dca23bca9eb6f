package org.muster.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GaugeTest {
  private static final long HOUR = 3_600;

  @Test
  void aSteadyLeakIsFound() {
    assertThat(holds(Gauge.DESCRIPTORS, second -> 80 + second / 60.0)).isFalse();
    assertThat(holds(Gauge.THREADS, second -> 30 + second / 300.0)).isFalse();
    assertThat(holds(Gauge.LIVE_HEAP, second -> 20_000 + 6 * second)).isFalse();
    assertThat(holds(Gauge.RESIDENT, second -> 300_000 + 10 * second)).isFalse();
    assertThat(holds(Gauge.STORE, second -> 20 * second)).isFalse();
  }

  @Test
  void warmingUpAndSwingsAreNoLeak() {
    assertThat(holds(Gauge.RESIDENT, second -> 100 * Math.min(second, 1_000))).isTrue();
    assertThat(holds(Gauge.RESIDENT, second -> 300_000 + 500 * (second % 100))).isTrue();
    assertThat(holds(Gauge.STORE, second -> 10 * (second % 3_500))).isTrue();
  }

  @Test
  void whatWasNotMeasuredDoesNotPass() {
    assertThat(Gauge.THREADS.judge(List.of(), HOUR, 6).holds()).isFalse();
  }

  private static boolean holds(Gauge gauge, LongToDoubleFunction valueAt) {
    List<Gauge.Reading> readings =
        LongStream.iterate(0, second -> second < HOUR, second -> second + 10)
            .mapToObj(second -> new Gauge.Reading(second, 0, gauge, valueAt.applyAsDouble(second)))
            .toList();
    return gauge.judge(readings, HOUR, 6).holds();
  }
}
