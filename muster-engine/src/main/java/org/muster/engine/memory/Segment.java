package org.muster.engine.memory;

import java.util.List;
import org.muster.core.runtime.Interruption;
import org.muster.engine.rows.NarrowVector;
import org.muster.engine.rows.Rows;

/** Some thousands of rows that arrived together, and never change. */
final class Segment {
  static final int MOST_ROWS = 4096;
  static final int[] EVERY_ROW = Rows.numbers(0, MOST_ROWS);

  /** A range whose column and part have been found among the fields. */
  record Test(int field, long least, long greatest) {
    static Test ofTime(long least, long greatest) {
      return new Test(0, least, greatest);
    }
  }

  /** Room for the numbers of the rows that pass some tests. */
  static final class Picks {
    private final int[] room = new int[MOST_ROWS];
    int[] rows = EVERY_ROW;
    int count;
  }

  private final List<NarrowVector> vectors;
  private final int size;
  private final long bytes;

  Segment(Rows rows) {
    vectors = rows.vectors().stream().map(NarrowVector::new).toList();
    size = rows.size();
    bytes = vectors.stream().mapToLong(NarrowVector::bytes).sum();
  }

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  NarrowVector vector(int field) {
    return vectors.get(field);
  }

  boolean mayPass(List<Test> tests) {
    for (Test test : tests) {
      NarrowVector vector = vectors.get(test.field);
      if (test.least > test.greatest
          || test.least > vector.greatest()
          || test.greatest < vector.least()) {
        return false;
      }
    }
    return true;
  }

  void select(List<Test> tests, Picks picks) {
    Interruption.check();

    picks.rows = EVERY_ROW;
    picks.count = size;
    for (Test test : tests) {
      NarrowVector vector = vectors.get(test.field);
      if (vector.hasNulls() || test.least > vector.least() || test.greatest < vector.greatest()) {
        picks.count = vector.select(picks.rows, picks.count, test.least, test.greatest, picks.room);
        picks.rows = picks.room;
      }
    }
  }
}
