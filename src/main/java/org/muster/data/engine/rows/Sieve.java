package org.muster.data.engine.rows;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongPriorityQueue;
import java.util.Iterator;

/**
 * Drops rows that are on the heap by one of their whole numbers. It may keep too many, and does
 * keep every NULL and every number beyond 64 bits, so DuckDB still has the last word on the rest.
 */
public final class Sieve {
  private Sieve() {}

  /** All the rows whose number lies between these two, inclusive. */
  public static HeldRows between(HeldRows rows, int field, long least, long greatest) {
    HeldRows kept = new HeldRows();
    int[] picks = {};
    for (Iterator<Rows> runs = rows.read(); runs.hasNext(); ) {
      Rows run = runs.next();
      picks = picks.length < run.size() ? new int[run.size() * 5 / 4] : picks;
      int count = select(run.vector(field), least, greatest, picks);
      kept.accept(count == run.size() ? run : run.pick(picks, count));
    }
    return kept;
  }

  /**
   * All the rows that could be among the first {@code count}, if they were ordered by the field.
   */
  public static HeldRows leading(HeldRows rows, int field, boolean descending, int count) {
    // Inverting the bits reverses the order. The queue holds the greatest, with their least first.
    long inversion = descending ? 0 : -1;
    LongPriorityQueue best = new LongHeapPriorityQueue();
    rows.read().forEachRemaining(run -> offer(run.vector(field), inversion, best, count));
    if (best.size() < count) {
      return rows;
    }
    long last = best.firstLong() ^ inversion;
    return descending
        ? between(rows, field, last, Long.MAX_VALUE)
        : between(rows, field, Long.MIN_VALUE, last);
  }

  private static int select(Vector vector, long least, long greatest, int[] picks) {
    long[] values = vector.values();
    boolean plain = vector.isPlain();
    long span = greatest - least + Long.MIN_VALUE;
    int count = 0;
    for (int row = 0, size = vector.size(); row < size; row++) {
      picks[count] = row;
      // One unsigned comparison and no branch, since the outcome is often unpredictable.
      int within = values[row] - least + Long.MIN_VALUE <= span ? 1 : 0;
      count += plain || isOrdinary(vector, row) ? within : 1;
    }
    return count;
  }

  private static void offer(Vector vector, long inversion, LongPriorityQueue best, int count) {
    long[] values = vector.values();
    long bar = best.size() < count ? Long.MIN_VALUE : best.firstLong();
    for (int row = 0, size = vector.size(); row < size; row++) {
      long value = values[row] ^ inversion;
      if (value > bar && isOrdinary(vector, row)) {
        best.enqueue(value);
        if (best.size() > count) {
          best.dequeueLong();
        }
        bar = best.size() < count ? Long.MIN_VALUE : best.firstLong();
      }
    }
  }

  private static boolean isOrdinary(Vector vector, int row) {
    return !vector.isNull(row) && vector.carry(row) == 0;
  }
}
