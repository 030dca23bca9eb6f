package org.muster.sql.explain;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Join;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Sort;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Table;
import org.muster.core.plan.WindowCall;
import org.muster.core.schema.Schema;

/** A relation's columns, and one line for each of its operators, with inputs indented below. */
record Outline(List<DescribedColumn> columns, List<String> lines) {
  /**
   * What a stage's relations can refer to, and where the stored columns that they read are noted.
   */
  record Context(
      Map<Integer, List<DescribedColumn>> exchanges,
      List<List<DescribedColumn>> shared,
      Set<String> read) {}

  static Outline of(Relation relation, Context context) {
    List<Outline> inputs =
        RelationTrees.inputs(relation).stream().map(input -> of(input, context)).toList();
    List<DescribedColumn> input = inputs.isEmpty() ? List.of() : inputs.getFirst().columns;
    return switch (relation.getKindCase()) {
      case SCAN ->
          scan(relation.getScan().getTable(), relation.getScan().getColumnsList(), context);
      case RECEIVE ->
          over(
              "Receive exchange " + relation.getReceive(),
              requireNonNull(context.exchanges.get(relation.getReceive())),
              inputs);
      case SHARED ->
          over(
              "Shared rows " + relation.getShared(),
              context.shared.get(relation.getShared()),
              inputs);
      case VALUES ->
          over(
              "List of " + relation.getValues().getRowsCount(),
              IntStream.rangeClosed(1, relation.getValues().getTypesCount())
                  .mapToObj(i -> DescribedColumn.from("listed" + i, List.of()))
                  .toList(),
              inputs);
      case LIST ->
          over(
              "List %s of %d"
                  .formatted(
                      relation.getList().getList().getName(),
                      relation.getList().getList().getRows()),
              relation.getList().getColumnsList().stream()
                  .map(i -> DescribedColumn.from("listed" + (i + 1), List.of()))
                  .toList(),
              inputs);
      case FILTER ->
          over(
              "Filter " + DescribedColumn.of(relation.getFilter().getCondition(), input).text(),
              input,
              inputs);
      // A computed column is shown where it is used.
      case PROJECT ->
          new Outline(
              relation.getProject().getExpressionsList().stream()
                  .map(each -> DescribedColumn.of(each, input))
                  .toList(),
              inputs.getFirst().lines);
      case AGGREGATE -> aggregate(relation.getAggregate(), inputs.getFirst());
      case JOIN -> join(relation.getJoin(), inputs);
      case SORT -> over(sort(relation.getSort(), input), input, inputs);
      case UNION ->
          over(
              "Union",
              IntStream.range(0, input.size())
                  .mapToObj(position -> either(inputs, position))
                  .toList(),
              inputs);
      case WINDOW -> {
        List<DescribedColumn> calls =
            relation.getWindow().getCallsList().stream().map(call -> window(call, input)).toList();
        yield over("Window " + DescribedColumn.join(calls, ", "), concat(input, calls), inputs);
      }
      case KIND_NOT_SET -> throw new IllegalArgumentException("an empty relation");
    };
  }

  static Outline over(String line, List<DescribedColumn> columns, List<Outline> inputs) {
    List<String> lines = new ArrayList<>(List.of(line));
    inputs.forEach(input -> input.lines.forEach(below -> lines.add("  " + below)));
    return new Outline(columns, lines);
  }

  static List<DescribedColumn> at(List<Integer> positions, List<DescribedColumn> columns) {
    return positions.stream().map(columns::get).toList();
  }

  private static Outline scan(Table table, List<Integer> positions, Context context) {
    List<DescribedColumn> columns = new ArrayList<>();
    for (int position : positions) {
      String name = Schema.columns(table).get(position).getName();
      Set<String> sources =
          position == 0 ? ImmutableSet.of() : ImmutableSet.of(Schema.name(table) + "." + name);
      context.read.addAll(sources);
      columns.add(new DescribedColumn(name, sources));
    }
    return over(
        "Scan " + Schema.name(table) + " (" + DescribedColumn.join(columns, ", ") + ")",
        columns,
        List.of());
  }

  private static Outline aggregate(Aggregate aggregate, Outline input) {
    List<DescribedColumn> keys = at(aggregate.getKeysList(), input.columns);
    List<DescribedColumn> measures =
        aggregate.getMeasuresList().stream()
            .map(measure -> measure(measure, input.columns))
            .toList();
    String line =
        (keys.isEmpty() ? "Aggregate" : "Group by " + DescribedColumn.join(keys, ", "))
            + (measures.isEmpty() ? "" : ": " + DescribedColumn.join(measures, ", "));
    return over(line, concat(keys, measures), List.of(input));
  }

  private static DescribedColumn measure(Measure measure, List<DescribedColumn> columns) {
    List<DescribedColumn> arguments = at(measure.getArgumentsList(), columns);
    String function = DescribedColumn.name(measure.getFunction());
    String operands = arguments.isEmpty() ? "*" : DescribedColumn.join(arguments, ", ");
    // Merging partial results does not make them something else.
    boolean merges = operands.startsWith(function + "(") && !function.equals("count");
    if (merges && !measure.getDistinct() && !measure.hasFilter()) {
      return arguments.getFirst();
    }
    List<DescribedColumn> filter =
        measure.hasFilter() ? List.of(columns.get(measure.getFilter())) : List.of();
    String text =
        function
            + "("
            + (measure.getDistinct() ? "DISTINCT " : "")
            + operands
            + ")"
            + (filter.isEmpty() ? "" : " where " + filter.getFirst().text());
    return DescribedColumn.from(
        text, concat(concat(arguments, filter), sortColumns(measure.getOrderByList(), columns)));
  }

  private static Outline join(Join join, List<Outline> inputs) {
    List<DescribedColumn> left = inputs.getFirst().columns;
    List<DescribedColumn> both = concat(left, inputs.getLast().columns);
    List<DescribedColumn> conditions =
        join.getConditionsList().stream()
            .map(condition -> DescribedColumn.of(condition, both))
            .toList();
    List<DescribedColumn> columns =
        switch (join.getKind()) {
          case SEMI, ANTI -> left;
          case MARK -> concat(left, List.of(DescribedColumn.from("matched", conditions)));
          default -> both;
        };
    return over(
        "Join ("
            + DescribedColumn.name(join.getKind())
            + ")"
            + (conditions.isEmpty() ? "" : " on " + DescribedColumn.join(conditions, " AND ")),
        columns,
        inputs);
  }

  private static String sort(Sort sort, List<DescribedColumn> columns) {
    return (sort.hasLimit() ? "First " + sort.getLimit() : "All")
        + (sort.getOffset() > 0 ? " after " + sort.getOffset() : "")
        + order(" by ", sort.getKeysList(), columns);
  }

  private static DescribedColumn window(WindowCall call, List<DescribedColumn> columns) {
    List<DescribedColumn> arguments =
        call.getArgumentsList().stream()
            .map(argument -> DescribedColumn.of(argument, columns))
            .toList();
    DescribedColumn function =
        call.hasMeasure()
            ? measure(call.getMeasure(), columns)
            : DescribedColumn.from(
                DescribedColumn.name(call.getFunction())
                    + "("
                    + DescribedColumn.join(arguments, ", ")
                    + ")",
                arguments);
    List<DescribedColumn> partition = at(call.getPartitionByList(), columns);
    String over =
        (partition.isEmpty() ? "" : "each " + DescribedColumn.join(partition, ", "))
            + order(" by ", call.getOrderByList(), columns);
    return DescribedColumn.from(
        function.text() + " over (" + over.strip() + ")",
        concat(concat(List.of(function), partition), sortColumns(call.getOrderByList(), columns)));
  }

  private static String order(String prefix, List<SortKey> keys, List<DescribedColumn> columns) {
    StringJoiner text = new StringJoiner(", ", prefix, "").setEmptyValue("");
    keys.forEach(
        key ->
            text.add(columns.get(key.getColumn()).text() + (key.getDescending() ? " DESC" : "")));
    return text.toString();
  }

  private static List<DescribedColumn> sortColumns(
      List<SortKey> keys, List<DescribedColumn> columns) {
    return at(keys.stream().map(SortKey::getColumn).toList(), columns);
  }

  private static DescribedColumn either(List<Outline> inputs, int position) {
    List<DescribedColumn> options =
        inputs.stream().map(input -> input.columns.get(position)).toList();
    List<String> texts =
        options.stream()
            .map(DescribedColumn::text)
            .filter(text -> !text.equals("NULL"))
            .distinct()
            .toList();
    return DescribedColumn.from(texts.isEmpty() ? "NULL" : String.join(" or ", texts), options);
  }

  private static List<DescribedColumn> concat(
      List<DescribedColumn> first, List<DescribedColumn> second) {
    return ImmutableList.copyOf(Iterables.concat(first, second));
  }
}
