package org.muster.engine.memory;

import java.util.List;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.NarrowVector;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** Some thousands of rows that arrived together, and never change. */
final class Segment implements Page.Block {
  static final int MOST_ROWS = Page.MOST_ROWS;
  static final int[] EVERY_ROW = Rows.numbers(0, MOST_ROWS);

  /** The place of {@code ts} among the stored columns of both logs, and among their fields. */
  static final int TIME = 0;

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

  @Override
  public void appendTo(int field, Vector target, int[] rows, int count) {
    vectors.get(field).appendTo(target, rows, count);
  }

  boolean overlaps(TimeWindow window) {
    NarrowVector times = vectors.get(TIME);
    return !window.isEmpty() && window.from() <= times.greatest() && window.until() > times.least();
  }

  boolean isWithin(TimeWindow window) {
    NarrowVector times = vectors.get(TIME);
    return window.from() <= times.least() && window.until() > times.greatest();
  }

  /** Keeps those of the first {@code count} rows named that are in the window, and counts them. */
  int keepWithin(TimeWindow window, int[] rows, int count) {
    return isWithin(window)
        ? count
        : vectors.get(TIME).select(rows, count, window.from(), window.until() - 1, rows);
  }
}
