package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.kernels.SeenBits;
import org.muster.engine.kernels.Truths;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Turns a DISTINCT measure into a plain one, by hiding each value that its group has had before.
 * While the groups are few and the values small, as ports and the codes of addresses are, it keeps
 * a bit for each pair. Otherwise it hashes the pairs.
 */
final class FirstOccurrences {
  /** Among more, many have only one value, which then need not be hashed. */
  private static final int FEW_GROUPS = 1 << 12;

  /** With more, most bits would stay unused. */
  private static final int MOST_GROUPS_WITH_BITS = 64;

  private final KeyTable seen;
  private final Vector groupNumbers = new Vector(Field.INTEGER);
  private final Vector shown;
  private final boolean showsNulls;
  private int[] numbers = {};

  /** Absent once the pairs are hashed. */
  private @Nullable SeenBits bits;

  FirstOccurrences(List<Field> fields, boolean showsNulls) {
    this.showsNulls = showsNulls;
    seen = new KeyTable(Stream.concat(Stream.of(Field.INTEGER), fields.stream()).toList());
    shown = new Vector(fields.getFirst() == Field.VARCHAR ? Field.INTEGER : fields.getFirst());
    bits = fields.equals(List.of(Field.INTEGER)) ? new SeenBits() : null;
  }

  /** The first field of the values, with NULL for each repetition. The next call overwrites it. */
  Vector of(int[] groups, int groupLimit, int count, List<Vector> values) {
    Vector first = values.getFirst();
    long[] source = first.values();
    boolean[] nulls = showsNulls ? null : first.nulls();
    shown.clear();
    shown.grow(count);
    boolean[] hidden = shown.allNulls();
    if (bits != null
        && (groupLimit > MOST_GROUPS_WITH_BITS || !bits.makeRoom(groupLimit, source, count))) {
      hashAll(bits);
      bits = null;
    }
    if (bits != null) {
      if (nulls != null) {
        System.arraycopy(nulls, 0, hidden, 0, count);
      }
      bits.hideRepeats(groups, count, source, shown.values(), hidden);
      return shown;
    }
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
    KeyWords.hideRepeats(numbers, count, next, source, shown.values(), hidden);
    if (nulls != null) {
      Truths.addMarks(nulls, hidden, count);
    }
    return shown;
  }

  private void hashAll(SeenBits known) {
    for (int group = 0; group < known.groups(); group++) {
      long[] values = known.valuesOf(group);
      Rows pairs = Rows.empty(List.of(Field.INTEGER, Field.INTEGER));
      pairs.vector(0).repeat(group, values.length);
      pairs.vector(1).grow(values.length);
      System.arraycopy(values, 0, pairs.vector(1).values(), 0, values.length);
      seen.add(pairs.vectors(), new int[values.length]);
    }
  }

  void clear() {
    seen.clear();
    bits = bits == null ? null : new SeenBits();
  }

  long bytes() {
    return seen.bytes() + (bits == null ? 0 : bits.bytes());
  }

  /** Whether it would take less room if it were cleared now and then. */
  boolean hashes() {
    return bits == null;
  }
}
