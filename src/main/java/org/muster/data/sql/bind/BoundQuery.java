package org.muster.data.sql.bind;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.muster.data.sql.tree.Node;
import org.muster.data.sql.tree.QueryTree;
import org.muster.data.sql.tree.Term;
import org.muster.data.sql.tree.Variable;
import org.muster.data.sql.typing.Conversions;

/**
 * A bound query. A value is a term over the root's columns, or a literal whose type is still open,
 * since a set operation may yet decide it.
 */
record BoundQuery(Node root, List<Term> values, List<String> names) {
  /** The query with open literals made text, and a column of its own for each value. */
  QueryTree close() {
    Map<Variable, Term> assignments = new LinkedHashMap<>();
    for (Term value : values) {
      Term typed = Conversions.settle(value);
      assignments.put(Variable.holding(typed), typed);
    }
    return new QueryTree(
        new Node.Project(root, assignments), List.copyOf(assignments.keySet()), names);
  }
}
