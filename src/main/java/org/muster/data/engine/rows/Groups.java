package org.muster.data.engine.rows;

import java.util.Arrays;

/**
 * Rows numbered by their keys. It is done by sorting, since the keys must be in order to be sent
 * on.
 *
 * @param keys each group's key, in the order in which a batch holds them
 * @param groupOfRow for each of the rows, its key's place in {@code keys}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Groups(Rows keys, int[] groupOfRow) {
  public static Groups of(Rows rows, int[] keyFields) {
    return of(rows, keyFields, new RadixSort());
  }

  static Groups of(Rows rows, int[] keyFields, RadixSort radix) {
    RowOrder sorted = RowOrder.by(rows, keyFields, radix);
    int[] order = sorted.rows();
    boolean[] continues = sorted.ties();
    int[] groupOfRow = new int[order.length];
    int group = -1;
    for (int place = 0; place < order.length; place++) {
      group += continues[place] ? 0 : 1;
      groupOfRow[order[place]] = group;
      // What has been passed becomes a list of one row from each group.
      order[group] = order[place];
    }
    Rows keys = new Rows(Arrays.stream(keyFields).mapToObj(rows::vector).toList());
    return new Groups(keys.pick(order, group + 1), groupOfRow);
  }
}
