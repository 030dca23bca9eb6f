package org.muster.sql.cost;

import static org.muster.sql.cost.ValueCodes.NULL;

import java.util.Arrays;
import java.util.function.LongBinaryOperator;

/**
 * The loops over a sample's rows, which even a small peer gives to the optimising compiler. An
 * array of one code stands for that code in every row.
 */
final class SampleKernels {
  private SampleKernels() {}

  private static int maskOfRows(long[] codes) {
    return codes.length == 1 ? 0 : -1;
  }

  /** Takes one more column into each row's hash. */
  static void include(long[] codes, long[] hashes) {
    for (int row = 0, mask = maskOfRows(codes); row < hashes.length; row++) {
      hashes[row] = ValueCodes.combine(hashes[row], codes[row & mask]);
    }
  }

  /** Gives NULL where either argument is. */
  static void strict(long[] firsts, long[] lasts, LongBinaryOperator rule, long[] results) {
    int firstMask = maskOfRows(firsts);
    int lastMask = maskOfRows(lasts);
    for (int row = 0; row < results.length; row++) {
      long first = firsts[row & firstMask];
      long last = lasts[row & lastMask];
      results[row] = first == NULL || last == NULL ? NULL : rule.applyAsLong(first, last);
    }
  }

  /** The same for a comparison, whose three bits are its truth for less, equal and greater. */
  static void compare(long[] firsts, long[] lasts, int truths, long[] results) {
    int firstMask = maskOfRows(firsts);
    int lastMask = maskOfRows(lasts);
    for (int row = 0; row < results.length; row++) {
      long first = firsts[row & firstMask];
      long last = lasts[row & lastMask];
      int order = (first >= last ? 1 : 0) + (first > last ? 1 : 0);
      results[row] = first == NULL || last == NULL ? NULL : truths >>> order & 1;
    }
  }

  /** Copies the rows in which the test has this code. */
  static void copyWhere(long[] tests, long wanted, long[] codes, long[] results) {
    int testMask = maskOfRows(tests);
    for (int row = 0, mask = maskOfRows(codes); row < results.length; row++) {
      long code = codes[row & mask];
      long known = results[row];
      results[row] = tests[row & testMask] == wanted ? code : known;
    }
  }

  static int[] rowsThatAreTrue(long[] codes, int size) {
    int[] rows = new int[size];
    int found = 0;
    for (int row = 0, mask = maskOfRows(codes); row < size; row++) {
      rows[found] = row;
      found += Long.numberOfTrailingZeros(codes[row & mask] ^ 1) / Long.SIZE;
    }
    return found == size ? rows : Arrays.copyOf(rows, found);
  }

  static long[] pick(long[] codes, int[] rows) {
    long[] picked = new long[rows.length];
    for (int i = 0; i < rows.length; i++) {
      picked[i] = codes[rows[i]];
    }
    return picked;
  }

  /** Whole milliseconds, spread at random over so many from a time on. */
  static long[] times(int seed, int size, long fromMicros, long millis) {
    long[] codes = new long[size];
    for (int row = 0; row < size; row++) {
      codes[row] = fromMicros + 1000 * Math.floorMod(ValueCodes.combine(seed, row), millis);
    }
    return codes;
  }

  /** In bits. */
  static double meanLength(long[] codes, int size) {
    long total = 0;
    for (int row = 0, mask = maskOfRows(codes); row < size; row++) {
      long value = codes[row & mask];
      total += value == NULL ? 1 : Long.SIZE - Long.numberOfLeadingZeros(Math.abs(value));
    }
    return (double) total / size;
  }
}
