package org.muster.engine.duckdb.sql;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;

/**
 * Decides which of a plan's conditions DuckDB may move into a scan, where it tests them on
 * statistics and on compressed blocks. It has lost rows there for conditions that hold for NULL. So
 * it gets one form only, which never does: a stored whole number compared with a constant. Every
 * other condition is tested on each row, behind a fence. See journal/listed-optimizers.md.
 */
final class PushedConditions {
  private static final Set<Call.Operator> COMPARISONS =
      EnumSet.of(
          Call.Operator.EQUAL,
          Call.Operator.LESS,
          Call.Operator.LESS_OR_EQUAL,
          Call.Operator.GREATER,
          Call.Operator.GREATER_OR_EQUAL);

  private PushedConditions() {}

  /** The predicate says whether a column is a whole number, just as the store holds it. */
  static boolean allows(Expression condition, IntPredicate isStoredNumber) {
    List<Expression> operands = condition.getCall().getArgumentsList();
    return COMPARISONS.contains(condition.getCall().getOperator())
        && operands.size() == 2
        && operands.stream().anyMatch(each -> each.getLiteral().hasInteger())
        && operands.stream()
            .anyMatch(each -> each.hasColumn() && isStoredNumber.test(each.getColumn()));
  }

  /** One condition that holds where all of these do, and from which DuckDB can infer nothing. */
  static String opaque(List<String> conditions) {
    return "CASE WHEN " + String.join(" AND ", conditions) + " THEN true ELSE false END";
  }
}
