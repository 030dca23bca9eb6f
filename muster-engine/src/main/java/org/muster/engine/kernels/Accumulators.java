package org.muster.engine.kernels;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Loops that add rows into arrays of totals. Row {@code i} belongs to the group {@code groups[i]}.
 * The caller must see to it that no sum wraps round.
 */
public final class Accumulators {
  private static final VarHandle EIGHT_MARKS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** A product with this has the lowest bits of eight bytes in its highest byte. */
  private static final long GATHERING = 0x0102040810204080L;

  private Accumulators() {}

  public static void count(int[] groups, int rows, long[] counts) {
    for (int row = 0; row < rows; row++) {
      counts[groups[row]]++;
    }
  }

  public static void countUnless(int[] groups, int rows, boolean[] nulls, long[] counts) {
    for (int row = 0; row < rows; row++) {
      int isNull = nulls[row] ? 1 : 0;
      counts[groups[row]] += isNull ^ 1;
    }
  }

  /** Unlike a count, a mark is only stored, so no row waits for another of its group. */
  public static void mark(int[] groups, int rows, byte[] marks) {
    for (int row = 0; row < rows; row++) {
      marks[groups[row]] = 1;
    }
  }

  public static void markUnless(int[] groups, int rows, boolean[] nulls, byte[] marks) {
    for (int row = 0; row < rows; row++) {
      int isNull = nulls[row] ? 1 : 0;
      marks[groups[row]] |= (byte) (isNull ^ 1);
    }
  }

  public static int countMarked(int rows, boolean[] marks) {
    int count = 0;
    for (int row = 0; row < rows; row++) {
      count += marks[row] ? 1 : 0;
    }
    return count;
  }

  /** At least the magnitude of every value, less one for a negative value. */
  public static long magnitudeBits(long[] values, int rows) {
    long bits = 0;
    for (int row = 0; row < rows; row++) {
      bits |= values[row] ^ (values[row] >> 63);
    }
    return bits;
  }

  public static void sum(int[] groups, int rows, long[] values, long[] sums) {
    for (int row = 0; row < rows; row++) {
      sums[groups[row]] += values[row];
    }
  }

  /** The same for rows that all hold one value. */
  public static void sum(int[] groups, int rows, long value, long[] sums) {
    for (int row = 0; row < rows; row++) {
      sums[groups[row]] += value;
    }
  }

  public static void markAndSum(int[] groups, int rows, long[] values, byte[] marks, long[] sums) {
    for (int row = 0; row < rows; row++) {
      int group = groups[row];
      sums[group] += values[row];
      marks[group] = 1;
    }
  }

  public static void markAndSum(int[] groups, int rows, long value, byte[] marks, long[] sums) {
    for (int row = 0; row < rows; row++) {
      int group = groups[row];
      sums[group] += value;
      marks[group] = 1;
    }
  }

  /** Adds rows until one would make a sum wrap round, and gives that row or the end. */
  public static int sumWhileExact(int[] groups, int from, int to, long[] values, long[] sums) {
    for (int row = from; row < to; row++) {
      long value = values[row];
      long before = sums[groups[row]];
      long after = before + value;
      if (((before ^ after) & (value ^ after)) < 0) {
        return row;
      }
      sums[groups[row]] = after;
    }
    return to;
  }

  public static long sumOfAll(int rows, long[] values) {
    long sum = 0;
    for (int row = 0; row < rows; row++) {
      sum += values[row];
    }
    return sum;
  }

  public static long greatestOfAll(int rows, long[] values, long inversion) {
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < rows; row++) {
      greatest = Math.max(greatest, values[row] ^ inversion);
    }
    return greatest;
  }

  /** Values are compared and kept with these bits inverted. Inverting all reverses the order. */
  public static void greatest(
      int[] groups, int rows, long[] values, long inversion, long[] extremes) {
    for (int row = 0; row < rows; row++) {
      int group = groups[row];
      long value = values[row] ^ inversion;
      if (value > extremes[group]) {
        extremes[group] = value;
      }
    }
  }

  public static void greatest(
      int[] groups, int rows, long[] values, boolean[] nulls, long inversion, long[] extremes) {
    for (int row = 0; row < rows; row++) {
      int group = groups[row];
      long absent = nulls[row] ? -1 : 0;
      long value = ((values[row] ^ inversion) & ~absent) | (absent << 63);
      if (value > extremes[group]) {
        extremes[group] = value;
      }
    }
  }

  /** The length of an array of marks for so many groups. */
  public static int roomForMarks(int groups) {
    return Math.ceilDiv(groups, Long.SIZE) * Long.SIZE;
  }

  /** Writes the groups below a limit that are marked, and counts them. */
  public static int selectMarked(byte[] marks, int limit, int[] groups) {
    int count = 0;
    for (int first = 0; first < limit; first += Long.SIZE) {
      long bits = 0;
      for (int next = 0; next < Long.SIZE; next += Long.BYTES) {
        bits |= (((long) EIGHT_MARKS.get(marks, first + next) * GATHERING) >>> 56) << next;
      }
      bits &= -1L >>> Math.max(0, first + Long.SIZE - limit);
      for (; bits != 0; bits &= bits - 1) {
        groups[count++] = first + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  /** The groups must include all that are marked. */
  public static void unmark(int[] groups, int count, byte[] marks) {
    if (count > marks.length / Long.SIZE) {
      Arrays.fill(marks, (byte) 0);
      return;
    }
    for (int i = 0; i < count; i++) {
      marks[groups[i]] = 0;
    }
  }

  /** Moves some groups' totals to a vector, with some bits inverted, and leaves them empty. */
  public static void drain(
      int[] groups, int count, long[] totals, long empty, long inversion, long[] target, int at) {
    // With an offset the compiled loop takes twice as long.
    if (at == 0 && (empty | inversion) == 0) {
      for (int i = 0; i < count; i++) {
        int group = groups[i];
        target[i] = totals[group];
        totals[group] = 0;
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      int group = groups[i];
      target[at + i] = totals[group] ^ inversion;
      totals[group] = empty;
    }
  }

  /** Makes NULL the results of the groups that are not marked. */
  public static void nullUnless(
      int[] groups, int count, byte[] marks, long[] values, boolean[] nulls, int at) {
    for (int i = 0; i < count; i++) {
      int mark = marks[groups[i]];
      nulls[at + i] = mark == 0;
      values[at + i] &= -mark;
    }
  }
}
