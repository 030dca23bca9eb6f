package org.muster.engine.kernels;

import java.util.Arrays;

/**
 * Loops that pack the fields of keys into one number, and take them out again. A field is kept as
 * its excess over a base. A NULL's value is zero.
 */
public final class KeyWords {
  /** Beginning and ending a walk costs about as much as so many of its steps. */
  private static final int STEPS_PER_PLACE = 4;

  private KeyWords() {}

  /**
   * Puts a field of some rows into the words at the start of an array, of which only the bits that
   * are {@code kept} stay. Gives all the bits that any row's excess has.
   */
  public static long pack(
      long[] values, int from, int to, long base, int shift, long kept, long[] words) {
    // The compiler uses vectors only if arrays that might be one are at the same index.
    long[] some = from == 0 ? values : Arrays.copyOfRange(values, from, to);
    long all = 0;
    for (int row = 0, count = to - from; row < count; row++) {
      long excess = some[row] - base;
      all |= excess;
      words[row] = (words[row] & kept) | (excess << shift);
    }
    return all;
  }

  /** Moves a least and a greatest value apart, until those of some rows lie between them. */
  public static void widen(long[] values, int from, int to, long[] ends) {
    long least = ends[0];
    long greatest = ends[1];
    for (int row = from; row < to; row++) {
      least = Math.min(least, values[row]);
      greatest = Math.max(greatest, values[row]);
    }
    ends[0] = least;
    ends[1] = greatest;
  }

  /** Sets one bit for each marked row. Gives 1 if there is any, or else 0. */
  public static long packMarks(boolean[] marks, int from, int to, int shift, long[] words) {
    long factor = 1L << shift;
    int all = 0;
    for (int row = from; row < to; row++) {
      int mark = marks[row] ? 1 : 0;
      all |= mark;
      words[row - from] |= mark * factor;
    }
    return all;
  }

  public static void unpack(
      long[] words, int[] picks, int count, long base, int shift, long mask, long[] values) {
    for (int row = 0; row < count; row++) {
      values[row] = base + (words[picks[row]] >>> shift & mask);
    }
  }

  /** Begins each row's place in an array that has one for every possible key. */
  public static void firstDigit(long[] values, int rows, long base, int[] slots) {
    for (int row = 0; row < rows; row++) {
      slots[row] = (int) (values[row] - base);
    }
  }

  /** Adds a digit to each row's place. With a radix of zero, it is the first. */
  public static void nextDigit(long[] values, int rows, long base, int radix, int[] slots) {
    for (int row = 0; row < rows; row++) {
      slots[row] = slots[row] * radix + (int) (values[row] - base);
    }
  }

  public static void nextDigit(
      long[] values, boolean[] nulls, int rows, long base, int ofNull, int radix, int[] slots) {
    for (int row = 0; row < rows; row++) {
      int excess = (int) (values[row] - base);
      int digit = nulls[row] ? ofNull : excess;
      slots[row] = slots[row] * radix + digit;
    }
  }

  /** Copies values, with NULL for each row whose key had its number before. */
  public static void hideRepeats(
      int[] numbers, int rows, int firstNew, long[] values, long[] shown, boolean[] nulls) {
    // The first flag is that of all the old numbers.
    byte[] seen = new byte[rows + 1];
    seen[0] = 1;
    for (int row = 0; row < rows; row++) {
      int excess = numbers[row] - firstNew + 1;
      int flag = excess & (~excess >> 31);
      int isNew = seen[flag] ^ 1;
      seen[flag] = 1;
      nulls[row] = isNew == 0;
      shown[row] = values[row] * isNew;
    }
  }

  /** Writes 1 and 0 for each row whose condition is false, and otherwise 0 and its value. */
  public static void keepIf(long[] truths, long[] values, int rows, long[] dropped, long[] kept) {
    for (int row = 0; row < rows; row++) {
      long truth = truths[row];
      dropped[row] = truth ^ 1;
      kept[row] = values[row] & -truth;
    }
  }

  /** For each of some values, writes where the run begins that agrees with it in a mask's bits. */
  public static void firstsOfRuns(int[] values, int from, int to, int mask, int[] firsts) {
    int first = from;
    int before = 0;
    for (int place = from; place < to; place++) {
      int masked = values[place] & mask;
      first = masked == before ? first : place;
      firsts[place - from] = first;
      before = masked;
    }
  }

  /**
   * The same for the values at some places, by walking back from each. A place beyond the values is
   * left as it is. Gives how many of so many steps are left, which is negative if it gave up.
   */
  public static int firstsOfRuns(
      int[] values, int mask, long[] places, int count, int mostSteps, long[] firsts) {
    int left = mostSteps;
    for (int row = 0; row < count && left >= 0; row++) {
      int place = (int) places[row];
      int first = place;
      while (place < values.length
          && first > 0
          && ((values[first - 1] ^ values[place]) & mask) == 0) {
        first--;
      }
      firsts[row] = first;
      left -= STEPS_PER_PLACE + place - first;
    }
    return left;
  }

  public static void lookUp(long[] codes, int rows, int firstCode, int[] table, long[] values) {
    for (int row = 0; row < rows; row++) {
      values[row] = table[(int) codes[row] - firstCode];
    }
  }

  /** Makes NULLs of the rows whose word has a bit. Says whether any has. */
  public static boolean unpackMarks(
      long[] words, int[] picks, int count, int shift, long[] values, boolean[] nulls) {
    long any = 0;
    for (int row = 0; row < count; row++) {
      long mark = words[picks[row]] >>> shift & 1;
      nulls[row] = mark != 0;
      values[row] &= mark - 1;
      any |= mark;
    }
    return any != 0;
  }

  public static void number(int first, int count, int[] rows) {
    Filters.selectAll(first, count, rows, 0);
  }

  public static void takeDigit(
      int[] slots, int count, long base, int shift, int mask, long[] values) {
    for (int row = 0; row < count; row++) {
      values[row] = base + (slots[row] >>> shift & mask);
    }
  }
}
