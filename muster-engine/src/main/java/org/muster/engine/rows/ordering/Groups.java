package org.muster.engine.rows.ordering;

import java.util.Arrays;
import java.util.Optional;
import org.muster.engine.rows.Bits;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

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

  public static Groups of(Rows rows, int[] keyFields, RadixSort radix) {
    Rows keys = new Rows(Arrays.stream(keyFields).mapToObj(rows::vector).toList());
    return ofNarrow(keys, radix).orElseGet(() -> ofAny(keys, radix));
  }

  private static Groups ofAny(Rows keys, RadixSort radix) {
    RowOrder sorted = RowOrder.by(keys, Rows.numbers(0, keys.vectors().size()), radix);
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
    return new Groups(keys.pick(order, group + 1), groupOfRow);
  }

  /**
   * The same in one sort, if all that differs between the keys fits in one entry. That holds for
   * IPv4 addresses and networks, ports, and buckets of time.
   */
  private static Optional<Groups> ofNarrow(Rows keys, RadixSort radix) {
    int size = keys.size();
    int rowBits = Bits.length(size);
    long[] entries = radix.entries(size);
    for (int row = 0; row < size; row++) {
      entries[row] = row;
    }
    int bits = rowBits;
    for (Vector vector : keys.vectors().reversed()) {
      if (!vector.isPlain()) {
        return Optional.empty();
      }
      bits = vector.repeats() ? bits : enter(vector.values(), size, entries, bits);
      if (bits >= Long.SIZE) {
        return Optional.empty();
      }
    }
    radix.sort(0, size, rowBits, bits);
    return Optional.of(ofSorted(keys, entries, rowBits, radix.numbers(size)));
  }

  /** Puts the values above the bits in use, if they fit, and says how many are then needed. */
  private static int enter(long[] values, int size, long[] entries, int used) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < size; row++) {
      least = Math.min(least, values[row]);
      greatest = Math.max(greatest, values[row]);
    }
    int needed = used + Bits.length(greatest - least);
    if (needed < Long.SIZE) {
      for (int row = 0; row < size; row++) {
        entries[row] |= (values[row] - least) << used;
      }
    }
    return needed;
  }

  private static Groups ofSorted(Rows keys, long[] entries, int rowBits, int[] rowOfGroup) {
    int[] groupOfRow = new int[keys.size()];
    int rowMask = (int) ((1L << rowBits) - 1);
    int group = -1;
    long before = -1;
    for (int place = 0; place < groupOfRow.length; place++) {
      long key = entries[place] >>> rowBits;
      int row = (int) entries[place] & rowMask;
      // Keys ascend, so the sign says whether this one is new, with no branch to mispredict.
      group += (int) ((before - key) >>> 63);
      groupOfRow[row] = group;
      rowOfGroup[group] = row;
      before = key;
    }
    return new Groups(keys.pick(rowOfGroup, group + 1), groupOfRow);
  }
}
