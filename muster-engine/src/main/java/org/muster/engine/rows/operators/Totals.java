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

  /** One for each group that has rows. */
  private byte[] used = {};

  private int capacity;

  /** Whether the groups of the rows that are being added have yet to be marked as used. */
  private boolean unmarked;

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

  public long bytesPerGroup() {
    return bytesPerGroup;
  }

  /** What to reserve before making room for so many groups. */
  public long bytesWithRoomFor(int groups) {
    return bytes() + bytesPerGroup * (capacityFor(groups) - capacity);
  }

  private int capacityFor(int groups) {
    return groups > capacity ? Math.max(groups, 2 * capacity) : capacity;
  }

  public void makeRoom(int groups) {
    if (groups > capacity) {
      capacity = capacityFor(groups);
      used = Arrays.copyOf(used, Accumulators.roomForMarks(capacity));
      for (Total total : totals) {
        total.resize(capacity);
      }
      for (Accumulator accumulator : accumulators) {
        accumulator.resize(capacity);
      }
    }
  }

  /** With the values of DISTINCT measures. */
  private long bytes() {
    long bytes = capacity * (1 + (2L * Long.BYTES + 1) * totals.length);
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
    for (Total total : totals) {
      total.prepare(groups, count, input);
    }
    unmarked = !isOneGroup;
    for (Total total : totals) {
      total.add(groups, count, isOneGroup);
    }
    for (Accumulator accumulator : accumulators) {
      accumulator.add(groups, count, input);
    }
    if (isOneGroup) {
      used[groups[0]] = 1;
    } else if (unmarked) {
      Accumulators.mark(groups, count, used);
    }
  }

  /** Writes those of the first so many groups that have any rows, and says how many they are. */
  public int withRows(int groupCount, int[] groups) {
    return Accumulators.selectMarked(used, groupCount, groups);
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
    Accumulators.unmark(groups, count, used);
    for (Total total : totals) {
      if (total.firstOccurrences != null) {
        total.firstOccurrences.clear();
      }
    }
  }

  /**
   * Whether there are DISTINCT measures, and each hashed few of the rows that were last drained.
   */
  public boolean hashesFewValues() {
    boolean any = false;
    for (Total total : totals) {
      if (total.firstOccurrences != null && !total.firstOccurrences.hashedFew()) {
        return false;
      }
      any |= total.firstOccurrences != null;
    }
    return any;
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

    private @Nullable Vector argument;

    /** Until a NULL comes, every group that is used has a value. */
    private boolean hasHadNull;

    /** From then on, one for each group that has a value. */
    private byte[] valued = {};

    Total(Step step) {
      this.step = step;
      firstOccurrences =
          step.distinct.isEmpty() ? null : new FirstOccurrences(step.distinct, step.ofTuples);
      inversion = step.kind == Kind.LEAST ? -1 : 0;
      empty = step.kind == Kind.LEAST || step.kind == Kind.GREATEST ? Long.MIN_VALUE : 0;
    }

    /** Must come before any of these rows' groups is marked as used. */
    void prepare(int[] groups, int count, Rows input) {
      if (step.field < 0) {
        return;
      }
      argument =
          firstOccurrences == null
              ? input.vector(step.field)
              : firstOccurrences.of(
                  groups,
                  capacity,
                  count,
                  input.vectors().subList(step.field, step.field + step.distinct.size()));
      if (argument.nulls() != null && step.kind != Kind.COUNT && !hasHadNull) {
        hasHadNull = true;
        valued = valued.length < used.length ? new byte[used.length] : valued;
        System.arraycopy(used, 0, valued, 0, used.length);
      }
    }

    void resize(int groups) {
      int known = results.length;
      results = Arrays.copyOf(results, groups);
      if (empty != 0) {
        ValueCopies.fill(results, known, groups, empty);
      }
      carries = carries == null ? null : Arrays.copyOf(carries, groups);
      valued = hasHadNull ? Arrays.copyOf(valued, used.length) : valued;
    }

    void add(int[] groups, int count, boolean isOneGroup) {
      Vector input = argument;
      argument = null;
      boolean[] nulls = input == null ? null : input.nulls();
      if (input == null || step.kind == Kind.COUNT) {
        count(groups, count, nulls, isOneGroup);
        return;
      }
      if (nulls != null) {
        Accumulators.markUnless(groups, count, nulls, valued);
      } else if (hasHadNull) {
        Accumulators.mark(groups, isOneGroup ? 1 : count, valued);
      }
      if (step.kind == Kind.SUM) {
        sum(groups, count, input, isOneGroup);
      } else if (nulls != null) {
        Accumulators.greatest(groups, count, input.values(), nulls, inversion, results);
      } else if (isOneGroup) {
        long greatest = Accumulators.greatestOfAll(count, input.values(), inversion);
        results[groups[0]] = Math.max(results[groups[0]], greatest);
      } else {
        Accumulators.greatest(groups, count, input.values(), inversion, results);
      }
    }

    private void count(int[] groups, int count, boolean @Nullable [] nulls, boolean isOneGroup) {
      if (isOneGroup) {
        results[groups[0]] += count - (nulls == null ? 0 : Accumulators.countMarked(count, nulls));
      } else if (nulls == null) {
        addToEach(groups, count, 1);
      } else {
        Accumulators.countUnless(groups, count, nulls, results);
      }
    }

    private void addToEach(int[] groups, int count, long value) {
      if (unmarked) {
        unmarked = false;
        Accumulators.markAndSum(groups, count, value, used, results);
      } else {
        Accumulators.sum(groups, count, value, results);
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
        results[groups[0]] +=
            input.repeats() ? count * input.value(0) : Accumulators.sumOfAll(count, input.values());
      } else if (input.repeats()) {
        addToEach(groups, count, input.value(0));
      } else if (unmarked) {
        unmarked = false;
        Accumulators.markAndSum(groups, count, input.values(), used, results);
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
      carries = carries == null ? new long[capacity] : carries;
      carries[group] += carry;
      if (carry >= MOST_CARRY || carry <= -MOST_CARRY || Math.abs(carries[group]) >= MOST_CARRY) {
        throw new QueryException(Problem.OUT_OF_RANGE, "a sum is out of range");
      }
    }

    void drain(int[] groups, int count, Vector target) {
      int first = target.grow(count);
      long[] values = target.values();
      Accumulators.drain(groups, count, results, empty, inversion, values, first);
      for (int i = 0; carries != null && i < count; i++) {
        if (carries[groups[i]] != 0 && step.result == Field.BIGINT) {
          throw new QueryException(Problem.OUT_OF_RANGE, "bigint out of range");
        }
        target.setCarry(first + i, carries[groups[i]]);
      }
      carries = null;
      reach = 0;
      if (hasHadNull) {
        hasHadNull = false;
        Accumulators.nullUnless(groups, count, valued, values, target.allNulls(), first);
        target.dropUnusedMarks();
      } else if (count == 1 && step.kind != Kind.COUNT && used[groups[0]] == 0) {
        // Only the one group of an aggregate without keys can have no rows.
        target.setNull(first);
      }
    }
  }
}
