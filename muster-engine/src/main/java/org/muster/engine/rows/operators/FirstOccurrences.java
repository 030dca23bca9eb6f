package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.engine.kernels.Exceptions;
import org.muster.engine.kernels.Filters;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.kernels.Majorities;
import org.muster.engine.kernels.Matching;
import org.muster.engine.kernels.SeenBits;
import org.muster.engine.kernels.Truths;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Turns a DISTINCT measure into a plain one, by hiding each value that its group has had before.
 * While the groups are few and the values small, as ports and the codes of addresses are, it keeps
 * a bit for each pair. Otherwise it hashes the pairs, but for those of one <em>usual</em> value,
 * such as a flood's destination, for which each group has a byte.
 */
final class FirstOccurrences {
  /** Among more, many have only one value, which then need not be hashed. */
  private static final int FEW_GROUPS = 1 << 12;

  /** With more, most bits would stay unused. */
  private static final int MOST_GROUPS_WITH_BITS = 64;

  private static final int LONG_PAGE = 256;

  private final KeyTable seen;
  private final Vector groupNumbers = new Vector(Field.INTEGER);
  private final Vector shown;
  private final boolean showsNulls;
  private int[] numbers = {};

  /** Absent once the pairs are hashed. */
  private @Nullable SeenBits bits;

  private OptionalLong usual = OptionalLong.empty();
  private byte[] hadUsual = {};

  /**
   * That of the latest long page with only one. It becomes the usual one once none is remembered.
   */
  private OptionalLong repeated = OptionalLong.empty();

  private long rows;
  private long hashedRows;
  private boolean hashedFew;

  FirstOccurrences(List<Field> fields, boolean showsNulls) {
    this.showsNulls = showsNulls;
    seen = new KeyTable(Stream.concat(Stream.of(Field.INTEGER), fields.stream()).toList());
    shown = new Vector(fields.getFirst() == Field.VARCHAR ? Field.INTEGER : fields.getFirst());
    bits = fields.equals(List.of(Field.INTEGER)) ? new SeenBits() : null;
  }

  /** The first field of the values, with NULL for each repetition. The next call overwrites it. */
  Vector of(int[] groups, int groupLimit, int count, List<Vector> values) {
    Vector first = values.getFirst();
    boolean isRepeated = values.size() == 1 && first.repeats();
    repeated = isRepeated && count >= LONG_PAGE ? OptionalLong.of(first.value(0)) : repeated;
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
    rows += count;
    if (usual.isEmpty()) {
      hash(groups, groupLimit, count, values, shown);
    } else if (isRepeated && source[0] == usual.getAsLong()) {
      hideUsual(groups, groupLimit, count, hidden);
      ValueCopies.keepUnmarked(source, hidden, count, shown.values());
    } else {
      hideEither(groups, groupLimit, count, first, hidden);
      ValueCopies.keepUnmarked(source, hidden, count, shown.values());
    }
    if (nulls != null) {
      Truths.addMarks(nulls, hidden, count);
    }
    return shown;
  }

  private void hash(int[] groups, int groupLimit, int count, List<Vector> values, Vector target) {
    if (seen.count() == 0 && groupLimit > FEW_GROUPS && usual.isEmpty()) {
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
    hashedRows += count;
    KeyWords.hideRepeats(
        numbers, count, next, values.getFirst().values(), target.values(), target.allNulls());
  }

  private void hideUsual(int[] groups, int groupLimit, int count, boolean[] hidden) {
    hadUsual = hadUsual.length < groupLimit ? Arrays.copyOf(hadUsual, groupLimit) : hadUsual;
    Exceptions.hideSeen(groups, count, hadUsual, hidden);
  }

  private void hideEither(
      int[] groups, int groupLimit, int count, Vector values, boolean[] hidden) {
    int[] alike = new int[count];
    int alikeCount =
        Exceptions.selectUsual(values.values(), values.nulls(), count, usual.getAsLong(), alike);
    int[] others = Majorities.others(alike, alikeCount, count);
    int[] theirGroups = new int[count];
    Matching.pick(groups, alike, alikeCount, theirGroups);
    boolean[] ofAlike = new boolean[alikeCount];
    hideUsual(theirGroups, groupLimit, alikeCount, ofAlike);
    Exceptions.place(ofAlike, alikeCount, alike, hidden);
    if (others.length > 0) {
      Matching.pick(groups, others, others.length, theirGroups);
      Rows picked = new Rows(List.of(values)).pick(others, others.length);
      Vector firsts = new Vector(values.field());
      firsts.grow(others.length);
      hash(theirGroups, groupLimit, others.length, picked.vectors(), firsts);
      Exceptions.place(firsts.nulls(), others.length, others, hidden);
    }
  }

  /** Whether few rows were hashed before it was last cleared. */
  boolean hashedFew() {
    return hashedFew;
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
    hashedFew = hashedRows < rows / 4;
    usual = bits == null && (usual.isEmpty() || hashedFew) ? repeated : OptionalLong.empty();
    repeated = OptionalLong.empty();
    Filters.fill(hadUsual, 0, hadUsual.length, (byte) 0);
    rows = 0;
    hashedRows = 0;
    bits = bits == null ? null : new SeenBits();
  }

  long bytes() {
    return seen.bytes() + hadUsual.length + (bits == null ? 0 : bits.bytes());
  }

  /** Whether it would take less room if it were cleared now and then. */
  boolean hashes() {
    return bits == null;
  }
}
