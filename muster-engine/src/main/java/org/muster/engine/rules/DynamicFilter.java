package org.muster.engine.rules;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Type;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.memory.expressions.Constants;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.StepResult;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.operators.GroupFilter;
import org.muster.engine.rows.operators.NetworkSet;

/**
 * A join will drop every left row whose column is not among the keys of its right side. When those
 * are few, as after a HAVING, the rest can go before anything is done with them.
 *
 * @param keys the join's right side, which is run only once for both
 * @param byContainment whether the keys are networks, one of which must hold the column's address
 */
record DynamicFilter(int column, Step keys, int keyColumn, boolean byContainment)
    implements Operator {

  /** With more keys than this share of the rows, too few would be dropped. */
  private static final int LEAST_ROWS_PER_KEY = 4;

  private static final int MOST_KEYS = 4;
  private static final int MOST_LISTED = 100_000;
  private static final int MOST_CONSTANTS = 500;

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Join join = step.relation().getJoin();
    Step right = step.inputs().getLast();
    if (!JoinRows.needsMatch(join)
        || !right.inMemory()
        || right.readsLogs()
        || step.operator() instanceof ListLookUp) {
      return Optional.empty();
    }
    List<DynamicFilter> filters =
        join.getConditionsList().stream()
            .flatMap(each -> of(each.getCall(), step.input().types().size(), right).stream())
            .limit(MOST_KEYS)
            .toList();
    Optional<Step> pruned = Optional.empty();
    for (DynamicFilter filter : filters) {
      Optional<Step> fewer =
          ColumnOrigin.prune(pruned.orElse(step.input()), filter.column, filter::above);
      pruned = fewer.isPresent() ? fewer : pruned;
    }
    return pruned.map(step::over);
  }

  /** Present if the condition equates a column of each side, or has the right one hold the left. */
  private static Optional<DynamicFilter> of(Call condition, int leftWidth, Step right) {
    List<Expression> operands = condition.getArgumentsList();
    boolean byContainment = condition.getOperator() == Call.Operator.IP_IN;
    if ((condition.getOperator() != Call.Operator.EQUAL && !byContainment)
        || operands.size() != 2
        || !operands.stream().allMatch(Expression::hasColumn)) {
      return Optional.empty();
    }
    int one = operands.getFirst().getColumn();
    int other = operands.getLast().getColumn();
    int column = byContainment ? one : Math.min(one, other);
    int keyColumn = Math.max(one, other) - leftWidth;
    return column >= 0 && column < leftWidth && keyColumn >= 0 && keyColumn < right.types().size()
        ? Optional.of(new DynamicFilter(column, right, keyColumn, byContainment))
        : Optional.empty();
  }

  /**
   * The step with such a filter of one of its columns, if it gives the rows that others start from.
   */
  private Optional<Step> above(Step step, int ownColumn) {
    Relation relation = step.relation();
    Type.Kind kind = byContainment ? Type.Kind.INET : keys.types().get(keyColumn).getKind();
    // Only addresses and ports are looked up in the logs, and equal decimals may be spelled
    // differently.
    boolean suits =
        relation.hasScan()
            ? kind == Type.Kind.INET || kind == Type.Kind.INTEGER
            : (relation.hasShared() || step.operator() instanceof MergeAggregate)
                && !byContainment
                && kind != Type.Kind.DECIMAL
                && !step.readsLogs();
    return suits && step.inMemory() && step.types().get(ownColumn).getKind() == kind
        ? Optional.of(step.prunedBy(new DynamicFilter(ownColumn, keys, keyColumn, byContainment)))
        : Optional.empty();
  }

  @Override
  public String describe() {
    return "prune to the keys of the join's other side";
  }

  @Override
  public StepResult run(Step step, PlanExecutor executor) {
    Optional<Pipeline.Held> wanted = executor.held(executor.resultOf(keys));
    StepResult all = executor.resultOf(step.input());
    if (wanted.isEmpty()) {
      return all;
    }
    Optional<Pipeline.Held> held = executor.held(all);
    return executor.pruned(
        all,
        rows ->
            held.isPresent()
                ? among(held.get(), wanted.get(), executor.place())
                : lookUp(rows, wanted.get(), executor.engine()));
  }

  private Optional<Pipeline> among(Pipeline.Held input, Pipeline.Held wanted, Heap heap) {
    if (input.count() < LEAST_ROWS_PER_KEY * wanted.count()) {
      return Optional.empty();
    }
    int[] fields = Field.positions(input.types(), List.of(column));
    int[] keyFields = Field.positions(wanted.types(), List.of(keyColumn));
    HeldRows rows = GroupFilter.among(input.rows(), fields, wanted.rows(), keyFields);
    heap.requireHeap(rows.count(), Long.BYTES * Field.of(input.types()).size());
    return Optional.of(Pipeline.of(new Pipeline.Held(input.types(), rows)));
  }

  /**
   * A scan of a site's logs that searches for the keys, which are addresses, networks or integers.
   */
  private Optional<Pipeline> lookUp(Pipeline scan, Pipeline.Held wanted, InMemoryEngine engine) {
    if (!scan.readsLogs() || wanted.count() > MOST_LISTED) {
      return Optional.empty();
    }
    Type type = wanted.types().get(keyColumn);
    if (type.getKind() == Type.Kind.INTEGER) {
      return wanted.count() > MOST_CONSTANTS
          ? Optional.empty()
          : amongConstants(scan, wanted.columns(List.of(keyColumn)).rows(), type);
    }
    // A shared relation, which takes keys of any type, may turn out to be a scan.
    if (scan.types().get(column).getKind() != Type.Kind.INET) {
      return Optional.empty();
    }
    NetworkSet networks = new NetworkSet();
    wanted.columns(List.of(keyColumn)).rows().read().forEachRemaining(networks::accept);
    networks.finish();
    return Optional.of(engine.search(scan, column, networks, Join.Kind.SEMI));
  }

  private Optional<Pipeline> amongConstants(Pipeline scan, HeldRows wanted, Type type) {
    List<Expression> operands = Lists.newArrayList(Expressions.column(column));
    wanted.read().forEachRemaining(run -> operands.addAll(Constants.valuesOf(run, type)));
    return Optional.of(Expressions.condition(Call.Operator.IN, operands.toArray(Expression[]::new)))
        .filter(scan::supportsCondition)
        .map(listed -> scan.filter(List.of(listed)));
  }
}
