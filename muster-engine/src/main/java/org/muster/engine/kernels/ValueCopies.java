package org.muster.engine.kernels;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Moves the values of vectors about. */
public final class ValueCopies {
  private ValueCopies() {}

  /**
   * The JDK's own is a plain loop, which the optimising compiler sees only if it is called here.
   */
  public static void fill(long[] values, int from, int to, long value) {
    Arrays.fill(values, from, to, value);
  }

  public static void fill(int[] values, int from, int to, int value) {
    Arrays.fill(values, from, to, value);
  }

  public static void fill(boolean[] marks, int from, int to, boolean mark) {
    Arrays.fill(marks, from, to, mark);
  }

  /** The values that {@code picks[from..to)} name go to the target, from its row {@code first}. */
  public static void pick(long[] source, int[] picks, int from, int to, long[] target, int first) {
    // With an offset the compiled loop takes twice as long.
    if (from == first) {
      for (int i = from; i < to; i++) {
        target[i] = source[picks[i]];
      }
      return;
    }
    for (int i = from; i < to; i++) {
      target[first - from + i] = source[picks[i]];
    }
  }

  public static void pick(
      boolean[] source, int[] picks, int from, int to, boolean[] target, int first) {
    for (int i = from; i < to; i++) {
      target[first - from + i] = source[picks[i]];
    }
  }

  public static void lookUp(long[] places, int count, int[] table, long[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = table[(int) places[row]];
    }
  }

  public static void lookUp(long[] places, int count, long[] table, long[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = table[(int) places[row]];
    }
  }

  /**
   * Replaces places by what a memo has for them, and returns the first row for which it has
   * nothing. The memo's length is a power of two. A place's entry is at its low bits, and holds the
   * place plus one above what replaces it.
   */
  public static int translate(
      long[] places, boolean @Nullable [] nulls, int from, int to, long[] memo) {
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        long entry = memo[(int) places[row] & (memo.length - 1)];
        if (entry >>> Integer.SIZE != places[row] + 1) {
          return row;
        }
        places[row] = (int) entry;
      }
    }
    return to;
  }

  public static void toNumbers(boolean[] marks, int count, long[] numbers) {
    for (int row = 0; row < count; row++) {
      numbers[row] = marks[row] ? 1 : 0;
    }
  }

  /** Closes up the values whose mark is zero, and returns how many they are. */
  public static int closeUp(long[] values, long[] marks, int count) {
    int present = 0;
    for (int row = 0; row < count; row++) {
      values[present] = values[row];
      present += 1 - (int) marks[row];
    }
    return present;
  }

  /** Undoes {@link #closeUp}. */
  public static void spreadOut(
      long[] values, int present, long[] marks, int count, boolean[] nulls) {
    int left = present;
    for (int row = count - 1; row >= 0; row--) {
      nulls[row] = marks[row] != 0;
      values[row] = nulls[row] ? 0 : values[--left];
    }
  }

  public static void multiply(long[] values, int count, long factor) {
    for (int row = 0; row < count; row++) {
      values[row] *= factor;
    }
  }

  /** The divisor must be positive, and each value a multiple of it. */
  public static void divide(long[] values, int count, long divisor) {
    int twos = Long.numberOfTrailingZeros(divisor);
    long inverse = inverse(divisor >> twos);
    for (int row = 0; row < count; row++) {
      values[row] = (values[row] >> twos) * inverse;
    }
  }

  /**
   * The number whose product with an odd one is 1, in 64 bits. Each step doubles its right bits.
   */
  static long inverse(long odd) {
    long inverse = odd;
    for (int bits = 3; bits < Long.SIZE; bits *= 2) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }

  public static void widen(int[] numbers, int count, long[] target, int first) {
    for (int i = 0; i < count; i++) {
      target[first + i] = numbers[i];
    }
  }

  /** Copies the values, with zero for each that is marked. */
  public static void keepUnmarked(long[] values, boolean[] marks, int count, long[] target) {
    for (int row = 0; row < count; row++) {
      int mark = marks[row] ? 1 : 0;
      target[row] = values[row] & (mark - 1L);
    }
  }
}
