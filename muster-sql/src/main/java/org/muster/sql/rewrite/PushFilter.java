package org.muster.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/** Moves a filter below any operator but a join, as far as that keeps the same rows. */
final class PushFilter implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Filter filter)) {
      return node;
    }
    Term condition = filter.condition();
    return switch (filter.input()) {
      case Node.Filter below ->
          new Node.Filter(below.input(), Terms.and(below.condition(), condition));
      case Node.Project project ->
          project.mapInputs(
              input -> new Node.Filter(input, condition.substitute(project.assignments())));
      case Node.Union union ->
          union.mapBranches(
              branch ->
                  new Node.Union.Branch(
                      new Node.Filter(
                          branch.input(), condition.substitute(union.definitions(branch))),
                      branch.values()));
      case Node.Aggregate aggregate when aggregate.step() != Node.Aggregate.Step.SCALAR ->
          pushWholeGroups(filter, aggregate.keys());
      case Node.Window window -> pushWholeGroups(filter, Terms.identity(window.partition()));
      default -> node;
    };
  }

  /** A condition on the keys alone removes whole groups, and may do so before they are formed. */
  private static Node pushWholeGroups(Node.Filter filter, Map<Variable, Term> keys) {
    List<Term> below = new ArrayList<>();
    List<Term> above = new ArrayList<>();
    for (Term conjunct : Terms.conjuncts(filter.condition())) {
      if (conjunct.readsOnly(keys.keySet())) {
        below.add(conjunct.substitute(keys));
      } else {
        above.add(conjunct);
      }
    }
    return below.isEmpty()
        ? filter
        : filter.input().mapInputs(input -> input.filter(below)).filter(above);
  }
}
