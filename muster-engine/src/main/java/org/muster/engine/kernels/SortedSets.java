package org.muster.engine.kernels;

import java.util.Arrays;

/**
 * Merges ascending sets of unsigned numbers, a run at a time. A flood's sources are millions, and
 * the few destinations leave long runs between them.
 */
public final class SortedSets {
  private SortedSets() {}

  public static int[] union(int[] ones, int[] others) {
    int[] all = new int[ones.length + others.length];
    int count = 0;
    int one = 0;
    int other = 0;
    while (one < ones.length && other < others.length) {
      int order = Integer.compareUnsigned(ones[one], others[other]);
      int run = runOf(ones, one, others, other, order);
      if (run == 1) {
        all[count] = order <= 0 ? ones[one] : others[other];
      } else {
        System.arraycopy(order <= 0 ? ones : others, order <= 0 ? one : other, all, count, run);
      }
      count += run;
      one += order <= 0 ? run : 0;
      other += order >= 0 ? run : 0;
    }
    int rest = ones.length - one + others.length - other;
    System.arraycopy(
        one < ones.length ? ones : others, one < ones.length ? one : other, all, count, rest);
    return Arrays.copyOf(all, count + rest);
  }

  /** Writes the place of each of some numbers among others, or -1. */
  public static void findEach(int[] ones, int[] others, int[] places) {
    int one = 0;
    for (int other = 0; one < ones.length && other < others.length; ) {
      int order = Integer.compareUnsigned(ones[one], others[other]);
      int run = runOf(ones, one, others, other, order);
      for (int i = 0; order <= 0 && i < run; i++) {
        places[one + i] = (other + i) | order >> 31;
      }
      one += order <= 0 ? run : 0;
      other += order >= 0 ? run : 0;
    }
    Arrays.fill(places, one, ones.length, -1);
  }

  /** How many numbers from here on are in only the set whose next is less, or else are in both. */
  private static int runOf(int[] ones, int one, int[] others, int other, int order) {
    if (order != 0) {
      return order < 0 ? countLess(ones, one, others[other]) : countLess(others, other, ones[one]);
    }
    int left = Math.min(ones.length - one, others.length - other);
    int same = Arrays.mismatch(ones, one, one + left, others, other, other + left);
    return same < 0 ? left : same;
  }

  /** Gallops from a number that is less. */
  private static int countLess(int[] sorted, int from, int limit) {
    int count = 1;
    int step = 1;
    for (; isLess(sorted, from + count + step - 1, limit); step *= 2) {
      count += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      count += isLess(sorted, from + count + step - 1, limit) ? step : 0;
    }
    return count;
  }

  private static boolean isLess(int[] sorted, int place, int limit) {
    return place < sorted.length && Integer.compareUnsigned(sorted[place], limit) < 0;
  }
}
