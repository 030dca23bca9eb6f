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
import org.muster.data.sql.tree.Apply;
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
          "regr_slope",
          "regr_intercept",
          "regr_r2",
          "regr_count");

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
      case "string_agg", "corr", "covar_pop", "covar_samp" -> 2;
      default -> name.startsWith("regr_") ? 2 : 1;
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
      case "corr",
          "covar_pop",
          "covar_samp",
          "regr_slope",
          "regr_intercept",
          "regr_r2",
          "regr_count" ->
          dependence(name);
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
    Term degrees = name.endsWith("_pop") ? count : Arithmetic.subtract(count, ONE);
    boolean root = name.startsWith("stddev");
    if (value.type().isExact() && !distinct) {
      return exactSpread(
          root ? Operator.DEVIATION_DIGITS : Operator.VARIANCE_DIGITS, value, degrees);
    }
    Term variance = ratio(Arithmetic.multiply(covariance(value, value), count), degrees);
    Term result = root ? Terms.compute(Operator.SQRT, variance) : variance;
    return value.type().equals(SqlType.DOUBLE) ? result : Arithmetic.quotient(result);
  }

  /** Squares of large values would not fit 128 bits, so each value is split into two limbs. */
  private Term exactSpread(Operator operator, Term value, Term degrees) {
    int scale = value.type().scale();
    Term whole =
        scale == 0
            ? value
            : Terms.cast(
                Arithmetic.multiply(value, Constant.numeric(BigDecimal.TEN.pow(scale))),
                SqlType.WHOLE);
    List<Term> products;
    if (whole.type().equals(SqlType.INTEGER)) {
      products = List.of(ZERO, ZERO, sumOfProducts(whole, whole));
    } else {
      Term limb = Conversions.cast(Constant.bigint(1L << 32), whole.type());
      Term high = Terms.compute(Operator.DIVIDE, whole, limb);
      Term low = Terms.compute(Operator.MODULO, whole, limb);
      products =
          List.of(sumOfProducts(high, high), sumOfProducts(high, low), sumOfProducts(low, low));
    }
    List<Term> moments = new ArrayList<>();
    moments.add(count(value));
    moments.add(Terms.onlyIf(Comparisons.compare(Operator.GREATER, degrees, ZERO), degrees));
    moments.add(sum(whole));
    moments.addAll(products);
    moments.add(Constant.integer(scale));
    return Digits.asQuotient(Apply.of(operator, SqlType.DIGITS, moments));
  }

  private Term sumOfProducts(Term one, Term other) {
    return sum(Arithmetic.multiply(Terms.cast(one, SqlType.WHOLE), other));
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
      case "regr_intercept" ->
          Arithmetic.subtract(
              average(y), Arithmetic.multiply(ratio(covariance, covariance(x, x)), average(x)));
      case "regr_r2" ->
          Terms.onlyIf(
              Comparisons.compare(Operator.GREATER, covariance(x, x), ZERO),
              Terms.coalesce(
                  ratio(
                      Arithmetic.multiply(covariance, covariance),
                      Arithmetic.multiply(covariance(x, x), covariance(y, y))),
                  Constant.floating(1)));
      case "regr_count" -> count(x);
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
