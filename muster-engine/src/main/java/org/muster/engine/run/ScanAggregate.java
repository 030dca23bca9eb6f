package org.muster.engine.run;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Table;
import org.muster.engine.memory.Key;
import org.muster.engine.memory.Selection;
import org.muster.engine.rows.operators.Combiner;

/**
 * An aggregate that an index of a site's logs can answer: a simple one, of stored columns, by
 * stored columns, buckets of time or nothing, with no filter but a selection.
 */
record ScanAggregate(Selection selection, List<Key> keys, Combiner combiner) {
  static Optional<ScanAggregate> match(Relation relation) {
    Aggregate aggregate = relation.getAggregate();
    Relation input = aggregate.getInput();
    return FilteredScan.match(input.hasProject() ? input.getProject().getInput() : input)
        .filter(scan -> scan.isOnlySelection() && scan.selection().table() != Table.BLOCKLIST)
        .flatMap(scan -> of(aggregate, scan, columnsOf(input, scan)));
  }

  /** Whether it asks about one address, whose few rows are grouped sooner than an index is read. */
  boolean isNarrow() {
    return keys.stream().allMatch(key -> key.bucketMicros() == 0)
        && selection.ranges().stream().anyMatch(range -> range.part() > 0);
  }

  private static Optional<ScanAggregate> of(
      Aggregate aggregate, FilteredScan scan, List<Optional<Key>> columns) {
    if (!columns.stream().allMatch(Optional::isPresent)) {
      return Optional.empty();
    }
    List<Key> all = columns.stream().flatMap(Optional::stream).toList();
    Selection selection = scan.selection().of(all.stream().map(Key::column).toList());
    // This also checks that the aggregate names no column that is not there.
    Optional<Combiner> combiner = Combiner.forTotals(aggregate, selection.types());
    return combiner
        .filter(
            _ ->
                aggregate.getMeasuresList().stream().allMatch(measure -> readsStored(measure, all)))
        .map(
            simple ->
                new ScanAggregate(
                    selection, aggregate.getKeysList().stream().map(all::get).toList(), simple));
  }

  private static boolean readsStored(Measure measure, List<Key> columns) {
    return measure.getArgumentsList().stream()
        .allMatch(column -> columns.get(column).bucketMicros() == 0);
  }

  private static List<Optional<Key>> columnsOf(Relation input, FilteredScan scan) {
    List<Expression> expressions =
        input.hasProject()
            ? input.getProject().getExpressionsList()
            : IntStream.range(0, scan.width()).mapToObj(Trees::column).toList();
    return expressions.stream().map(expression -> keyOf(expression, scan)).toList();
  }

  private static Optional<Key> keyOf(Expression expression, FilteredScan scan) {
    if (expression.hasColumn()) {
      int column = scan.column(expression.getColumn());
      return column == 0 ? Optional.empty() : Optional.of(new Key(column, 0));
    }
    Call call = expression.getCall();
    boolean bucket =
        call.getOperator() == Call.Operator.TIME_BUCKET
            && call.getArgumentsCount() == 2
            && call.getArguments(0).getLiteral().getInteger() > 0
            && call.getArguments(1).hasColumn()
            && scan.column(call.getArguments(1).getColumn()) == Selection.TIME;
    return bucket
        ? Optional.of(new Key(Selection.TIME, call.getArguments(0).getLiteral().getInteger()))
        : Optional.empty();
  }
}
