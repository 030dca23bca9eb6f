package org.muster.engine.rows;

import java.util.Arrays;
import org.muster.engine.kernels.Filters;

/**
 * Some rows' numbers, in ascending order: a selection vector. While they follow one another without
 * a gap, they are not written out.
 */
public final class Picks {
  /** Drops the picks that fail some test. */
  public interface Test {
    Test ALL = _ -> {};
    Test NONE = Picks::clear;

    void narrow(Picks picks);

    @SuppressWarnings("ReferenceEquality") // A record's equals is slow under the quick compiler.
    default boolean passesAll() {
      return this == ALL;
    }

    @SuppressWarnings("ReferenceEquality")
    default boolean passesNone() {
      return this == NONE;
    }
  }

  private final int[] rows;
  private int count;
  private int first;
  private boolean isRun = true;

  public Picks(int capacity) {
    rows = new int[capacity];
  }

  /** Whether the first so many of some ascending rows follow one another without a gap. */
  public static boolean areRun(int[] rows, int count) {
    return count > 0 && rows[count - 1] - rows[0] == count - 1;
  }

  public int count() {
    return count;
  }

  public int room() {
    return rows.length - count;
  }

  /** The first of them. There must be one. */
  public int first() {
    return isRun ? first : rows[0];
  }

  public int last() {
    return isRun ? first + count - 1 : rows[count - 1];
  }

  /** The caller may move some of them to the start, and then {@link #keepFirst}. */
  public int[] rows() {
    if (isRun) {
      Filters.selectAll(first, count, rows, 0);
      isRun = false;
    }
    return rows;
  }

  public void keepFirst(int kept) {
    count = kept;
    isRun = false;
  }

  public void clear() {
    count = 0;
  }

  /** Adds so many rows from one on. */
  public void add(int from, int more) {
    if (count == 0) {
      first = from;
      isRun = true;
    } else {
      Filters.selectAll(from, more, rows(), count);
    }
    count += more;
  }

  /** Keeps the rows from one to just before another. */
  public void keepBetween(int from, int to) {
    int start = countBefore(from);
    count = countBefore(to) - start;
    if (isRun) {
      first += start;
    } else {
      System.arraycopy(rows, start, rows, 0, count);
    }
  }

  private int countBefore(int row) {
    int found =
        isRun ? Math.clamp((long) row - first, 0, count) : Arrays.binarySearch(rows, 0, count, row);
    return found < 0 ? ~found : found;
  }

  /** Keeps the rows whose number has a one in the table. */
  public void keepListed(byte[] numbers, byte[] table) {
    keepFirst(
        isRun
            ? Filters.selectListed(numbers, table, first, first + count, rows)
            : Filters.keepListed(numbers, table, rows, count));
  }

  /** Becomes those of some picks that have this flag. The flags begin with that of their first. */
  public void takeFlagged(Picks all, byte[] flags, int flag) {
    keepFirst(
        all.isRun
            ? Filters.selectFlagged(flags, all.first, flag, all.count, rows)
            : Filters.keepFlagged(flags, all.first(), flag, all.rows, all.count, rows));
  }

  void keepListed(char[] numbers, byte[] table) {
    keepFirst(
        isRun
            ? Filters.selectListed(numbers, table, first, first + count, rows)
            : Filters.keepListed(numbers, table, rows, count));
  }

  void keepMarked(char[] numbers, int base, long[] bits) {
    keepFirst(
        isRun
            ? Filters.selectMarked(numbers, base, bits, first, first + count, rows)
            : Filters.keepMarked(numbers, base, bits, rows, count));
  }

  void keepMarked(int[] numbers, int base, long[] bits) {
    keepFirst(
        isRun
            ? Filters.selectMarked(numbers, base, bits, first, first + count, rows)
            : Filters.keepMarked(numbers, base, bits, rows, count));
  }

  void keepWithin(char[] numbers, int least, int length) {
    keepFirst(
        isRun
            ? Filters.selectWithin(numbers, least, length, first, first + count, rows)
            : Filters.keepWithin(numbers, least, length, rows, count));
  }

  void keepWithin(int[] numbers, int least, long length) {
    keepFirst(
        isRun
            ? Filters.selectWithin(numbers, least, length, first, first + count, rows)
            : Filters.keepWithin(numbers, least, length, rows, count));
  }
}
