package org.muster.sql.tree;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Decides what can run at the sites. A tree runs at home if its rows over the whole pact are just
 * the rows that it gives at each site, put together.
 */
public final class Home {
  /**
   * What is known of joins, by their identity. Reordering joins asks about the same subtrees again
   * and again, and working each one out afresh was most of the cost of planning a large join.
   */
  private static final Map<Node.Join, Optional<Set<Variable>>> KNOWN_JOINS =
      new MapMaker().weakKeys().makeMap();

  private Home() {}

  public static boolean runs(Node node) {
    return siteColumns(node).isPresent();
  }

  /** Whether the tree reads no table and no shared rows, so that any peer can compute it. */
  public static boolean isConstant(Node node) {
    return !node.contains(part -> part instanceof Node.Scan || part instanceof Node.Shared);
  }

  /** If the tree runs at home, its columns that always hold the name of the site. */
  public static Optional<Set<Variable>> siteColumns(Node node) {
    return switch (node) {
      case Node.Scan scan ->
          Optional.of(Maps.filterValues(scan.columns(), position -> position == 0).keySet());
      case Node.Filter filter -> siteColumns(filter.input());
      case Node.Project project ->
          siteColumns(project.input()).map(below -> naming(project.assignments(), below));
      case Node.Aggregate aggregate ->
          siteColumns(aggregate.input())
              .map(below -> naming(aggregate.keys(), below))
              .filter(keys -> !keys.isEmpty() || aggregate.step() == Node.Aggregate.Step.PARTIAL);
      case Node.Window window ->
          siteColumns(window.input())
              .filter(below -> !Collections.disjoint(below, window.partition()));
      case Node.Join join -> ofKnownJoin(join);
      case Node.Union union -> ofUnion(union);
      case Node.Values _,
          Node.ListScan _,
          Node.Shared _,
          Node.Sort _,
          Node.Exchange _,
          Node.Received _ ->
          Optional.empty();
    };
  }

  /** The assigned columns that hold the site's name, given those below that do. */
  private static Set<Variable> naming(Map<Variable, Term> assignments, Set<Variable> below) {
    Set<Variable> columns = carried(assignments, below);
    columns.addAll(Maps.filterValues(assignments, Terms.SITE_NAME::equals).keySet());
    return columns;
  }

  /** The assigned columns that are plain copies of the given ones. */
  static Set<Variable> carried(Map<Variable, Term> assignments, Set<Variable> columns) {
    return new LinkedHashSet<>(
        Maps.filterValues(
                assignments,
                term -> term instanceof Variable variable && columns.contains(variable))
            .keySet());
  }

  private static Optional<Set<Variable>> ofKnownJoin(Node.Join join) {
    // Not computeIfAbsent, which must not be entered again from its own function.
    if (!KNOWN_JOINS.containsKey(join)) {
      KNOWN_JOINS.put(join, ofJoin(join).map(ImmutableSet::copyOf));
    }
    return Objects.requireNonNull(KNOWN_JOINS.get(join));
  }

  private static Optional<Set<Variable>> ofJoin(Node.Join join) {
    // Every site has its own copy of a constant, so rows of a constant must not be kept unmatched.
    if (isConstant(join.right())) {
      return join.kind() == Node.Join.Kind.FULL ? Optional.empty() : siteColumns(join.left());
    }
    if (isConstant(join.left())) {
      return join.kind() == Node.Join.Kind.INNER ? siteColumns(join.right()) : Optional.empty();
    }
    Set<Variable> left = siteColumns(join.left()).orElse(ImmutableSet.of());
    Set<Variable> right =
        left.isEmpty() ? left : siteColumns(join.right()).orElse(ImmutableSet.of());
    if (Equality.of(join).stream()
        .noneMatch(pair -> left.contains(pair.left()) && right.contains(pair.right()))) {
      return Optional.empty();
    }
    return Optional.of(
        switch (join.kind()) {
          case INNER -> Sets.union(left, right);
          case FULL -> ImmutableSet.of();
          case LEFT, SEMI, ANTI, MARK -> left;
        });
  }

  private static Optional<Set<Variable>> ofUnion(Node.Union union) {
    Set<Variable> columns = new LinkedHashSet<>(union.outputs());
    for (Node.Union.Branch branch : union.branches()) {
      Optional<Set<Variable>> below = siteColumns(branch.input());
      if (below.isEmpty()) {
        return Optional.empty();
      }
      columns.retainAll(carried(union.definitions(branch), below.get()));
    }
    return Optional.of(columns);
  }
}
