package org.muster.sql.tree;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Call.Operator;

/** A join condition that equates a term of the left side with a term of the right side. */
public record Equality(Term left, Term right) {
  /** Those among the join's conditions, counting IS NOT DISTINCT FROM. */
  public static List<Equality> of(Node.Join join) {
    List<Equality> equalities = new ArrayList<>();
    for (Term condition : join.conditions()) {
      if (condition instanceof Apply apply
          && (apply.is(Operator.EQUAL) || apply.is(Operator.IS_NOT_DISTINCT_FROM))) {
        if (spans(join, apply.argument(0), apply.argument(1))) {
          equalities.add(new Equality(apply.argument(0), apply.argument(1)));
        } else if (spans(join, apply.argument(1), apply.argument(0))) {
          equalities.add(new Equality(apply.argument(1), apply.argument(0)));
        }
      }
    }
    return equalities;
  }

  /** Whether the one term reads the join's left side alone, and the other its right side alone. */
  public static boolean spans(Node.Join join, Term left, Term right) {
    return !left.variables().isEmpty()
        && !right.variables().isEmpty()
        && left.readsOnly(join.left().outputs())
        && right.readsOnly(join.right().outputs());
  }
}
