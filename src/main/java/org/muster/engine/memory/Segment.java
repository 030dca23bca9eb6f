package org.muster.engine.memory;

import java.util.Arrays;
import java.util.List;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** Some thousands of consecutive rows, which never change, with the extremes of each field. */
final class Segment {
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

  /** The given fields of the rows from {@code firstRow} on that pass. Copies only if some fail. */
  Rows select(int firstRow, List<Test> tests, int[] fields) {
    Rows all = new Rows(Arrays.stream(fields).mapToObj(rows::vector).toList());
    List<Test> undecided = tests.stream().filter(test -> !allPass(test)).toList();
    if (firstRow == 0 && undecided.isEmpty()) {
      return all;
    }
    int[] picks = Rows.numbers(firstRow, rows.size());
    int count = picks.length;
    for (Test test : undecided) {
      count = keepPassing(test, picks, count);
    }
    Rows passing = Rows.empty(all.fields());
    passing.append(all, picks, 0, count);
    return passing;
  }

  private boolean allPass(Test test) {
    return rows.vector(test.field).nulls() == null
        && test.least <= least[test.field]
        && test.greatest >= greatest[test.field];
  }

  private int keepPassing(Test test, int[] picks, int count) {
    Vector vector = rows.vector(test.field);
    long[] values = vector.values();
    // A NULL holds zero, so it needs a look only where zero would pass.
    boolean nullsWouldPass = vector.nulls() != null && test.least <= 0 && test.greatest >= 0;
    long span = test.greatest - test.least + Long.MIN_VALUE;
    long offset = Long.MIN_VALUE - test.least;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = picks[i];
      picks[kept] = row;
      // One unsigned comparison and no branch, since the outcome is often unpredictable.
      kept += values[row] + offset <= span && !(nullsWouldPass && vector.isNull(row)) ? 1 : 0;
    }
    return kept;
  }
}
