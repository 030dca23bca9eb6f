package org.muster.engine.rows.operators;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Problem;
import org.muster.engine.kernels.Accumulators;
import org.muster.engine.kernels.BinnedSums;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** The sum of doubles, whatever their order. */
final class DoubleSum implements Accumulator, RepeatableTotal {
  private final int field;
  private final BinnedSums sums = new BinnedSums();
  private long[] counts = {};

  DoubleSum(int field) {
    this.field = field;
  }

  @Override
  public void resize(int groups) {
    sums.resize(groups);
    counts = Arrays.copyOf(counts, groups);
  }

  @Override
  public long bytes() {
    return (long) counts.length * (BinnedSums.BYTES_PER_GROUP + Long.BYTES);
  }

  @Override
  public void add(int[] groups, int count, Rows input) {
    Vector values = input.vector(field);
    sums.add(groups, count, values.values());
    countUnless(values.nulls(), groups, count, counts);
  }

  @Override
  public int stateWords() {
    return BinnedSums.STATE_WORDS;
  }

  @Override
  public void addState(int group, long[] state) {
    // All that matters of a count is whether it is zero.
    counts[group] += state[0] & BinnedSums.SPARE_BIT;
    sums.addState(group, state, 0);
  }

  @Override
  public void takeState(int group, long[] state) {
    sums.takeState(group, state, 0);
    state[0] |= counts[group] > 0 ? BinnedSums.SPARE_BIT : 0;
    counts[group] = 0;
  }

  @Override
  public void drain(int[] groups, int count, List<Vector> result) {
    for (int i = 0; i < count; i++) {
      int group = groups[i];
      append(counts[group] > 0, sums.sum(group), result.getFirst());
      sums.clear(group);
      counts[group] = 0;
    }
  }

  static void countUnless(boolean @Nullable [] nulls, int[] groups, int count, long[] counts) {
    if (nulls == null) {
      Accumulators.count(groups, count, counts);
      return;
    }
    for (int row = 0; row < count; row++) {
      counts[groups[row]] += nulls[row] ? 0 : 1;
    }
  }

  static QueryException overflow() {
    return new QueryException(Problem.OUT_OF_RANGE, "value out of range: overflow");
  }

  static void append(boolean isPresent, double value, Vector target) {
    if (!Double.isFinite(value)) {
      throw overflow();
    }
    int row = target.grow(1);
    target.values()[row] = Double.doubleToRawLongBits(value);
    if (!isPresent) {
      target.setNull(row);
    }
  }
}
