package org.muster.engine.rows.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RandomRows;
import org.muster.engine.rows.Rows;

/** Ranges are cut by comparing single keys, so that must agree with how rows are sorted. */
class RowKeyTest {
  private final Random random = new Random(1);

  @Test
  void neighboursCompareAsTheyWereGrouped() {
    for (int round = 0; round < 200; round++) {
      Rows rows = RandomRows.draw(random, 200);
      int[] fields = random.ints(2, 0, rows.vectors().size()).toArray();
      int[] groups = new RowOrder().group(rows, fields).groupOfRow();
      RowKey key = new RowKey(fields, false);

      for (int row = 1; row < rows.size(); row++) {
        RowKey before = key.at(rows, row - 1).copy();
        assertThat(Integer.signum(key.at(row).compareWith(before)))
            .isEqualTo(Integer.compare(groups[row], groups[row - 1]));
      }
    }
  }

  @Test
  void thePrefixesOfSortedAddressesAscendAndAreEqualJustWhenTheirHashesAre() {
    Exchange.Builder exchange = Exchange.newBuilder().addKeys(0).setByPrefix(true);
    exchange.addTypesBuilder().setKind(Type.Kind.INET);
    Rows drawn = Rows.empty(Field.of(exchange.getTypesList()));
    for (int row = 0; row < 2000; row++) {
      boolean isIpv4 = random.nextBoolean();
      drawn.vector(0).repeat(isIpv4 ? 4 : 6, 1);
      drawn.vector(1).repeat(isIpv4 ? 0 : random.nextInt() >> 8, 1);
      drawn.vector(2).repeat(random.nextInt(1 << 20), 1);
    }
    int[] fields = RowOrder.fieldsOf(exchange.build());
    Rows rows = drawn.pick(new RowOrder().sort(drawn, fields), drawn.size());
    long[] hashes = new KeyHashes(exchange.build()).of(rows);
    RowKey key = new RowKey(fields, true);

    for (int row = 1; row < rows.size(); row++) {
      RowKey before = key.at(rows, row - 1).copy();
      assertThat(key.at(row).compareWith(before)).isEqualTo(hashes[row] == hashes[row - 1] ? 0 : 1);
    }
  }

  @Test
  void aKeyThatEndsOnePageAndBeginsTheNextIsARepeat() {
    Rows page = RandomRows.draw(random, 1);
    OrderCheck unique = new OrderCheck(new int[] {0, 1}, true);

    assertThat(unique.holdsWith(page)).isTrue();
    assertThat(unique.holdsWith(page)).isFalse();
  }
}
