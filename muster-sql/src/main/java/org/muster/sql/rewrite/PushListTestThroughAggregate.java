package org.muster.sql.rewrite;

import com.google.common.collect.ImmutableMap;
import java.util.Map;
import java.util.Set;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * Tests a key against a constant list before grouping or ranking, so that unlisted groups never
 * travel.
 */
final class PushListTestThroughAggregate implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Join join)
        || join.kind() != Node.Join.Kind.SEMI
        || !Home.isConstant(join.right())
        || Home.runs(join)) {
      return node;
    }
    Map<Variable, Term> definitions =
        switch (join.left()) {
          case Node.Project project -> project.assignments();
          case Node.Filter filter -> Terms.identity(filter.outputs());
          case Node.Aggregate aggregate when aggregate.step() == Node.Aggregate.Step.GROUPED ->
              aggregate.keys();
          case Node.Window window -> Terms.identity(window.partition());
          default -> ImmutableMap.of();
        };
    Set<Variable> read = Terms.variables(join.conditions());
    read.retainAll(join.left().outputs());
    if (definitions.isEmpty()
        || !definitions.keySet().containsAll(read)
        || !join.conditions().stream()
            .allMatch(condition -> Terms.cannotFail(condition.substitute(definitions)))) {
      return node;
    }
    return join.left()
        .mapInputs(
            input -> join.with(input, join.right()).mapTerms(term -> term.substitute(definitions)));
  }
}
