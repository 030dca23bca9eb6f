package org.muster.engine.rows.operators;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Measure;
import org.muster.core.plan.MeasureOrBuilder;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.Duplicates;
import org.muster.engine.rows.ordering.Groups;
import org.muster.engine.rows.ordering.RowOrder;

/**
 * Runs a {@link Combiner} by sorting. That is quicker than hashing for rows from an exchange, which
 * are sorted pieces, and leaves the groups in the order in which they are sent on. Distinct values
 * are counted by sorting too, so a group with one row costs next to nothing.
 */
public final class SortedGrouping {
  private static final Type MARK = Type.newBuilder().setKind(Type.Kind.BIGINT).build();

  /** A count of the distinct values that begin at a field. Rows count if they differ in the key. */
  @SuppressWarnings("ArrayRecordComponent")
  private record DistinctCount(int field, int[] key, Vector marks) {}

  private final Combiner combiner;
  private final int[] keys;
  private final int[] sortedBy;
  private final List<DistinctCount> distinctCounts;
  private final RowOrder order = new RowOrder();
  private final Totals totals;
  private final Optional<Folding> folding;
  private int[] everyGroup = {};

  private SortedGrouping(
      Combiner combiner, int[] keys, int[] sortedBy, List<DistinctCount> distinctCounts) {
    this.combiner = combiner;
    totals = combiner.totals();
    folding = combiner.folding();
    this.keys = keys;
    this.sortedBy = sortedBy;
    this.distinctCounts = distinctCounts;
  }

  /**
   * Empty unless the aggregate is simple.
   *
   * @param columnOrder all the input's columns, first those by which it is likely to be sorted
   */
  public static Optional<SortedGrouping> of(
      Aggregate aggregate, List<Type> types, List<Integer> columnOrder) {
    Function<List<Integer>, int[]> inOrder =
        columns -> Field.positions(types, columnOrder.stream().filter(columns::contains).toList());
    Aggregate.Builder summing = aggregate.toBuilder();
    List<Type> withMarks = new ArrayList<>(types);
    List<DistinctCount> counts = new ArrayList<>();
    for (Measure.Builder measure : summing.getMeasuresBuilderList()) {
      if (countsDistinctValues(measure, types)) {
        List<Integer> argument = measure.getArgumentsList();
        counts.add(
            new DistinctCount(
                Field.positions(types, argument)[0],
                inOrder.apply(
                    Stream.concat(aggregate.getKeysList().stream(), argument.stream()).toList()),
                new Vector(Field.BIGINT)));
        measure
            .setFunction(Measure.Function.SUM)
            .setDistinct(false)
            .setArguments(0, withMarks.size());
        withMarks.add(MARK);
      }
    }
    int[] keys = Field.positions(types, aggregate.getKeysList());
    if (aggregate.getMeasuresList().stream().anyMatch(Accumulator::mayFallBack)
        || aggregate.getKeysList().stream()
            .anyMatch(key -> types.get(key).getKind() == Type.Kind.DOUBLE)) {
      return Optional.empty();
    }
    return Combiner.forTotals(summing.build(), withMarks)
        .map(
            combiner ->
                new SortedGrouping(combiner, keys, inOrder.apply(aggregate.getKeysList()), counts));
  }

  public List<Type> resultTypes() {
    return combiner.resultTypes();
  }

  /** What to reserve for its totals before it groups so many rows. */
  public long bytesFor(int rows) {
    return totals.bytesWithRoomFor(rows > everyGroup.length ? rows + everyGroup.length / 4 : rows);
  }

  /** Appends a row for each group. So no rows give none, even if the aggregate has no keys. */
  public void group(Rows rows, Rows result) {
    List<Vector> withMarks = new ArrayList<>(rows.vectors());
    distinctCounts.forEach(count -> withMarks.add(mark(count, rows)));
    Rows input = new Rows(withMarks);
    List<Vector> measures = result.vectors().subList(keys.length, result.vectors().size());
    if (folding.isPresent() && folding.get().takes(input)) {
      Duplicates duplicates = order.duplicates(rows, sortedBy);
      appendKeys(rows, duplicates.firstRows(), duplicates.groups(), result);
      folding.get().fold(input, duplicates, measures);
      return;
    }
    Groups groups = order.group(rows, sortedBy);
    appendKeys(rows, groups.firstRows(), groups.count(), result);
    if (groups.count() > everyGroup.length) {
      everyGroup = Rows.numbers(0, groups.count() + everyGroup.length / 4);
      totals.makeRoom(everyGroup.length);
    }
    totals.add(groups.groupOfRow(), rows.size(), input);
    totals.drain(everyGroup, groups.count(), measures);
  }

  private void appendKeys(Rows rows, int[] firstRows, int groups, Rows result) {
    for (int key = 0; key < keys.length; key++) {
      result.vector(key).append(rows.vector(keys[key]), firstRows, 0, groups);
    }
  }

  private Vector mark(DistinctCount count, Rows rows) {
    count.marks.clear();
    count.marks.grow(rows.size());
    long[] marks = count.marks.values();
    order.markFirsts(rows, count.key, marks);
    boolean[] nulls = rows.vector(count.field).nulls();
    for (int row = 0, size = rows.size(); nulls != null && row < size; row++) {
      marks[row] = nulls[row] ? 0 : marks[row];
    }
    return count.marks;
  }

  /** Doubles may be equal though their bits differ. */
  private static boolean countsDistinctValues(MeasureOrBuilder measure, List<Type> types) {
    int[] argument = Field.positions(types, measure.getArgumentsList());
    return measure.getDistinct()
        && measure.getFunction() == Measure.Function.COUNT
        && measure.getArgumentsCount() == 1
        && Field.of(types).get(argument[0]) != Field.DOUBLE;
  }
}
