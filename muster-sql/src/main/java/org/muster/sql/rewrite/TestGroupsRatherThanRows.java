package org.muster.sql.rewrite;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * Moves a semi or anti join across sites above an aggregate whose keys are all that it reads. The
 * aggregate then shrinks at the sites like any other, count(DISTINCT site) included.
 */
final class TestGroupsRatherThanRows implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Aggregate aggregate)
        || aggregate.step() != Node.Aggregate.Step.GROUPED
        || !(aggregate.input() instanceof Node.Join join)
        || (join.kind() != Node.Join.Kind.SEMI && join.kind() != Node.Join.Kind.ANTI)
        || Home.runs(join)
        || Home.isConstant(join.right())
        || !aggregate.terms().stream().allMatch(Terms::cannotFail)) {
      return node;
    }
    Map<Term, Variable> keys = new HashMap<>();
    aggregate.keys().forEach((column, term) -> keys.put(term, column));
    List<Term> conditions =
        join.conditions().stream().map(condition -> condition.replace(keys::get)).toList();
    Set<Variable> visible =
        Sets.newHashSet(Iterables.concat(aggregate.keys().keySet(), join.right().outputs()));
    if (!Terms.and(conditions).readsOnly(visible)) {
      return node;
    }
    Node left = join.left();
    return join.with(
        new MergeProjects().apply(aggregate.mapInputs(_ -> left)), join.right(), conditions);
  }
}
