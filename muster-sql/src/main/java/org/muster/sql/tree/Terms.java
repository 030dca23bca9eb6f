package org.muster.sql.tree;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.core.plan.Call.Operator;
import org.muster.core.runtime.Interruption;

/** Builds and takes apart terms whose types already agree. */
public final class Terms {
  public static final Term SITE_NAME = Apply.of(Operator.SITE_NAME, SqlType.TEXT);

  private Terms() {}

  public static Term test(Operator operator, Term... arguments) {
    return Apply.of(operator, SqlType.BOOLEAN, arguments);
  }

  /** An operation whose result has the type of its first argument. */
  public static Term compute(Operator operator, Term... arguments) {
    return Apply.of(operator, arguments[0].type(), arguments);
  }

  public static Term and(Term... terms) {
    return and(List.of(terms));
  }

  public static Term and(List<Term> terms) {
    return connect(Operator.AND, terms, Constant.TRUE);
  }

  public static Term or(Term... terms) {
    return or(List.of(terms));
  }

  public static Term or(List<Term> terms) {
    return connect(Operator.OR, terms, Constant.FALSE);
  }

  /** Whether the network has fewer bits than are given for its family. */
  public static Term isWiderThan(Term network, int ipv4Bits, int ipv6Bits) {
    Term isIpv4 =
        test(
            Operator.EQUAL,
            Apply.of(Operator.FAMILY, SqlType.INTEGER, network),
            Constant.integer(4));
    return test(
        Operator.LESS,
        Apply.of(Operator.MASKLEN, SqlType.INTEGER, network),
        choose(isIpv4, Constant.integer(ipv4Bits), Constant.integer(ipv6Bits)));
  }

  public static Term not(Term term) {
    return test(Operator.NOT, term);
  }

  public static Term isNull(Term term) {
    return test(Operator.IS_NULL, term);
  }

  public static Term isNotNull(Term term) {
    return not(isNull(term));
  }

  public static Term choose(Term condition, Term then, Term otherwise) {
    return Apply.of(Operator.CASE, then.type(), condition, then, otherwise);
  }

  /** The value where the condition holds, and NULL elsewhere. */
  public static Term onlyIf(Term condition, Term value) {
    return choose(condition, value, Constant.nullOf(value.type()));
  }

  /** The value, unless the condition is true, which fails the query. */
  public static Term failIf(Term condition, String message, Term value) {
    Term checked =
        test(Operator.FAIL_IF, coalesce(condition, Constant.FALSE), Constant.text(message));
    return choose(checked, Constant.nullOf(value.type()), value);
  }

  public static Term coalesce(Term term, Term otherwise) {
    return compute(Operator.COALESCE, term, otherwise);
  }

  public static Term cast(Term term, SqlType type) {
    return term.type().equals(type) ? term : Apply.of(Operator.CAST, type, term);
  }

  /** The text of an inet, which shows a prefix length only if it is not the whole address's. */
  public static Term inetText(Term inet) {
    Term host = Apply.of(Operator.HOST, SqlType.TEXT, inet);
    if (inet.type().equals(SqlType.INET)) {
      return host;
    }
    Term whole = Apply.of(Operator.MASKLEN, SqlType.INTEGER, cast(inet, SqlType.INET));
    return choose(
        test(Operator.EQUAL, Apply.of(Operator.MASKLEN, SqlType.INTEGER, inet), whole),
        host,
        cast(inet, SqlType.TEXT));
  }

  public static List<Term> conjuncts(Term term) {
    if (term.is(Operator.AND)) {
      return term.argumentsOf(Operator.AND).stream()
          .flatMap(part -> conjuncts(part).stream())
          .toList();
    }
    return term.equals(Constant.TRUE) ? List.of() : List.of(term);
  }

  public static Set<Variable> variables(Collection<? extends Term> terms) {
    Set<Variable> found = new LinkedHashSet<>();
    terms.forEach(term -> collect(term, found));
    return found;
  }

  /** Each column standing for itself, in a map that may be added to. */
  public static Map<Variable, Term> identity(Collection<Variable> columns) {
    Map<Variable, Term> assignments = new LinkedHashMap<>();
    columns.forEach(column -> assignments.put(column, column));
    return assignments;
  }

  /** The column that holds the term, which is added to the assignments if there is none. */
  public static Variable assign(Map<Variable, Term> assignments, Term term) {
    Interruption.check();
    for (Map.Entry<Variable, Term> assignment : assignments.entrySet()) {
      if (assignment.getValue().equals(term)) {
        return assignment.getKey();
      }
    }
    Variable column = term instanceof Variable variable ? variable : Variable.holding(term);
    assignments.put(column, term);
    return column;
  }

  /**
   * Whether the term can be computed early, on rows that a later filter or join would remove. It
   * may still overflow 64 bits there, which SQL allows to be noticed.
   */
  public static boolean cannotFail(Term term) {
    if (!(term instanceof Apply apply)) {
      return true;
    }
    boolean safe =
        switch (apply.operator()) {
          case AND,
              OR,
              NOT,
              EQUAL,
              NOT_EQUAL,
              LESS,
              LESS_OR_EQUAL,
              GREATER,
              GREATER_OR_EQUAL,
              IS_NULL,
              IS_NOT_DISTINCT_FROM,
              IN,
              CASE,
              COALESCE,
              IP_IN,
              FAMILY,
              MASKLEN,
              HOST,
              SITE_NAME,
              BUCKET,
              IN_BUCKETS,
              BIT_AND,
              BIT_OR,
              SIGNIFICANT_DIGITS,
              CONCAT,
              LENGTH,
              TRANSLATE,
              LIKE,
              REGEX_MATCH,
              DATE_TRUNC,
              DATE_PART ->
              true;
          case SUBNET, TIME_BUCKET -> apply.variables().size() <= 1;
          case DIVIDE, MODULO -> apply.argument(1) instanceof Constant;
          case ADD, SUBTRACT, MULTIPLY, NEGATE -> !apply.type().equals(SqlType.INTEGER);
          case CAST ->
              apply.argument(0).type().isAddress()
                  || (apply.argument(0).type().isNumber()
                      && apply.type().kind().compareTo(apply.argument(0).type().kind()) >= 0);
          default -> false;
        };
    return safe && apply.arguments().stream().allMatch(Terms::cannotFail);
  }

  private static Term connect(Operator operator, List<Term> terms, Constant neutral) {
    List<Term> parts = terms.stream().filter(term -> !term.equals(neutral)).toList();
    return switch (parts.size()) {
      case 0 -> neutral;
      case 1 -> parts.getFirst();
      default -> Apply.of(operator, SqlType.BOOLEAN, parts);
    };
  }

  private static void collect(Term term, Set<Variable> found) {
    switch (term) {
      case Variable variable -> found.add(variable);
      case Apply apply -> apply.arguments().forEach(argument -> collect(argument, found));
      case Constant _ -> {}
    }
  }
}
