package org.muster.engine.rules;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Relation;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.Place;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.StepResult;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.operators.SortedGrouping;
import org.muster.engine.rows.ordering.RowOrder;

/**
 * Groups an exchange's rows by sorting, if they are on the heap, where they are nearly in order. If
 * the exchange's own merge has grouped them in the same way, it only picks their columns.
 *
 * @param columnOrder the input's columns, first those by which it is sorted
 */
record MergeAggregate(List<Integer> columnOrder, Operator otherwise) implements Operator {
  private static final int SORTING_BYTES_PER_ROW = 32;

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    List<Integer> columnOrder =
        switch (planner.behind(step.input()).operator()) {
          case ReadExchange(int number) -> RowOrder.columnsOf(planner.exchange(number));
          case MergeAggregate _ -> IntStream.range(0, step.input().types().size()).boxed().toList();
          default -> List.of();
        };
    Aggregate aggregate = step.relation().getAggregate();
    boolean comparesRows =
        aggregate.getKeysCount() > 0
            || aggregate.getMeasuresList().stream().anyMatch(Measure::getDistinct);
    return columnOrder.isEmpty() || !comparesRows
        ? Optional.empty()
        : SortedGrouping.of(aggregate, step.input().types(), columnOrder)
            .map(
                grouping ->
                    step.computedBy(
                        new MergeAggregate(columnOrder, step.operator()),
                        Pipeline.outline(grouping.resultTypes())));
  }

  @Override
  public String describe() {
    return "merge of sorted batches, or else " + otherwise.describe();
  }

  @Override
  public StepResult run(Step step, PlanExecutor executor) {
    Aggregate aggregate = step.relation().getAggregate();
    return executor
        .held(executor.resultOf(step.input()))
        .flatMap(
            input ->
                mergedColumns(aggregate, executor.place())
                    .map(columns -> input.columns(columns).rows())
                    .or(() -> group(aggregate, input, executor.place())))
        .map(groups -> executor.ofRows(step.types(), groups))
        .orElseGet(() -> otherwise.run(step, executor));
  }

  @Override
  public boolean mayLoseRows() {
    return false;
  }

  /** Where the results are among the input's columns, if the input has one row for each group. */
  private static Optional<List<Integer>> mergedColumns(Aggregate aggregate, Place place) {
    Relation input = aggregate.getInput();
    Optional<Aggregate> merge =
        input.hasReceive() ? place.mergeOf(input.getReceive()) : Optional.empty();
    if (merge.isEmpty()
        || !Set.copyOf(merge.get().getKeysList()).equals(Set.copyOf(aggregate.getKeysList()))) {
      return Optional.empty();
    }
    List<Integer> columns = new ArrayList<>(aggregate.getKeysList());
    for (Measure measure : aggregate.getMeasuresList()) {
      int position = merge.get().getMeasuresList().indexOf(measure);
      if (position < 0) {
        return Optional.empty();
      }
      columns.add(merge.get().getKeysCount() + position);
    }
    return Optional.of(columns);
  }

  private Optional<HeldRows> group(Aggregate aggregate, Pipeline.Held input, Heap heap) {
    SortedGrouping grouping =
        SortedGrouping.of(aggregate, input.types(), columnOrder).orElseThrow();
    Rows groups = Rows.empty(Field.of(grouping.resultTypes()));
    int bytesPerRow = SORTING_BYTES_PER_ROW + 3 * Long.BYTES * groups.vectors().size();
    if (Iterators.size(input.rows().read()) != 1) {
      return Optional.empty();
    }
    Rows rows = input.rows().read().next();
    long bytes = (long) rows.size() * bytesPerRow + grouping.bytesFor(rows.size());
    if (!heap.reserveHeap(bytes, 1)) {
      return Optional.empty();
    }

    grouping.group(rows, groups);
    heap.releaseHeap(bytes - groups.bytes());
    return Optional.of(HeldRows.of(groups));
  }
}
