package org.muster.sql.rewrite;

import java.util.Set;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * Moves a semi join below a join across sites, if it tests only one side of that. The rows that it
 * removes then make no pairs.
 */
final class TestBeforeJoining implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Join test)
        || test.kind() != Node.Join.Kind.SEMI
        || !(test.left() instanceof Node.Join pairs)
        || pairs.kind() != Node.Join.Kind.INNER
        || Home.runs(pairs)
        || !test.conditions().stream().allMatch(Terms::cannotFail)) {
      return node;
    }
    Set<Variable> tested = Terms.variables(test.conditions());
    tested.retainAll(pairs.outputs());
    if (pairs.left().outputs().containsAll(tested)) {
      return pairs.with(test.with(pairs.left(), test.right()), pairs.right());
    }
    return pairs.right().outputs().containsAll(tested)
        ? pairs.with(pairs.left(), test.with(pairs.right(), test.right()))
        : node;
  }
}
