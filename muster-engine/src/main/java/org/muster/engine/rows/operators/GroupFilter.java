package org.muster.engine.rows.operators;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongPriorityQueue;
import java.util.Iterator;
import java.util.function.ToIntBiFunction;
import org.muster.core.plan.BucketSet;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.KeyHashes;

/**
 * Drops rows that are on the heap and are sure not to be wanted. It may keep too many: a test of a
 * whole number keeps every NULL, and every number beyond 64 bits.
 */
public final class GroupFilter {
  private GroupFilter() {}

  /** All the rows whose fields equal those of some key, and about one in a hundred of the rest. */
  public static HeldRows among(HeldRows rows, int[] fields, HeldRows keys, int[] keyFields) {
    long[] marks = new long[2 * Integer.highestOneBit(Math.toIntExact(keys.count()) | 1)];
    KeyHashes ofKeys = new KeyHashes(keyFields);
    keys.read().forEachRemaining(run -> mark(ofKeys.of(run), run.size(), marks));
    KeyHashes ofRows = new KeyHashes(fields);
    return keep(rows, (run, picks) -> selectMarked(ofRows.of(run), run.size(), marks, picks));
  }

  /** Exactly the rows whose key hashes to a bucket in the set. */
  public static HeldRows inBuckets(HeldRows rows, int[] fields, int buckets, BucketSet set) {
    KeyHashes keys = new KeyHashes(fields);
    return keep(
        rows,
        (run, picks) -> {
          long[] hashes = keys.of(run);
          int count = 0;
          for (int row = 0, size = run.size(); row < size; row++) {
            picks[count] = row;
            count += set.contains(KeyHashes.partition(hashes[row], buckets)) ? 1 : 0;
          }
          return count;
        });
  }

  /** All the rows whose number lies between these two, inclusive. */
  public static HeldRows between(HeldRows rows, int field, long least, long greatest) {
    return keep(rows, (run, picks) -> select(run.vector(field), least, greatest, picks));
  }

  /** The test writes the numbers of a run's rows that pass, and says how many they are. */
  private static HeldRows keep(HeldRows rows, ToIntBiFunction<Rows, int[]> test) {
    HeldRows kept = new HeldRows();
    int[] picks = {};
    for (Iterator<Rows> runs = rows.read(); runs.hasNext(); ) {
      Rows run = runs.next();
      picks = picks.length < run.size() ? new int[run.size() * 5 / 4] : picks;
      int count = test.applyAsInt(run, picks);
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

  private static void mark(long[] hashes, int count, long[] marks) {
    for (int row = 0; row < count; row++) {
      marks[(int) (hashes[row] >>> 6) & (marks.length - 1)] |= 1L << hashes[row];
    }
  }

  private static int selectMarked(long[] hashes, int count, long[] marks, int[] picks) {
    int kept = 0;
    for (int row = 0; row < count; row++) {
      picks[kept] = row;
      kept += (int) (marks[(int) (hashes[row] >>> 6) & (marks.length - 1)] >>> hashes[row]) & 1;
    }
    return kept;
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
