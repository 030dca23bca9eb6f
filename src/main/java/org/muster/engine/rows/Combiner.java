package org.muster.engine.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.plan.Aggregate;
import org.muster.plan.Measure;
import org.muster.plan.Type;

/**
 * Merges partial aggregates by sorting them. Most of their keys occur once, which is the worst case
 * for a hash table, and they must be sorted anyway to be sent on. Only sums, extremes and logic
 * over whole numbers are done here; every other aggregate is DuckDB's.
 */
public final class Combiner {
  /** The rows are all on the heap. DuckDB gets larger inputs, since it can spill. */
  private static final long MOST_VALUES = 12_000_000;

  private static final long MOST_CARRY = 1L << 62;

  private record Step(Measure.Function function, int field, Field result) {}

  private final List<Field> fields;
  private final int[] keys;
  private final List<Step> steps = new ArrayList<>();
  private final List<Type> resultTypes = new ArrayList<>();

  private Combiner(Aggregate aggregate, List<Type> inputTypes) {
    fields = Field.of(inputTypes);
    keys = Field.positions(inputTypes, aggregate.getKeysList());
    aggregate.getKeysList().forEach(key -> resultTypes.add(inputTypes.get(key)));
    for (Measure measure : aggregate.getMeasuresList()) {
      int field = Field.positions(inputTypes, measure.getArgumentsList())[0];
      steps.add(new Step(measure.getFunction(), field, Field.of(measure.getType()).getFirst()));
      resultTypes.add(measure.getType());
    }
  }

  /** Empty unless the aggregate is of the simple kind, and its input small enough. */
  public static Optional<Combiner> of(Aggregate aggregate, List<Type> inputTypes, long inputRows) {
    if (aggregate.getKeysCount() == 0
        || inputRows < 0
        || inputRows > MOST_VALUES / Math.max(1, Field.of(inputTypes).size())
        || !aggregate.getMeasuresList().stream()
            .allMatch(
                measure ->
                    measure.getArgumentsCount() == 1
                        && !measure.getDistinct()
                        && !measure.hasFilter())) {
      return Optional.empty();
    }
    Combiner combiner = new Combiner(aggregate, inputTypes);
    // Equal doubles may have different bits.
    boolean simple =
        !Field.of(combiner.resultTypes).contains(Field.DOUBLE)
            && combiner.steps.stream().allMatch(combiner::isSimple);
    return simple ? Optional.of(combiner) : Optional.empty();
  }

  public List<Type> resultTypes() {
    return resultTypes;
  }

  /** One row for each key, in the order in which a batch holds them. */
  public HeldRows combine(RowSource source) {
    Rows rows = Rows.empty(fields);
    rows.vectors().forEach(vector -> vector.reserve((int) source.count()));
    source.read().forEachRemaining(rows::append);

    RowOrder order = RowOrder.by(rows, keys);
    int[] groups = new int[rows.size()];
    int[] samples = new int[rows.size()];
    int count = 0;
    for (int place = 0; place < groups.length; place++) {
      count += order.ties()[place] ? 0 : 1;
      groups[place] = count - 1;
      samples[count - 1] = order.rows()[place];
    }
    List<Vector> combined = new ArrayList<>();
    for (int key : keys) {
      combined.add(new Vector(fields.get(key)));
      combined.getLast().append(rows.vector(key), samples, 0, count);
    }
    for (Step step : steps) {
      combined.add(new Vector(step.result));
      combined.getLast().grow(count);
      fold(step, rows.vector(step.field), order.rows(), groups, combined.getLast());
    }
    HeldRows held = new HeldRows();
    if (count > 0) {
      held.accept(new Rows(combined));
    }
    return held;
  }

  private boolean isSimple(Step step) {
    Field field = fields.get(step.field);
    return switch (step.function) {
      case SUM -> isWhole(field) && (step.result == Field.BIGINT || step.result == Field.HUGEINT);
      case MIN, MAX, BOOL_AND, BOOL_OR ->
          field == step.result
              && List.of(Field.BOOLEAN, Field.INTEGER, Field.BIGINT, Field.DATE, Field.TIMESTAMP)
                  .contains(field);
      default -> false;
    };
  }

  private static boolean isWhole(Field field) {
    return field == Field.INTEGER || field == Field.BIGINT || field == Field.HUGEINT;
  }

  private static void fold(Step step, Vector input, int[] order, int[] groups, Vector result) {
    boolean[] hasValue = new boolean[result.size()];
    long[] values = input.values();
    long[] results = result.values();
    boolean sums = step.function == Measure.Function.SUM;
    boolean least =
        step.function == Measure.Function.MIN || step.function == Measure.Function.BOOL_AND;
    for (int place = 0; place < order.length; place++) {
      int row = order[place];
      if (input.isNull(row)) {
        continue;
      }
      int group = groups[place];
      long value = values[row];
      if (sums) {
        add(result, group, value, input.carry(row));
      } else if (!hasValue[group] || (value < results[group]) == least) {
        results[group] = value;
      }
      hasValue[group] = true;
    }
    for (int group = 0; group < hasValue.length; group++) {
      if (!hasValue[group]) {
        result.setNull(group);
      } else if (result.field() == Field.BIGINT && result.carry(group) != 0) {
        throw new QueryException("bigint out of range");
      }
    }
  }

  private static void add(Vector sums, int group, long value, long carry) {
    long before = sums.values()[group];
    long after = before + value;
    sums.values()[group] = after;
    boolean wrapped = ((before ^ after) & (value ^ after)) < 0;
    if (wrapped || carry != 0) {
      long total = sums.carry(group) + carry + (wrapped ? Long.signum(value) : 0);
      if (carry >= MOST_CARRY || carry <= -MOST_CARRY || Math.abs(total) >= MOST_CARRY) {
        throw new QueryException("a sum is out of range");
      }
      sums.setCarry(group, total);
    }
  }
}
