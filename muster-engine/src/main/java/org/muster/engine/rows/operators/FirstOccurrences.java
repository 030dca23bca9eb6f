package org.muster.engine.rows.operators;

import java.util.List;
import java.util.stream.Stream;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/**
 * Turns a DISTINCT measure into a plain one, by hiding each value that its group has had before.
 */
final class FirstOccurrences {
  private final KeyTable seen;
  private final Vector groupNumbers = new Vector(Field.INTEGER);
  private final Vector shown;
  private int[] numbers = {};

  FirstOccurrences(List<Field> fields) {
    seen = new KeyTable(Stream.concat(Stream.of(Field.INTEGER), fields.stream()).toList());
    shown = new Vector(fields.getFirst() == Field.VARCHAR ? Field.INTEGER : fields.getFirst());
  }

  /** The first field of the values, with NULL for each repetition. The next call overwrites it. */
  Vector of(int[] groups, int count, List<Vector> values) {
    numbers = numbers.length < count ? new int[count] : numbers;
    groupNumbers.clear();
    groupNumbers.append(groups, count);
    int next = seen.count();
    seen.add(Stream.concat(Stream.of(groupNumbers), values.stream()).toList(), numbers);
    Vector first = values.getFirst();
    long[] source = first.values();
    shown.clear();
    shown.grow(count);
    long[] target = shown.values();
    boolean[] hidden = shown.allNulls();
    for (int row = 0; row < count; row++) {
      boolean isNew = numbers[row] == next;
      next += isNew ? 1 : 0;
      hidden[row] = !isNew || first.isNull(row);
      target[row] = isNew ? source[row] : 0;
    }
    return shown;
  }

  void expect(long rows) {
    seen.expect(rows);
  }

  long bytes() {
    return seen.bytes();
  }
}
