package org.muster.sql.explain;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;

/**
 * A test of a question, with its arguments told apart.
 *
 * @param subjects those that come from rows
 * @param constants the values of the others, without NULLs
 */
record Comparison(Operator operator, List<Term> subjects, List<Object> constants) {
  private static final ImmutableSet<Operator> EQUALITIES =
      ImmutableSet.of(
          Operator.EQUAL, Operator.NOT_EQUAL, Operator.IS_NOT_DISTINCT_FROM, Operator.IN);

  static List<Comparison> allIn(Node node) {
    List<Comparison> found = new ArrayList<>();
    node.terms().forEach(term -> collect(term, found));
    return found;
  }

  boolean isEquality() {
    return EQUALITIES.contains(operator);
  }

  private static void collect(Term term, List<Comparison> found) {
    if (term instanceof Apply apply) {
      apply.arguments().forEach(argument -> collect(argument, found));
      if (apply.type().equals(SqlType.BOOLEAN)) {
        found.add(of(apply));
      }
    }
  }

  static Comparison of(Apply test) {
    List<Term> subjects = new ArrayList<>();
    List<Object> constants = new ArrayList<>();
    for (Term argument : test.arguments()) {
      if (withoutCasts(argument) instanceof Constant constant) {
        Optional.ofNullable(constant.value()).ifPresent(constants::add);
      } else {
        subjects.add(argument.type().isAddress() ? withoutCasts(argument) : argument);
      }
    }
    return new Comparison(test.operator(), subjects, constants);
  }

  static Term withoutCasts(Term term) {
    return term.is(Operator.CAST) ? withoutCasts(term.argumentsOf(Operator.CAST).getFirst()) : term;
  }
}
