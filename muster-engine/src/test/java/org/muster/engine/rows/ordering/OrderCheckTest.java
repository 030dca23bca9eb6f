package org.muster.engine.rows.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

class OrderCheckTest {
  @Test
  void itKeepsOnlyTheLastKeyOfARun() {
    OrderCheck check = new OrderCheck(new int[] {0}, false);
    WeakReference<Vector> checked = check(check);

    System.gc();

    assertThat(checked.get()).isNull();
    assertThat(check.holdsWithSorted(numbers())).isFalse();
  }

  private static WeakReference<Vector> check(OrderCheck check) {
    Rows run = numbers();
    assertThat(check.holdsWithSorted(run)).isTrue();
    return new WeakReference<>(run.vector(0));
  }

  private static Rows numbers() {
    Rows rows = Rows.empty(List.of(Field.BIGINT));
    rows.vector(0).append(Rows.numbers(0, 100), 100);
    return rows;
  }
}
