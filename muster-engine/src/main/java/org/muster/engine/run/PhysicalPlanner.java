package org.muster.engine.run;

import static org.muster.engine.rows.QueryException.checkPlan;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Column;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.plan.Values;
import org.muster.core.schema.Schema;
import org.muster.engine.memory.Grouping;
import org.muster.engine.memory.HashJoin;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.ListJoin;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.memory.expressions.Constants;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Chooses the engine for each relation of a plan. The in-memory engine takes every relation that it
 * has an operator for and whose inputs it has computed, and DuckDB takes the rest.
 *
 * <p>The choice depends on the plan alone. At run time an operator can still give way to DuckDB, by
 * a {@link Fallback}.
 */
public final class PhysicalPlanner {
  /** The engines that run a stage. */
  public enum Engines {
    IN_MEMORY,
    IN_MEMORY_THEN_DUCKDB
  }

  /** How a relation is computed from inputs that are in memory. */
  sealed interface Operator {
    /** The relation is a longer pipeline, so nothing needs to run yet. */
    record Extend(Pipeline pipeline) implements Operator {}

    /** The pipeline tests some conjuncts of a filter, and DuckDB tests the rest. */
    record FilterInPart(Pipeline pipeline, List<Expression> rest) implements Operator {}

    record Group(Grouping grouping) implements Operator {}

    record Match(HashJoin join) implements Operator {}

    /** The rows that are sure to be beyond a sort's limit are dropped before DuckDB sorts. */
    record KeepLeading() implements Operator {}

    record Concatenate() implements Operator {}

    record LeaveToDuckDb() implements Operator {}
  }

  private static final Set<Join.Kind> ASKS_IF_ANY =
      EnumSet.of(Join.Kind.SEMI, Join.Kind.ANTI, Join.Kind.MARK);

  private final Plan plan;
  private final Optional<SiteRow> site;
  private final List<Optional<Pipeline>> shared = new ArrayList<>();

  private PhysicalPlanner(Plan plan, int stage) {
    this.plan = plan;
    site = stage == 0 ? Optional.of(new SiteRow("", "", "")) : Optional.empty();
    plan.getStages(stage).getSharedList().forEach(relation -> shared.add(foresee(relation)));
  }

  /** The engines that run this stage of a plan that has been checked. */
  public static Engines enginesOf(Plan plan, int stage) {
    Stream<Relation> outputs =
        stage == plan.getStagesCount() - 1
            ? Stream.concat(
                Stream.of(plan.getResult()),
                Stream.of(plan.getCounterexamples()).filter(_ -> plan.hasCounterexamples()))
            : plan.getExchangesList().stream()
                .filter(exchange -> exchange.getStage() == stage)
                .map(Exchange::getSource);
    return outputs.map(new PhysicalPlanner(plan, stage)::foresee).allMatch(Optional::isPresent)
        ? Engines.IN_MEMORY
        : Engines.IN_MEMORY_THEN_DUCKDB;
  }

  /** The site is absent after the first stage. */
  static Operator choose(Relation relation, List<Pipeline> inputs, Optional<SiteRow> site) {
    UnaryOperator<Expression> named =
        expression ->
            site.map(row -> Expressions.atSite(expression, row.name())).orElse(expression);
    Optional<Operator> chosen =
        switch (relation.getKindCase()) {
          case SCAN -> site.flatMap(row -> scan(relation.getScan(), row)).map(Operator.Extend::new);
          case VALUES -> values(relation.getValues()).map(Operator.Extend::new);
          case FILTER ->
              filter(inputs.getFirst(), named.apply(relation.getFilter().getCondition()));
          case PROJECT ->
              Optional.of(relation.getProject().getExpressionsList().stream().map(named).toList())
                  .filter(outputs -> !outputs.isEmpty() && inputs.getFirst().supports(outputs))
                  .map(outputs -> new Operator.Extend(inputs.getFirst().project(outputs)));
          case AGGREGATE ->
              Grouping.of(relation.getAggregate(), inputs.getFirst().types())
                  .filter(grouping -> inputs.getFirst().supports(grouping.columns()))
                  .map(Operator.Group::new);
          case JOIN ->
              HashJoin.of(relation.getJoin(), inputs.getFirst().types(), inputs.getLast().types())
                  .map(Operator.Match::new);
          case SORT ->
              InMemoryEngine.canFindLeading(relation.getSort(), inputs.getFirst().types())
                  ? Optional.of(new Operator.KeepLeading())
                  : Optional.empty();
          case UNION ->
              inputs.stream()
                          .map(input -> Inputs.withoutNullability(input.types()))
                          .distinct()
                          .count()
                      == 1
                  ? Optional.of(new Operator.Concatenate())
                  : Optional.empty();
          case WINDOW, LIST, RECEIVE, SHARED, KIND_NOT_SET -> Optional.empty();
        };
    return chosen.orElseGet(Operator.LeaveToDuckDb::new);
  }

  /** The join as a look-up in an attached list, if it can be one. */
  static Optional<ListJoin> asListJoin(Join join, IntSupplier leftWidth) {
    boolean listIsLeft = !QueryLists.canKeep(join.getRight());
    return listIsLeft && !QueryLists.canKeep(join.getLeft())
        ? Optional.empty()
        : ListJoin.of(join, listIsLeft, leftWidth.getAsInt());
  }

  /** A join that only asks whether each address is listed needs no pairs, just a search. */
  static boolean mayBeSearch(Join join) {
    return ASKS_IF_ANY.contains(join.getKind()) && isOnContainment(join);
  }

  /** Whether the join's only condition is that a column of networks holds a column's address. */
  static boolean isOnContainment(Join join) {
    Call call =
        join.getConditionsCount() == 1
            ? join.getConditions(0).getCall()
            : Call.getDefaultInstance();
    return call.getOperator() == Call.Operator.IP_IN
        && call.getArgumentsCount() == 2
        && call.getArgumentsList().stream().allMatch(Expression::hasColumn)
        && Trees.allLeaves(join.getRight(), leaf -> !leaf.hasShared());
  }

  private static Optional<Pipeline> scan(Scan scan, SiteRow site) {
    checkPlan(scan.getTable() != Table.UNRECOGNIZED, "no such table");
    List<Type> types = Schema.columns(scan.getTable()).stream().map(Column::getType).toList();
    checkPlan(
        scan.getColumnsList().stream().allMatch(column -> column >= 0 && column < types.size()),
        "no such column");
    if (scan.getTable() != Table.SITES) {
      return Optional.of(Pipeline.of(scan, site.name()));
    }
    Values.Row.Builder row = Values.Row.newBuilder();
    Stream.of(site.name(), site.kind(), site.region())
        .forEach(text -> row.addValuesBuilder().setText(text));
    return values(Values.newBuilder().addAllTypes(types).addRows(row).build())
        .map(all -> all.project(Lists.transform(scan.getColumnsList(), Expressions::column)));
  }

  private static Optional<Pipeline> values(Values values) {
    List<Type> types = values.getTypesList();
    if (types.isEmpty()
        || values.getRowsList().stream().anyMatch(row -> row.getValuesCount() != types.size())) {
      return Optional.empty();
    }
    List<Vector> fields = new ArrayList<>();
    for (int column = 0; column < types.size(); column++) {
      int position = column;
      List<Literal> literals =
          Lists.transform(values.getRowsList(), row -> row.getValues(position));
      if (!literals.stream().allMatch(literal -> Constants.isPlain(literal, types.get(position)))) {
        return Optional.empty();
      }
      fields.addAll(Constants.column(literals, types.get(column)).vectors());
    }
    return Optional.of(Pipeline.of(new Pipeline.Held(types, HeldRows.of(new Rows(fields)))));
  }

  private static Optional<Operator> filter(Pipeline input, Expression condition) {
    List<Expression> supported = new ArrayList<>();
    List<Expression> rest = new ArrayList<>();
    for (Expression conjunct : Expressions.conjuncts(condition)) {
      (input.supportsCondition(conjunct) ? supported : rest).add(conjunct);
    }
    Pipeline filtered = input.filter(supported);
    return Optional.of(
        rest.isEmpty() ? new Operator.Extend(filtered) : new Operator.FilterInPart(filtered, rest));
  }

  /** A pipeline without rows that stands for the relation, if no part of it needs DuckDB. */
  private Optional<Pipeline> foresee(Relation relation) {
    if (relation.hasReceive()) {
      return Optional.of(of(plan.getExchanges(relation.getReceive()).getTypesList()));
    }
    if (relation.hasShared()) {
      return shared.get(relation.getShared());
    }
    if (QueryLists.canKeep(relation)) {
      return Optional.of(of(QueryLists.typesOf(relation)));
    }
    List<Relation> below = RelationTrees.inputs(relation);
    Join join = relation.getJoin();
    if (mayBeSearch(join)) {
      return foresee(join.getLeft()).map(left -> of(typesOf(join, left, left)));
    }
    List<Pipeline> inputs = below.stream().flatMap(input -> foresee(input).stream()).toList();
    if (inputs.size() < below.size()) {
      return Optional.empty();
    }
    Optional<ListJoin> lookUp =
        relation.hasJoin()
            ? asListJoin(join, () -> inputs.getFirst().types().size())
            : Optional.empty();
    if (lookUp.isPresent()) {
      List<Pipeline> sides = lookUp.get().listIsLeft() ? inputs.reversed() : inputs;
      return lookUp
          .filter(each -> each.suits(sides.getFirst(), sides.getLast().types()))
          .map(each -> of(each.resultTypes(sides.getFirst().types(), sides.getLast().types())));
    }
    try {
      return switch (choose(relation, inputs, site)) {
        case Operator.Extend(Pipeline pipeline) -> Optional.of(pipeline);
        case Operator.Group(Grouping grouping) -> Optional.of(of(grouping.resultTypes()));
        case Operator.Match _ ->
            Optional.of(of(typesOf(join, inputs.getFirst(), inputs.getLast())));
        case Operator.Concatenate _ -> Optional.of(of(inputs.getFirst().types()));
        // A site sorts only to break ties at the limit.
        case Operator.KeepLeading _ -> site.map(_ -> inputs.getFirst());
        case Operator.FilterInPart _, Operator.LeaveToDuckDb _ -> Optional.empty();
      };
    } catch (Fallback tooLarge) {
      return Optional.empty();
    }
  }

  private static List<Type> typesOf(Join join, Pipeline left, Pipeline right) {
    List<Type> types = new ArrayList<>(left.types());
    switch (join.getKind()) {
      case INNER -> types.addAll(right.types());
      case MARK -> types.add(Type.newBuilder().setKind(Type.Kind.BOOLEAN).build());
      default -> {}
    }
    return types;
  }

  private static Pipeline of(List<Type> types) {
    return Pipeline.of(new Pipeline.Held(types, new HeldRows()));
  }
}
