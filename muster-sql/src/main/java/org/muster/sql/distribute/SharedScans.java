package org.muster.sql.distribute;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Table;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Node.Exchange.Route;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * Finds branches that read the same rows of a table, and gives them all one identical subtree that
 * computes what any of them needs. {@link CommonRelations} then has it run once.
 */
final class SharedScans {
  /** What two branches must have in common. Keys are absent if the rows are not grouped. */
  private record Shape(
      Table table, Set<Term> conditions, @Nullable Set<Term> keys, @Nullable Route route) {}

  /** A branch, with its scan's columns replaced by ones that all branches use. */
  private record Reading(
      Shape shape, Map<Variable, Term> values, Map<Variable, Aggregation> measures) {}

  private final Map<Table, Map<Integer, Variable>> commonColumns = new EnumMap<>(Table.class);
  private final Map<Shape, List<Reading>> readings = new LinkedHashMap<>();
  private final Map<Object, Variable> results = new HashMap<>();
  private final Predicate<Node> isCandidate;

  private SharedScans(Predicate<Node> isCandidate) {
    this.isCandidate = isCandidate;
  }

  /** Partial aggregates that would travel the same way travel as one. */
  static Node shareExchanges(Node root) {
    return new SharedScans(
            node ->
                node instanceof Node.Exchange exchange
                    && exchange.merge() instanceof Node.Aggregate
                    && !exchange.route().spread())
        .share(root);
  }

  static Node shareAtSites(Node root) {
    SharedScans groupings = new SharedScans(Node.Aggregate.class::isInstance);
    groupings.collect(root);
    Node grouped =
        new SharedScans(Node.Aggregate.class::isInstance).share(groupings.liftHints(root));
    return new SharedScans(Node.Filter.class::isInstance).share(grouped);
  }

  /**
   * Where one branch groups the rows that a hint lets through, and another forms all those groups
   * anyway, the first picks from the groups instead. Then the two can share them.
   */
  private Node liftHints(Node node) {
    if (!(node instanceof Node.Aggregate groups && groups.input() instanceof Node.Filter filter)
        || read(node).isEmpty()) {
      return node.mapInputs(this::liftHints);
    }
    Map<Term, Variable> keys = new HashMap<>();
    groups.keys().forEach((column, term) -> keys.put(term, column));
    List<Term> below = new ArrayList<>();
    List<Term> above = new ArrayList<>();
    for (Term condition : Terms.conjuncts(filter.condition())) {
      Term onGroups = condition.replace(keys::get);
      if (condition.is(Operator.IN_BUCKETS) && onGroups.readsOnly(groups.keys().keySet())) {
        above.add(onGroups);
      } else {
        below.add(condition);
      }
    }
    Node all = groups.mapInputs(_ -> filter.input().filter(below));
    return !above.isEmpty() && readings.containsKey(read(all).orElseThrow().shape)
        ? all.filter(above)
        : node;
  }

  private Node share(Node root) {
    collect(root);
    return replace(root);
  }

  private void collect(Node node) {
    read(node)
        .ifPresentOrElse(
            reading -> readings.computeIfAbsent(reading.shape, _ -> new ArrayList<>()).add(reading),
            () -> node.inputs().forEach(this::collect));
  }

  private Node replace(Node node) {
    Optional<Reading> reading = read(node);
    if (reading.isEmpty()) {
      return node.mapInputs(this::replace);
    }
    List<Reading> alike = requireNonNull(readings.get(reading.get().shape));
    if (alike.size() == 1) {
      return node;
    }
    Map<Variable, Term> own = Nodes.mapValues(reading.get().values, this::result);
    reading.get().measures.forEach((column, measure) -> own.put(column, result(measure)));
    return new Node.Project(build(alike), own);
  }

  private Node build(List<Reading> alike) {
    Shape shape = alike.getFirst().shape;
    Map<Variable, Term> values = new LinkedHashMap<>();
    Map<Variable, Aggregation> measures = new LinkedHashMap<>();
    List<Term> read = new ArrayList<>(shape.conditions);
    for (Reading reading : alike) {
      reading.values.values().forEach(term -> values.put(result(term), term));
      reading.measures.values().forEach(measure -> measures.put(result(measure), measure));
    }
    read.addAll(values.values());
    measures.values().forEach(measure -> read.addAll(measure.terms()));
    Map<Variable, Integer> columns = new LinkedHashMap<>();
    columnsOf(shape.table).forEach((position, column) -> columns.put(column, position));
    columns.keySet().retainAll(Terms.variables(read));
    Node rows = new Node.Scan(shape.table, columns).filter(List.copyOf(shape.conditions));
    if (shape.keys == null) {
      return rows;
    }
    Node groups =
        new Node.Aggregate(
            rows,
            values,
            measures,
            shape.route == null ? Node.Aggregate.Step.GROUPED : Node.Aggregate.Step.PARTIAL);
    return shape.route == null
        ? groups
        : new Node.Exchange(groups, shape.route, Shipping.mergeOf(groups));
  }

  private Optional<Reading> read(Node node) {
    if (!isCandidate.test(node)) {
      return Optional.empty();
    }
    Node top = node instanceof Node.Exchange exchange ? exchange.input() : node;
    Node rows = top instanceof Node.Aggregate aggregate ? aggregate.input() : top;
    Node source = rows instanceof Node.Filter filter ? filter.input() : rows;
    if (!(source instanceof Node.Scan scan)
        || (node instanceof Node.Exchange && Shipping.mergeOf(top) == null)) {
      return Optional.empty();
    }
    Map<Variable, Term> common = new LinkedHashMap<>();
    scan.columns()
        .forEach(
            (column, position) ->
                common.put(
                    column,
                    columnsOf(scan.table())
                        .computeIfAbsent(position, _ -> Variable.holding(column))));
    Set<Term> conditions =
        new LinkedHashSet<>(
            rows instanceof Node.Filter filter
                ? Terms.conjuncts(filter.condition().substitute(common))
                : List.of());
    if (!(top.mapTerms(term -> term.substitute(common)) instanceof Node.Aggregate aggregate)) {
      return Optional.of(
          new Reading(new Shape(scan.table(), conditions, null, null), common, ImmutableMap.of()));
    }
    Route route = null;
    if (node instanceof Node.Exchange exchange) {
      List<Variable> keys =
          exchange.route().keys().stream()
              .map(key -> result(key.substitute(aggregate.keys())))
              .toList();
      route = new Route(exchange.route().distribution(), keys, exchange.route().byPrefix(), false);
    }
    Shape shape =
        new Shape(scan.table(), conditions, new HashSet<>(aggregate.keys().values()), route);
    return Optional.of(new Reading(shape, aggregate.keys(), aggregate.measures()));
  }

  private Map<Integer, Variable> columnsOf(Table table) {
    return commonColumns.computeIfAbsent(table, _ -> new TreeMap<>());
  }

  private Variable result(Term term) {
    return term instanceof Variable column
        ? column
        : results.computeIfAbsent(term, _ -> Variable.holding(term));
  }

  private Variable result(Aggregation measure) {
    return results.computeIfAbsent(measure, _ -> measure.newColumn());
  }
}
