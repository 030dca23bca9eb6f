package org.muster.engine.memory.expressions;

import java.util.List;
import org.muster.core.plan.Call;
import org.muster.core.plan.Type;
import org.muster.core.schema.Timestamps;
import org.muster.engine.kernels.Calculations;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/** Kernels for whole numbers and times. A result that its type cannot hold is left to DuckDB. */
final class Arithmetic {
  private static final long NEARBY_MICROS = 1 << 30;

  private Arithmetic() {}

  static Kernel binary(Call.Operator operator, Type.Kind kind) {
    return (arguments, result, size) -> {
      for (int side = 0; operator == Call.Operator.MULTIPLY && side < 2; side++) {
        Vector factor = arguments.get(side).getFirst();
        if (factor.repeats() && factor.value(0) == 1) {
          copy(arguments.get(1 - side).getFirst(), result.getFirst());
          return;
        }
      }
      long[] left = Kernel.numbers(arguments.getFirst());
      long[] right = Kernel.numbers(arguments.getLast());
      long[] target = result.getFirst().values();
      switch (operator) {
        case ADD -> add(left, right, 0, target, size);
        case SUBTRACT -> add(left, right, -1, target, size);
        case MULTIPLY -> multiply(left, right, result.getFirst(), size);
        case DIVIDE, MODULO -> divide(arguments, operator == Call.Operator.MODULO, target, size);
        case BIT_AND -> Calculations.and(left, right, 0, target, size);
        case BIT_OR -> Calculations.and(left, right, -1, target, size);
        default -> throw new IllegalArgumentException(operator.name());
      }
      checkRange(target, size, kind);
    };
  }

  static Kernel cast(Type.Kind kind) {
    return (arguments, result, size) -> {
      copy(arguments.getFirst().getFirst(), result.getFirst());
      if (kind == Type.Kind.INTEGER) {
        checkRange(result.getFirst().values(), size, kind);
      }
    };
  }

  /** Copies the numbers, and not whether they are NULL. */
  private static void copy(Vector source, Vector target) {
    if (source.repeats()) {
      repeat(source.value(0), target);
    } else {
      System.arraycopy(source.narrowValues(), 0, target.values(), 0, target.size());
    }
  }

  private static void repeat(long value, Vector target) {
    int size = target.size();
    target.clear();
    target.repeat(value, size);
  }

  /** A page's times lie close together, so they are often in one bucket, and need no division. */
  static Kernel timeBucket(long width) {
    long margin = NEARBY_MICROS / width * width;
    return (arguments, result, size) -> {
      long[] times = Kernel.numbers(arguments.getLast());
      long[] target = result.getFirst().values();
      checkRange(times, size, Type.Kind.TIMESTAMP);
      long start = size == 0 ? 0 : times[0] - Math.floorMod(times[0], width);
      if (Calculations.allWithin(times, size, start, start + width - 1)) {
        repeat(start, result.getFirst());
      } else if (!Calculations.divideSmall(times, start - margin, width, width, target, size)) {
        Calculations.roundDown(times, width, target, size);
      }
    };
  }

  private static void add(long[] left, long[] right, long inversion, long[] target, int size) {
    Fallback.unless(
        Calculations.add(left, right, inversion, target, size), Fallback.Reason.UNUSUAL_VALUE);
  }

  private static void multiply(long[] left, long[] right, Vector result, int size) {
    long[] target = result.values();
    if (Calculations.multiplySmall(left, right, target, size)) {
      return;
    }
    for (int row = 0; row < size; row++) {
      // The quick compiler has no instruction for the high half, which small factors do not need.
      if ((left[row] | right[row]) >>> 31 == 0) {
        target[row] = left[row] * right[row];
        continue;
      }
      long product = left[row] * right[row];
      long carry = Math.multiplyHigh(left[row], right[row]) - (product >> 63);
      target[row] = product;
      if (carry != 0) {
        Fallback.unless(result.field() == Field.HUGEINT, Fallback.Reason.UNUSUAL_VALUE);
        result.setCarry(row, carry);
      }
    }
  }

  private static void divide(
      List<List<Vector>> arguments, boolean remainder, long[] target, int size) {
    long[] left = Kernel.numbers(arguments.getFirst());
    long[] right = Kernel.numbers(arguments.getLast());
    boolean isConstant = size > 0 && arguments.getLast().getFirst().isConstant();
    if (isConstant
        && Calculations.divideSmall(left, 0, right[0], remainder ? right[0] : 1, target, size)) {
      if (remainder) {
        add(left, target, -1, target, size);
      }
      return;
    }
    if (isConstant && Calculations.divideLarge(left, right[0], remainder, target, size)) {
      return;
    }
    for (int row = 0;
        (row = Calculations.divide(left, right, remainder, target, row, size)) < size;
        row++) {
      // A NULL holds zero. With -1, the least number of a type overflows.
      Fallback.unless(arguments.getLast().getFirst().isNull(row), Fallback.Reason.UNUSUAL_VALUE);
      target[row] = 0;
    }
  }

  private static void checkRange(long[] values, int size, Type.Kind kind) {
    if (kind == Type.Kind.INTEGER || kind == Type.Kind.TIMESTAMP) {
      long least = kind == Type.Kind.INTEGER ? Integer.MIN_VALUE : Timestamps.MIN_MILLIS * 1000;
      long greatest = kind == Type.Kind.INTEGER ? Integer.MAX_VALUE : Timestamps.MAX_MILLIS * 1000;
      Fallback.unless(
          Calculations.allWithin(values, size, least, greatest), Fallback.Reason.UNUSUAL_VALUE);
    }
  }
}
