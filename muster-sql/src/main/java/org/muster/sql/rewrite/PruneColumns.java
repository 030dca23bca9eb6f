package org.muster.sql.rewrite;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Node.Join.Kind;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Uniqueness;
import org.muster.sql.tree.Variable;

/**
 * Removes the columns that nothing reads, and the joins and windows that then have no effect.
 * Afterwards every input of a join, window or sort has just the columns that it needs.
 */
final class PruneColumns {
  private PruneColumns() {}

  static Node prune(Node root, Collection<Variable> needed) {
    return narrow(prune(root, new HashSet<>(needed)), new HashSet<>(needed));
  }

  private static Node prune(Node node, Set<Variable> needed) {
    Node trimmed = trim(node, needed);
    if (trimmed instanceof Node.Window window && window.functions().isEmpty()) {
      return prune(window.input(), needed);
    }
    if (trimmed instanceof Node.Join join && hasNoEffect(join, needed)) {
      return prune(join.left(), needed);
    }
    Set<Variable> read = new HashSet<>(Terms.variables(trimmed.terms()));
    return switch (trimmed) {
      case Node.Project project ->
          withoutIdentity((Node.Project) project.mapInputs(input -> prune(input, read)));
      case Node.Aggregate _, Node.Union _ -> trimmed.mapInputs(input -> prune(input, read));
      case Node.Filter _ -> trimmed.mapInputs(input -> prune(input, Sets.union(read, needed)));
      default -> {
        read.addAll(needed);
        yield trimmed.mapInputs(input -> narrow(prune(input, read), read));
      }
    };
  }

  /** The node without those of its own columns that are not needed. */
  private static Node trim(Node node, Set<Variable> needed) {
    return switch (node) {
      case Node.Scan scan -> new Node.Scan(scan.table(), keep(scan.columns(), needed));
      case Node.ListScan scan -> new Node.ListScan(scan.list(), keep(scan.columns(), needed));
      case Node.Shared shared ->
          new Node.Shared(shared.computation(), keep(shared.columns(), needed));
      case Node.Values values ->
          new Node.Values(
              keep(values.outputs(), values.outputs(), needed),
              values.rows().stream().map(row -> keep(row, values.outputs(), needed)).toList());
      case Node.Project project ->
          new Node.Project(project.input(), keep(project.assignments(), needed));
      case Node.Aggregate aggregate ->
          new Node.Aggregate(
              aggregate.input(),
              aggregate.keys(),
              keep(aggregate.measures(), needed),
              aggregate.step());
      case Node.Window window ->
          new Node.Window(window.input(), window.partition(), keep(window.functions(), needed));
      case Node.Union union ->
          new Node.Union(
              keep(union.outputs(), union.outputs(), needed),
              union.branches().stream()
                  .map(
                      branch ->
                          new Node.Union.Branch(
                              branch.input(), keep(branch.values(), union.outputs(), needed)))
                  .toList());
      case Node.Join join when join.kind() == Kind.INNER ->
          asTest(join, needed)
              .or(() -> asTest(join.with(join.right(), join.left()), needed))
              .orElse(join);
      default -> node;
    };
  }

  /**
   * An inner join only tests, if one side adds no columns and cannot match a row twice. One that
   * runs at home must go on doing so, since what is above it may read the site's name.
   */
  private static Optional<Node> asTest(Node.Join join, Set<Variable> needed) {
    boolean onlyTests =
        Collections.disjoint(needed, join.right().outputs()) && Uniqueness.matchesOnce(join);
    Node test = new Node.Join(Kind.SEMI, join.left(), join.right(), join.conditions());
    return onlyTests && (Home.runs(test) || !Home.runs(join))
        ? Optional.of(test)
        : Optional.empty();
  }

  private static boolean hasNoEffect(Node.Join join, Set<Variable> needed) {
    return switch (join.kind()) {
      case MARK -> !needed.contains(join.mark());
      case LEFT ->
          Collections.disjoint(needed, join.right().outputs()) && Uniqueness.matchesOnce(join);
      case INNER, FULL, SEMI, ANTI -> false;
    };
  }

  private static Node withoutIdentity(Node.Project project) {
    return project.assignments().equals(Terms.identity(project.input().outputs()))
        ? project.input()
        : project;
  }

  private static Node narrow(Node node, Set<Variable> needed) {
    return needed.containsAll(node.outputs())
        ? node
        : new Node.Project(node, keep(Terms.identity(node.outputs()), needed));
  }

  private static <T> Map<Variable, T> keep(Map<Variable, T> columns, Set<Variable> needed) {
    return new LinkedHashMap<>(Maps.filterKeys(columns, needed::contains));
  }

  private static <T> List<T> keep(List<T> values, List<Variable> columns, Set<Variable> needed) {
    return IntStream.range(0, values.size())
        .filter(i -> needed.contains(columns.get(i)))
        .mapToObj(values::get)
        .toList();
  }
}
