package org.muster.engine.memory.expressions;

import static org.muster.core.plan.Type.Kind.BIGINT;
import static org.muster.core.plan.Type.Kind.BOOLEAN;
import static org.muster.core.plan.Type.Kind.DOUBLE;
import static org.muster.core.plan.Type.Kind.HUGEINT;
import static org.muster.core.plan.Type.Kind.INTEGER;
import static org.muster.core.plan.Type.Kind.INTERVAL;
import static org.muster.engine.memory.expressions.Kernels.WHOLE;
import static org.muster.engine.memory.expressions.Kernels.strict;
import static org.muster.engine.memory.expressions.Kernels.when;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.Doubles;
import org.muster.engine.kernels.Wholes;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RealFunction;
import org.muster.engine.rows.Vector;

/** The kernels of doubles, and of the signs and shifts of whole numbers. */
final class NumberKernels {
  private static final Type ORDERED = Type.newBuilder().setKind(BIGINT).build();

  private interface Unary {
    void apply(long[] values, long[] target, int size);
  }

  private interface Binary {
    void apply(long[] left, long[] right, long[] target, int size);
  }

  private NumberKernels() {}

  /** As {@link Kernels#find}. */
  static Optional<Supplier<Kernel>> find(Expression call, List<Type.Kind> kinds) {
    Call.Operator operator = call.getCall().getOperator();
    Type.Kind kind = call.getType().getKind();
    if (kinds.equals(List.of(DOUBLE))) {
      return ofDouble(operator, kind);
    }
    if (!kinds.equals(List.of(DOUBLE, DOUBLE))) {
      return ofWhole(operator, kinds, kind);
    }
    if (kind == BOOLEAN) {
      return Kernels.find(call, List.of(ORDERED, ORDERED)).map(test -> () -> byOrder(test.get()));
    }
    return switch (operator) {
      case ADD -> when(kind == DOUBLE, () -> finite(binary(Doubles::add)));
      case SUBTRACT -> when(kind == DOUBLE, () -> finite(binary(Doubles::subtract)));
      case MULTIPLY -> when(kind == DOUBLE, () -> finite(binary(Doubles::multiply)));
      case DIVIDE -> when(kind == DOUBLE, () -> finite(binary(Doubles::divide)));
      case POWER -> when(kind == DOUBLE, () -> finite(binary(RealFunction.POWER::apply)));
      default -> Optional.empty();
    };
  }

  private static Optional<Supplier<Kernel>> ofDouble(Call.Operator operator, Type.Kind kind) {
    return switch (operator) {
      case CAST -> giving(kind, (from, to, size) -> System.arraycopy(from, 0, to, 0, size));
      case NEGATE -> giving(kind, Doubles::negate);
      case ABS -> giving(kind, Doubles::abs);
      case SQRT -> giving(kind, Doubles::sqrt);
      case FLOOR -> giving(kind, Doubles::floor);
      case CEIL -> giving(kind, Doubles::ceil);
      case TRUNC -> giving(kind, Doubles::truncate);
      case ROUND -> giving(kind, Doubles::round);
      case SIGNIFICANT_DIGITS ->
          when(kind == DOUBLE, () -> finite(unary(Doubles::keepSignificantDigits)));
      case ROUND_TO_EVEN ->
          giving(
              kind,
              (values, target, size) -> {
                require(Doubles.areBelow(0x1p53, values, size));
                Doubles.toWhole(values, target, size);
                Doubles.ofWhole(target, target, size);
              });
      case LN, LOG10, EXP, CBRT -> real(kind, RealFunction.of(operator).orElseThrow());
      default -> Optional.empty();
    };
  }

  private static Optional<Supplier<Kernel>> ofWhole(
      Call.Operator operator, List<Type.Kind> kinds, Type.Kind kind) {
    Type.Kind first = kinds.getFirst();
    int width = kind == INTEGER ? Integer.SIZE : Long.SIZE;
    boolean shifts =
        kinds.size() == 2 && WHOLE.containsAll(kinds) && kind == first && kind != HUGEINT;
    return switch (operator) {
      case CAST ->
          strict(
              kind == DOUBLE && WHOLE.contains(first),
              () -> unary(first == HUGEINT ? Doubles::ofHuge : Doubles::ofWhole));
      case NEGATE, ABS ->
          strict(
              kind == first && (WHOLE.contains(kind) || kind == INTERVAL),
              () ->
                  unary(
                      (values, target, size) ->
                          require(
                              Wholes.negate(
                                  values, operator == Call.Operator.NEGATE, width, target, size))));
      case SHIFT_LEFT ->
          strict(
              shifts,
              () ->
                  binary((values, by, to, size) -> Wholes.shiftLeft(values, by, width, to, size)));
      case SHIFT_RIGHT ->
          strict(
              shifts,
              () ->
                  binary((values, by, to, size) -> Wholes.shiftRight(values, by, width, to, size)));
      default -> Optional.empty();
    };
  }

  private static Optional<Supplier<Kernel>> real(Type.Kind kind, RealFunction function) {
    return when(
        kind == DOUBLE,
        () -> finite(unary((from, to, size) -> function.apply(from, from, to, size))));
  }

  /** The loop gives doubles, which are then cast if the plan wants whole numbers. */
  private static Optional<Supplier<Kernel>> giving(Type.Kind kind, Unary loop) {
    if (kind == DOUBLE) {
      return when(true, () -> finite(unary(loop)));
    }
    Unary thenCast =
        (values, target, size) -> {
          loop.apply(values, target, size);
          require(Doubles.areBelow(kind == INTEGER ? Integer.MAX_VALUE : 0x1p63, target, size));
          Doubles.toWhole(target, target, size);
        };
    return strict(WHOLE.contains(kind), () -> unary(thenCast));
  }

  private static Kernel unary(Unary loop) {
    return (arguments, result, size) ->
        loop.apply(Kernel.numbers(arguments.getFirst()), result.getFirst().values(), size);
  }

  private static Kernel binary(Binary loop) {
    return (arguments, result, size) ->
        loop.apply(
            Kernel.numbers(arguments.getFirst()),
            Kernel.numbers(arguments.getLast()),
            result.getFirst().values(),
            size);
  }

  /** Every error of doubles shows as an infinity or a NaN. By then the NULLs hold zero. */
  private static Kernel finite(Kernel kernel) {
    Kernel strict = kernel.strict();
    return (arguments, result, size) -> {
      strict.apply(arguments, result, size);
      require(Doubles.areBelow(Double.POSITIVE_INFINITY, result.getFirst().values(), size));
    };
  }

  /** A comparison of doubles, from that of whole numbers. */
  private static Kernel byOrder(Kernel comparison) {
    List<List<Vector>> ordered =
        List.of(List.of(new Vector(Field.BIGINT)), List.of(new Vector(Field.BIGINT)));
    return (arguments, result, size) -> {
      for (int side = 0; side < 2; side++) {
        Vector copy = ordered.get(side).getFirst();
        copy.clear();
        copy.append(arguments.get(side).getFirst(), 0, size);
        Doubles.toOrdered(copy.values(), copy.values(), size);
      }
      comparison.apply(ordered, result, size);
    };
  }

  private static void require(boolean isUsual) {
    Fallback.unless(isUsual, Fallback.Reason.UNUSUAL_VALUE);
  }
}
