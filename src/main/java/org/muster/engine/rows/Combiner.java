package org.muster.engine.rows;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.muster.plan.Aggregate;
import org.muster.plan.Measure;
import org.muster.plan.Type;

/**
 * An aggregate that is simple enough for {@link Totals}: counts, sums, extremes and logic over
 * whole numbers, by keys that are equal when their bits are. Every other aggregate is DuckDB's.
 */
public final class Combiner {
  private static final Set<Field> WHOLE = EnumSet.of(Field.INTEGER, Field.BIGINT, Field.HUGEINT);
  private static final Set<Field> SIGNED =
      EnumSet.of(Field.BOOLEAN, Field.INTEGER, Field.BIGINT, Field.DATE, Field.TIMESTAMP);

  private final List<Field> fields;
  private final int[] keys;
  private final List<Totals.Step> steps = new ArrayList<>();
  private final List<Type> resultTypes = new ArrayList<>();

  private Combiner(List<Type> inputTypes, List<Integer> keyColumns) {
    fields = Field.of(inputTypes);
    keys = Field.positions(inputTypes, keyColumns);
    keyColumns.forEach(column -> resultTypes.add(inputTypes.get(column)));
  }

  public static Optional<Combiner> of(Aggregate aggregate, List<Type> inputTypes) {
    Combiner combiner = new Combiner(inputTypes, aggregate.getKeysList());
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

  /** The fields of the input that the measures read. */
  public int[] measuredFields() {
    return steps.stream()
        .mapToInt(Totals.Step::field)
        .filter(field -> field >= 0)
        .distinct()
        .toArray();
  }

  /** About how much of the heap each row takes, as it is read, sorted and given back. */
  public int bytesPerRow() {
    return 32 + Long.BYTES * (fields.size() + keys.length + 2 * steps.size());
  }

  public Totals totals(int groups) {
    return new Totals(steps, groups);
  }

  /** Serves every aggregate of these rows that has the same keys. */
  public Groups group(RowSource source) {
    Rows rows = Rows.empty(fields);
    rows.vectors().forEach(vector -> vector.reserve((int) source.count()));
    source.read().forEachRemaining(rows::append);
    return Groups.of(rows, keys);
  }

  public HeldRows combine(Groups groups) {
    Totals totals = totals(groups.keys().size());
    totals.add(groups.groupOfRow(), groups.rows().size(), groups.rows());
    return totals.result(groups.keys(), Rows.numbers(0, groups.keys().size()));
  }

  private boolean add(Measure measure, List<Type> inputTypes) {
    if (measure.getDistinct() || measure.hasFilter() || measure.getArgumentsCount() > 1) {
      return false;
    }
    int[] argument = Field.positions(inputTypes, measure.getArgumentsList());
    int field = argument.length == 0 ? -1 : argument[0];
    Field result = Field.of(measure.getType()).getFirst();
    boolean adds =
        field >= 0
            && WHOLE.contains(fields.get(field))
            && (result == Field.BIGINT || result == Field.HUGEINT);
    boolean compares = field >= 0 && fields.get(field) == result && SIGNED.contains(result);
    Totals.Kind kind =
        switch (measure.getFunction()) {
          case COUNT -> result == Field.BIGINT ? Totals.Kind.COUNT : null;
          case SUM -> adds ? Totals.Kind.SUM : null;
          case MIN, BOOL_AND -> compares ? Totals.Kind.LEAST : null;
          case MAX, BOOL_OR -> compares ? Totals.Kind.GREATEST : null;
          default -> null;
        };
    if (kind != null) {
      steps.add(new Totals.Step(kind, field, result));
      resultTypes.add(measure.getType());
    }
    return kind != null;
  }
}
