package org.muster.engine.rows.operators;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.Doubles;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Numerics;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.SqlOrder;

/** The least or the greatest of values that are not one signed number: doubles, networks, texts. */
final class Extreme implements Accumulator {
  private final int firstField;
  private final Type.Kind kind;
  private final int direction;

  /** For each field, by group. A number of 128 bits has its carry after it. */
  private final long[][] numbers;

  private @Nullable String[] texts = {};
  private boolean[] present = {};
  private long textBytes;

  Extreme(int firstField, Type type, boolean isGreatest) {
    this.firstField = firstField;
    kind = type.getKind();
    direction = isGreatest ? 1 : -1;
    numbers = new long[isText() ? 0 : kind == Type.Kind.HUGEINT ? 2 : Field.of(type).size()][0];
  }

  @Override
  public void resize(int groups) {
    Arrays.setAll(numbers, field -> Arrays.copyOf(numbers[field], groups));
    texts = Arrays.copyOf(texts, isText() ? groups : 0);
    present = Arrays.copyOf(present, groups);
  }

  @Override
  public long bytes() {
    return (long) Long.BYTES * (numbers.length + 1) * present.length + textBytes;
  }

  @Override
  public void add(int[] groups, int count, Rows input) {
    Vector first = input.vector(firstField);
    if (kind == Type.Kind.DOUBLE) {
      Doubles.keepExtremes(
          groups, count, first.values(), first.nulls(), direction >> 1, numbers[0], present);
      return;
    }
    long[][] values = new long[numbers.length][];
    if (kind == Type.Kind.HUGEINT) {
      values[0] = first.values();
      values[1] = Objects.requireNonNullElseGet(first.carries(), () -> new long[count]);
    } else {
      Arrays.setAll(values, field -> input.vector(firstField + field).values());
    }
    boolean[] nulls = first.nulls();
    boolean isText = isText();
    for (int row = 0; row < count; row++) {
      int group = groups[row];
      if (nulls != null && nulls[row]) {
        continue;
      }
      if (isText) {
        offer(first.text(row), group);
      } else if (!present[group] || direction * compare(values, row, group) > 0) {
        for (int field = 0; field < values.length; field++) {
          numbers[field][group] = values[field][row];
        }
        present[group] = true;
      }
    }
  }

  @Override
  public void drain(int[] groups, int count, List<Vector> result) {
    for (int field = 0; field < result.size(); field++) {
      Vector target = result.get(field);
      int first = target.grow(count);
      if (!isText()) {
        ValueCopies.pick(numbers[field], groups, 0, count, target.values(), first);
      }
      for (int i = 0; i < count; i++) {
        int group = groups[i];
        if (!present[group]) {
          target.setNull(first + i);
        } else if (isText()) {
          target.values()[first + i] = target.intern(Objects.requireNonNull(texts[group]));
        } else if (kind == Type.Kind.HUGEINT) {
          target.setCarry(first + i, numbers[1][group]);
        }
      }
    }
    Arrays.fill(present, false);
    Arrays.fill(texts, null);
    textBytes = 0;
  }

  private boolean isText() {
    return kind == Type.Kind.TEXT || kind == Type.Kind.DECIMAL;
  }

  private int compare(long[][] values, int row, int group) {
    if (kind == Type.Kind.HUGEINT) {
      int order = Long.compare(values[1][row], numbers[1][group]);
      return order != 0 ? order : Long.compare(values[0][row], numbers[0][group]);
    }
    int order = 0;
    for (int field = 0; order == 0 && field < values.length; field++) {
      order = Long.compareUnsigned(values[field][row], numbers[field][group]);
    }
    return order;
  }

  private void offer(String text, int group) {
    String known = texts[group];
    if (known == null || (!text.equals(known) && direction * compare(text, known) > 0)) {
      textBytes += text.length() + (known == null ? 50 : -known.length());
      texts[group] = text;
      present[group] = true;
    }
  }

  private int compare(String one, String other) {
    Interruption.check();
    return kind == Type.Kind.TEXT
        ? SqlOrder.compareTexts(one, other)
        : Numerics.parse(one).compareTo(Numerics.parse(other));
  }
}
