package org.muster.engine.memory.expressions;

import java.util.List;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;

/** Computes a slow expression once for each distinct value of the columns that it reads. */
final class DistinctValues implements Scalar {
  /** It forgets all that it knows when it has this many values, or this many bytes of them. */
  private static final int MOST_VALUES = 1 << 16;

  private static final long MOST_BYTES = 4 << 20;

  private final List<Type> keyTypes;
  private final Scalar keys;
  private final Scalar expression;
  private final Page unknown;
  private final Rows values;
  private final Rows result;
  private final HeapPeak room;
  private KeyTable seen;
  private int[] numbers = {};
  private int[] firstRows = {};

  DistinctValues(
      List<Type> keyTypes, Scalar keys, Type type, Scalar expression, Page unknown, Heap heap) {
    this.keyTypes = keyTypes;
    this.keys = keys;
    this.expression = expression;
    this.unknown = unknown;
    values = Rows.empty(Field.of(type));
    result = Rows.empty(Field.of(type));
    room = new HeapPeak(heap);
    seen = new KeyTable(Field.of(keyTypes));
  }

  @Override
  public List<Vector> evaluate(Page page) {
    int size = page.size();
    if (numbers.length < size) {
      numbers = new int[size];
      firstRows = new int[size];
    }
    // A page that failed leaves keys without values, and its caller may go on with other rows.
    if (seen.count() > values.size()
        || values.size() > MOST_VALUES
        || values.bytes() + seen.bytes() > MOST_BYTES) {
      values.clear();
      seen = new KeyTable(Field.of(keyTypes));
    }
    List<Vector> fields = keys.evaluate(page);
    for (Vector field : fields) {
      // A table has no keys of more than 64 bits.
      if (field.carries() != null) {
        return expression.evaluate(page);
      }
    }
    seen.add(fields, numbers);
    int known = values.size();
    int found = 0;
    for (int row = 0; known + found < seen.count(); row++) {
      if (numbers[row] == known + found) {
        firstRows[found++] = row;
      }
    }
    if (found > 0) {
      values.append(new Rows(expression.evaluate(unknown.turnToSome(page, firstRows, found))));
      room.reach(values.bytes() + seen.bytes());
    }
    result.clear();
    result.append(values, numbers, 0, size);
    return result.vectors();
  }
}
