package org.muster.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.muster.core.plan.WindowCall;
import org.muster.sql.functions.Arguments;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Ties;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.WindowFunction;
import org.muster.sql.typing.Conversions;

/** Collects a SELECT's window functions, and builds the nodes that compute them. */
final class Windows {
  private final Map<List<Term>, Map<WindowFunction, Variable>> byPartition = new LinkedHashMap<>();

  private boolean readsDefinitions = true;

  /** For {@link ReadingOrder}, which needs only the type of each function's result. */
  static Windows withoutDefinitions() {
    Windows windows = new Windows();
    windows.readsDefinitions = false;
    return windows;
  }

  Term bind(Syntax call, TermBinder binder) {
    if (!readsDefinitions) {
      return bind(call, binder, List.of(), List.of(), WindowFunction.Frame.UP_TO_PEERS);
    }
    if (call.flag("ignore_nulls")
        || call.flag("distinct")
        || call.has("arg_orders")
        || !call.is("exclude_clause", "NO_OTHER")) {
      throw new Rejection(
          "IGNORE NULLS, DISTINCT, ORDER BY among the arguments, and EXCLUDE are not supported in a window");
    }
    List<Term> partition =
        binder.bindAll(call.children("partitions")).stream().map(Conversions::settle).toList();
    List<Order> order =
        call.children("orders").stream()
            .map(key -> Modifiers.order(key, binder.bind(key.child("expression"))))
            .toList();
    WindowFunction.Frame frame =
        new WindowFunction.Frame(
            call.text("start").endsWith("ROWS") || call.text("end").endsWith("ROWS"),
            bound(call, "start", order, binder),
            bound(call, "end", order, binder));
    return bind(call, binder, partition, order, frame);
  }

  private Term bind(
      Syntax call,
      TermBinder binder,
      List<Term> partition,
      List<Order> order,
      WindowFunction.Frame frame) {
    Map<WindowFunction, Variable> functions =
        byPartition.computeIfAbsent(partition, _ -> new LinkedHashMap<>());
    if (!call.is("type", "WINDOW_AGGREGATE")) {
      return functions.computeIfAbsent(
          builtIn(call, binder, order, frame), WindowFunction::newColumn);
    }
    if (!AggregateBinder.isAggregate(call)) {
      throw FunctionCalls.unknown(call.text("function_name"));
    }
    return AggregateBinder.bind(
        call,
        binder,
        aggregation -> {
          // Rows are put together in the window's order, if it has one.
          Aggregation measure =
              order.isEmpty()
                  ? aggregation
                  : new Aggregation(
                      aggregation.kind(),
                      aggregation.type(),
                      aggregation.arguments(),
                      false,
                      aggregation.filter(),
                      List.of());
          return functions.computeIfAbsent(
              WindowFunction.of(measure, order, frame), WindowFunction::newColumn);
        });
  }

  /**
   * The order of the rows once the windows are attached. A window such as {@code OVER ()} puts tied
   * rows in some order, and a LIMIT above it must follow that one. Call this before {@link
   * #attach}.
   */
  List<Order> orderAfter(List<Order> rowOrder) {
    Map<WindowFunction, Variable> overAll = byPartition.getOrDefault(List.of(), new HashMap<>());
    if (overAll.keySet().stream()
        .noneMatch(
            call -> call.order().isEmpty() && !Ties.breakBy(call, rowOrder).order().isEmpty())) {
      return rowOrder;
    }
    Variable position =
        overAll.computeIfAbsent(WindowFunction.rowNumber(List.of()), WindowFunction::newColumn);
    return Stream.concat(rowOrder.stream(), Stream.of(Order.ascending(position))).toList();
  }

  Node attach(Node rows, UnaryOperator<Term> regroup, List<Order> rowOrder) {
    UnaryOperator<Aggregation> inStep =
        Ties.inStep(
            byPartition.values().stream()
                .flatMap(calls -> calls.keySet().stream())
                .map(call -> call.mapTerms(regroup).aggregation())
                .filter(Objects::nonNull)
                .toList());
    Node node = rows;
    for (Map.Entry<List<Term>, Map<WindowFunction, Variable>> window : byPartition.entrySet()) {
      Map<Variable, Term> partition = new LinkedHashMap<>();
      window.getKey().forEach(term -> Terms.assign(partition, regroup.apply(term)));
      Map<Variable, WindowFunction> functions = new LinkedHashMap<>();
      window
          .getValue()
          .forEach(
              (function, column) -> {
                WindowFunction call = Ties.breakBy(function.mapTerms(regroup), rowOrder);
                Aggregation measure = call.aggregation();
                functions.put(
                    column,
                    measure == null
                        ? call
                        : WindowFunction.of(inStep.apply(measure), call.order(), call.frame()));
              });
      node = new Node.Window(node.extend(partition), List.copyOf(partition.keySet()), functions);
    }
    return node;
  }

  private static WindowFunction builtIn(
      Syntax call, TermBinder binder, List<Order> order, WindowFunction.Frame frame) {
    String name = FunctionCalls.nameOf(call);
    List<Syntax> written = new ArrayList<>(call.children("children"));
    Stream.of("offset_expr", "default_expr")
        .filter(call::has)
        .forEach(field -> written.add(call.child(field)));
    Arguments given = binder.arguments(name, binder.bindAll(written));
    List<Term> arguments =
        switch (name + "/" + given.size()) {
          case "row_number/0", "rank/0", "dense_rank/0", "percent_rank/0", "cume_dist/0" ->
              List.of();
          case "ntile/1" -> List.of(positive(given, 0));
          case "first_value/1", "last_value/1", "lag/1", "lead/1" ->
              List.of(Conversions.settle(given.get(0)));
          case "nth_value/2" -> List.of(Conversions.settle(given.get(0)), positive(given, 1));
          case "lag/2", "lead/2" ->
              List.of(Conversions.settle(given.get(0)), given.constant(1, SqlType.INTEGER, "1"));
          case "lag/3", "lead/3" -> {
            List<Term> values = Conversions.unify(List.of(given.get(0), given.get(2)));
            yield List.of(
                values.getFirst(), given.constant(1, SqlType.INTEGER, "1"), values.getLast());
          }
          default ->
              throw new Rejection(
                  "there is no window function " + name + " with " + given.size() + " arguments");
        };
    WindowCall.Function function = WindowCall.Function.valueOf(name.toUpperCase(Locale.ROOT));
    SqlType type =
        switch (function) {
          case ROW_NUMBER, RANK, DENSE_RANK -> SqlType.BIGINT;
          case PERCENT_RANK, CUME_DIST -> SqlType.DOUBLE;
          default -> arguments.getFirst().type();
        };
    return new WindowFunction(function, type, null, arguments, order, frame);
  }

  private static Constant positive(Arguments arguments, int index) {
    Constant number = arguments.constant(index, SqlType.INTEGER, "1");
    if (number.asLong() <= 0) {
      throw new Rejection(arguments.function() + " takes a number greater than zero");
    }
    return number;
  }

  private static WindowFunction.Bound bound(
      Syntax call, String side, List<Order> order, TermBinder binder) {
    String kind = call.text(side);
    if (kind.endsWith("GROUPS")) {
      throw new Rejection("GROUPS frames are not supported; use RANGE over dense_rank()");
    }
    if (!kind.startsWith("EXPR")) {
      return new WindowFunction.Bound(
          kind.startsWith("UNBOUNDED")
              ? WindowCall.Bound.Kind.UNBOUNDED
              : WindowCall.Bound.Kind.CURRENT_ROW,
          null);
    }
    Constant distance =
        TermBinder.constant(
            call.child(side + "_expr"),
            binder.scope(),
            kind.endsWith("ROWS") ? SqlType.BIGINT : distanceType(order),
            "0");
    if (distance.isNull() || distance.asDecimal().signum() < 0) {
      throw new Rejection("the offset of a frame must not be NULL or negative");
    }
    return new WindowFunction.Bound(
        kind.contains("PRECEDING")
            ? WindowCall.Bound.Kind.PRECEDING
            : WindowCall.Bound.Kind.FOLLOWING,
        kind.endsWith("ROWS")
            ? Constant.bigint(Math.min(distance.asLong(), Modifiers.MORE_THAN_ANY_INPUT))
            : distance);
  }

  private static SqlType distanceType(List<Order> order) {
    SqlType key = order.size() == 1 ? order.getFirst().term().type() : SqlType.UNKNOWN;
    if (key.isTimestamp() || key.isInterval()) {
      return SqlType.INTERVAL;
    }
    if (key.equals(SqlType.QUOTIENT)) {
      throw new Rejection(
          "RANGE with an offset needs an exact key; ORDER BY round(x, 6), for example");
    }
    if (!key.isNumber()) {
      throw new Rejection("RANGE with an offset needs ORDER BY one number or timestamp");
    }
    return key;
  }
}
