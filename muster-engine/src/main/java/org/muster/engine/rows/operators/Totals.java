package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Problem;
import org.muster.engine.rows.Bits;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/** The measures of groups that are known by number, so that adding a row is indexing an array. */
public final class Totals {
  private static final long MOST_CARRY = 1L << 62;

  enum Kind {
    COUNT,
    SUM,
    LEAST,
    GREATEST
  }

  /**
   * @param field the first field of the argument, which is negative for a count of rows
   * @param distinct all the fields of the argument if only its distinct values count, or else none
   */
  record Step(Kind kind, int field, Field result, List<Field> distinct) {}

  private final List<Total> totals = new ArrayList<>();
  private long[] rowCounts = {};

  Totals(List<Step> steps, int groups) {
    steps.forEach(step -> totals.add(new Total(step)));
    resize(groups);
  }

  /** Says about how many rows will be added. */
  public void expect(long rows) {
    for (Total total : totals) {
      if (total.firstOccurrences != null) {
        total.firstOccurrences.expect(rows);
      }
    }
  }

  /** Makes room for this many groups, and for some more, since each batch of logs brings a few. */
  public void makeRoom(int groups) {
    if (groups > rowCounts.length) {
      resize(roomFor(groups));
    }
  }

  private int roomFor(int groups) {
    return groups > rowCounts.length
        ? Math.max(groups + groups / 8, rowCounts.length * 2)
        : rowCounts.length;
  }

  /** The number of groups that have any rows. */
  public int countWithRows() {
    int count = 0;
    for (long rows : rowCounts) {
      count += Long.signum(rows);
    }
    return count;
  }

  public long bytes() {
    return bytesWithRoomFor(0);
  }

  /** What {@link #bytes} would be after {@link #makeRoom}, with the values of DISTINCT measures. */
  public long bytesWithRoomFor(int groups) {
    long bytes = (long) roomFor(groups) * Long.BYTES * (1 + 2 * totals.size());
    for (Total total : totals) {
      bytes += total.firstOccurrences == null ? 0 : total.firstOccurrences.bytes();
    }
    return bytes;
  }

  /** Row i of the input belongs to {@code groups[i]}. Fields that no measure reads may be empty. */
  public void add(int[] groups, int count, Rows input) {
    change(groups, count, input, 1);
  }

  /** Undoes {@link #add}, if the combiner is reversible. */
  public void subtract(int[] groups, int count, Rows input) {
    change(groups, count, input, -1);
  }

  /** Ends the work, and gives a row for every group. Row i of the keys, if any, is group i. */
  Rows finish(List<Vector> keys) {
    List<Vector> vectors = new ArrayList<>(keys);
    for (Total total : totals) {
      vectors.add(total.complete(total.results, null));
    }
    return new Rows(vectors);
  }

  /** Those of the groups that have any rows, in the same order. */
  public int[] withRows(int[] groups) {
    long[] counts = rowCounts;
    int[] kept = new int[groups.length];
    int count = 0;
    for (int group : groups) {
      kept[count] = group;
      count += Long.signum(counts[group]);
    }
    return count == kept.length ? kept : Arrays.copyOf(kept, count);
  }

  /** A row for each of these groups, after its row of the keys. The totals stay as they are. */
  public Rows result(List<Vector> keys, int[] groups) {
    List<Vector> vectors = new ArrayList<>(keys);
    for (Total total : totals) {
      Vector result = new Vector(total.step.result);
      result.append(total.results, groups, 0, groups.length);
      vectors.add(total.complete(result, groups));
    }
    return new Rows(vectors);
  }

  private void resize(int groups) {
    rowCounts = Arrays.copyOf(rowCounts, groups);
    totals.forEach(total -> total.resize(groups));
  }

  private void change(int[] groups, int count, Rows input, int sign) {
    // Adding to one element again and again would have each row wait for the one before it.
    boolean isOneGroup = count > 0 && Arrays.mismatch(groups, 0, count - 1, groups, 1, count) < 0;
    long[] counts = rowCounts;
    if (isOneGroup) {
      counts[groups[0]] += (long) sign * count;
    } else {
      for (int row = 0; row < count; row++) {
        counts[groups[row]] += sign;
      }
    }
    for (Total total : totals) {
      if (total.step.field >= 0) {
        Vector argument = total.argument(groups, count, input);
        if (!isOneGroup || !total.changeOne(groups[0], count, argument, sign)) {
          total.change(groups, count, argument, sign);
        }
      }
    }
  }

  private final class Total {
    private final Step step;
    private final Vector results;
    private final @Nullable FirstOccurrences firstOccurrences;
    private long @Nullable [] nullCounts;

    Total(Step step) {
      this.step = step;
      results = new Vector(step.result);
      firstOccurrences = step.distinct.isEmpty() ? null : new FirstOccurrences(step.distinct);
    }

    Vector argument(int[] groups, int count, Rows input) {
      return firstOccurrences == null
          ? input.vector(step.field)
          : firstOccurrences.of(
              groups,
              count,
              input.vectors().subList(step.field, step.field + step.distinct.size()));
    }

    void resize(int groups) {
      results.reserve(groups);
      int first = results.grow(groups - results.size());
      if (step.kind == Kind.LEAST || step.kind == Kind.GREATEST) {
        long start = step.kind == Kind.LEAST ? Long.MAX_VALUE : Long.MIN_VALUE;
        Arrays.fill(results.values(), first, groups, start);
      }
      nullCounts = nullCounts == null ? null : Arrays.copyOf(nullCounts, groups);
    }

    /**
     * As {@link #change} for the rows of one group. Says if it could, as it can't for huge sums.
     */
    boolean changeOne(int group, int count, Vector input, int sign) {
      boolean[] nulls = input.nulls();
      if (step.kind == Kind.SUM) {
        OptionalLong sum = smallSum(input, count);
        if (sum.isEmpty()) {
          return false;
        }
        Vector one = new Vector(Field.BIGINT);
        one.repeat(sum.getAsLong(), 1);
        sum(new int[] {group}, 1, one, sign);
      } else if (step.kind != Kind.COUNT) {
        compareOne(group, count, input);
      }
      if (nulls != null) {
        nullCounts()[group] += (long) sign * countTrue(nulls, count);
      }
      return true;
    }

    /** Empty unless the values are too small for any number of them to overflow. */
    private static OptionalLong smallSum(Vector input, int count) {
      long[] values = input.values();
      long sum = 0;
      long allBits = 0;
      for (int row = 0; row < count; row++) {
        sum += values[row];
        allBits |= values[row];
      }
      return input.carries() == null && Bits.length(allBits) + Bits.length(count) < Long.SIZE
          ? OptionalLong.of(sum)
          : OptionalLong.empty();
    }

    private static int countTrue(boolean[] marks, int count) {
      int found = 0;
      for (int row = 0; row < count; row++) {
        found += marks[row] ? 1 : 0;
      }
      return found;
    }

    private void compareOne(int group, int count, Vector input) {
      long[] values = input.values();
      long inversion = step.kind == Kind.LEAST ? -1 : 0;
      long known = results.values()[group] ^ inversion;
      for (int row = 0; row < count; row++) {
        if ((values[row] ^ inversion) > known && !input.isNull(row)) {
          known = values[row] ^ inversion;
        }
      }
      results.values()[group] = known ^ inversion;
    }

    private long[] nullCounts() {
      nullCounts = nullCounts == null ? new long[rowCounts.length] : nullCounts;
      return nullCounts;
    }

    void change(int[] groups, int count, Vector input, int sign) {
      boolean[] nulls = input.nulls();
      if (nulls != null) {
        long[] counts = nullCounts();
        for (int row = 0; row < count; row++) {
          counts[groups[row]] += nulls[row] ? sign : 0;
        }
      }
      switch (step.kind) {
        case COUNT -> {}
        case SUM -> sum(groups, count, input, sign);
        case LEAST, GREATEST -> compare(groups, count, input);
      }
    }

    /** A NULL holds zero, so it can be added like the rest. */
    private void sum(int[] groups, int count, Vector input, int sign) {
      long[] values = input.values();
      long[] sums = results.values();
      // To subtract is to add the inverted bits, and one.
      long inversion = sign >> 1;
      for (int row = 0; row < count; row++) {
        int group = groups[row];
        long value = values[row] ^ inversion;
        long before = sums[group];
        long after = before + value - inversion;
        sums[group] = after;
        if (((before ^ after) & (value ^ after)) < 0) {
          carry(group, value < 0 ? -1 : 1);
        }
      }

      for (int row = 0; input.carries() != null && row < count; row++) {
        carry(groups[row], sign * input.carry(row));
      }
    }

    private void carry(int group, long carry) {
      long total = results.carry(group) + carry;
      if (carry >= MOST_CARRY || carry <= -MOST_CARRY || Math.abs(total) >= MOST_CARRY) {
        throw new QueryException(Problem.OUT_OF_RANGE, "a sum is out of range");
      }
      results.setCarry(group, total);
    }

    private void compare(int[] groups, int count, Vector input) {
      long[] extremes = results.values();
      long[] values = input.values();
      boolean[] nulls = input.nulls();
      // Inverting the bits reverses the order.
      long inversion = step.kind == Kind.LEAST ? -1 : 0;
      for (int row = 0; row < count; row++) {
        int group = groups[row];
        long known = extremes[group] ^ inversion;
        long value = nulls != null && nulls[row] ? Long.MIN_VALUE : values[row] ^ inversion;
        extremes[group] = (value > known ? value : known) ^ inversion;
      }
    }

    /** Gives counts and NULLs to the results of these groups, or of all if none are named. */
    Vector complete(Vector result, int @Nullable [] groups) {
      long[] carries = step.result == Field.BIGINT ? result.carries() : null;
      if (carries != null && Arrays.stream(carries).anyMatch(carry -> carry != 0)) {
        throw new QueryException(Problem.OUT_OF_RANGE, "bigint out of range");
      }
      long[] nulls = nullCounts;
      // Only the one group of an aggregate without keys can have no rows.
      if (step.kind != Kind.COUNT && nulls == null && result.size() > 1) {
        return result;
      }
      long[] values = result.values();
      for (int row = 0; row < result.size(); row++) {
        int group = groups == null ? row : groups[row];
        long present = rowCounts[group] - (nulls == null ? 0 : nulls[group]);
        if (step.kind == Kind.COUNT) {
          values[row] = present;
        } else if (present == 0) {
          result.setNull(row);
        }
      }
      return result;
    }
  }
}
