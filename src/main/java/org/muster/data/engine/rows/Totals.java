package org.muster.data.engine.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The measures of groups that are known by number, so that adding a row is indexing an array. */
public final class Totals {
  private static final long MOST_CARRY = 1L << 62;

  enum Kind {
    COUNT,
    SUM,
    LEAST,
    GREATEST
  }

  /** A count of rows has a negative field. */
  record Step(Kind kind, int field, Field result) {}

  private final int[] rowCounts;
  private final List<Total> totals = new ArrayList<>();

  Totals(List<Step> steps, int groups) {
    rowCounts = new int[groups];
    steps.forEach(step -> totals.add(new Total(step)));
  }

  /** Row i of the input belongs to {@code groups[i]}. Fields that no measure reads may be empty. */
  public void add(int[] groups, int count, Rows input) {
    int[] counts = rowCounts;
    for (int row = 0; row < count; row++) {
      counts[groups[row]]++;
    }
    for (Total total : totals) {
      if (total.step.field >= 0) {
        total.add(groups, count, input.vector(total.step.field));
      }
    }
  }

  /** One row for each group, all of which must have some. Row i of {@code keys} is group i. */
  Rows result(Rows keys) {
    List<Vector> vectors = new ArrayList<>(keys.vectors());
    totals.forEach(total -> vectors.add(total.finish()));
    return new Rows(vectors);
  }

  /**
   * One row for each group that has any, where row i of {@code keys} is group {@code groups[i]}.
   */
  public HeldRows result(Rows keys, int[] groups) {
    int[] places = new int[groups.length];
    int count = 0;
    for (int place = 0; place < groups.length; place++) {
      places[count] = place;
      count += -rowCounts[groups[place]] >>> 31;
    }
    Rows present = count == keys.size() ? keys : keys.pick(places, count);
    for (int i = 0; i < count; i++) {
      places[i] = groups[places[i]];
    }
    List<Vector> vectors = new ArrayList<>(present.vectors());
    for (Total total : totals) {
      Vector result = new Vector(total.step.result);
      result.append(total.finish(), places, 0, count);
      vectors.add(result);
    }
    HeldRows held = new HeldRows();
    held.accept(new Rows(vectors));
    return held;
  }

  private final class Total {
    private final Step step;
    private final Vector results;
    private int @Nullable [] nullCounts;

    Total(Step step) {
      this.step = step;
      results = new Vector(step.result);
      results.grow(rowCounts.length);
      if (step.kind == Kind.LEAST || step.kind == Kind.GREATEST) {
        Arrays.fill(results.values(), step.kind == Kind.LEAST ? Long.MAX_VALUE : Long.MIN_VALUE);
      }
    }

    void add(int[] groups, int count, Vector input) {
      boolean[] nulls = input.nulls();
      if (nulls != null) {
        int[] counts = nullCounts == null ? new int[rowCounts.length] : nullCounts;
        nullCounts = counts;
        for (int row = 0; row < count; row++) {
          counts[groups[row]] += nulls[row] ? 1 : 0;
        }
      }
      switch (step.kind) {
        case COUNT -> {}
        case SUM -> sum(groups, count, input);
        case LEAST, GREATEST -> compare(groups, count, input);
      }
    }

    /** A NULL holds zero, so it can be added like the rest. */
    private void sum(int[] groups, int count, Vector input) {
      long[] values = input.values();
      long[] sums = results.values();
      for (int row = 0; row < count; row++) {
        int group = groups[row];
        long value = values[row];
        long before = sums[group];
        long after = before + value;
        sums[group] = after;
        if (((before ^ after) & (value ^ after)) < 0) {
          carry(group, Long.signum(value));
        }
      }

      for (int row = 0; input.carries() != null && row < count; row++) {
        carry(groups[row], input.carry(row));
      }
    }

    private void carry(int group, long carry) {
      long total = results.carry(group) + carry;
      if (carry >= MOST_CARRY || carry <= -MOST_CARRY || Math.abs(total) >= MOST_CARRY) {
        throw new QueryException("a sum is out of range");
      }
      results.setCarry(group, total);
    }

    private void compare(int[] groups, int count, Vector input) {
      long[] extremes = results.values();
      for (int row = 0; row < count; row++) {
        if (!input.isNull(row)) {
          long known = extremes[groups[row]];
          long value = input.values()[row];
          extremes[groups[row]] =
              step.kind == Kind.LEAST ? Math.min(known, value) : Math.max(known, value);
        }
      }
    }

    /** The result of every group. That of a group without rows means nothing. */
    Vector finish() {
      int[] nulls = nullCounts;
      if (step.kind == Kind.COUNT) {
        long[] counts = results.values();
        for (int group = 0; group < rowCounts.length; group++) {
          counts[group] = rowCounts[group] - (nulls == null ? 0 : nulls[group]);
        }
        return results;
      }
      long[] carries = step.result == Field.BIGINT ? results.carries() : null;
      if (carries != null && Arrays.stream(carries).anyMatch(carry -> carry != 0)) {
        throw new QueryException("bigint out of range");
      }
      for (int group = 0; nulls != null && group < rowCounts.length; group++) {
        if (nulls[group] == rowCounts[group] && nulls[group] > 0) {
          results.setNull(group);
        }
      }
      return results;
    }
  }
}
