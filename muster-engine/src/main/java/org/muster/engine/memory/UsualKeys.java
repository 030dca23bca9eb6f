package org.muster.engine.memory;

import java.util.List;
import java.util.Optional;
import org.muster.engine.kernels.Exceptions;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.kernels.Majorities;
import org.muster.engine.kernels.Probing;
import org.muster.engine.kernels.Sketching;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.Totals;

/**
 * Numbers groups whose first key is a code in a range, and whose further keys are nearly always the
 * same, as a flood's destination and port are. Such a group's number is its code's place in the
 * range. Only the exceptions are hashed, and their numbers follow.
 */
final class UsualKeys implements GroupNumbers {
  private static final int SAMPLES = 32;
  private static final int LEAST_USUAL_SAMPLES = 24;

  /** Fewer groups are hashed as quickly, and say little about the next range. */
  private static final int LEAST_GROUPS = 1024;

  /** One row. Its first field is not read. */
  private final Rows usual;

  private final Rows others;
  private final long[] differences = new long[Page.MOST_ROWS];
  private final int[] exceptional = new int[Page.MOST_ROWS];
  private final int[] numbers = new int[Page.MOST_ROWS];
  private Hashed hashed;
  private int firstCode;
  private int codeCount;
  private int[] order = {};

  private UsualKeys(Rows usual, Hashed hashed) {
    this.usual = usual;
    this.hashed = hashed;
    others = Rows.empty(usual.fields());
  }

  /** Present if most of some groups, as those of the range before, agree in the further keys. */
  static Optional<UsualKeys> among(Rows keys, Hashed hashed, Optional<UsualKeys> before) {
    if (keys.size() < LEAST_GROUPS || keys.fields().contains(Field.VARCHAR)) {
      return Optional.empty();
    }
    int[] picks = new int[SAMPLES];
    for (int i = 0; i < SAMPLES; i++) {
      picks[i] = i * (keys.size() / SAMPLES);
    }
    Rows sample = keys.pick(picks, SAMPLES);
    picks = Rows.numbers(0, SAMPLES);
    int count = SAMPLES;
    for (int field = 1; field < sample.vectors().size(); field++) {
      long[] values = sample.vector(field).values();
      count = Majorities.keep(values, picks, count, Majorities.candidate(values, picks, count));
    }
    if (count < LEAST_USUAL_SAMPLES) {
      return Optional.empty();
    }
    Rows usual = sample.pick(picks, 1);
    return before
        .filter(known -> known.exceptionsOf(usual.vectors(), 1) == 0)
        .or(() -> Optional.of(new UsualKeys(usual, hashed)));
  }

  /** Only while there are no groups. */
  UsualKeys within(int from, int to, Hashed empty) {
    firstCode = from;
    codeCount = to - from;
    hashed = empty;
    return this;
  }

  @Override
  public void number(List<Vector> keys, int rows, int[] groups) {
    KeyWords.firstDigit(keys.getFirst().values(), rows, firstCode, groups);
    int count = exceptionsOf(keys, rows);
    if (count > 0) {
      others.clear();
      others.append(new Rows(keys), exceptional, 0, count);
      hashed.table().add(others.vectors(), numbers);
      Exceptions.place(numbers, count, codeCount, exceptional, groups);
    }
  }

  /** Lists the rows whose further keys are not the usual ones, and counts them. */
  private int exceptionsOf(List<Vector> keys, int rows) {
    boolean mayDiffer = false;
    for (int field = 1; field < keys.size(); field++) {
      Vector key = keys.get(field);
      long value = usual.vector(field).value(0);
      boolean isNull = usual.vector(field).isNull(0);
      boolean[] nulls = key.nulls();
      if (nulls == null && (isNull || (key.repeats() && key.value(0) != value))) {
        KeyWords.number(0, rows, exceptional);
        return rows;
      }
      if (key.repeats()) {
        continue;
      }
      if (!mayDiffer) {
        mayDiffer = true;
        ValueCopies.fill(differences, 0, rows, 0);
      }
      Exceptions.compare(key.narrowValues(), rows, value, differences);
      if (nulls != null) {
        Exceptions.compare(nulls, rows, isNull, differences);
      }
    }
    return mayDiffer ? Probing.selectNonZero(differences, rows, exceptional) : 0;
  }

  /** With room for some exceptions, so that the totals need not grow at the first. */
  @Override
  public int count() {
    return codeCount + Math.max(hashed.count(), codeCount / 8);
  }

  @Override
  public long bytes() {
    return hashed.bytes()
        + (long) Integer.BYTES * count()
        + Long.BYTES * (2L + others.vectors().size()) * hashed.count();
  }

  /** The groups are always in order. */
  @Override
  public void drain(boolean sorted, Totals totals, List<Vector> keys, List<Vector> measures) {
    order = order.length < count() ? new int[count()] : order;
    int few = hashed.count();
    int[] further = hashed.table().order(hashed.sort());
    others.clear();
    hashed.table().copyKeys(further, few, others.vectors());
    Sketching.shift(further, few, codeCount);
    int usualCount = totals.withRows(codeCount, order);
    int[] places = new int[few];
    Exceptions.insert(order, usualCount, further, limitsOfOthers(), few, places);
    int size = usualCount + few;
    keys.getFirst().grow(size);
    KeyWords.takeDigit(order, size, firstCode, 0, -1, keys.getFirst().values());
    for (int field = 0; field < keys.size(); field++) {
      Vector target = keys.get(field);
      Vector ofOthers = others.vector(field);
      if (field > 0) {
        target.repeat(usual.vector(field).value(0), size);
      }
      if (usual.vector(field).isNull(0) || ofOthers.nulls() != null) {
        ValueCopies.fill(target.allNulls(), 0, size, usual.vector(field).isNull(0));
        Exceptions.place(ofOthers.nulls(), few, places, target.allNulls());
      }
      if (few > 0
          && !(target.repeats() && ofOthers.isConstant() && ofOthers.value(0) == target.value(0))) {
        Exceptions.place(ofOthers.values(), few, places, target.values());
      }
    }
    totals.drain(order, size, measures);
    hashed.table().clear();
  }

  private long[] limitsOfOthers() {
    long[] limits = new long[others.size()];
    for (int field = others.vectors().size() - 1; field > 0; field--) {
      Vector key = others.vector(field);
      Vector ofUsual = usual.vector(field);
      Exceptions.order(
          key.values(), key.nulls(), limits.length, ofUsual.value(0), ofUsual.isNull(0), limits);
    }
    Exceptions.toLimits(others.vector(0).values(), limits.length, firstCode, limits);
    return limits;
  }
}
