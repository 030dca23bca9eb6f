package org.muster.engine.rows.operators;

import java.util.Iterator;
import java.util.function.ToIntBiFunction;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ordering.KeyHashes;

/** Drops rows on the heap that are sure to have no match in a join. */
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
}
