package org.muster.engine.rows;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.muster.plan.Aggregate;
import org.muster.plan.Measure;
import org.muster.plan.Type;

/**
 * Aggregates by sorting, for the two cases in which a hash table does badly: partial aggregates,
 * whose keys mostly occur once, and a few thousand rows, for which setting it up costs the most.
 * The rows must be sorted anyway to be sent on. Only counts, sums, extremes and logic over whole
 * numbers are done here; every other aggregate is DuckDB's.
 */
public final class Combiner {

  private static final Set<Field> WHOLE = EnumSet.of(Field.INTEGER, Field.BIGINT, Field.HUGEINT);
  private static final Set<Field> SIGNED =
      EnumSet.of(Field.BOOLEAN, Field.INTEGER, Field.BIGINT, Field.DATE, Field.TIMESTAMP);

  private final List<Field> fields;
  private final int[] keys;
  private final List<Function<Groups, Vector>> results = new ArrayList<>();
  private final List<Type> resultTypes = new ArrayList<>();

  private Combiner(List<Type> inputTypes, List<Integer> keyColumns) {
    fields = Field.of(inputTypes);
    keys = Field.positions(inputTypes, keyColumns);
    keyColumns.forEach(column -> resultTypes.add(inputTypes.get(column)));
    for (int key : keys) {
      results.add(groups -> groups.key(key));
    }
  }

  /** Empty unless the aggregate is of the simple kind. */
  public static Optional<Combiner> of(Aggregate aggregate, List<Type> inputTypes) {
    Combiner combiner = new Combiner(inputTypes, aggregate.getKeysList());
    // Equal doubles may have different bits.
    boolean simple =
        aggregate.getKeysCount() > 0
            && !Field.of(combiner.resultTypes).contains(Field.DOUBLE)
            && aggregate.getMeasuresList().stream()
                .allMatch(measure -> combiner.add(measure, inputTypes));
    return simple ? Optional.of(combiner) : Optional.empty();
  }

  public List<Type> resultTypes() {
    return resultTypes;
  }

  /** About how much of the heap each row takes, as it is read, sorted and given back. */
  public int bytesPerRow() {
    return 24 + Long.BYTES * (fields.size() + results.size());
  }

  /** Serves every aggregate of these rows that has the same keys. */
  public Groups group(RowSource source) {
    return new Groups(source, fields, keys);
  }

  /** One row for each key, in the order in which a batch holds them. */
  public HeldRows combine(Groups groups) {
    Rows combined = new Rows(results.stream().map(result -> result.apply(groups)).toList());
    HeldRows held = new HeldRows();
    if (combined.size() > 0) {
      held.accept(combined);
    }
    return held;
  }

  private boolean add(Measure measure, List<Type> inputTypes) {
    if (measure.getDistinct() || measure.hasFilter() || measure.getArgumentsCount() > 1) {
      return false;
    }
    int[] argument = Field.positions(inputTypes, measure.getArgumentsList());
    int field = argument.length == 0 ? -1 : argument[0];
    Field type = Field.of(measure.getType()).getFirst();
    resultTypes.add(measure.getType());
    if (measure.getFunction() == Measure.Function.COUNT) {
      return type == Field.BIGINT && results.add(groups -> groups.count(field));
    }
    if (field < 0) {
      return false;
    }
    boolean comparable = fields.get(field) == type && SIGNED.contains(type);
    return switch (measure.getFunction()) {
      case SUM ->
          WHOLE.contains(fields.get(field))
              && (type == Field.BIGINT || type == Field.HUGEINT)
              && results.add(groups -> groups.sum(field, type));
      case MIN, BOOL_AND -> comparable && results.add(groups -> groups.extreme(field, true));
      case MAX, BOOL_OR -> comparable && results.add(groups -> groups.extreme(field, false));
      default -> false;
    };
  }
}
