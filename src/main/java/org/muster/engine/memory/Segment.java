package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** Some thousands of consecutive rows, which never change, with the extremes of each field. */
final class Segment {
  static final int MOST_ROWS = 4096;

  private static final int[] EVERY_ROW = Rows.numbers(0, MOST_ROWS);

  /** A range whose column and part have been found among the fields. */
  record Test(int field, long least, long greatest) {}

  private final Rows rows;
  private final long[] least;
  private final long[] greatest;

  Segment(Rows rows) {
    this.rows = rows;
    least = new long[rows.vectors().size()];
    greatest = new long[least.length];
    for (int field = 0; field < least.length; field++) {
      var extremes = Arrays.stream(rows.vector(field).values(), 0, rows.size()).summaryStatistics();
      least[field] = extremes.getMin();
      greatest[field] = extremes.getMax();
    }
  }

  Rows rows() {
    return rows;
  }

  boolean mayPass(List<Test> tests) {
    for (Test test : tests) {
      if (test.least > test.greatest
          || test.least > greatest[test.field]
          || test.greatest < least[test.field]) {
        return false;
      }
    }
    return true;
  }

  /**
   * The given fields of the rows from {@code firstRow} on that pass. Copies only if some fail.
   * {@code picks} is room to work in.
   */
  Rows select(int firstRow, List<Test> tests, int[] fields, int[] picks) {
    List<Vector> wanted = new ArrayList<>(fields.length);
    for (int field : fields) {
      wanted.add(rows.vector(field));
    }
    Rows all = new Rows(wanted);
    int[] candidates = EVERY_ROW;
    int first = firstRow;
    int end = rows.size();
    for (Test test : tests) {
      if (!allPass(test)) {
        end = keepPassing(test, candidates, first, end, picks);
        candidates = picks;
        first = 0;
      }
    }
    if (end - first == rows.size()) {
      return all;
    }
    Rows passing = Rows.empty(all.fields());
    passing.append(all, candidates, first, end);
    return passing;
  }

  private boolean allPass(Test test) {
    return rows.vector(test.field).nulls() == null
        && test.least <= least[test.field]
        && test.greatest >= greatest[test.field];
  }

  private int keepPassing(Test test, int[] candidates, int first, int end, int[] picks) {
    Vector vector = rows.vector(test.field);
    long[] values = vector.values();
    // A NULL holds zero, so it needs a look only where zero would pass.
    boolean[] nulls = test.least <= 0 && test.greatest >= 0 ? vector.nulls() : null;
    long span = test.greatest - test.least + Long.MIN_VALUE;
    long offset = Long.MIN_VALUE - test.least;
    int kept = 0;
    for (int i = first; i < end; i++) {
      int row = candidates[i];
      picks[kept] = row;
      // One unsigned comparison and no branch, since the outcome is often unpredictable.
      kept += values[row] + offset <= span && (nulls == null || !nulls[row]) ? 1 : 0;
    }
    return kept;
  }
}
