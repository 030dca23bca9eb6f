package org.muster.sql.rewrite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.muster.sql.tree.Equality;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/** Turns a join's conditions on one side alone into filters, on both sides where keys are equal. */
final class PushJoinConditions implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Join join) || join.kind() == Node.Join.Kind.FULL) {
      return node;
    }
    List<Term> onLeft = new ArrayList<>();
    List<Term> onRight = new ArrayList<>();
    List<Term> kept = new ArrayList<>();
    for (Term condition : Terms.conjuncts(Terms.and(join.conditions()))) {
      if (condition.readsOnly(join.right().outputs())) {
        onRight.add(condition);
      } else if (join.kind().needsMatch() && condition.readsOnly(join.left().outputs())) {
        onLeft.add(condition);
      } else {
        kept.add(condition);
      }
    }
    if (onLeft.isEmpty() && onRight.isEmpty()) {
      return node;
    }
    List<Equality> equalities = Equality.of(join.with(join.left(), join.right(), kept));
    List<Term> impliedOnRight = implied(onLeft, equalities, Equality::left, Equality::right);
    if (join.kind().needsMatch()) {
      onLeft.addAll(implied(onRight, equalities, Equality::right, Equality::left));
    }
    onRight.addAll(impliedOnRight);
    return join.with(join.left().filter(onLeft), join.right().filter(onRight), kept);
  }

  /** What the conditions on one side say about the rows of the other side that can match. */
  static List<Term> implied(
      List<Term> conditions,
      List<Equality> equalities,
      Function<Equality, Term> from,
      Function<Equality, Term> to) {
    Map<Variable, Term> twins = new HashMap<>();
    for (Equality equality : equalities) {
      if (from.apply(equality) instanceof Variable column
          && to.apply(equality) instanceof Variable twin) {
        twins.put(column, twin);
      }
    }
    return conditions.stream()
        .filter(condition -> condition.readsOnly(twins.keySet()) && Terms.cannotFail(condition))
        .map(condition -> condition.substitute(twins))
        .toList();
  }
}
