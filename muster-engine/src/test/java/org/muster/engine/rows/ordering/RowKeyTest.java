package org.muster.engine.rows.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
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
  void aSearchFindsTheFirstRowBeyondAKey() {
    long[] few = {Long.MIN_VALUE, -1, 0, 7, Long.MAX_VALUE};
    int[] fields = {0, 1, 2};
    for (int round = 0; round < 2000; round++) {
      Rows drawn = Rows.empty(Collections.nCopies(fields.length, Field.BIGINT));
      Rows bound = Rows.empty(drawn.fields());
      for (int field : fields) {
        int choices = 1 + random.nextInt(few.length);
        for (int row = 0; row < 40; row++) {
          drawn.vector(field).repeat(few[random.nextInt(choices)], 1);
        }
        bound.vector(field).repeat(few[random.nextInt(few.length)], 1);
      }
      Rows rows = drawn.pick(new RowOrder().sort(drawn, fields), drawn.size());
      RowKey end = new RowKey(fields, false).at(bound, 0);
      RowKey key = new RowKey(fields, false).at(rows, 0);
      int from = random.nextInt(rows.size());
      int to = random.nextInt(from, rows.size() + 1);
      int expected = from;
      while (expected < to && key.at(expected).compareWith(end) <= 0) {
        expected++;
      }
      assertThat(key.firstBeyond(end, from, to)).isEqualTo(expected);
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
