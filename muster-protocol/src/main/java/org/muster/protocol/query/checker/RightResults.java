package org.muster.protocol.query.checker;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.execution.Engine;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Type;
import org.muster.core.plan.WindowCall;
import org.muster.core.query.Layout;

/**
 * Tells whether one stage of a plan can have several right results for the same inputs.
 *
 * <p>The engine gives the same result each time, unless it runs short of memory and takes another
 * way. So even such a step counts only once another member has reproduced it. This class decides
 * only whether a member that cannot reproduce it may call it wrong.
 *
 * @param stage 0 stands for a seal
 */
record RightResults(Plan plan, int stage) {
  /**
   * Whether two honest members could get different rows, for a reason other than ties in a sort.
   */
  boolean mayDiffer(Layout layout, long inputRows) {
    // The rows of a hot key are dealt in turn, so their places depend on their order.
    boolean dealsInTurn = stage == 0 && layout.getHotKeysCount() > 0;
    // Each slice has partial aggregates and leading rows of its own.
    boolean mayBeSliced =
        stage > 0
            && !plan.getStages(stage).getSingle()
            && inputRows > Engine.MOST_UNSLICED_ROWS
            && relations().anyMatch(relation -> relation.hasAggregate() || relation.hasSort());
    return dealsInTurn
        || mayBeSliced
        || combinesDoubles()
        || relations().anyMatch(RightResults::dependsOnOrder);
  }

  boolean mayHaveTies() {
    return relations().anyMatch(Relation::hasSort);
  }

  /** The plan, with each sort of this stage going on by all its columns in that direction. */
  Plan withTiesBroken(boolean descending) {
    UnaryOperator<Relation> broken = relation -> breakTies(relation, descending);
    Plan.Builder changed = plan.toBuilder();
    for (Exchange.Builder exchange : changed.getExchangesBuilderList()) {
      if (exchange.getStage() == stage && stage > 0) {
        exchange.setSource(broken.apply(exchange.getSource()));
      } else if (exchange.getStage() == stage && exchange.hasMerge()) {
        exchange.setMerge(broken.apply(exchange.getMerge()));
      }
    }
    if (stage > 0) {
      changed
          .getStagesBuilder(stage)
          .clearShared()
          .addAllShared(plan.getStages(stage).getSharedList().stream().map(broken).toList());
    }
    if (isLast()) {
      changed.setResult(broken.apply(plan.getResult()));
    }
    return changed.build();
  }

  private Relation breakTies(Relation relation, boolean descending) {
    Relation.Builder changed =
        RelationTrees.mapInputs(relation, input -> breakTies(input, descending)).toBuilder();
    if (relation.hasSort()) {
      Sort sort = relation.getSort();
      IntStream.range(0, widthOf(sort.getInput()))
          .filter(column -> sort.getKeysList().stream().noneMatch(key -> key.getColumn() == column))
          .forEach(
              column ->
                  changed
                      .getSortBuilder()
                      .addKeysBuilder()
                      .setColumn(column)
                      .setDescending(descending)
                      .setNullsFirst(descending));
    }
    return changed.build();
  }

  private int widthOf(Relation relation) {
    List<Relation> inputs = RelationTrees.inputs(relation);
    return switch (relation.getKindCase()) {
      case RECEIVE -> plan.getExchanges(relation.getReceive()).getTypesCount();
      case SHARED -> widthOf(plan.getStages(stage).getShared(relation.getShared()));
      case VALUES -> relation.getValues().getTypesCount();
      case LIST -> relation.getList().getColumnsCount();
      case SCAN -> relation.getScan().getColumnsCount();
      case PROJECT -> relation.getProject().getExpressionsCount();
      case AGGREGATE ->
          relation.getAggregate().getKeysCount() + relation.getAggregate().getMeasuresCount();
      case WINDOW -> widthOf(inputs.getFirst()) + relation.getWindow().getCallsCount();
      case FILTER, SORT, UNION -> widthOf(inputs.getFirst());
      case JOIN ->
          widthOf(inputs.getFirst())
              + switch (relation.getJoin().getKind()) {
                case INNER, LEFT, RIGHT, FULL -> widthOf(inputs.getLast());
                case MARK -> 1;
                case SEMI, ANTI, UNRECOGNIZED -> 0;
              };
      case KIND_NOT_SET -> 0;
    };
  }

  /** DuckDB adds doubles, and picks between 0 and -0, in the order in which it meets them. */
  private boolean combinesDoubles() {
    Stream<Type> computed =
        relations()
            .flatMap(relation -> relation.getProject().getExpressionsList().stream())
            .map(Expression::getType);
    Stream<Type> measured =
        relations()
            .flatMap(relation -> relation.getAggregate().getMeasuresList().stream())
            .map(Measure::getType);
    Stream<Type> received = received().flatMap(exchange -> exchange.getTypesList().stream());
    return Streams.concat(computed, measured, received)
        .anyMatch(type -> type.getKind() == Type.Kind.DOUBLE);
  }

  private static boolean dependsOnOrder(Relation relation) {
    return relation.getWindow().getCallsList().stream()
            .anyMatch(
                call ->
                    call.getFunction() != WindowCall.Function.RANK
                        && call.getFunction() != WindowCall.Function.DENSE_RANK)
        || relation.getAggregate().getMeasuresList().stream()
            .anyMatch(measure -> measure.getFunction() == Measure.Function.STRING_AGG);
  }

  private boolean isLast() {
    return stage == plan.getStagesCount() - 1;
  }

  private Stream<Exchange> produced() {
    return plan.getExchangesList().stream().filter(exchange -> exchange.getStage() == stage);
  }

  private Stream<Exchange> received() {
    return stage == 0
        ? produced()
        : plan.getStages(stage).getReadsList().stream().map(plan::getExchanges);
  }

  /** Every relation that the step computes. */
  private Stream<Relation> relations() {
    Stream<Relation> roots =
        stage == 0
            ? produced().map(Exchange::getMerge)
            : Streams.concat(
                produced().map(Exchange::getSource),
                plan.getStages(stage).getSharedList().stream(),
                isLast() ? Stream.of(plan.getResult()) : Stream.empty());
    return roots.flatMap(RightResults::withAllInputs);
  }

  private static Stream<Relation> withAllInputs(Relation relation) {
    return Stream.concat(
        Stream.of(relation),
        RelationTrees.inputs(relation).stream().flatMap(RightResults::withAllInputs));
  }
}
