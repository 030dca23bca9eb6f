package org.muster.engine.memory.expressions;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.muster.engine.kernels.Calculations;
import org.muster.engine.kernels.Truths;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;

/** Kernels for conditions and for choices between values. True is 1, and false and NULL are 0. */
final class Logic {
  private Logic() {}

  /** AND is decided by a false argument, and OR by a true one. Otherwise any NULL gives NULL. */
  static Kernel connective(long deciding) {
    return (arguments, result, size) -> {
      Vector target = result.getFirst();
      long[] decided = target.values();
      ValueCopies.fill(decided, 0, size, 0);
      for (List<Vector> argument : arguments) {
        long[] values = argument.getFirst().values();
        boolean[] nulls = argument.getFirst().nulls();
        Truths.decide(values, nulls, deciding, decided, size);
        if (nulls != null) {
          Truths.addMarks(nulls, target.allNulls(), size);
        }
      }
      Truths.conclude(decided, target.nulls(), deciding, size);
    };
  }

  static void not(List<List<Vector>> arguments, List<Vector> result, int size) {
    Truths.not(Kernel.numbers(arguments.getFirst()), result.getFirst().values(), size);
  }

  static void isNull(List<List<Vector>> arguments, List<Vector> result, int size) {
    boolean[] nulls = arguments.getFirst().getFirst().nulls();
    toTruths(nulls, result.getFirst().values(), size);
  }

  private static void toTruths(boolean @Nullable [] marks, long[] truths, int size) {
    if (marks == null) {
      ValueCopies.fill(truths, 0, size, 0);
    } else {
      ValueCopies.toNumbers(marks, size, truths);
    }
  }

  /** The arguments say what the comparison gives if the left is less, equal and greater. */
  static Kernel comparison(boolean less, boolean equal, boolean greater) {
    long truths = (less ? 1 : 0) | (equal ? 2 : 0) | (greater ? 4 : 0);
    return (arguments, result, size) -> {
      long[] orders = result.getFirst().values();
      List<Vector> left = arguments.getFirst();
      List<Vector> right = arguments.getLast();
      if (left.size() == 1 && right.getFirst().repeats()) {
        compareWith(
            right.getFirst().value(0), Kernel.numbers(left), less, equal, greater, orders, size);
      } else if (left.size() == 1 && left.getFirst().repeats()) {
        compareWith(
            left.getFirst().value(0), Kernel.numbers(right), greater, equal, less, orders, size);
      } else {
        compare(left, right, orders, size);
        Calculations.toTruths(orders, truths, size);
      }
    };
  }

  /** The values that pass are a range that may wrap around, so one unsigned comparison tests it. */
  private static void compareWith(
      long constant,
      long[] values,
      boolean less,
      boolean equal,
      boolean greater,
      long[] truths,
      int size) {
    if (!equal
        && ((!greater && constant == Long.MIN_VALUE) || (!less && constant == Long.MAX_VALUE))) {
      ValueCopies.fill(truths, 0, size, 0);
      return;
    }
    long first = less && !greater ? Long.MIN_VALUE : equal ? constant : constant + 1;
    long last = greater && !less ? Long.MAX_VALUE : equal ? constant : constant - 1;
    Calculations.within(values, first, last, truths, size);
  }

  static void isNotDistinct(List<List<Vector>> arguments, List<Vector> result, int size) {
    long[] orders = result.getFirst().values();
    compare(arguments.getFirst(), arguments.getLast(), orders, size);
    Vector left = arguments.getFirst().getFirst();
    Vector right = arguments.getLast().getFirst();
    if (left.nulls() == null && right.nulls() == null) {
      Calculations.toTruths(orders, 0b010, size);
      return;
    }
    for (int row = 0; row < size; row++) {
      boolean same = left.isNull(row) ? right.isNull(row) : !right.isNull(row) && orders[row] == 0;
      orders[row] = same ? 1 : 0;
    }
  }

  /** Gives -1, 0 or 1 by the first field that differs. Of texts it tells only whether they do. */
  private static void compare(List<Vector> left, List<Vector> right, long[] orders, int size) {
    for (int field = left.size() - 1; field >= 0; field--) {
      Vector one = left.get(field);
      Vector other = right.get(field);
      // Two IPv4 addresses differ only in their last field.
      if (field < left.size() - 1
          && one.repeats()
          && other.repeats()
          && one.value(0) == other.value(0)) {
        continue;
      }
      long[] ones = one.narrowValues();
      long[] others =
          one.field() == Field.VARCHAR
              ? right.get(field).placesIn(one::placeOf)
              : right.get(field).narrowValues();
      long flip = one.field() == Field.UBIGINT ? Long.MIN_VALUE : 0;
      long later = field == left.size() - 1 ? 0 : -1;
      Calculations.compare(ones, others, flip, later, orders, size);
    }
  }

  static Kernel among(KeyTable candidates) {
    int[] numbers = new int[Page.MOST_ROWS];
    return (arguments, result, size) -> {
      candidates.find(arguments.getFirst(), numbers);
      long[] target = result.getFirst().values();
      for (int row = 0; row < size; row++) {
        target[row] = numbers[row] < 0 ? 0 : 1;
      }
    };
  }

  /** IN for whole numbers that lie close together, as ports do. The table starts at the least. */
  static Kernel among(long least, byte[] listed) {
    return (arguments, result, size) -> {
      long[] values = Kernel.numbers(arguments.getFirst());
      long[] target = result.getFirst().values();
      Truths.listed(values, least, listed, target, size);
    };
  }

  /** IN for texts, which are tested once for each entry of the page's dictionary. */
  static Kernel among(Set<String> listed, boolean negated) {
    return (arguments, result, size) -> {
      long[] truths =
          arguments
              .getFirst()
              .getFirst()
              .placesIn(text -> listed.contains(text) != negated ? 1 : 0);
      System.arraycopy(truths, 0, result.getFirst().values(), 0, size);
    };
  }

  /** CASE. Every branch has been computed for every row, and the first that applies is taken. */
  static Kernel firstThatApplies() {
    return (arguments, result, size) -> {
      copy(result, arguments.getLast(), size);
      for (int branch = arguments.size() - 3; branch >= 0; branch -= 2) {
        overwrite(result, arguments.get(branch + 1), Kernel.numbers(arguments.get(branch)), size);
      }
    };
  }

  /** COALESCE. */
  static Kernel firstNotNull() {
    long[] taken = new long[Page.MOST_ROWS];
    return (arguments, result, size) -> {
      copy(result, arguments.getLast(), size);
      for (int position = arguments.size() - 2; position >= 0; position--) {
        List<Vector> argument = arguments.get(position);
        boolean[] nulls = argument.getFirst().nulls();
        toTruths(nulls, taken, size);
        Truths.not(taken, taken, size);
        overwrite(result, argument, taken, size);
      }
      result.forEach(Vector::dropUnusedMarks);
    };
  }

  private static void copy(List<Vector> result, List<Vector> source, int size) {
    for (int field = 0; field < result.size(); field++) {
      Vector from = source.get(field);
      Vector to = result.get(field);
      long[] values =
          from.field() == Field.VARCHAR ? from.placesIn(to::intern) : from.narrowValues();
      System.arraycopy(values, 0, to.values(), 0, size);
      boolean[] nulls = from.nulls();
      if (nulls != null) {
        System.arraycopy(nulls, 0, to.allNulls(), 0, size);
      }
    }
  }

  /** Copies the rows for which {@code taken} holds 1. */
  private static void overwrite(List<Vector> result, List<Vector> source, long[] taken, int size) {
    for (int field = 0; field < result.size(); field++) {
      Vector from = source.get(field);
      Vector to = result.get(field);
      long[] values =
          from.field() == Field.VARCHAR ? from.placesIn(to::intern) : from.narrowValues();
      Calculations.overwrite(values, taken, to.values(), size);
      boolean[] nulls = from.nulls();
      if (nulls != null || to.nulls() != null) {
        Calculations.overwrite(
            nulls == null ? new boolean[size] : nulls, taken, to.allNulls(), size);
      }
    }
  }
}
