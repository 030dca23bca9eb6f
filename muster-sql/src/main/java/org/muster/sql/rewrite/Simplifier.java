package org.muster.sql.rewrite;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.Nulls;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/** Simplifies terms over rows in which the given columns are never NULL. */
record Simplifier(Set<Variable> notNull) {
  private static final Map<Operator, Operator> OPPOSITES =
      ImmutableMap.of(
          Operator.EQUAL, Operator.NOT_EQUAL,
          Operator.NOT_EQUAL, Operator.EQUAL,
          Operator.LESS, Operator.GREATER_OR_EQUAL,
          Operator.GREATER_OR_EQUAL, Operator.LESS,
          Operator.GREATER, Operator.LESS_OR_EQUAL,
          Operator.LESS_OR_EQUAL, Operator.GREATER);

  Term simplify(Term term) {
    return term instanceof Apply apply ? simplifyCall(apply.mapArguments(this::simplify)) : term;
  }

  /** The conjuncts of conditions that only matter where they are true. */
  List<Term> conditions(List<Term> conditions) {
    return Terms.conjuncts(asCondition(simplify(Terms.and(conditions))));
  }

  private Term asCondition(Term term) {
    if (term instanceof Constant constant && constant.isNull()) {
      return Constant.FALSE;
    }
    if (!(term instanceof Apply call)) {
      return term;
    }
    return switch (call.operator()) {
      case AND -> simplifyCall(call.mapArguments(this::asCondition));
      case OR -> factor(simplifyCall(call.mapArguments(this::asCondition)));
      case IS_NOT_DISTINCT_FROM ->
          call.arguments().stream().anyMatch(this::neverNull)
              ? Apply.of(Operator.EQUAL, call.type(), call.arguments())
              : call;
      default -> call;
    };
  }

  /** What all alternatives demand is taken out, where it can be pushed down or joined on. */
  private static Term factor(Term term) {
    List<List<Term>> alternatives =
        term.argumentsOf(Operator.OR).stream().map(Terms::conjuncts).toList();
    if (alternatives.isEmpty()) {
      return term;
    }
    List<Term> common = new ArrayList<>(alternatives.getFirst());
    alternatives.forEach(common::retainAll);
    if (common.isEmpty() || !common.stream().allMatch(Terms::cannotFail)) {
      return term;
    }
    List<Term> rests =
        alternatives.stream()
            .map(parts -> Terms.and(parts.stream().filter(part -> !common.contains(part)).toList()))
            .toList();
    common.add(rests.contains(Constant.TRUE) ? Constant.TRUE : Terms.or(rests));
    return Terms.and(common);
  }

  private Term simplifyCall(Apply call) {
    if (Folding.foldCall(call) instanceof Constant folded) {
      return folded;
    }
    List<Term> arguments = call.arguments();
    return switch (call.operator()) {
      case AND -> connect(call, Constant.FALSE, Terms::and);
      case OR -> connect(call, Constant.TRUE, Terms::or);
      case NOT -> negate(arguments.getFirst());
      case IS_NULL ->
          neverNull(arguments.getFirst()) || arguments.getFirst() instanceof Constant
              ? Constant.of(!neverNull(arguments.getFirst()))
              : call;
      case EQUAL, IS_NOT_DISTINCT_FROM ->
          arguments.getFirst().equals(arguments.getLast()) && neverNull(arguments.getFirst())
              ? Constant.TRUE
              : call;
      case COALESCE ->
          arguments.size() == 1 || neverNull(arguments.getFirst()) ? arguments.getFirst() : call;
      case CASE -> simplifyCase(call);
      case FAIL_IF -> arguments.getFirst().equals(Constant.FALSE) ? Constant.FALSE : call;
      default -> call;
    };
  }

  private static Term connect(Apply call, Constant decisive, Function<List<Term>, Term> build) {
    List<Term> parts =
        call.arguments().stream()
            .flatMap(
                part ->
                    part.is(call.operator())
                        ? part.argumentsOf(call.operator()).stream()
                        : Stream.of(part))
            .distinct()
            .toList();
    return parts.contains(decisive) ? decisive : build.apply(parts);
  }

  private Term negate(Term term) {
    if (term instanceof Constant constant) {
      return constant.isNull() ? constant : Constant.of(constant.equals(Constant.FALSE));
    }
    if (!(term instanceof Apply call)) {
      return Terms.not(term);
    }
    Operator opposite = OPPOSITES.get(call.operator());
    if (opposite != null) {
      return Apply.of(opposite, SqlType.BOOLEAN, call.arguments());
    }
    return switch (call.operator()) {
      case NOT -> call.argument(0);
      case AND -> Terms.or(call.arguments().stream().map(this::negate).toList());
      case OR -> Terms.and(call.arguments().stream().map(this::negate).toList());
      default -> Terms.not(term);
    };
  }

  private static Term simplifyCase(Apply call) {
    List<Term> kept = new ArrayList<>();
    Term otherwise = call.arguments().getLast();
    for (int i = 0; i + 1 < call.arguments().size(); i += 2) {
      if (call.argument(i).equals(Constant.TRUE)) {
        otherwise = call.argument(i + 1);
        break;
      }
      if (!(call.argument(i) instanceof Constant)) {
        kept.addAll(call.arguments().subList(i, i + 2));
      }
    }
    kept.add(otherwise);
    return kept.size() == 1 ? otherwise : Apply.of(Operator.CASE, call.type(), kept);
  }

  private boolean neverNull(Term term) {
    return Nulls.neverNull(term, notNull);
  }
}
