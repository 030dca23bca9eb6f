package org.muster.engine.rows.operators;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Problem;
import org.muster.engine.kernels.Accumulators;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * The measures of groups that are known by number, so that adding a row is indexing an array. A
 * group that has been drained is empty again, and its number can serve another.
 */
public final class Totals {
  private static final long MOST_CARRY = 1L << 62;

  /** The JDK compares arrays with vector instructions, even under the quick compiler. */
  private static final long[] NO_ROWS = new long[256];

  enum Kind {
    COUNT,
    SUM,
    LEAST,
    GREATEST
  }

  /**
   * @param field the first field of the argument, which is negative for a count of rows
   * @param distinct all the fields of the argument if only its distinct values count, or else none
   * @param ofTuples whether those are several columns, so that a NULL among them counts too
   */
  record Step(Kind kind, int field, Field result, List<Field> distinct, boolean ofTuples) {}

  /** A measure that is no step. Its results are the fields from one to just before another. */
  record Further(Supplier<Accumulator> maker, int first, int end) {}

  private final Total[] totals;
  private final List<Further> further;
  private final Accumulator[] accumulators;

  private final long bytesPerGroup;
  private long[] rowCounts = {};

  /** Whether the rows that are being added have yet to be counted. */
  private boolean uncounted;

  Totals(List<Step> steps, List<Further> further) {
    this.further = further;

    accumulators = new Accumulator[further.size()];
    Arrays.setAll(accumulators, measure -> further.get(measure).maker.get());
    totals = new Total[steps.size()];
    for (int measure = 0; measure < totals.length; measure++) {
      totals[measure] = new Total(steps.get(measure));
    }
    long empty = bytes();
    makeRoom(1);
    bytesPerGroup = bytes() - empty;
  }

  /** What to reserve before making room for so many groups. */
  public long bytesWithRoomFor(int groups) {
    return bytes() + bytesPerGroup * (capacityFor(groups) - rowCounts.length);
  }

  private int capacityFor(int groups) {
    return groups > rowCounts.length ? Math.max(groups, 2 * rowCounts.length) : rowCounts.length;
  }

  public void makeRoom(int groups) {
    if (groups > rowCounts.length) {
      rowCounts = Arrays.copyOf(rowCounts, capacityFor(groups));
      for (Total total : totals) {
        total.resize(rowCounts.length);
      }
      for (Accumulator accumulator : accumulators) {
        accumulator.resize(rowCounts.length);
      }
    }
  }

  /** With the values of DISTINCT measures. */
  private long bytes() {
    long bytes = (long) rowCounts.length * Long.BYTES * (1 + 2 * totals.length);
    for (Total total : totals) {
      bytes += total.firstOccurrences == null ? 0 : total.firstOccurrences.bytes();
    }
    for (Accumulator accumulator : accumulators) {
      bytes += accumulator.bytes();
    }
    return bytes;
  }

  /** Row i of the input belongs to {@code groups[i]}. Fields that no measure reads may be empty. */
  public void add(int[] groups, int count, Rows input) {
    // Adding to one element again and again would have each row wait for the one before it.
    boolean isOneGroup = count > 0 && Arrays.mismatch(groups, 0, count - 1, groups, 1, count) < 0;
    uncounted = !isOneGroup;
    for (Total total : totals) {
      if (total.step.field >= 0) {
        total.add(groups, count, total.argument(groups, count, input), isOneGroup);
      }
    }
    for (Accumulator accumulator : accumulators) {
      accumulator.add(groups, count, input);
    }
    if (isOneGroup) {
      rowCounts[groups[0]] += count;
    } else if (uncounted) {
      Accumulators.count(groups, count, rowCounts);
    }
  }

  /** Writes those of the first so many groups that have any rows, and says how many they are. */
  public int withRows(int groupCount, int[] groups) {
    int count = 0;
    for (int from = 0; from < groupCount; from += NO_ROWS.length) {
      int to = Math.min(groupCount, from + NO_ROWS.length);
      int empty =
          rowCounts[from] != 0 ? 0 : Arrays.mismatch(rowCounts, from, to, NO_ROWS, 0, to - from);
      if (empty >= 0) {
        count += Accumulators.selectCounted(rowCounts, from + empty, to, groups, count);
      }
    }
    return count;
  }

  /**
   * Appends the results of the first {@code count} groups named, to the fields of the measures.
   * They must include all that have rows.
   */
  public void drain(int[] groups, int count, List<Vector> results) {
    List<Vector> rest = new ArrayList<>(results);
    for (int measure = accumulators.length - 1; measure >= 0; measure--) {
      List<Vector> own = rest.subList(further.get(measure).first, further.get(measure).end);
      accumulators[measure].drain(groups, count, own);
      own.clear();
    }
    for (int measure = 0; measure < totals.length; measure++) {
      totals[measure].drain(groups, count, rest.get(measure));
    }
    Accumulators.clear(groups, count, rowCounts);
    for (Total total : totals) {
      if (total.firstOccurrences != null) {
        total.firstOccurrences.clear();
      }
    }
  }

  /** Says that no group will be given a DISTINCT value of some fields again that it has had. */
  public void forgetValues(IntPredicate ofField) {
    for (Total total : totals) {
      if (total.firstOccurrences != null
          && total.firstOccurrences.hashes()
          && ofField.test(total.step.field)) {
        total.firstOccurrences.clear();
      }
    }
  }

  private final class Total {
    private final Step step;
    private final @Nullable FirstOccurrences firstOccurrences;

    /** A least value is kept with its bits inverted, which makes it the greatest. */
    private final long inversion;

    private final long empty;
    private long[] results = {};
    private long @Nullable [] carries;

    /** No sum is further from zero than this, so until it saturates no row need be checked. */
    private long reach;

    private long @Nullable [] nullCounts;

    Total(Step step) {
      this.step = step;
      firstOccurrences =
          step.distinct.isEmpty() ? null : new FirstOccurrences(step.distinct, step.ofTuples);
      inversion = step.kind == Kind.LEAST ? -1 : 0;
      empty = step.kind == Kind.LEAST || step.kind == Kind.GREATEST ? Long.MIN_VALUE : 0;
    }

    Vector argument(int[] groups, int count, Rows input) {
      return firstOccurrences == null
          ? input.vector(step.field)
          : firstOccurrences.of(
              groups,
              rowCounts.length,
              count,
              input.vectors().subList(step.field, step.field + step.distinct.size()));
    }

    void resize(int groups) {
      int known = results.length;
      results = step.kind == Kind.COUNT ? results : Arrays.copyOf(results, groups);
      if (empty != 0) {
        ValueCopies.fill(results, known, groups, empty);
      }
      carries = carries == null ? null : Arrays.copyOf(carries, groups);
      nullCounts = nullCounts == null ? null : Arrays.copyOf(nullCounts, groups);
    }

    void add(int[] groups, int count, Vector input, boolean isOneGroup) {
      boolean[] nulls = input.nulls();
      if (nulls != null) {
        nullCounts = nullCounts == null ? new long[rowCounts.length] : nullCounts;
        if (isOneGroup) {
          nullCounts[groups[0]] += Accumulators.countMarked(count, nulls);
        } else {
          Accumulators.countMarked(groups, count, nulls, nullCounts);
        }
      }
      if (step.kind == Kind.SUM) {
        sum(groups, count, input, isOneGroup);
      } else if (step.kind != Kind.COUNT && nulls == null) {
        Accumulators.greatest(groups, count, input.values(), inversion, results);
      } else if (step.kind != Kind.COUNT && nulls != null) {
        Accumulators.greatest(groups, count, input.values(), nulls, inversion, results);
      }
    }

    /** A NULL holds zero, so it can be added like the rest. */
    private void sum(int[] groups, int count, Vector input, boolean isOneGroup) {
      long bits =
          input.repeats()
              ? input.value(0) ^ (input.value(0) >> 63)
              : Accumulators.magnitudeBits(input.values(), count);
      reach =
          LongMath.saturatedAdd(
              reach, LongMath.saturatedMultiply(LongMath.saturatedAdd(bits, 1), count));
      if (reach == Long.MAX_VALUE) {
        sumWithCarries(groups, count, input.values());
      } else if (isOneGroup) {
        results[groups[0]] += Accumulators.sumOfAll(count, input.values());
      } else if (input.repeats()) {
        Accumulators.sum(groups, count, input.value(0), results);
      } else if (uncounted) {
        uncounted = false;
        Accumulators.countAndSum(groups, count, input.values(), rowCounts, results);
      } else {
        Accumulators.sum(groups, count, input.values(), results);
      }
      for (int row = 0; input.carries() != null && row < count; row++) {
        carry(groups[row], input.carry(row));
      }
    }

    private void sumWithCarries(int[] groups, int count, long[] values) {
      for (int row = 0;
          (row = Accumulators.sumWhileExact(groups, row, count, values, results)) < count;
          row++) {
        results[groups[row]] += values[row];
        carry(groups[row], values[row] < 0 ? -1 : 1);
      }
    }

    private void carry(int group, long carry) {
      carries = carries == null ? new long[rowCounts.length] : carries;
      carries[group] += carry;
      if (carry >= MOST_CARRY || carry <= -MOST_CARRY || Math.abs(carries[group]) >= MOST_CARRY) {
        throw new QueryException(Problem.OUT_OF_RANGE, "a sum is out of range");
      }
    }

    void drain(int[] groups, int count, Vector target) {
      int first = target.grow(count);
      long[] values = target.values();
      if (step.kind == Kind.COUNT) {
        Accumulators.copy(groups, count, rowCounts, values, first);
      } else {
        Accumulators.drain(groups, count, results, empty, inversion, values, first);
      }
      for (int i = 0; carries != null && i < count; i++) {
        if (carries[groups[i]] != 0 && step.result == Field.BIGINT) {
          throw new QueryException(Problem.OUT_OF_RANGE, "bigint out of range");
        }
        target.setCarry(first + i, carries[groups[i]]);
      }
      carries = null;
      reach = 0;
      // Only the one group of an aggregate without keys can have no rows.
      if (nullCounts != null || count == 1) {
        drainNulls(groups, count, target, first);
      }
    }

    private void drainNulls(int[] groups, int count, Vector target, int first) {
      long[] values = target.values();
      long[] counts = nullCounts;
      if (counts == null) {
        if (step.kind != Kind.COUNT && rowCounts[groups[0]] == 0) {
          target.setNull(first);
        }
      } else if (step.kind == Kind.COUNT) {
        Accumulators.drainFrom(groups, count, counts, values, first);
      } else {
        Accumulators.drainNulls(groups, count, counts, rowCounts, values, target.allNulls(), first);
        target.dropUnusedMarks();
      }
    }
  }
}
