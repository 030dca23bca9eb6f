package org.muster.engine.rules;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Type;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.memory.expressions.Estimates;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;

/**
 * Before a ranking by an exact quotient, such as an average, drops the rows whose {@link Estimates}
 * are clearly beyond the limit. Only the others then have their digits worked out.
 */
record TopEstimates(Sort sort) implements Operator.Pruner {
  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    TopEstimates pruner = new TopEstimates(step.relation().getSort());
    return Optional.of(step.input())
        .filter(input -> input.inMemory() && pruner.sort.getKeysCount() > 0)
        .flatMap(input -> pruner.estimates(input.outline()))
        .filter(estimates -> InMemoryEngine.canFindLeading(pruner.byEstimate(), estimates.types()))
        .map(_ -> step.over(step.input().prunedBy(pruner)));
  }

  @Override
  public String describe() {
    return "prune to the rows that estimates put first";
  }

  @Override
  public Optional<Pipeline> prune(Pipeline rows, PlanExecutor executor) {
    Pipeline all = executor.engine().testedOnce(rows.keepingGroups());
    return estimates(all)
        .flatMap(
            estimates ->
                last(executor.engine().leading(estimates, byEstimate()))
                    .map(last -> reaches(estimates.outputs().getFirst(), last)))
        .map(
            test ->
                new Pipeline(
                    all.source(),
                    Stream.concat(all.conditions().stream(), Stream.of(test)).toList(),
                    all.outputs()))
        .or(() -> Optional.of(all));
  }

  private Optional<Pipeline> estimates(Pipeline rows) {
    List<Type> columns = rows.source().types();
    return Estimates.ofSortKey(rows.outputs().get(sort.getKeys(0).getColumn()), columns)
        .filter(estimate -> Interpreter.supports(estimate, columns))
        .map(estimate -> new Pipeline(rows.source(), rows.conditions(), List.of(estimate)));
  }

  /** NULLs that lead are all kept, so none may take a number's place. */
  private Sort byEstimate() {
    return sort.toBuilder()
        .clearKeys()
        .addKeys(sort.getKeys(0).toBuilder().setColumn(0).setNullsFirst(false))
        .build();
  }

  /** The estimate at the limit, unless all the numbers are within that. */
  private Optional<Double> last(Pipeline.Held first) {
    return Optional.of(first)
        .filter(rows -> rows.count() >= Math.max(1, sort.getOffset() + sort.getLimit()))
        .map(rows -> rows.rows().read().next().vector(0))
        .filter(values -> !values.isNull(values.size() - 1))
        .map(values -> Double.longBitsToDouble(values.value(values.size() - 1)));
  }

  private Expression reaches(Expression estimate, double last) {
    boolean descends = sort.getKeys(0).getDescending();
    double bar = last + (descends ? -2 : 2) * Math.abs(last) * Estimates.ERROR;
    Expression reaches =
        Expressions.condition(
            descends ? Call.Operator.GREATER_OR_EQUAL : Call.Operator.LESS_OR_EQUAL,
            estimate,
            Expressions.literal(Type.Kind.DOUBLE, Literal.newBuilder().setFloating(bar)));
    return !sort.getKeys(0).getNullsFirst()
        ? reaches
        : Expressions.condition(
            Call.Operator.OR, reaches, Expressions.condition(Call.Operator.IS_NULL, estimate));
  }
}
