package org.muster.sql.distribute;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.sql.rewrite.Optimizer;
import org.muster.sql.tree.Computation;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/** Optimizes each computation that a plan reads, for all of its readers together. */
final class Computations {
  /** The columns that any reader needs, and the conditions that every reader applies. */
  private record Demand(Set<Variable> columns, Set<Term> conditions) {}

  private final Map<Computation, Demand> pending = new LinkedHashMap<>();

  private Computations() {}

  /** The tree of each computation that these optimized trees read, directly or through another. */
  static Map<Computation, Node> readBy(List<Node> roots) {
    Computations computations = new Computations();
    roots.forEach(computations::addReaders);
    return computations.optimize();
  }

  /** The highest go first, since their trees are among the readers of the others. */
  private Map<Computation, Node> optimize() {
    Map<Computation, Node> trees = new LinkedHashMap<>();
    while (!pending.isEmpty()) {
      Map.Entry<Computation, Demand> next =
          pending.entrySet().stream()
              .max(Comparator.comparingInt(each -> each.getKey().height()))
              .orElseThrow();
      Computation computation = next.getKey();
      Demand demand = next.getValue();
      pending.remove(computation);
      Node tree =
          Optimizer.optimizeComputation(
              computation.root().filter(List.copyOf(demand.conditions)),
              new ArrayList<>(demand.columns));
      trees.put(computation, tree);
      addReaders(tree);
    }
    return trees;
  }

  private void addReaders(Node node) {
    if (node instanceof Node.Shared shared) {
      addReader(shared, List.of());
    } else if (node instanceof Node.Filter filter && filter.input() instanceof Node.Shared shared) {
      addReader(shared, Terms.conjuncts(filter.condition().substitute(shared.columns())));
    } else {
      node.inputs().forEach(this::addReaders);
    }
  }

  private void addReader(Node.Shared shared, List<Term> conditions) {
    Demand demand =
        pending.computeIfAbsent(
            shared.computation(),
            _ -> new Demand(new LinkedHashSet<>(), new LinkedHashSet<>(conditions)));
    demand.columns.addAll(shared.columns().values());
    demand.conditions.retainAll(conditions);
  }
}
