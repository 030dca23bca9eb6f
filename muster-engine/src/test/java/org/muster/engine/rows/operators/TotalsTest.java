package org.muster.engine.rows.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

class TotalsTest {
  private static final int PAGE_ROWS = 1 << 16;

  @Test
  void aGroupIsCountedBeyondThirtyTwoBits() {
    Totals totals = countsOf(-1);
    Rows page = new Rows(List.of(new Vector(Field.BIGINT)));
    int[] groups = new int[PAGE_ROWS];
    for (long rows = PAGE_ROWS; rows <= 1L << 32; rows += PAGE_ROWS) {
      totals.add(groups, PAGE_ROWS, page);
      assertThat(withRows(totals)).containsExactly(0);
    }
    totals.add(groups, 3, page);

    assertThat(withRows(totals)).containsExactly(0);
    assertThat(onlyResult(totals)).isEqualTo((1L << 32) + 3);
  }

  @Test
  void soAreItsNulls() {
    Totals totals = countsOf(0);
    Vector values = new Vector(Field.BIGINT);
    values.grow(PAGE_ROWS);
    for (int row = 1; row < PAGE_ROWS; row++) {
      values.setNull(row);
    }
    int[] groups = new int[PAGE_ROWS];
    int pages = (1 << 15) + 1;
    for (int page = 0; page < pages; page++) {
      totals.add(groups, PAGE_ROWS, new Rows(List.of(values)));
    }

    assertThat(withRows(totals)).containsExactly(0);
    assertThat(onlyResult(totals)).isEqualTo(pages);
  }

  private static int[] withRows(Totals totals) {
    int[] groups = new int[2];
    return Arrays.copyOf(groups, totals.withRows(2, groups));
  }

  private static Totals countsOf(int field) {
    Totals totals =
        new Totals(
            List.of(new Totals.Step(Totals.Kind.COUNT, field, Field.BIGINT, List.of(), false)),
            List.of());
    totals.makeRoom(2);
    return totals;
  }

  private static long onlyResult(Totals totals) {
    Vector result = new Vector(Field.BIGINT);
    totals.drain(new int[] {0}, 1, List.of(result));
    return result.value(0);
  }
}
