package org.muster.engine.rules;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Project;
import org.muster.core.plan.Type;
import org.muster.core.plan.Values;
import org.muster.engine.memory.TimeGap;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.StepResult;

/**
 * A plan gives a join on a band of time one more key, a bucket of time, and offers each right row
 * to two buckets. DuckDB needs that. A join in memory searches the band itself, so it runs without.
 *
 * @param plain the same rows, from a join with the right rows as they are
 * @param otherwise the join as it was planned
 */
record BandWithoutBuckets(Step plain, Operator otherwise) implements Operator {
  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Join join = step.relation().getJoin();
    Project offers = join.getRight().getProject();
    Join twice = offers.getInput().getJoin();
    if (!step.inMemory()
        || join.getKind() == Join.Kind.RIGHT
        || join.getKind() == Join.Kind.FULL
        || join.getConditionsCount() < 3
        || join.getConditions(0).getCall().getOperator() != Call.Operator.EQUAL
        || twice.getRight().getValues().getTypesCount() != 1
        || twice.getKind() != Join.Kind.INNER
        || twice.getConditionsCount() > 0) {
      return Optional.empty();
    }
    List<Step> sides = List.of(step.input(), step.inputs().getLast().input().input());
    List<Type> types = sides.stream().flatMap(side -> side.types().stream()).toList();
    int leftWidth = step.input().types().size();
    // These are over the columns of both sides, which the distance to the bucket follows.
    List<Expression> outputs = new ArrayList<>(Expressions.columns(leftWidth));
    offers
        .getExpressionsList()
        .forEach(
            each ->
                outputs.add(
                    Expressions.substitute(
                        each, column -> Expressions.column(leftWidth + column))));
    List<Expression> conditions =
        join.getConditionsList().stream()
            .map(each -> Expressions.substitute(each, outputs::get))
            .toList();
    List<Expression> others = conditions.subList(1, conditions.size());
    Call equality = conditions.getFirst().getCall();
    return distance(equality, twice.getRight().getValues(), others, types)
        // Anything else that is computed might not be NULL for a left row without a match.
        .filter(
            _ ->
                outputs.stream()
                    .allMatch(each -> each.hasColumn() || each.equals(equality.getArguments(1))))
        .map(
            distance -> {
              Step plain = planner.join(join.getKind(), sides, others);
              IntFunction<Expression> ofPair =
                  column -> column == types.size() ? distance : Expressions.column(column);
              return join.getKind() == Join.Kind.INNER || join.getKind() == Join.Kind.LEFT
                  ? planner.project(
                      plain, Lists.transform(outputs, each -> Expressions.substitute(each, ofPair)))
                  : plain;
            })
        .filter(Step::inMemory)
        .map(plain -> step.with(new BandWithoutBuckets(plain, step.operator())));
  }

  /**
   * How far a pair's bucket is from the right row's first. Present only if the other conditions
   * prove that it is exactly one of the distances that are offered.
   */
  private static Optional<Expression> distance(
      Call equality, Values distances, List<Expression> others, List<Type> types) {
    Call own = equality.getArguments(0).getCall();
    Call offered = equality.getArguments(1).getCall();
    if (own.getOperator() != Call.Operator.TIME_BUCKET
        || offered.getOperator() != Call.Operator.ADD
        || !offered.getArguments(1).equals(Expressions.column(types.size()))
        || offered.getArguments(0).getCall().getOperator() != Call.Operator.TIME_BUCKET) {
      return Optional.empty();
    }
    Call first = offered.getArguments(0).getCall();
    Literal width = own.getArguments(0).getLiteral();
    Expression begins =
        Expressions.condition(
            Call.Operator.GREATER_OR_EQUAL, own.getArguments(1), first.getArguments(1));
    if (width.getInteger() <= 0
        || !first.getArguments(0).getLiteral().equals(width)
        || !Lists.transform(distances.getRowsList(), row -> row.getValues(0))
            .equals(List.of(Literal.newBuilder().setInteger(0).build(), width))
        || !Stream.concat(others.stream(), Stream.of(begins))
            .allMatch(each -> Expressions.readsOnly(each, types.size()))) {
      return Optional.empty();
    }
    return TimeGap.of(begins, types)
        .filter(
            start -> start.isLowerBound() && keepWithin(others, types, start, width.getInteger()))
        .map(
            _ ->
                Expressions.call(
                    distances.getTypes(0),
                    Call.Operator.SUBTRACT,
                    List.of(equality.getArguments(0), offered.getArguments(0))));
  }

  private static boolean keepWithin(
      List<Expression> conditions, List<Type> types, TimeGap start, long width) {
    List<TimeGap> gaps =
        conditions.stream()
            .flatMap(each -> TimeGap.of(each, types).stream())
            .filter(gap -> gap.first() == start.first() && gap.second() == start.second())
            .toList();
    return gaps.stream().anyMatch(gap -> gap.isLowerBound() && gap.micros() >= start.micros())
        && gaps.stream()
            .anyMatch(gap -> !gap.isLowerBound() && gap.micros() - start.micros() <= width);
  }

  @Override
  public String describe() {
    return "band join, without the buckets below";
  }

  @Override
  public StepResult run(Step step, PlanExecutor executor) {
    return executor.result(
        executor.resultOf(plain).pipeline(), () -> otherwise.run(step, executor).forDuckDb());
  }
}
