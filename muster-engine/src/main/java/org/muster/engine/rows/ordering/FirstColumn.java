package org.muster.engine.rows.ordering;

import java.util.List;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;

/** Compares rows by their first column, as {@link RowOrder} does when that has no NULL. */
public record FirstColumn(int width) {
  public static FirstColumn of(List<Type> types) {
    return new FirstColumn(Field.of(types.getFirst()).size());
  }

  /** Whether the column's numbers alone say how its values are ordered. */
  public boolean isComparable(Rows rows) {
    for (int field = 0; field < width; field++) {
      if (!rows.vector(field).isPlain()) {
        return false;
      }
    }
    return true;
  }

  public long[] valueAt(Rows rows, int row) {
    long[] value = new long[width];
    for (int field = 0; field < width; field++) {
      value[field] = rows.vector(field).value(row);
    }
    return value;
  }

  public int compare(Rows rows, int row, long[] value) {
    for (int field = 0; field < width; field++) {
      int order = Long.compare(rows.vector(field).value(row), value[field]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
