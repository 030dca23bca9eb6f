package org.muster.engine.rules;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Type;
import org.muster.engine.memory.ListJoin;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.QueryLists;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.StepResult;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.operators.NetworkIndex;

/**
 * A join that looks each row up in the kept index of an attached list.
 *
 * @param keyed the list, with its key as a further column if that is computed
 * @param otherwise the join for a list that is too large to be kept with an index
 */
record ListLookUp(ListJoin join, Step keyed, KeptList maker, Operator otherwise)
    implements Operator {

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Join join = step.relation().getJoin();
    boolean listIsLeft = !QueryLists.canKeep(join.getRight());
    return listIsLeft && !QueryLists.canKeep(join.getLeft())
        ? Optional.empty()
        : ListJoin.of(join, listIsLeft, step.input().types().size())
            .flatMap(lookUp -> plan(step, lookUp, planner));
  }

  private static Optional<Step> plan(Step step, ListJoin join, PhysicalPlanner planner) {
    Step rows = rowsAndList(step, join).getFirst();
    Step list = rowsAndList(step, join).getLast();
    Step keyed =
        join.key().hasColumn()
            ? list
            : planner.project(
                list,
                Stream.concat(
                        Expressions.columns(list.types().size()).stream(), Stream.of(join.key()))
                    .toList());
    if (!(keyed.operator() instanceof KeptList maker)) {
      return Optional.empty();
    }
    ListLookUp lookUp = new ListLookUp(join, keyed, maker, step.operator());
    boolean inMemory = rows.inMemory() && join.suits(rows.outline(), list.types());
    return Optional.of(
        new Step(step.relation(), step.inputs(), lookUp, Pipeline.outline(step.types()), inMemory));
  }

  private static List<Step> rowsAndList(Step step, ListJoin join) {
    return join.listIsLeft() ? step.inputs().reversed() : step.inputs();
  }

  @Override
  public String describe() {
    return "look-up in a list";
  }

  @Override
  public StepResult run(Step step, PlanExecutor executor) {
    List<Type> types = rowsAndList(step, join).getLast().types();
    int column = join.key().hasColumn() ? join.key().getColumn() : types.size();
    Optional<QueryLists.Indexed> kept =
        executor
            .place()
            .lists()
            .indexed(
                keyed.relation(),
                column,
                executor.place(),
                sink -> maker.make(keyed, executor, sink));
    if (kept.isEmpty()) {
      return otherwise.run(step, executor);
    }
    NetworkIndex index = kept.get().index();
    Rows listed = new Rows(kept.get().rows().vectors().subList(0, Field.of(types).size()));
    StepResult other = executor.resultOf(rowsAndList(step, join).getFirst());
    Optional<Pipeline.Held> joined =
        other
            .pipeline()
            .filter(_ -> step.inMemory())
            .flatMap(
                rows ->
                    executor.attempt(() -> join.run(rows, types, listed, index, executor.place())));
    if (joined.isPresent()) {
      executor.place().lists().release(keyed.relation(), column, executor.place());
      return executor.ofRows(step.types(), joined.get().rows());
    }
    return executor.inDuckDb(
        () ->
            inDuckDb(
                step,
                other.forDuckDb(),
                executor.ofRows(types, new SharedRows(listed)),
                index,
                executor));
  }

  /**
   * DuckDB searches the kept networks where that decides the join, or at least leaves fewer rows.
   */
  private Relation inDuckDb(
      Step step, Relation all, StepResult list, NetworkIndex index, PlanExecutor executor) {
    Relation rows = all;
    boolean searchDecides = join.onlyTests() && join.rest().isEmpty();
    if (join.address().hasColumn() && (searchDecides || join.needsMatch())) {
      Expression network = Expressions.column(rowsAndList(step, join).getFirst().types().size());
      Join.Builder search =
          Join.newBuilder()
              .setKind(searchDecides ? join.kind() : Join.Kind.SEMI)
              .setLeft(all)
              .setRight(executor.forDuckDb(index.outermost()))
              .addConditions(Expressions.condition(Call.Operator.IP_IN, join.address(), network));
      rows = Relation.newBuilder().setJoin(search).build();
      if (searchDecides) {
        return rows;
      }
    }
    List<Relation> sides = List.of(rows, list.forDuckDb());
    return RelationTrees.withInputs(step.relation(), join.listIsLeft() ? sides.reversed() : sides);
  }
}
