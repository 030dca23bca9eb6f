package org.muster.sql.rewrite;

import java.util.HashMap;
import java.util.Map;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Node.Join.Kind;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Ties;
import org.muster.sql.tree.Variable;

/**
 * A join that keeps every row of a list of indicators cannot run at home, since each site would
 * report the unmatched ones. But the sites need only send rows that match something on the list.
 * The same goes for a list that is joined to groups or ranks of the whole pact.
 */
final class RestrictToListedRows implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Join join)
        || join.kind() == Kind.FULL
        || join.conditions().isEmpty()
        || Home.runs(join)) {
      return node;
    }
    if (join.kind() == Kind.INNER && Home.isConstant(join.right())) {
      Node.Join restricted = restrictRight(join.with(join.right(), join.left()));
      return join.with(restricted.right(), restricted.left());
    }
    return restrictRight(join);
  }

  private static Node.Join restrictRight(Node.Join join) {
    if (!Home.isConstant(join.left())
        || Home.isConstant(join.right())
        || Ties.mayVary(join.left())) {
      return join;
    }
    Map<Variable, Variable> renamed = new HashMap<>();
    Node list = Nodes.copy(join.left(), renamed);
    Node listed =
        new Node.Join(Kind.SEMI, join.right(), list, join.conditions())
            .mapTerms(term -> term.substitute(renamed));
    return join.with(join.left(), listed);
  }
}
