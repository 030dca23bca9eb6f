package org.muster.engine.rows.operators;

import static org.muster.engine.kernels.BinnedSums.STATE_WORDS;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.muster.engine.kernels.Accumulators;
import org.muster.engine.kernels.BinnedSums;
import org.muster.engine.kernels.Doubles;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * The population's covariance, from the sums of the values and of their products. Those are all but
 * exact, so their difference loses nothing that a double could show, and no order matters.
 */
final class Covariance implements Accumulator, RepeatableTotal {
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
    firsts.add(groups, count, ones);
    if (firstField != secondField) {
      seconds.add(groups, count, others);
    }
    BinnedSums.multiply(ones, others, count, ones, others);
    if (!Doubles.areBelow(Double.POSITIVE_INFINITY, ones, count)) {
      throw DoubleSum.overflow();
    }
    products.add(groups, count, ones);
    // The products of whole numbers are mostly exact.
    if (!Doubles.areBelow(Double.MIN_VALUE, others, count)) {
      products.add(groups, count, others);
    }
  }

  @Override
  public int stateWords() {
    return 1 + 3 * STATE_WORDS;
  }

  @Override
  public void addState(int group, long[] state) {
    counts[group] += state[0];
    firsts.addState(group, state, 1);
    seconds.addState(group, state, 1 + STATE_WORDS);
    products.addState(group, state, 1 + 2 * STATE_WORDS);
  }

  @Override
  public void takeState(int group, long[] state) {
    state[0] = counts[group];
    counts[group] = 0;
    firsts.takeState(group, state, 1);
    seconds.takeState(group, state, 1 + STATE_WORDS);
    products.takeState(group, state, 1 + 2 * STATE_WORDS);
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
