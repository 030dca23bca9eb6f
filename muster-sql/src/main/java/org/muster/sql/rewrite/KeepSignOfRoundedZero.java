package org.muster.sql.rewrite;

import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;

/**
 * PostgreSQL rounds the double -0.2 to -0, and the plan's operator rounds it to 0. Only a cast to
 * text can tell the two apart, so the sign is put back only in a statement that has such a cast.
 */
final class KeepSignOfRoundedZero {
  private static final Constant ZERO = Constant.floating(0);

  private KeepSignOfRoundedZero() {}

  static Node apply(Node root) {
    return root.contains(
            node -> node.terms().stream().anyMatch(KeepSignOfRoundedZero::castsDoubleToText))
        ? Nodes.mapAllTerms(root, KeepSignOfRoundedZero::signed)
        : root;
  }

  private static boolean castsDoubleToText(Term term) {
    return term instanceof Apply call
        && ((call.is(Operator.CAST)
                && call.type().equals(SqlType.TEXT)
                && call.argument(0).type().equals(SqlType.DOUBLE))
            || call.arguments().stream().anyMatch(KeepSignOfRoundedZero::castsDoubleToText));
  }

  /** {@code x * 0} is a zero with the sign of x, and subtracting 0 from it keeps that sign. */
  private static Term signed(Term term) {
    if (!(term instanceof Apply written)) {
      return term;
    }
    Term call = written.mapArguments(KeepSignOfRoundedZero::signed);
    if (!call.is(Operator.ROUND_TO_EVEN)) {
      return call;
    }
    Term number = call.argumentsOf(Operator.ROUND_TO_EVEN).getFirst();
    return Terms.compute(
        Operator.SUBTRACT,
        Terms.compute(Operator.MULTIPLY, number, ZERO),
        Terms.compute(Operator.SUBTRACT, ZERO, call));
  }
}
