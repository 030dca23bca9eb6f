package org.muster.engine.rows.operators;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.muster.engine.kernels.Accumulators;
import org.muster.engine.kernels.BinnedSums;
import org.muster.engine.kernels.Doubles;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * The population's covariance, from the sums of the values and of their products. Those are all but
 * exact, so their difference loses nothing that a double could show, and no order matters.
 */
final class Covariance implements Accumulator {
  /** The products of greater values, or their sums, might overflow. */
  private static final double MOST_VALUE = 1e140;

  private final int firstField;
  private final int secondField;
  private final BinnedSums firsts = new BinnedSums();
  private final BinnedSums seconds;
  private final BinnedSums products = new BinnedSums();
  private long[] counts = {};

  // The rows at hand, with zeroes where either value is NULL.
  private long[] ones = {};
  private long[] others = {};

  Covariance(int firstField, int secondField) {
    this.firstField = firstField;
    this.secondField = secondField;
    seconds = firstField == secondField ? firsts : new BinnedSums();
  }

  @Override
  public void resize(int groups) {
    List.of(firsts, seconds, products).forEach(sums -> sums.resize(groups));
    counts = Arrays.copyOf(counts, groups);
  }

  @Override
  public long bytes() {
    return (long) counts.length * (3 * BinnedSums.BYTES_PER_GROUP + Long.BYTES);
  }

  @Override
  public void add(int[] groups, int count, Rows input) {
    if (ones.length < count) {
      ones = new long[count];
      others = new long[count];
    }
    Vector first = input.vector(firstField);
    Vector second = input.vector(secondField);
    System.arraycopy(first.values(), 0, ones, 0, count);
    System.arraycopy(second.values(), 0, others, 0, count);
    Accumulators.count(groups, count, counts);
    boolean hasNulls = first.nulls() != null || second.nulls() != null;
    for (int row = 0; hasNulls && row < count; row++) {
      if (first.isNull(row) || second.isNull(row)) {
        ones[row] = 0;
        others[row] = 0;
        counts[groups[row]]--;
      }
    }
    addValues(groups, count, ones, firsts);
    if (firstField != secondField) {
      addValues(groups, count, others, seconds);
    }
    BinnedSums.multiply(ones, others, count, ones, others);
    products.add(groups, count, ones);
    // The products of whole numbers are mostly exact.
    if (!Doubles.areBelow(Double.MIN_VALUE, others, count)) {
      products.add(groups, count, others);
    }
  }

  private static void addValues(int[] groups, int count, long[] values, BinnedSums sums) {
    Fallback.unless(Doubles.areBelow(MOST_VALUE, values, count), Fallback.Reason.UNUSUAL_VALUE);
    sums.add(groups, count, values);
  }

  @Override
  public void drain(int[] groups, int count, List<Vector> result) {
    for (int i = 0; i < count; i++) {
      int group = groups[i];
      DoubleSum.append(counts[group] > 0, counts[group] > 1 ? of(group) : 0, result.getFirst());
      firsts.clear(group);
      seconds.clear(group);
      products.clear(group);
      counts[group] = 0;
    }
  }

  private double of(int group) {
    int ofProducts = products.exponent(group);
    int ofSums = firsts.exponent(group) + seconds.exponent(group);
    int least = Math.min(ofProducts, ofSums);
    BigInteger difference =
        products
            .digits(group)
            .multiply(BigInteger.valueOf(counts[group]))
            .shiftLeft(ofProducts - least)
            .subtract(
                firsts.digits(group).multiply(seconds.digits(group)).shiftLeft(ofSums - least));
    int dropped = Math.max(0, difference.bitLength() - Long.SIZE);
    double rows = (double) counts[group];
    return Math.scalb(
        difference.shiftRight(dropped).doubleValue() / (rows * rows), least + dropped);
  }
}
