package org.muster.sql.rewrite;

import java.util.List;
import java.util.stream.Stream;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;

/**
 * Makes one query of a question at two instants. Its answer has one manifest, so no missing site
 * can explain a difference between them. Like {@link Sweep}, this changes the answer.
 */
public final class TwoInstants {
  private TwoInstants() {}

  /** The rows of both, with a last column that is true in those of the later one. */
  public static QueryTree of(QueryTree earlier, QueryTree later) {
    Node.Union.Branch last = branch(later, true);
    List<Variable> columns = last.values().stream().map(Variable::holding).toList();
    return new QueryTree(
        new Node.Union(columns, List.of(branch(earlier, false), last)),
        columns,
        Stream.concat(later.names().stream(), Stream.of("is_later")).toList());
  }

  private static Node.Union.Branch branch(QueryTree query, boolean isLater) {
    return new Node.Union.Branch(
        query.root(),
        Stream.<Term>concat(query.columns().stream(), Stream.of(Constant.of(isLater))).toList());
  }
}
