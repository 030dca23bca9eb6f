package org.muster.engine.rows.deltas;

import java.util.List;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Walks two sorted sets of rows side by side, and notes the edits that make the target of the base.
 * Rows that are not sorted are still encoded exactly, only at greater length.
 */
final class Alignment {
  /** The columns of {@link #edits}, in the order in which one edit's counts are applied. */
  static final int COPIED = 0;

  static final int SKIPPED = 1;
  static final int INSERTED = 2;
  static final int CHANGED = 3;
  static final List<Field> EDIT = List.of(Field.BIGINT, Field.BIGINT, Field.BIGINT, Field.BIGINT);

  private final Rows edits = Rows.empty(EDIT);
  private final int[] inserted;
  private final int[] changed;
  private int insertedCount;
  private int changedCount;
  private int lastKind = Integer.MAX_VALUE;

  /** Both must begin with the same comparable column, which is {@code keyFields} wide. */
  Alignment(Rows base, Rows target, int keyFields, int targetRows) {
    inserted = new int[targetRows];
    changed = new int[targetRows];
    long[][] baseKeys = lanes(base, keyFields);
    long[][] targetKeys = lanes(target, keyFields);
    boolean copyable = canCopy(base.fields(), target.fields());
    Vector[] baseVectors = base.vectors().toArray(Vector[]::new);
    Vector[] targetVectors = target.vectors().toArray(Vector[]::new);
    int baseRows = base.size();
    int from = 0;
    for (int row = 0; row < targetRows; ) {
      int order = from == baseRows ? 1 : compare(baseKeys, from, targetKeys, row);
      if (order < 0) {
        note(SKIPPED);
        from++;
      } else if (order > 0) {
        note(INSERTED);
        inserted[insertedCount++] = row++;
      } else if (copyable && areEqual(baseVectors, from, targetVectors, row, keyFields)) {
        note(COPIED);
        from++;
        row++;
      } else {
        note(CHANGED);
        changed[changedCount++] = row++;
        from++;
      }
    }
  }

  /** Whether a row of the base has all the fields of a row of the target, in the same places. */
  static boolean canCopy(List<Field> base, List<Field> target) {
    return base.size() >= target.size() && base.subList(0, target.size()).equals(target);
  }

  Rows edits() {
    return edits;
  }

  Rows insertedOf(Rows target) {
    return target.pick(inserted, insertedCount);
  }

  Rows changedOf(Rows target) {
    return target.pick(changed, changedCount);
  }

  /** A rough size in bytes, by which to choose between bases. */
  long weight() {
    return edits.size() + 2L * changedCount + 5L * insertedCount;
  }

  /** Beyond this weight, nearly all of so many rows are new, and a delta would save too little. */
  static long mostUsefulWeight(int rows) {
    return 4L * rows;
  }

  private void note(int kind) {
    if (kind < lastKind) {
      for (int column = 0; column < EDIT.size(); column++) {
        edits.vector(column).grow(1);
      }
    }
    lastKind = kind;
    Vector counts = edits.vector(kind);
    counts.values()[counts.size() - 1]++;
  }

  private static long[][] lanes(Rows rows, int count) {
    return rows.vectors().stream().limit(count).map(Vector::values).toArray(long[][]::new);
  }

  private static int compare(long[][] base, int from, long[][] target, int row) {
    for (int lane = 0; lane < base.length; lane++) {
      if (base[lane][from] != target[lane][row]) {
        return base[lane][from] < target[lane][row] ? -1 : 1;
      }
    }
    return 0;
  }

  private static boolean areEqual(Vector[] base, int from, Vector[] target, int row, int first) {
    for (int field = first; field < target.length; field++) {
      Vector theirs = base[field];
      Vector ours = target[field];
      if (theirs.isNull(from) != ours.isNull(row) || theirs.carry(from) != ours.carry(row)) {
        return false;
      }
      boolean same =
          (ours.field() == Field.VARCHAR && !ours.isNull(row))
              ? ours.text(row).equals(theirs.text(from))
              : ours.values()[row] == theirs.values()[from];
      if (!same) {
        return false;
      }
    }
    return true;
  }
}
