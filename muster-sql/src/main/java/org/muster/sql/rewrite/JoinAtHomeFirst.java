package org.muster.sql.rewrite;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Node.Join.Kind;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * Changes the order of two joins, so that one which can run at home does not wait for one across
 * sites, and one with a condition does not wait for a cross product.
 */
final class JoinAtHomeFirst implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Join upper) || upper.kind() == Kind.FULL) {
      return node;
    }
    Optional<Node> reordered = reorder(upper);
    if (reordered.isEmpty() && upper.kind() == Kind.INNER) {
      reordered = reorder(upper.with(upper.right(), upper.left()));
    }
    return reordered.orElse(node);
  }

  private static Optional<Node> reorder(Node.Join upper) {
    if (upper.left() instanceof Node.Project project
        && project.assignments().values().stream().allMatch(Terms::cannotFail)) {
      Node.Join below =
          (Node.Join)
              upper
                  .with(project.input(), upper.right())
                  .mapTerms(term -> term.substitute(project.assignments()));
      Map<Variable, Term> assignments = Terms.identity(upper.outputs());
      assignments.putAll(project.assignments());
      return reorder(below).map(reordered -> new Node.Project(reordered, assignments));
    }
    if (upper.left() instanceof Node.Filter filter) {
      return reorder(upper.with(filter.input(), upper.right()))
          .map(reordered -> new Node.Filter(reordered, filter.condition()));
    }
    if (!(upper.left() instanceof Node.Join lower) || lower.kind() == Kind.FULL) {
      return Optional.empty();
    }
    Optional<Node> reordered = joinWithLeft(upper, lower);
    return reordered.isEmpty() && lower.kind() == Kind.INNER
        ? joinWithLeft(upper, lower.with(lower.right(), lower.left()))
        : reordered;
  }

  /** Joins the upper join's right side with the lower one's left side first. */
  private static Optional<Node> joinWithLeft(Node.Join upper, Node.Join lower) {
    Set<Variable> visible =
        Sets.newHashSet(Iterables.concat(lower.left().outputs(), upper.right().outputs()));
    List<Term> early =
        upper.conditions().stream().filter(condition -> condition.readsOnly(visible)).toList();
    List<Term> late =
        upper.conditions().stream().filter(condition -> !early.contains(condition)).toList();
    if (early.isEmpty()
        || !early.stream().allMatch(Terms::cannotFail)
        || (!late.isEmpty() && upper.kind() != Kind.INNER)) {
      return Optional.empty();
    }
    Node.Join first = upper.with(lower.left(), upper.right(), early);
    boolean reachesHome =
        !Home.runs(lower)
            && (Home.runs(first)
                || reorder(first).filter(JoinAtHomeFirst::hasJoinAtHome).isPresent());
    boolean avoidsProduct =
        lower.kind() == Kind.INNER && lower.conditions().isEmpty() && !Home.runs(lower);
    return reachesHome || avoidsProduct
        ? Optional.of(lower.with(first, lower.right()).filter(late))
        : Optional.empty();
  }

  private static boolean hasJoinAtHome(Node node) {
    return node.contains(part -> part instanceof Node.Join && Home.runs(part));
  }
}
