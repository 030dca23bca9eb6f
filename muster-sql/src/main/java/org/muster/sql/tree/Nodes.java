package org.muster.sql.tree;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.muster.core.runtime.Interruption;

/** The traversals that every kind of node supports. */
public final class Nodes {
  private Nodes() {}

  /**
   * A copy of the tree in which every column that it defines is new, as {@code renamed} records.
   */
  public static Node copy(Node node, Map<Variable, Variable> renamed) {
    return copy(node, renamed, Variable::holding);
  }

  /** The same, with a function that is asked for each new column, in the order of the tree. */
  public static Node copy(
      Node node, Map<Variable, Variable> renamed, UnaryOperator<Variable> newColumn) {
    Node over =
        node.mapInputs(input -> copy(input, renamed, newColumn))
            .mapTerms(term -> term.substitute(renamed));
    TreeMemory.addTerms(
        1
            + over.terms().stream()
                .mapToLong(term -> term instanceof Apply call ? call.size() : 1)
                .sum());
    UnaryOperator<Variable> rename = column -> renamed.computeIfAbsent(column, newColumn);
    return switch (over) {
      case Node.Scan scan -> new Node.Scan(scan.table(), mapKeys(scan.columns(), rename));
      case Node.Values values ->
          new Node.Values(values.outputs().stream().map(rename).toList(), values.rows());
      case Node.ListScan scan -> new Node.ListScan(scan.list(), mapKeys(scan.columns(), rename));
      case Node.Shared shared ->
          new Node.Shared(shared.computation(), mapKeys(shared.columns(), rename));
      case Node.Project project ->
          new Node.Project(project.input(), mapKeys(project.assignments(), rename));
      case Node.Aggregate aggregate ->
          new Node.Aggregate(
              aggregate.input(),
              mapKeys(aggregate.keys(), rename),
              mapKeys(aggregate.measures(), rename),
              aggregate.step());
      case Node.Join join ->
          join.mark() == null
              ? join
              : new Node.Join(
                  join.kind(),
                  join.left(),
                  join.right(),
                  join.conditions(),
                  rename.apply(join.mark()));
      case Node.Union union ->
          new Node.Union(union.outputs().stream().map(rename).toList(), union.branches());
      case Node.Window window ->
          new Node.Window(window.input(), window.partition(), mapKeys(window.functions(), rename));
      case Node.Filter _, Node.Sort _, Node.Exchange _, Node.Received _ -> over;
    };
  }

  /** The columns that the tree reads but does not define: those of an enclosing query. */
  public static Set<Variable> freeVariables(Node node) {
    Set<Variable> free = Terms.variables(node.terms());
    for (Node input : node.inputs()) {
      input.outputs().forEach(free::remove);
    }
    node.inputs().forEach(input -> free.addAll(freeVariables(input)));
    return free;
  }

  /** The tree with every term in it changed. */
  public static Node mapAllTerms(Node node, UnaryOperator<Term> change) {
    return node.mapInputs(input -> mapAllTerms(input, change)).mapTerms(change);
  }

  public static <T> Map<Variable, T> mapValues(Map<Variable, T> map, UnaryOperator<T> change) {
    Map<Variable, T> changed = new LinkedHashMap<>();
    map.forEach((column, value) -> changed.put(column, change.apply(value)));
    return changed;
  }

  static List<Node> inputs(Node node) {
    Interruption.check();

    return switch (node) {
      case Node.Scan _, Node.Values _, Node.ListScan _, Node.Shared _, Node.Received _ -> List.of();
      case Node.Filter filter -> List.of(filter.input());
      case Node.Project project -> List.of(project.input());
      case Node.Aggregate aggregate -> List.of(aggregate.input());
      case Node.Join join -> List.of(join.left(), join.right());
      case Node.Sort sort -> List.of(sort.input());
      case Node.Union union -> union.branches().stream().map(Node.Union.Branch::input).toList();
      case Node.Window window -> List.of(window.input());
      case Node.Exchange exchange -> List.of(exchange.input());
    };
  }

  @SuppressWarnings("ReferenceEquality") // Comparing whole trees at each level would be quadratic.
  static Node mapInputs(Node node, UnaryOperator<Node> change) {
    Interruption.check();

    List<Node> before = inputs(node);
    List<Node> after = before.stream().map(change).toList();
    if (IntStream.range(0, before.size()).allMatch(i -> before.get(i) == after.get(i))) {
      return node;
    }
    Node input = after.getFirst();
    return switch (node) {
      case Node.Scan _, Node.Values _, Node.ListScan _, Node.Shared _, Node.Received _ -> node;
      case Node.Filter filter -> new Node.Filter(input, filter.condition());
      case Node.Project project -> new Node.Project(input, project.assignments());
      case Node.Aggregate aggregate ->
          new Node.Aggregate(input, aggregate.keys(), aggregate.measures(), aggregate.step());
      case Node.Join join -> join.with(input, after.getLast());
      case Node.Sort sort -> new Node.Sort(input, sort.order(), sort.offset(), sort.limit());
      case Node.Union union ->
          new Node.Union(
              union.outputs(),
              IntStream.range(0, after.size())
                  .mapToObj(
                      i -> new Node.Union.Branch(after.get(i), union.branches().get(i).values()))
                  .toList());
      case Node.Window window -> new Node.Window(input, window.partition(), window.functions());
      case Node.Exchange exchange -> new Node.Exchange(input, exchange.route(), exchange.merge());
    };
  }

  static Node mapTerms(Node node, UnaryOperator<Term> change) {
    return switch (node) {
      case Node.Scan _,
          Node.Values _,
          Node.ListScan _,
          Node.Shared _,
          Node.Received _,
          Node.Exchange _ ->
          node;
      case Node.Filter filter -> new Node.Filter(filter.input(), change.apply(filter.condition()));
      case Node.Project project ->
          new Node.Project(project.input(), mapValues(project.assignments(), change));
      case Node.Aggregate aggregate ->
          new Node.Aggregate(
              aggregate.input(),
              mapValues(aggregate.keys(), change),
              mapValues(aggregate.measures(), measure -> measure.mapTerms(change)),
              aggregate.step());
      case Node.Join join ->
          join.with(join.left(), join.right(), join.conditions().stream().map(change).toList());
      case Node.Sort sort ->
          new Node.Sort(sort.input(), Order.map(sort.order(), change), sort.offset(), sort.limit());
      case Node.Union union ->
          union.mapBranches(
              branch ->
                  new Node.Union.Branch(
                      branch.input(), branch.values().stream().map(change).toList()));
      case Node.Window window -> mapWindow(window, change);
    };
  }

  /** A partition is named by columns, so one that has become an expression is computed first. */
  private static Node mapWindow(Node.Window window, UnaryOperator<Term> change) {
    Map<Variable, Term> computed = new LinkedHashMap<>();
    List<Variable> partition =
        window.partition().stream()
            .map(column -> Terms.assign(computed, change.apply(column)))
            .toList();
    computed.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
    return new Node.Window(
        computed.isEmpty() ? window.input() : window.input().extend(computed),
        partition,
        mapValues(window.functions(), function -> function.mapTerms(change)));
  }

  private static <T> Map<Variable, T> mapKeys(
      Map<Variable, T> map, UnaryOperator<Variable> change) {
    Map<Variable, T> changed = new LinkedHashMap<>();
    map.forEach((column, value) -> changed.put(change.apply(column), value));
    return changed;
  }
}
