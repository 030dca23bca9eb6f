package org.muster.engine.rows.operators;

import java.util.Arrays;
import java.util.List;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** bit_or, or bit_and, which is the same of the inverted values. */
final class BitTotal implements Accumulator {
  private final int field;
  private final long inversion;
  private long[] bits = {};
  private boolean[] present = {};

  BitTotal(int field, boolean isAnd) {
    this.field = field;
    inversion = isAnd ? -1 : 0;
  }

  @Override
  public void resize(int groups) {
    bits = Arrays.copyOf(bits, groups);
    present = Arrays.copyOf(present, groups);
  }

  @Override
  public long bytes() {
    return (Long.BYTES + 1L) * bits.length;
  }

  @Override
  public void add(int[] groups, int count, Rows input) {
    long[] values = input.vector(field).values();
    boolean[] nulls = input.vector(field).nulls();
    for (int row = 0; row < count; row++) {
      if (nulls == null || !nulls[row]) {
        bits[groups[row]] |= values[row] ^ inversion;
        present[groups[row]] = true;
      }
    }
  }

  @Override
  public void drain(int[] groups, int count, List<Vector> result) {
    Vector target = result.getFirst();
    int first = target.grow(count);
    long[] values = target.values();
    for (int i = 0; i < count; i++) {
      values[first + i] = bits[groups[i]] ^ inversion;
      if (!present[groups[i]]) {
        target.setNull(first + i);
      }
      bits[groups[i]] = 0;
      present[groups[i]] = false;
    }
  }
}
