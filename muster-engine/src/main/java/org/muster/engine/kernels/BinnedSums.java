package org.muster.engine.kernels;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * Sums of doubles that do not depend on the order of the rows, so that a replay gives the same bits
 * (binned summation: Demmel and Nguyen, 2013).
 *
 * <p>The whole range of doubles is cut into bins of 32 bits. A value falls into three neighbouring
 * bins, whose parts are added as whole numbers and never carry. A group keeps the highest bin that
 * it has reached and the three below. So what it drops is under 2^-84 of its largest value.
 */
public final class BinnedSums {
  public static final int BYTES_PER_GROUP = 36;

  private static final int BINS = 4;

  /**
   * A group's state is its sums. The highest bin takes at most 20 bits of each value, so its word
   * has room for that bin's number in the lowest byte, and for {@link #SPARE_BIT}.
   */
  public static final int STATE_WORDS = BINS;

  /** A bit of a state's first word that its owner may use. */
  public static final long SPARE_BIT = 0x80;

  private static final int BIN_BITS = 32;
  private static final long BIN_MASK = (1L << BIN_BITS) - 1;
  private static final int FRACTION_BITS = 52;

  /** The power of two that the last bit of bin 0 stands for. */
  private static final int LEAST_EXPONENT = -1075;

  /** For each group, from its highest bin down. */
  private long[] sums = {};

  private int[] highestBins = {};

  public void resize(int groups) {
    sums = Arrays.copyOf(sums, BINS * groups);
    highestBins = Arrays.copyOf(highestBins, groups);
  }

  /** The values are the bits of doubles. What is not finite counts as 2^1024 or more. */
  public void add(int[] groups, int count, long[] values) {
    long[] all = sums;
    int[] highest = highestBins;
    for (int row = 0; row < count; row++) {
      long bits = values[row];
      if (bits << 1 == 0) {
        continue;
      }
      int biased = (int) (bits >>> FRACTION_BITS) & 0x7ff;
      long digits = (bits & ((1L << FRACTION_BITS) - 1)) | (biased == 0 ? 0 : 1L << FRACTION_BITS);
      int exponent = Math.max(biased, 1);
      int shift = exponent & (BIN_BITS - 1);
      int bin = (exponent >> 5) + 2;
      int group = groups[row];
      if (bin > highest[group]) {
        raise(group, bin);
      }
      int below = highest[group] - bin;
      int at = BINS * group + below;
      long sign = bits >> 63;
      long upper = digits >>> (BIN_BITS - shift);
      if (below < BINS) {
        all[at] += ((upper >>> BIN_BITS) ^ sign) - sign;
      }
      if (below < BINS - 1) {
        all[at + 1] += ((upper & BIN_MASK) ^ sign) - sign;
      }
      if (below < BINS - 2) {
        all[at + 2] += (((digits << shift) & BIN_MASK) ^ sign) - sign;
      }
    }
  }

  /** The group's sum is this times two to the power of {@link #exponent}. */
  public BigInteger digits(int group) {
    BigInteger total = BigInteger.ZERO;
    for (int bin = 0; bin < BINS; bin++) {
      total = total.shiftLeft(BIN_BITS).add(BigInteger.valueOf(sums[BINS * group + bin]));
    }
    return total;
  }

  public int exponent(int group) {
    return LEAST_EXPONENT + BIN_BITS * (highestBins[group] - (BINS - 1));
  }

  /** The double that is nearest to the {@link #digits}, times their power of two. */
  public double sum(int group) {
    int at = BINS * group;
    // The digits are the 64 bits of the high part, with their sign, and then 96 more.
    long third = sums[at + 2] + (sums[at + 3] >> BIN_BITS);
    long second = sums[at + 1] + (third >> BIN_BITS);
    long high = sums[at] + (second >> BIN_BITS);
    long middle = second << BIN_BITS | (third & BIN_MASK);
    long low = sums[at + 3] << BIN_BITS;
    int exponent = 3 * BIN_BITS;
    for (int word = 0; word < 2 && high == middle >> 63; word++) {
      high = middle;
      middle = low;
      low = 0;
      exponent -= Long.SIZE;
    }
    // With over 54 bits, a last one for all that is dropped makes the conversion round correctly.
    int shift = Long.numberOfLeadingZeros(high ^ high >> 63) - 1;
    long leading = high << shift | middle >>> 1 >>> (63 - shift);
    double digits = (double) (leading | ((middle << shift | low) == 0 ? 0 : 1));
    return Math.scalb(Math.scalb(digits, exponent - shift), exponent(group));
  }

  /** Adds the state that begins at this place, as if its values had been added. */
  public void addState(int group, long[] state, int at) {
    int bin = (int) (state[at] & (SPARE_BIT - 1));
    if (bin > highestBins[group]) {
      raise(group, bin);
    }
    int below = highestBins[group] - bin;
    for (int place = below; place < BINS; place++) {
      sums[BINS * group + place] += state[at + place - below] >> (place == below ? Byte.SIZE : 0);
    }
  }

  /** Writes the group's state from this place on, and empties the group. */
  public void takeState(int group, long[] state, int at) {
    System.arraycopy(sums, BINS * group, state, at, BINS);
    state[at] = state[at] << Byte.SIZE | highestBins[group];
    clear(group);
  }

  public void clear(int group) {
    for (int bin = 0; bin < BINS; bin++) {
      sums[BINS * group + bin] = 0;
    }
    highestBins[group] = 0;
  }

  /** Writes each product as two doubles whose sum it is exactly. */
  public static void multiply(long[] left, long[] right, int size, long[] products, long[] errors) {
    for (int row = 0; row < size; row++) {
      double one = Double.longBitsToDouble(left[row]);
      double other = Double.longBitsToDouble(right[row]);
      double product = one * other;
      products[row] = Double.doubleToRawLongBits(product);
      errors[row] = Double.doubleToRawLongBits(Math.fma(one, other, -product));
    }
  }

  private void raise(int group, int bin) {
    int rise = bin - highestBins[group];
    // A group that has had no value has nothing to move.
    for (int place = rise == bin ? -1 : BINS - 1; place >= 0; place--) {
      sums[BINS * group + place] = place >= rise ? sums[BINS * group + place - rise] : 0;
    }
    highestBins[group] = bin;
  }
}
