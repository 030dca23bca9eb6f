package org.muster.engine.rules;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.muster.core.plan.Join;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Values;
import org.muster.engine.memory.HashJoin;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.StepResult;
import org.muster.engine.rows.Fallback;

/**
 * A hash join. If the left side is the site's logs and the right has one row, as a threshold does,
 * it is a filter instead, so that the logs keep their compact form. For that too, DuckDB computes a
 * small right side first.
 *
 * @param hashed absent if the conditions can be tested only against one row
 */
record JoinRows(Join join, Optional<HashJoin> hashed) implements Operator {

  private static final Set<Join.Kind> MAY_BE_FILTER =
      EnumSet.of(Join.Kind.INNER, Join.Kind.SEMI, Join.Kind.ANTI);

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Join join = step.relation().getJoin();
    Step left = step.input();
    Step right = step.inputs().getLast();
    boolean mayFilter = left.readsLogs() && MAY_BE_FILTER.contains(join.getKind());
    if (!left.inMemory() || !(right.inMemory() || (mayFilter && mayBeCollected(right)))) {
      return Optional.empty();
    }
    JoinRows operator = new JoinRows(join, HashJoin.of(join, left.types(), right.types()));
    // Where hashing cannot serve, it costs nothing to hope for one row.
    if (mayFilter
        && !right.readsLogs()
        && (operator.hashed.isEmpty() || hasAtMostOneRow(right, planner))) {
      Pipeline pairs = left.outline().besideUnknown(right.types());
      if (join.getConditionsList().stream().allMatch(pairs::supportsCondition)) {
        return Optional.of(
            step.computedBy(operator, join.getKind() == Join.Kind.INNER ? pairs : left.outline()));
      }
    }
    return operator.hashed.map(_ -> step.computedBy(operator, step.outline()));
  }

  /** Whether a left row without a match is dropped. */
  static boolean needsMatch(Join join) {
    return join.getKind() == Join.Kind.INNER || join.getKind() == Join.Kind.SEMI;
  }

  private static boolean mayBeCollected(Step step) {
    return step.inMemory() || (step.inputs().size() == 1 && mayBeCollected(step.input()));
  }

  private static boolean hasAtMostOneRow(Step reader, PhysicalPlanner planner) {
    Step step = planner.behind(reader);
    Relation relation = step.relation();
    return (step.operator() instanceof ConstantRows(Values values) && values.getRowsCount() == 1)
        || (relation.hasAggregate()
            && relation.getAggregate().getKeysList().stream()
                .allMatch(key -> step.input().outline().outputs().get(key).hasLiteral()))
        || relation.getSort().getLimit() == 1
        || (step.inputs().size() == 1 && hasAtMostOneRow(step.input(), planner));
  }

  @Override
  public String describe() {
    return hashed.isPresent() ? "hash join" : "join with one row";
  }

  @Override
  public StepResult run(Step step, PlanExecutor executor) {
    StepResult left = executor.resultOf(step.input());
    Step rightSide = step.inputs().getLast();
    StepResult right = executor.resultOf(rightSide);
    boolean mayFilter =
        left.pipeline().filter(Pipeline::readsLogs).isPresent()
            && MAY_BE_FILTER.contains(join.getKind());
    if (!mayFilter) {
      return executor.inMemory(
          step.relation(),
          List.of(left, needsMatch(join) ? executor.settled(right) : right),
          sides -> byHashing(sides.getFirst(), sides.getLast(), executor));
    }
    StepResult small =
        right.pipeline().isPresent()
            ? executor.settled(right)
            : executor.collectedIfSmall(right, rightSide.types());
    Supplier<Relation> inDuckDb = () -> StepResult.over(step.relation(), List.of(left, small));
    if (small.pipeline().isEmpty() && rightSide.inMemory()) {
      // That side has fallen back, for a reason of its own.
      return executor.inDuckDb(inDuckDb);
    }
    Pipeline logs = left.pipeline().orElseThrow();
    Optional<Pipeline> filtered =
        executor
            .held(small)
            .filter(held -> held.count() == 1)
            .flatMap(
                row ->
                    executor.shortcut(
                        () -> Optional.of(executor.engine().joinOneRow(logs, row, join))));
    return executor.result(
        filtered.or(
            () ->
                executor.attempt(
                    () ->
                        byHashing(
                            logs, small.pipeline().orElseThrow(JoinRows::notSmall), executor))),
        inDuckDb);
  }

  private Pipeline byHashing(Pipeline left, Pipeline right, PlanExecutor executor) {
    return hashed.orElseThrow(JoinRows::notSmall).run(left, right, executor.place());
  }

  private static Fallback notSmall() {
    return new Fallback(Fallback.Reason.JOIN_SIZE);
  }
}
