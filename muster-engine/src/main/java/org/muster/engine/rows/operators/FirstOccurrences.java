package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.kernels.Truths;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/**
 * Turns a DISTINCT measure into a plain one, by hiding each value that its group has had before.
 */
final class FirstOccurrences {
  /** Among more, many have only one value, which then need not be hashed. */
  private static final int FEW_GROUPS = 1 << 12;

  private final KeyTable seen;
  private final Vector groupNumbers = new Vector(Field.INTEGER);
  private final Vector shown;
  private int[] numbers = {};

  FirstOccurrences(List<Field> fields) {
    seen = new KeyTable(Stream.concat(Stream.of(Field.INTEGER), fields.stream()).toList());
    shown = new Vector(fields.getFirst() == Field.VARCHAR ? Field.INTEGER : fields.getFirst());
  }

  /** The first field of the values, with NULL for each repetition. The next call overwrites it. */
  Vector of(int[] groups, int groupLimit, int count, List<Vector> values) {
    if (seen.count() == 0 && groupLimit > FEW_GROUPS) {
      seen.expectCodes(0, groupLimit);
    }
    seen.expectCodesUpTo(groupLimit);
    numbers = numbers.length < count ? new int[count] : numbers;
    groupNumbers.clear();
    groupNumbers.append(groups, count);
    int next = seen.count();
    List<Vector> key = new ArrayList<>(values);
    key.addFirst(groupNumbers);
    seen.add(key, numbers);
    Vector first = values.getFirst();
    long[] source = first.values();
    shown.clear();
    shown.grow(count);
    long[] target = shown.values();
    boolean[] hidden = shown.allNulls();
    KeyWords.hideRepeats(numbers, count, next, source, target, hidden);
    boolean[] nulls = first.nulls();
    if (nulls != null) {
      Truths.addMarks(nulls, hidden, count);
    }
    return shown;
  }

  void clear() {
    seen.clear();
  }

  long bytes() {
    return seen.bytes();
  }
}
