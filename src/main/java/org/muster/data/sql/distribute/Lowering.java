package org.muster.data.sql.distribute;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Filter;
import org.muster.core.plan.Join;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Sort;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Union;
import org.muster.core.plan.Values;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;
import org.muster.data.sql.tree.Aggregation;
import org.muster.data.sql.tree.Constant;
import org.muster.data.sql.tree.Node;
import org.muster.data.sql.tree.Order;
import org.muster.data.sql.tree.Term;
import org.muster.data.sql.tree.Terms;
import org.muster.data.sql.tree.Variable;
import org.muster.data.sql.tree.WindowFunction;

/** Writes one piece of a placed tree as a relation, in which columns are known by position. */
final class Lowering {
  /** A relation needs a column even where only its number of rows matters. */
  private static final Variable PLACEHOLDER = Variable.holding(Constant.TRUE);

  private final Stages stages;
  private final Set<Integer> reads = new TreeSet<>();
  private @Nullable Lowered received;

  Lowering(Stages stages) {
    this.stages = stages;
  }

  static List<Variable> orPlaceholder(List<Variable> columns) {
    return columns.isEmpty() ? List.of(PLACEHOLDER) : columns;
  }

  /** The exchanges that the piece receives. */
  Set<Integer> reads() {
    return reads;
  }

  Relation lowerMerge(Node merge, List<Variable> columns, int exchange) {
    received = receive(exchange, columns);
    return lower(merge).only(columns);
  }

  Lowered lower(Node node) {
    return switch (node) {
      case Node.Scan scan -> scan(scan);
      case Node.Values values -> values(values);
      case Node.Received _ -> requireNonNull(received);
      case Node.Exchange exchange ->
          receive(stages.add(exchange, OptionalInt.empty()), exchange.outputs());
      case Node.Filter filter -> filter(lower(filter.input()), filter.condition());
      case Node.Project project -> project(project);
      case Node.Aggregate aggregate -> aggregate(aggregate);
      case Node.Join join -> join(join);
      case Node.Sort sort -> sort(sort);
      case Node.Union union -> {
        Union.Builder inputs = Union.newBuilder();
        union
            .branches()
            .forEach(branch -> inputs.addInputs(lower(branch.input()).only(branch.values())));
        yield Lowered.of(Relation.newBuilder().setUnion(inputs), orPlaceholder(union.outputs()));
      }
      case Node.Window window -> window(window);
    };
  }

  private Lowered receive(int exchange, List<Variable> columns) {
    reads.add(exchange);
    return Lowered.of(Relation.newBuilder().setReceive(exchange), orPlaceholder(columns));
  }

  private static Lowered scan(Node.Scan scan) {
    Scan.Builder columns =
        Scan.newBuilder()
            .setTable(scan.table())
            .addAllColumns(scan.columns().isEmpty() ? List.of(0) : scan.columns().values());
    return Lowered.of(Relation.newBuilder().setScan(columns), orPlaceholder(scan.outputs()));
  }

  private static Lowered values(Node.Values values) {
    Values.Builder rows = Values.newBuilder();
    List<Variable> columns = orPlaceholder(values.outputs());
    columns.forEach(column -> rows.addTypes(column.type().toPlan(true)));
    for (List<Constant> row : values.rows()) {
      rows.addRowsBuilder()
          .addAllValues(
              (row.isEmpty() ? List.of(Constant.TRUE) : row)
                  .stream().map(Lowered::literal).toList());
    }
    return Lowered.of(Relation.newBuilder().setValues(rows), columns);
  }

  private static Lowered filter(Lowered input, Term condition) {
    return input.under(
        Relation.newBuilder()
            .setFilter(
                Filter.newBuilder()
                    .setInput(input.relation())
                    .setCondition(input.expression(condition))));
  }

  private Lowered project(Node.Project project) {
    Lowered computed = lower(project.input()).holding(List.copyOf(project.assignments().values()));
    Map<Term, Integer> positions = new LinkedHashMap<>();
    project.assignments().forEach((column, term) -> positions.put(column, computed.position(term)));
    return new Lowered(computed.relation(), computed.width(), positions);
  }

  private Lowered aggregate(Node.Aggregate node) {
    // Constants tell no rows apart, and the engine would read a number as a column's position.
    Map<Variable, Term> constants =
        Maps.filterValues(node.keys(), term -> term.variables().isEmpty());
    Map<Variable, Term> keys =
        Maps.filterKeys(node.keys(), column -> !constants.containsKey(column));
    Map<Variable, Aggregation> measures = new LinkedHashMap<>(node.measures());
    Variable count = Aggregation.COUNT_ROWS.newColumn();
    if (keys.isEmpty() && (node.step() != Node.Aggregate.Step.SCALAR || measures.isEmpty())) {
      measures.put(count, Aggregation.COUNT_ROWS);
    }
    List<Term> terms = new ArrayList<>(keys.values());
    measures.values().forEach(measure -> terms.addAll(operands(measure)));
    Lowered input = lower(node.input()).holding(terms);
    List<Term> distinctKeys = keys.values().stream().distinct().toList();
    List<Aggregation> distinctMeasures = measures.values().stream().distinct().toList();
    Aggregate.Builder aggregate = Aggregate.newBuilder().setInput(input.relation());
    distinctKeys.forEach(key -> aggregate.addKeys(input.position(key)));
    distinctMeasures.forEach(measure -> aggregate.addMeasures(measure(measure, input)));

    Map<Term, Integer> positions = new LinkedHashMap<>();
    keys.forEach((column, term) -> positions.put(column, distinctKeys.indexOf(term)));
    measures.forEach(
        (column, measure) ->
            positions.put(column, distinctKeys.size() + distinctMeasures.indexOf(measure)));
    Lowered groups =
        new Lowered(
            Relation.newBuilder().setAggregate(aggregate).build(),
            distinctKeys.size() + distinctMeasures.size(),
            positions);
    if (keys.isEmpty() && node.step() != Node.Aggregate.Step.SCALAR) {
      groups = filter(groups, Terms.test(Operator.GREATER, count, Constant.bigint(0)));
    }
    if (constants.isEmpty()) {
      return groups;
    }
    List<Term> values =
        node.outputs().stream().map(column -> column.substitute(constants)).toList();
    return Lowered.of(groups.only(values).toBuilder(), node.outputs());
  }

  private Lowered join(Node.Join node) {
    Lowered right = lower(node.right());
    Lowered left =
        node.left() instanceof Node.Exchange exchange && exchange.route().spread()
            ? receive(
                stages.add(exchange, OptionalInt.of(receivedBy(right.relation()))),
                exchange.outputs())
            : lower(node.left());
    Lowered both = left.followedBy(Relation.newBuilder(), right.width(), right.positions());
    Relation.Builder join =
        Relation.newBuilder()
            .setJoin(
                Join.newBuilder()
                    .setKind(Join.Kind.valueOf(node.kind().name()))
                    .setLeft(left.relation())
                    .setRight(right.relation())
                    .addAllConditions(both.expressions(node.conditions())));
    Variable mark = node.mark();
    if (mark != null) {
      return left.followedBy(join, 1, ImmutableMap.of(mark, 0));
    }
    return (node.kind().onlyTests() ? left : both).under(join);
  }

  private static int receivedBy(Relation relation) {
    return relation.hasReceive()
        ? relation.getReceive()
        : receivedBy(Relations.inputs(relation).getFirst());
  }

  private Lowered sort(Node.Sort node) {
    List<Term> terms = new ArrayList<>(node.outputs());
    varying(node.order()).forEach(key -> terms.add(key.term()));
    Lowered input = lower(node.input()).holding(terms);
    Sort.Builder sort =
        Sort.newBuilder()
            .setInput(input.relation())
            .addAllKeys(sortKeys(varying(node.order()), input))
            .setOffset(node.offset());
    if (node.limit() != null) {
      sort.setLimit(node.limit());
    }
    return input.columnsOnly().under(Relation.newBuilder().setSort(sort));
  }

  private Lowered window(Node.Window node) {
    List<Term> terms = new ArrayList<>(node.input().outputs());
    for (WindowFunction function : node.functions().values()) {
      function.order().forEach(key -> terms.add(key.term()));
      terms.addAll(function.aggregation() == null ? List.of() : operands(function.aggregation()));
    }
    Lowered input = lower(node.input()).holding(terms);
    Window.Builder window = Window.newBuilder().setInput(input.relation());
    Map<Term, Integer> added = new LinkedHashMap<>();
    node.functions()
        .forEach(
            (column, function) -> {
              added.put(column, window.getCallsCount());
              WindowCall.Builder call =
                  window
                      .addCallsBuilder()
                      .setFunction(function.function())
                      .setType(function.type().toPlan(true))
                      .addAllArguments(input.expressions(function.arguments()))
                      .addAllPartitionBy(node.partition().stream().map(input::position).toList())
                      .addAllOrderBy(sortKeys(function.order(), input))
                      .setRows(function.frame().rows())
                      .setLower(bound(function.frame().lower()))
                      .setUpper(bound(function.frame().upper()));
              if (function.aggregation() != null) {
                call.setMeasure(measure(function.aggregation(), input));
              }
            });
    return input
        .columnsOnly()
        .followedBy(Relation.newBuilder().setWindow(window), added.size(), added);
  }

  private static WindowCall.Bound bound(WindowFunction.Bound bound) {
    WindowCall.Bound.Builder message = WindowCall.Bound.newBuilder().setKind(bound.kind());
    return (bound.distance() == null
            ? message
            : message.setDistance(Lowered.literal(bound.distance())))
        .build();
  }

  /** The terms that a measure reads as columns. A separator is part of the measure itself. */
  private static List<Term> operands(Aggregation measure) {
    List<Term> terms = new ArrayList<>(arguments(measure));
    terms.addAll(measure.filter().equals(Constant.TRUE) ? List.of() : List.of(measure.filter()));
    measure.order().forEach(key -> terms.add(key.term()));
    return terms;
  }

  private static List<Term> arguments(Aggregation measure) {
    return measure.kind() == Aggregation.Kind.STRING_AGG
        ? List.of(measure.argument())
        : measure.arguments();
  }

  private static Measure measure(Aggregation aggregation, Lowered input) {
    Measure.Builder measure =
        Measure.newBuilder()
            .setFunction(Measure.Function.valueOf(aggregation.kind().name()))
            .setType(aggregation.type().toPlan(true))
            .setDistinct(aggregation.distinct())
            .addAllArguments(arguments(aggregation).stream().map(input::position).toList())
            .addAllOrderBy(sortKeys(varying(aggregation.order()), input));
    if (aggregation.kind() == Aggregation.Kind.STRING_AGG) {
      measure.setSeparator(((Constant) aggregation.arguments().getLast()).asText());
    }
    if (!aggregation.filter().equals(Constant.TRUE)) {
      measure.setFilter(input.position(aggregation.filter()));
    }
    return measure.build();
  }

  private static List<Order> varying(List<Order> order) {
    return order.stream().filter(key -> !key.term().variables().isEmpty()).toList();
  }

  private static List<SortKey> sortKeys(List<Order> order, Lowered input) {
    return order.stream()
        .map(
            key ->
                SortKey.newBuilder()
                    .setColumn(input.position(key.term()))
                    .setDescending(key.descending())
                    .setNullsFirst(key.nullsFirst())
                    .build())
        .toList();
  }
}
