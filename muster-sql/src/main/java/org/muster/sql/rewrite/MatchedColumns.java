package org.muster.sql.rewrite;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;

/** Finds the columns of lists that a query compares with the columns of a site's tables. */
final class MatchedColumns {
  private final Set<Variable> ofTables = new HashSet<>();

  /** The lists' names and the positions in them from which each column is computed. */
  private final SetMultimap<Variable, Map.Entry<String, Integer>> origins = HashMultimap.create();

  private final ImmutableSetMultimap.Builder<String, Integer> matched =
      ImmutableSetMultimap.builder();

  private MatchedColumns() {}

  /** Returns their positions, by the list's name. */
  static ImmutableSetMultimap<String, Integer> in(Node root) {
    MatchedColumns search = new MatchedColumns();
    search.visit(root);
    return search.matched.build();
  }

  private void visit(Node node) {
    node.inputs().forEach(this::visit);
    switch (node) {
      case Node.Scan scan -> ofTables.addAll(scan.outputs());
      case Node.ListScan scan ->
          scan.columns()
              .forEach(
                  (column, position) ->
                      origins.put(column, Map.entry(scan.list().getName(), position)));
      case Node.Project project -> project.assignments().forEach(this::derive);
      case Node.Aggregate groups -> {
        groups.keys().forEach(this::derive);
        groups
            .measures()
            .forEach((column, measure) -> measure.arguments().forEach(it -> derive(column, it)));
      }
      case Node.Union union ->
          union.branches().forEach(branch -> union.definitions(branch).forEach(this::derive));
      case Node.Join join -> join.conditions().forEach(this::noteComparisons);
      case Node.Filter filter -> noteComparisons(filter.condition());
      default -> {}
    }
  }

  private void derive(Variable column, Term value) {
    for (Variable input : value.variables()) {
      origins.putAll(column, Set.copyOf(origins.get(input)));
      if (ofTables.contains(input)) {
        ofTables.add(column);
      }
    }
  }

  private void noteComparisons(Term condition) {
    if (condition instanceof Apply call && (call.is(Operator.AND) || call.is(Operator.OR))) {
      call.arguments().forEach(this::noteComparisons);
    } else if (condition.variables().stream().anyMatch(ofTables::contains)) {
      condition.variables().forEach(column -> matched.putAll(origins.get(column)));
    }
  }
}
