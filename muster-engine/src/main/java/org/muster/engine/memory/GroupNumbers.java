package org.muster.engine.memory;

import java.util.List;
import java.util.Optional;
import org.muster.engine.kernels.KeySort;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Bits;
import org.muster.engine.rows.Bounds;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;
import org.muster.engine.rows.operators.Totals;

/** Gives each row of an aggregate the number of its group, and later each group its keys. */
sealed interface GroupNumbers permits GroupNumbers.Dense, GroupNumbers.Hashed, UsualKeys {
  /** Writes the group of each of so many rows. */
  void number(List<Vector> keys, int rows, int[] groups);

  /** More than the greatest number so far. */
  int count();

  long bytes();

  /** Moves all the groups to empty vectors, if so asked by their first key unless that is text. */
  void drain(boolean sorted, Totals totals, List<Vector> keys, List<Vector> measures);

  /** Every key that is possible has its own number, whose digits are the key's fields. */
  final class Dense implements GroupNumbers {
    /** The totals of more groups would not stay in the processor's cache. */
    private static final int MOST_GROUPS = 1 << 18;

    private List<Bounds> bounds = List.of();
    private int count;
    private int[] present = {};

    /** The number of keys that are possible, unless they are too many. */
    static Optional<Integer> countOf(List<Bounds> bounds) {
      long count = 1;
      for (int key = 0; key < bounds.size(); key++) {
        Bounds field = bounds.get(key);
        if (Long.compareUnsigned(field.greatest() - field.least(), MOST_GROUPS) > 0) {
          return Optional.empty();
        }
        count *= key == 0 ? digitsOf(field) : 1 << bitsOf(field);
        if (count > MOST_GROUPS) {
          return Optional.empty();
        }
      }
      return Optional.of((int) count);
    }

    /** NULL is the digit after the greatest value's. */
    private static int digitsOf(Bounds field) {
      return (int) (field.greatest() - field.least()) + (field.hasNulls() ? 2 : 1);
    }

    private static int bitsOf(Bounds field) {
      return Bits.length(digitsOf(field) - 1L);
    }

    /** Only while there are no groups. */
    Dense within(List<Bounds> others) {
      bounds = others;
      count = countOf(others).orElseThrow();
      return this;
    }

    @Override
    public void number(List<Vector> keys, int rows, int[] groups) {
      for (int key = 0; key < keys.size(); key++) {
        Bounds field = bounds.get(key);
        long[] values = keys.get(key).values();
        boolean[] nulls = keys.get(key).nulls();
        int radix = key == 0 ? 0 : 1 << bitsOf(field);
        if (nulls != null) {
          KeyWords.nextDigit(
              values, nulls, rows, field.least(), digitsOf(field) - 1, radix, groups);
        } else if (key == 0) {
          KeyWords.firstDigit(values, rows, field.least(), groups);
        } else {
          KeyWords.nextDigit(values, rows, field.least(), radix, groups);
        }
      }
    }

    @Override
    public int count() {
      return count;
    }

    @Override
    public long bytes() {
      return (long) Integer.BYTES * count;
    }

    @Override
    public void drain(boolean sorted, Totals totals, List<Vector> keys, List<Vector> measures) {
      present = present.length < count ? new int[count] : present;
      // Without keys there is one group, even if it has no rows.
      int size = keys.isEmpty() ? 1 : totals.withRows(count, present);
      for (int key = keys.size() - 1, shift = 0; key >= 0; key--) {
        Bounds field = bounds.get(key);
        Vector target = keys.get(key);
        target.grow(size);
        long[] values = target.values();
        KeyWords.takeDigit(present, size, field.least(), shift, (1 << bitsOf(field)) - 1, values);
        if (field.hasNulls()) {
          target.makeNull(field.greatest() + 1, 0);
        }
        shift += bitsOf(field);
      }
      totals.drain(present, size, measures);
    }
  }

  /** The keys are looked up in a hash table. */
  record Hashed(KeyTable table, KeySort sort) implements GroupNumbers {
    private static final int FEW_ROWS = 64;

    @Override
    public void number(List<Vector> keys, int rows, int[] groups) {
      boolean isOneKey = rows > FEW_ROWS;
      for (int field = 0; isOneKey && field < keys.size(); field++) {
        isOneKey = keys.get(field).isPlain() && keys.get(field).isConstant();
      }
      // A whole page is often in one bucket of time.
      if (isOneKey) {
        table.add(new Rows(keys).pick(new int[] {0}, 1).vectors(), groups);
        ValueCopies.fill(groups, 1, rows, groups[0]);
      } else {
        table.add(keys, groups);
      }
    }

    @Override
    public int count() {
      return table.count();
    }

    @Override
    public long bytes() {
      return table.bytes() + (long) KeySort.BYTES_PER_KEY * table.count();
    }

    @Override
    public void drain(boolean sorted, Totals totals, List<Vector> keys, List<Vector> measures) {
      int[] order = sorted ? table.order(sort) : sort.unsorted(table.count());
      table.copyKeys(order, table.count(), keys);
      if (!measures.isEmpty()) {
        totals.drain(order, table.count(), measures);
      }
      table.clear();
    }
  }
}
