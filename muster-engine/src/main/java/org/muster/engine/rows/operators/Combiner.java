package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;

/** An aggregate whose measures {@link Totals} can keep. Every other aggregate is DuckDB's. */
public final class Combiner {
  private static final Set<Field> WHOLE = EnumSet.of(Field.INTEGER, Field.BIGINT, Field.HUGEINT);
  private static final Set<Field> SIGNED =
      EnumSet.of(Field.BOOLEAN, Field.INTEGER, Field.BIGINT, Field.DATE, Field.TIMESTAMP);

  private final List<Field> fields;

  private final List<Totals.Step> steps = new ArrayList<>();
  private final List<Type> resultTypes = new ArrayList<>();
  private final List<Totals.Further> further = new ArrayList<>();
  private final List<Field> measureFields = new ArrayList<>();

  private Combiner(List<Type> inputTypes, List<Integer> keyColumns) {
    fields = Field.of(inputTypes);
    // This rejects a key that is no column.
    var _ = Field.positions(inputTypes, keyColumns);

    keyColumns.forEach(column -> resultTypes.add(inputTypes.get(column)));
  }

  public static Optional<Combiner> forTotals(Aggregate aggregate, List<Type> inputTypes) {
    if (aggregate.getKeysCount() + aggregate.getMeasuresCount() == 0) {
      return Optional.empty();
    }
    Combiner combiner = new Combiner(inputTypes, aggregate.getKeysList());
    for (Measure measure : aggregate.getMeasuresList()) {
      if (!combiner.add(measure, inputTypes)) {
        return Optional.empty();
      }
    }
    return Optional.of(combiner);
  }

  public List<Type> resultTypes() {
    return resultTypes;
  }

  public Totals totals() {
    return new Totals(steps, further);
  }

  /** Empty unless it can compute all the measures. */
  Optional<Folding> folding() {
    return further.isEmpty() && steps.stream().allMatch(Folding::suits)
        ? Optional.of(new Folding(steps))
        : Optional.empty();
  }

  private boolean add(Measure measure, List<Type> inputTypes) {
    int first = measureFields.size();
    measureFields.addAll(Field.of(measure.getType()));
    resultTypes.add(measure.getType());
    return addStep(measure, inputTypes)
        || Accumulator.of(measure, inputTypes)
            .map(maker -> further.add(new Totals.Further(maker, first, measureFields.size())))
            .isPresent();
  }

  /** Their columns must follow one another, and leave room in a key for the group. */
  private static boolean countsTuples(Measure measure, List<Type> types) {
    return measure.getFunction() == Measure.Function.COUNT
        && measure.getDistinct()
        && Field.of(types).size() < KeyTable.MOST_FIELDS
        && IntStream.range(0, measure.getArgumentsCount())
            .allMatch(place -> measure.getArguments(place) == measure.getArguments(0) + place);
  }

  private boolean addStep(Measure measure, List<Type> inputTypes) {
    List<Type> distinct =
        measure.getDistinct()
            ? measure.getArgumentsList().stream()
                .filter(column -> column >= 0 && column < inputTypes.size())
                .map(inputTypes::get)
                .toList()
            : List.of();
    // Equal values of 128 bits would need their carries compared too.
    if (measure.hasFilter()
        || (measure.getArgumentsCount() > 1 && !countsTuples(measure, distinct))
        || (measure.getDistinct()
            && (!KeyTable.suits(distinct) || Field.of(distinct).contains(Field.HUGEINT)))) {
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
      steps.add(
          new Totals.Step(
              kind, field, result, Field.of(distinct), measure.getArgumentsCount() > 1));
    }
    return kind != null;
  }
}
