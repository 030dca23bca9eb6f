package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.List;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.NarrowVector;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Some thousands of rows that arrived together, and never change. A column of addresses is one
 * vector here, which holds their codes in an {@link AddressDictionary}.
 */
final class Segment implements Page.Block {
  static final int MOST_ROWS = Page.MOST_ROWS;
  static final int[] EVERY_ROW = Rows.numbers(0, MOST_ROWS);

  /** The place of {@code ts} among the stored columns of both logs, and among their vectors. */
  static final int TIME = 0;

  private final List<NarrowVector> vectors;
  private final int size;
  private final long bytes;

  Segment(Rows rows) {
    this(rows.vectors().stream().map(NarrowVector::new).toList(), rows.size());
  }

  private Segment(List<NarrowVector> vectors, int size) {
    this.vectors = vectors;
    this.size = size;
    bytes = vectors.stream().mapToLong(NarrowVector::bytes).sum();
  }

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  NarrowVector vector(int place) {
    return vectors.get(place);
  }

  @Override
  public void appendTo(int place, Vector target, int[] rows, int count) {
    vectors.get(place).appendTo(target, rows, count);
  }

  /** A copy of the first {@code count} rows named. */
  Rows pick(int[] rows, int count) {
    Rows picked = Rows.empty(vectors.stream().map(NarrowVector::field).toList());
    for (int place = 0; place < vectors.size(); place++) {
      appendTo(place, picked.vector(place), rows, count);
    }
    return picked;
  }

  /** The same rows, with other values in one vector. */
  Segment with(int place, Vector values) {
    List<NarrowVector> changed = new ArrayList<>(vectors);
    changed.set(place, new NarrowVector(values));
    return new Segment(changed, size);
  }

  /** All of one vector's values, in a vector that is emptied first. */
  long[] read(int place, Vector room) {
    room.clear();
    vectors.get(place).appendTo(room, EVERY_ROW, size);
    return room.values();
  }

  /** The blocklist's first column is no time, but its window is always the whole. */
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
    if (isWithin(window)) {
      return count;
    }
    Vector vector = new Vector(Field.TIMESTAMP);
    vectors.get(TIME).appendTo(vector, rows, count);
    long[] times = vector.values();
    long from = window.from();
    long until = window.until();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (times[i] >= from && times[i] < until) {
        rows[kept++] = rows[i];
      }
    }
    return kept;
  }
}
