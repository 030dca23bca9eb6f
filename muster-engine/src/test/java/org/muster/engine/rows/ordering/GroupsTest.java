package org.muster.engine.rows.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

class GroupsTest {
  private final Random random = new Random(5);

  /** Keys are narrow or wide, and many agree in their first fields or in their leading bits. */
  @Test
  void groupsAreTheDistinctKeysInOrder() {
    RowOrder room = new RowOrder();
    for (int round = 0; round < 400; round++) {
      int width = 1 + random.nextInt(5);
      int size = 1 + random.nextInt(round % 4 == 0 ? 5000 : 200);
      Rows rows = Rows.empty(Collections.nCopies(width, Field.BIGINT));
      rows.vectors().forEach(vector -> fill(vector, size));
      TreeSet<long[]> expected = new TreeSet<>(Arrays::compare);
      for (int row = 0; row < size; row++) {
        expected.add(keyAt(rows, row));
      }

      Groups groups = room.group(rows, Rows.numbers(0, width));
      Rows distinct = groups.keysOf(rows);

      long[][] keys = new long[distinct.size()][];
      Arrays.setAll(keys, group -> keyAt(distinct, group));
      assertThat(keys).isDeepEqualTo(expected.toArray(long[][]::new));
      for (int row = 0; row < size; row++) {
        assertThat(keys[groups.groupOfRow()[row]]).isEqualTo(keyAt(rows, row));
      }
    }
  }

  private void fill(Vector vector, int size) {
    if (random.nextInt(5) == 0) {
      vector.repeat(random.nextLong(), size);
      return;
    }
    int shift = random.nextInt(Long.SIZE);
    long[] common = random.longs(1 + random.nextInt(40)).map(value -> value >> shift).toArray();
    int noise = random.nextBoolean() ? 1 : 3;
    vector.grow(size);
    Arrays.setAll(
        vector.values(), _ -> common[random.nextInt(common.length)] + random.nextInt(noise));
  }

  private static long[] keyAt(Rows rows, int row) {
    return rows.vectors().stream().mapToLong(vector -> vector.value(row)).toArray();
  }
}
