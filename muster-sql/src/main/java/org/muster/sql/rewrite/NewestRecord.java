package org.muster.sql.rewrite;

import java.util.HashSet;
import java.util.Set;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;

/** Finds a window that moves with the newest record's time, and not with {@code now()}. */
final class NewestRecord {
  /** The latest of some times, and what is computed from that. */
  private final Set<Variable> latest = new HashSet<>();

  private final Set<Variable> measures = new HashSet<>();

  private NewestRecord() {}

  /** Whether single times are compared with a {@code max} of times, other than for equality. */
  static boolean boundsAWindow(Node node) {
    return new NewestRecord().isBoundIn(node);
  }

  private boolean isBoundIn(Node node) {
    if (node.inputs().stream().anyMatch(this::isBoundIn)) {
      return true;
    }
    switch (node) {
      case Node.Aggregate aggregate -> aggregate.measures().forEach(this::note);
      case Node.Project project -> project.assignments().forEach(this::note);
      default -> {}
    }
    return (node instanceof Node.Filter || node instanceof Node.Join)
        && node.terms().stream().anyMatch(this::isBound);
  }

  private void note(Variable column, Aggregation measure) {
    measures.add(column);
    if (measure.kind() == Aggregation.Kind.MAX && column.type().isTimestamp()) {
      latest.add(column);
    }
  }

  private void note(Variable column, Term value) {
    if (value.variables().stream().anyMatch(measures::contains)) {
      measures.add(column);
    }
    if (value.variables().stream().anyMatch(latest::contains)) {
      latest.add(column);
    }
  }

  private boolean isBound(Term test) {
    if (test instanceof Apply call && (call.is(Operator.AND) || call.is(Operator.OR))) {
      return call.arguments().stream().anyMatch(this::isBound);
    }
    return !test.is(Operator.EQUAL)
        && test.variables().stream().anyMatch(latest::contains)
        && test.variables().stream()
            .anyMatch(column -> column.type().isTimestamp() && !measures.contains(column));
  }
}
