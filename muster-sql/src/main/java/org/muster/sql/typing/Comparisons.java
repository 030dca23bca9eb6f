package org.muster.sql.typing;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;

/** Compares values of possibly different types. */
public final class Comparisons {
  /** A longer list of rows or of mixed terms would be tested one element at a time. */
  private static final int MAX_ALTERNATIVES = 1000;

  private Comparisons() {}

  public static Term compare(Operator operator, Term left, Term right) {
    List<Term> pair = Conversions.comparable(List.of(left, right));
    return Terms.test(operator, pair.getFirst(), pair.getLast());
  }

  public static Term compareRows(Operator operator, List<Term> left, List<Term> right) {
    if (left.size() != right.size()) {
      throw new Rejection(
          "rows of " + left.size() + " and " + right.size() + " values cannot be compared");
    }
    if (left.isEmpty()) {
      throw new Rejection("rows of no values cannot be compared");
    }
    Term first = compare(operator, left.getFirst(), right.getFirst());
    if (left.size() == 1) {
      return first;
    }
    Term rest = compareRows(operator, left.subList(1, left.size()), right.subList(1, right.size()));
    return switch (operator) {
      case EQUAL, IS_NOT_DISTINCT_FROM -> Terms.and(first, rest);
      case NOT_EQUAL -> Terms.or(first, rest);
      default ->
          Terms.choose(compare(Operator.EQUAL, left.getFirst(), right.getFirst()), rest, first);
    };
  }

  public static Term in(Term sought, List<Term> candidates) {
    List<Term> all = new ArrayList<>(candidates);
    all.addFirst(sought);
    List<Term> typed =
        Conversions.comparable(all).stream()
            .map(term -> Folding.fold(term) instanceof Constant constant ? constant : term)
            .toList();
    if (candidates.size() > 1 && typed.stream().skip(1).allMatch(Constant.class::isInstance)) {
      return Apply.of(Operator.IN, SqlType.BOOLEAN, typed);
    }
    if (candidates.size() > MAX_ALTERNATIVES) {
      throw new Rejection(
          "an IN list of more than " + MAX_ALTERNATIVES + " values must hold plain constants");
    }
    return Terms.or(
        typed.stream()
            .skip(1)
            .map(each -> Terms.test(Operator.EQUAL, typed.getFirst(), each))
            .toList());
  }

  /** greatest() with GREATER_OR_EQUAL, least() with LESS_OR_EQUAL. Both skip NULLs. */
  public static Term extreme(Operator beats, List<Term> arguments) {
    List<Term> values = Conversions.unify(arguments);
    List<Term> cases = new ArrayList<>();
    for (int i = 0; i < values.size() - 1; i++) {
      Term value = values.get(i);
      cases.add(
          Terms.and(
              values.stream()
                  .skip(i + 1L)
                  .map(
                      other ->
                          Terms.or(
                              Terms.test(beats, value, other),
                              Terms.and(Terms.isNotNull(value), Terms.isNull(other))))
                  .toList()));
      cases.add(value);
    }
    cases.add(values.getLast());
    return cases.size() == 1
        ? cases.getFirst()
        : Apply.of(Operator.CASE, values.getFirst().type(), cases);
  }
}
