package org.muster.sql.rewrite;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.WindowCall;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Aggregation.Kind;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.Preaggregation;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Uniqueness;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.WindowFunction;

/**
 * Computes exact percentiles and modes from each value and how often it occurs, which merges on the
 * way. A running total of those counts gives each value's place in the order.
 */
final class ExpandOrderStatistics implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Aggregate aggregate)
        || aggregate.measures().values().stream().noneMatch(Aggregation::isOrderStatistic)) {
      return node;
    }
    return new Expansion(aggregate).build();
  }

  private static final class Expansion {
    private final Node.Aggregate aggregate;
    private final Preaggregation partial;
    private final boolean countsValues;
    private final Map<WindowFunction, Variable> totals = new LinkedHashMap<>();
    private final Map<Variable, Term> computed = new LinkedHashMap<>();
    private final List<UnaryOperator<Node>> frequencies = new ArrayList<>();
    private final Map<Variable, Term> keys;
    private final List<Variable> partition;

    Expansion(Node.Aggregate aggregate) {
      this.aggregate = aggregate;
      partial = new Preaggregation(aggregate.input());
      countsValues =
          aggregate.measures().values().stream()
              .allMatch(each -> each.isOrderStatistic() || each.isMergeable() || each.distinct());
      keys = Nodes.mapValues(aggregate.keys(), this::column);
      partition = List.copyOf(Uniqueness.plain(keys.values()));
    }

    Node build() {
      Map<Variable, Aggregation> measures = Nodes.mapValues(aggregate.measures(), this::rewrite);
      Node rows = countsValues ? partial.build() : aggregate.input().extend(computed);
      for (UnaryOperator<Node> frequency : frequencies) {
        rows = frequency.apply(rows);
      }
      Map<Variable, WindowFunction> functions = new LinkedHashMap<>();
      totals.forEach((function, column) -> functions.put(column, function));
      return Preaggregation.finish(
          aggregate, new Node.Window(rows, partition, functions), keys, measures);
    }

    private Aggregation rewrite(Aggregation written) {
      if (countsValues && written.isMergeable()) {
        return written.merging(partial.measure(written));
      }
      Aggregation measure = written.mapTerms(this::column);
      if (!measure.isOrderStatistic()) {
        return measure;
      }
      Term value = measure.argument();
      Term counted = Terms.and(measure.filter(), Terms.isNotNull(value));
      Term weight = countsValues ? partial.measure(Aggregation.COUNT_ROWS) : Constant.bigint(1);
      Aggregation weights = Aggregation.of(Kind.SUM, SqlType.BIGINT, weight).where(counted);
      Order order = measure.order().getFirst();
      if (measure.kind() == Kind.MODE) {
        return Aggregation.of(Kind.MIN, value.type(), commonest(value, weights, order))
            .where(counted);
      }
      Term reached = Terms.cast(total(weights, List.of(order)), SqlType.DOUBLE);
      Term needed =
          place(
              measure.kind(),
              measure.arguments().getLast(),
              Terms.cast(total(weights, List.of()), SqlType.DOUBLE));
      return Aggregation.of(order.descending() ? Kind.MAX : Kind.MIN, value.type(), value)
          .where(Terms.and(counted, Terms.test(Operator.GREATER_OR_EQUAL, reached, needed)));
    }

    /** Which value is wanted, counting from 1, with PostgreSQL's floating-point arithmetic. */
    private static Term place(Kind kind, Term fraction, Term count) {
      if (kind == Kind.PERCENTILE) {
        return Terms.compute(Operator.CEIL, Terms.compute(Operator.MULTIPLY, fraction, count));
      }
      Term fromZero =
          Terms.compute(
              Operator.MULTIPLY,
              fraction,
              Terms.compute(Operator.SUBTRACT, count, Constant.floating(1)));
      return Terms.compute(
          Operator.ADD,
          Terms.compute(kind == Kind.PERCENTILE_BELOW ? Operator.FLOOR : Operator.CEIL, fromZero),
          Constant.floating(1));
    }

    private Term commonest(Term value, Aggregation weights, Order order) {
      WindowFunction count =
          WindowFunction.of(weights, List.of(), WindowFunction.Frame.UP_TO_PEERS);
      Variable frequency = count.newColumn();
      List<Variable> sameValue =
          List.copyOf(Sets.union(new LinkedHashSet<>(partition), value.variables()));
      frequencies.add(rows -> new Node.Window(rows, sameValue, ImmutableMap.of(frequency, count)));
      List<Order> ranking = List.of(new Order(frequency, true, false), order);
      return totals.computeIfAbsent(
          new WindowFunction(
              WindowCall.Function.FIRST_VALUE,
              value.type(),
              null,
              List.of(value),
              ranking,
              WindowFunction.Frame.UP_TO_PEERS),
          WindowFunction::newColumn);
    }

    private Term total(Aggregation weights, List<Order> order) {
      return totals.computeIfAbsent(
          WindowFunction.of(weights, order, WindowFunction.Frame.UP_TO_PEERS),
          WindowFunction::newColumn);
    }

    private Term column(Term term) {
      if (countsValues) {
        return partial.key(term);
      }
      return term instanceof Constant ? term : Terms.assign(computed, term);
    }
  }
}
