package org.muster.sql.bind;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.typing.Conversions;

/**
 * A bound query. A value is a term over the root's columns, or a literal whose type is still open,
 * since a set operation may yet decide it.
 *
 * @param order for a subquery, the order in which PostgreSQL would hand on its rows, by columns of
 *     the root. The rows are not sorted: an enclosing query adds these keys wherever order matters.
 */
record BoundQuery(Node root, List<Term> values, List<String> names, List<Order> order) {
  static BoundQuery unordered(QueryTree query) {
    return new BoundQuery(query.root(), List.copyOf(query.columns()), query.names(), List.of());
  }

  /** The query with open literals made text, and a column of its own for each value. */
  BoundQuery asTable() {
    Map<Variable, Term> assignments = new LinkedHashMap<>();
    for (Term value : values) {
      Term typed = Conversions.settle(value);
      assignments.put(Variable.holding(typed), typed);
    }
    List<Term> columns = List.copyOf(assignments.keySet());
    List<Order> keys = Order.map(order, term -> Terms.assign(assignments, term));
    return new BoundQuery(new Node.Project(root, assignments), columns, names, keys);
  }

  /** As {@link #asTable}, for a reader to whom the order means nothing. */
  QueryTree close() {
    BoundQuery table = new BoundQuery(root, values, names, List.of()).asTable();
    return new QueryTree(table.root, table.root.outputs(), names);
  }
}
