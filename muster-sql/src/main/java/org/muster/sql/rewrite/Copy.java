package org.muster.sql.rewrite;

import java.util.HashMap;
import java.util.Map;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;

/** A second computation of a tree, with columns of its own. */
record Copy(Node node, Map<Variable, Variable> renamed) {
  static Copy of(Node original) {
    Map<Variable, Variable> renamed = new HashMap<>();
    return new Copy(Nodes.copy(original, renamed), renamed);
  }

  /** Whether two computations give the same rows. Limits and windows may break ties differently. */
  static boolean isFaithful(Node original) {
    return !original.contains(
        part ->
            switch (part) {
              case Node.Sort _, Node.Window _ -> true;
              case Node.Aggregate aggregate ->
                  aggregate.measures().values().stream().anyMatch(Copy::dependsOnOrder);
              default -> false;
            });
  }

  /** The same term, over this copy's columns. */
  Term term(Term term) {
    return term.substitute(renamed);
  }

  private static boolean dependsOnOrder(Aggregation measure) {
    return switch (measure.kind()) {
      case SUM -> !measure.type().isExact();
      case COVARIANCE, STRING_AGG -> true;
      default -> false;
    };
  }
}
