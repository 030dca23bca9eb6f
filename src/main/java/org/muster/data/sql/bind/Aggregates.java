package org.muster.data.sql.bind;

import com.google.common.collect.ImmutableSet;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.muster.core.plan.Call.Operator;
import org.muster.data.sql.syntax.Rejection;
import org.muster.data.sql.syntax.Syntax;
import org.muster.data.sql.tree.Aggregation;
import org.muster.data.sql.tree.Aggregation.Kind;
import org.muster.data.sql.tree.Constant;
import org.muster.data.sql.tree.Order;
import org.muster.data.sql.tree.SqlType;
import org.muster.data.sql.tree.Term;
import org.muster.data.sql.tree.Terms;

/**
 * Binds one call of an aggregate function, over a group or a window, as a term over simpler
 * aggregates. Those are mostly sums and counts, which merge exactly in any order.
 */
final class Aggregates {
  static final Set<String> NAMES =
      ImmutableSet.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "bool_and",
          "every",
          "bool_or",
          "bit_and",
          "bit_or",
          "string_agg",
          "variance",
          "var_samp",
          "var_pop",
          "stddev",
          "stddev_samp",
          "stddev_pop",
          "percentile_cont",
          "percentile_disc",
          "mode",
          "corr",
          "covar_pop",
          "covar_samp",
          "regr_slope");

  private static final Constant ZERO = Constant.bigint(0);
  private static final Constant ONE = Constant.bigint(1);

  private final Function<Aggregation, Term> collector;
  private final Arguments arguments;
  private final boolean distinct;
  private final Term filter;
  private final List<Order> order;

  private Aggregates(Syntax call, TermBinder binder, Function<Aggregation, Term> collector) {
    this.collector = collector;
    String name = Functions.nameOf(call);
    List<Syntax> children = call.children("children");
    distinct = call.flag("distinct");
    boolean countsRows =
        name.equals("count") && children.size() == 1 && TermBinder.isRow(children.getFirst());
    List<Term> terms =
        binder.bindAll(countsRows ? children.getFirst().children("children") : children);
    int most = countsRows ? terms.size() : arity(name);
    if (terms.size() > most || (terms.size() < most && !name.equals("count"))) {
      throw new Rejection(name + " takes " + most + " arguments, not " + terms.size());
    }
    String filterField = call.has("filter_expr") ? "filter_expr" : "filter";
    filter = call.has(filterField) ? binder.condition(call.child(filterField)) : Constant.TRUE;
    List<Term> guarded = terms.stream().map(this::guard).toList();
    arguments =
        new Arguments(
            name, countsRows && !distinct ? List.of() : guarded, binder.scope().statement());
    order =
        call.child("order_bys").children("orders").stream()
            .map(key -> Modifiers.order(key, guard(binder.bind(key.child("expression")))))
            .toList();
  }

  static boolean isAggregate(Syntax call) {
    return NAMES.contains(Functions.nameOf(call));
  }

  /** The collector computes an aggregation, and gives the column that holds it. */
  static Term bind(Syntax call, TermBinder binder, Function<Aggregation, Term> collector) {
    return new Aggregates(call, binder, collector).bind();
  }

  /** Arguments are computed before the filter is applied, which may be there to protect them. */
  private Term guard(Term term) {
    return Terms.cannotFail(term) || term.variables().isEmpty() ? term : Terms.onlyIf(filter, term);
  }

  private static int arity(String name) {
    return switch (name) {
      case "mode" -> 0;
      case "string_agg", "corr", "covar_pop", "covar_samp", "regr_slope" -> 2;
      default -> 1;
    };
  }

  private Term bind() {
    String name = arguments.function();
    return switch (name) {
      case "count" ->
          measure(
              Kind.COUNT,
              SqlType.BIGINT,
              arguments.terms().stream().map(Conversions::settle).toList());
      case "sum" -> sum(summand());
      case "avg" -> average(summand());
      case "min" -> same(Kind.MIN, comparand());
      case "max" -> same(Kind.MAX, comparand());
      case "bool_and", "every" -> same(Kind.BOOL_AND, arguments.as(0, SqlType.BOOLEAN));
      case "bool_or" -> same(Kind.BOOL_OR, arguments.as(0, SqlType.BOOLEAN));
      case "bit_and", "bit_or" ->
          same(
              name.equals("bit_or") ? Kind.BIT_OR : Kind.BIT_AND,
              arguments.get(0).type().isInteger()
                  ? arguments.get(0)
                  : arguments.as(0, SqlType.BIGINT));
      case "string_agg" -> stringAggregate();
      case "percentile_cont", "percentile_disc", "mode" -> orderStatistic(name);
      case "corr", "covar_pop", "covar_samp", "regr_slope" -> dependence(name);
      default -> spread(name);
    };
  }

  /** PostgreSQL compares networks as inets, and gives the least or greatest as one. */
  private Term comparand() {
    Term value = Conversions.settle(arguments.get(0));
    return value.type().equals(SqlType.CIDR) ? Conversions.cast(value, SqlType.PREFIXED) : value;
  }

  private Term summand() {
    return arguments.get(0).type().equals(SqlType.INTERVAL)
        ? arguments.get(0)
        : arguments.number(0);
  }

  private Term sum(Term value) {
    SqlType type =
        switch (value.type().kind()) {
          case INTEGER -> SqlType.BIGINT;
          case BIGINT -> SqlType.WHOLE;
          default -> value.type();
        };
    Term sum = measure(Kind.SUM, type, List.of(value));
    return type.equals(SqlType.QUOTIENT) ? Arithmetic.quotient(sum) : sum;
  }

  private Term count(Term value) {
    return measure(Kind.COUNT, SqlType.BIGINT, List.of(value));
  }

  private Term average(Term value) {
    Term sum = sum(value);
    return Arithmetic.divide(
        sum.type().isInteger() ? Terms.cast(sum, SqlType.WHOLE) : sum, count(value));
  }

  /** Variance and standard deviation. */
  private Term spread(String name) {
    Term value = arguments.number(0);
    Term count = count(value);
    Term squares =
        value.type().isExact() && !distinct
            ? squaredDeviations(value, count)
            : Arithmetic.multiply(covariance(value, value), count);
    Term degrees = name.endsWith("_pop") ? count : Arithmetic.subtract(count, ONE);
    Term variance = ratio(squares, degrees);
    Term result = name.startsWith("stddev") ? Terms.compute(Operator.SQRT, variance) : variance;
    if (name.startsWith("stddev") && value.type().isExact() && value.type().scale() == 0) {
      Term divisor = Arithmetic.multiply(Terms.cast(count, SqlType.DOUBLE), degrees);
      result =
          Terms.choose(
              hasNoFraction(Arithmetic.multiply(squares, count), divisor),
              Terms.compute(Operator.ROUND, result),
              result);
    }
    return value.type().equals(SqlType.DOUBLE) ? result : Arithmetic.quotient(result);
  }

  /**
   * Whether PostgreSQL gives this quotient no digits after the point. It gives a deviation as few
   * as its variance, which from 10^8 on is coarser than our tolerance. It estimates the quotient's
   * size from each operand's leading digit in base 10,000, and wants 16 digits in all.
   */
  private static Term hasNoFraction(Term dividend, Term divisor) {
    Term shift = Arithmetic.multiply(leadingUnit(divisor), Constant.floating(1e16));
    Term sameShift = Terms.compute(Operator.FLOOR, Arithmetic.divide(dividend, shift));
    return Terms.test(
        Operator.GREATER,
        sameShift,
        Terms.compute(Operator.FLOOR, Arithmetic.divide(divisor, leadingUnit(divisor))));
  }

  private static Term leadingUnit(Term number) {
    Term atLeastOne =
        Terms.choose(Comparisons.compare(Operator.LESS, number, ONE), Constant.floating(1), number);
    Term digits =
        Arithmetic.divide(Terms.compute(Operator.LOG10, atLeastOne), Constant.floating(4));
    return Terms.compute(
        Operator.POWER, Constant.floating(10_000), Terms.compute(Operator.FLOOR, digits));
  }

  /**
   * The sum of squared distances from the mean. The textbook formula subtracts two huge numbers, so
   * that is done in integers, around the mean's whole part; only two positive terms become doubles.
   */
  private Term squaredDeviations(Term value, Term count) {

    int scale = value.type().scale();
    Term whole =
        Terms.cast(
            scale == 0
                ? value
                : Arithmetic.multiply(value, Constant.numeric(BigDecimal.TEN.pow(scale))),
            SqlType.WHOLE);
    Term sum = sum(whole);
    Term divisor = Terms.cast(count, SqlType.WHOLE);
    Term remainder = Terms.compute(Operator.MODULO, sum, divisor);
    Term aroundWholeMean =
        Arithmetic.subtract(
            sum(Arithmetic.multiply(whole, whole)),
            Arithmetic.multiply(
                Terms.compute(Operator.DIVIDE, sum, divisor), Arithmetic.add(sum, remainder)));
    Term excess = Terms.compute(Operator.ABS, remainder);
    Term fraction =
        Arithmetic.divide(
            Terms.cast(
                Arithmetic.multiply(excess, Arithmetic.subtract(divisor, excess)), SqlType.DOUBLE),
            count);
    Term total = Arithmetic.add(Arithmetic.subtract(aroundWholeMean, excess), fraction);
    return scale == 0
        ? total
        : Arithmetic.divide(total, Constant.floating(Math.pow(10, 2.0 * scale)));
  }

  /** Statistics of two variables, over the rows in which both have a value. */
  private Term dependence(String name) {
    if (distinct) {
      throw new Rejection(name + " does not take DISTINCT");
    }
    Term y = Terms.onlyIf(Terms.isNotNull(arguments.number(1)), arguments.number(0));
    Term x = Terms.onlyIf(Terms.isNotNull(arguments.number(0)), arguments.number(1));
    Term covariance = covariance(y, x);
    return switch (name) {
      case "covar_samp" ->
          ratio(Arithmetic.multiply(covariance, count(x)), Arithmetic.subtract(count(x), ONE));
      case "regr_slope" -> ratio(covariance, covariance(x, x));
      case "corr" ->
          ratio(
              covariance,
              Terms.compute(
                  Operator.SQRT, Arithmetic.multiply(covariance(x, x), covariance(y, y))));
      default -> covariance;
    };
  }

  private Term covariance(Term one, Term other) {
    return measure(
        Kind.COVARIANCE,
        SqlType.DOUBLE,
        List.of(Terms.cast(one, SqlType.DOUBLE), Terms.cast(other, SqlType.DOUBLE)));
  }

  /** NULL unless the divisor is positive. */
  private static Term ratio(Term dividend, Term divisor) {
    return Terms.onlyIf(
        Comparisons.compare(Operator.GREATER, divisor, ZERO), Arithmetic.divide(dividend, divisor));
  }

  /** Without an order, any is right. Taking the values' own makes the answer repeatable. */
  private Term stringAggregate() {
    Term value = arguments.text(0);
    if (distinct && order.stream().anyMatch(key -> !key.term().equals(value))) {
      throw new Rejection("with DISTINCT, string_agg can only be ordered by its own argument");
    }
    List<Order> keys = new ArrayList<>(order);
    keys.add(Order.ascending(value));
    return collector.apply(
        new Aggregation(
            Kind.STRING_AGG,
            SqlType.TEXT,
            List.of(value, arguments.constant(1, SqlType.TEXT)),
            distinct,
            filter,
            keys));
  }

  private Term orderStatistic(String name) {
    if (order.size() != 1 || distinct) {
      throw new Rejection("write " + name + "(...) WITHIN GROUP (ORDER BY value)");
    }
    Term value = order.getFirst().term();
    if (name.equals("mode")) {
      return ranked(Kind.MODE, List.of(value));
    }
    Constant fraction = arguments.constant(0, SqlType.DOUBLE);
    if (fraction.asDecimal().signum() < 0 || fraction.asDecimal().compareTo(BigDecimal.ONE) > 0) {
      throw new Rejection("a percentile lies between 0 and 1");
    }
    if (name.equals("percentile_disc")) {
      return ranked(Kind.PERCENTILE, List.of(value, fraction));
    }
    SqlType type = value.type().equals(SqlType.INTERVAL) ? SqlType.INTERVAL : SqlType.DOUBLE;
    Term below = Conversions.coerce(ranked(Kind.PERCENTILE_BELOW, List.of(value, fraction)), type);
    Term above = Conversions.coerce(ranked(Kind.PERCENTILE_ABOVE, List.of(value, fraction)), type);
    Term place = Arithmetic.multiply(fraction, Arithmetic.subtract(count(value), ONE));
    Term weight = Arithmetic.subtract(place, Terms.compute(Operator.FLOOR, place));
    return Arithmetic.add(below, Arithmetic.multiply(Arithmetic.subtract(above, below), weight));
  }

  private Term ranked(Kind kind, List<Term> terms) {
    return collector.apply(
        new Aggregation(kind, terms.getFirst().type(), terms, false, filter, order));
  }

  private Term same(Kind kind, Term value) {
    return collector.apply(Aggregation.of(kind, value.type(), value).where(filter));
  }

  private Term measure(Kind kind, SqlType type, List<Term> terms) {
    return collector.apply(new Aggregation(kind, type, terms, distinct, filter, List.of()));
  }
}
