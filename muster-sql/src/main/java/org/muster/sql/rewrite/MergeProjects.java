package org.muster.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;

/** Folds a projection into the projection or aggregate above it, or into the list below it. */
final class MergeProjects implements Rule {
  /** A column that is used twice is then computed twice, which is fine while it is small. */
  private static final int MAX_GROWTH = 60;

  @Override
  public Node apply(Node node) {
    Node merged = node;
    while ((merged instanceof Node.Project || merged instanceof Node.Aggregate)
        && merged.inputs().getFirst() instanceof Node.Project below) {
      Node candidate =
          merged
              .mapInputs(_ -> below.input())
              .mapTerms(term -> term.substitute(below.assignments()));
      if (size(candidate) > size(merged) + size(below) + MAX_GROWTH) {
        break;
      }
      merged = candidate;
    }
    if (merged instanceof Node.Project project && project.input() instanceof Node.Values values) {
      return fold(project, values);
    }
    return merged;
  }

  private static Node fold(Node.Project project, Node.Values values) {
    List<List<Constant>> rows = new ArrayList<>();
    for (List<Constant> row : values.rows()) {
      List<Constant> results = new ArrayList<>();
      for (Term term : project.assignments().values()) {
        Term filled =
            term.replace(
                part -> part instanceof Variable ? row.get(values.outputs().indexOf(part)) : null);
        if (!(Folding.fold(filled) instanceof Constant constant)) {
          return project;
        }
        results.add(constant);
      }
      rows.add(results);
    }
    return new Node.Values(project.outputs(), rows);
  }

  private static int size(Node node) {
    return node.terms().stream()
        .mapToInt(term -> term instanceof Apply apply ? apply.size() : 1)
        .sum();
  }
}
