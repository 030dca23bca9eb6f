package org.muster.sql.bind;

import com.google.common.collect.ImmutableSet;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.muster.core.plan.ArrayText;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.functions.Arguments;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Aggregation.Kind;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.typing.Arithmetic;
import org.muster.sql.typing.ArrayValues;
import org.muster.sql.typing.Conversions;
import org.muster.sql.typing.IntervalParts;

/**
 * Binds one call of an aggregate function, over a group or a window, as a term over simpler
 * aggregates. Those are mostly sums and counts, which merge exactly in any order.
 */
final class AggregateBinder {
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
          "array_agg",
          "variance",
          "var_samp",
          "var_pop",
          "stddev",
          "stddev_samp",
          "stddev_pop",
          "percentile_cont",
          "percentile_disc",
          "mode",
          "median",
          "corr",
          "covar_pop",
          "covar_samp",
          "regr_slope",
          "regr_intercept",
          "regr_r2",
          "regr_count");

  private static final Constant ONE = Constant.bigint(1);

  private final Function<Aggregation, Term> collector;
  private final Arguments arguments;
  private final boolean distinct;
  private final boolean hasFractions;
  private final Term filter;
  private final List<Order> order;

  private AggregateBinder(Syntax call, TermBinder binder, Function<Aggregation, Term> collector) {
    this.collector = collector;
    String name = FunctionCalls.nameOf(call);
    List<Syntax> children = call.children("children");
    distinct = call.flag("distinct");
    boolean countsRows =
        name.equals("count") && children.size() == 1 && ComparisonBinder.isRow(children.getFirst());
    List<Term> tableRow =
        name.equals("count") && children.size() == 1
            ? binder.wholeRow(children.getFirst())
            : List.of();
    hasFractions =
        name.startsWith("percentile_") && children.size() == 1 && isArray(children.getFirst());
    List<Term> terms;
    if (hasFractions) {
      terms = binder.array(children.getFirst(), List.of(Constant.nullOf(SqlType.UNKNOWN)));
    } else if (tableRow.isEmpty()) {
      terms = binder.bindAll(countsRows ? children.getFirst().children("children") : children);
    } else {
      terms = tableRow.subList(0, distinct ? tableRow.size() : 1);
    }
    int most = countsRows || hasFractions || !tableRow.isEmpty() ? terms.size() : arity(name);
    if (terms.size() > most || (terms.size() < most && !name.equals("count"))) {
      throw new Rejection(name + " takes " + most + " arguments, not " + terms.size());
    }
    String filterField = call.has("filter_expr") ? "filter_expr" : "filter";
    Term written =
        call.has(filterField) ? binder.condition(call.child(filterField)) : Constant.TRUE;
    // Several arguments count as a row even if all are NULL, but a padded row must not.
    filter =
        tableRow.isEmpty() || !distinct
            ? written
            : Terms.and(written, Terms.isNotNull(tableRow.getFirst()));
    List<Term> guarded = terms.stream().map(this::guard).toList();
    arguments = binder.arguments(name, countsRows && !distinct ? List.of() : guarded);
    order =
        name.equals("median") && !call.child("order_bys").has("orders")
            ? List.of(Order.ascending(summand()))
            : call.child("order_bys").children("orders").stream()
                .map(key -> Modifiers.order(key, guard(binder.bind(key.child("expression")))))
                .toList();
  }

  private static boolean isArray(Syntax argument) {
    return argument.is("type", "ARRAY_CONSTRUCTOR")
        || (argument.is("class", "CAST") && CastBinder.isToArray(argument));
  }

  static boolean isAggregate(Syntax call) {
    return NAMES.contains(FunctionCalls.nameOf(call));
  }

  /** The collector computes an aggregation, and gives the column that holds it. */
  static Term bind(Syntax call, TermBinder binder, Function<Aggregation, Term> collector) {
    if (call.is("class", "WINDOW") && FunctionCalls.nameOf(call).equals("median")) {
      throw new Rejection(
          "median cannot be used with OVER; group by the partition's keys, and join");
    }
    return new AggregateBinder(call, binder, collector).bind();
  }

  /**
   * Arguments are computed before the filter is applied, which may be there to protect them. Even a
   * sum of two columns needs that, since it can overflow.
   */
  private Term guard(Term term) {
    return filter.equals(Constant.TRUE) || term instanceof Variable || term.variables().isEmpty()
        ? term
        : Terms.onlyIf(filter, term);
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
      case "array_agg" -> arrayAggregate();
      case "percentile_cont", "percentile_disc", "mode" -> orderStatistic(name);
      case "median" -> median();
      case "corr",
          "covar_pop",
          "covar_samp",
          "regr_slope",
          "regr_intercept",
          "regr_r2",
          "regr_count" ->
          new Statistics(this, arguments, distinct).dependence(name);
      default -> new Statistics(this, arguments, distinct).spread(name);
    };
  }

  /** PostgreSQL compares networks as inets, and gives the least or greatest as one. */
  private Term comparand() {
    Term value = Conversions.settle(ArrayValues.rejectArray(arguments.get(0)));
    return value.type().equals(SqlType.CIDR) ? Conversions.cast(value, SqlType.PREFIXED) : value;
  }

  private Term summand() {
    return arguments.get(0).type().isInterval() ? arguments.get(0) : arguments.number(0);
  }

  Term sum(Term value) {
    if (value.type().isInterval()) {
      return distinct
          ? measure(
              Kind.SUM,
              value.type().equals(SqlType.DAYLESS) ? value.type() : SqlType.INTERVAL,
              List.of(value))
          : IntervalParts.sum(value, part -> measure(Kind.SUM, part.type(), List.of(part)));
    }
    SqlType type =
        switch (value.type().kind()) {
          case INTEGER -> SqlType.BIGINT;
          case BIGINT -> SqlType.WHOLE;
          default -> value.type();
        };
    Term sum = measure(Kind.SUM, type, List.of(value));
    // The engine's sum may overflow to infinity. Its multiplication then fails, as PostgreSQL's sum
    // does.
    return type.equals(SqlType.DOUBLE) ? Arithmetic.multiply(sum, ONE) : sum;
  }

  Term count(Term value) {
    return measure(Kind.COUNT, SqlType.BIGINT, List.of(value));
  }

  Term average(Term value) {
    Term sum = sum(value);
    if (value.type().isInterval()) {
      return IntervalParts.average(value, sum, count(value), each -> same(Kind.MAX, each));
    }
    return Arithmetic.divide(
        sum.type().isInteger() ? Terms.cast(sum, SqlType.WHOLE) : sum, count(value));
  }

  private Term stringAggregate() {
    Term value = arguments.text(0);
    return joined(value, value, arguments.constant(1, SqlType.TEXT, ","), SqlType.TEXT);
  }

  private Term arrayAggregate() {
    Term value = Conversions.settle(arguments.get(0));
    return joined(
        value,
        ArrayValues.element(value),
        Constant.text(ArrayText.SEPARATOR),
        ArrayValues.arrayOf(value.type()));
  }

  /**
   * Joins the values' texts. Without an order, any is right. Taking the values' own makes the
   * answer repeatable.
   */
  private Term joined(Term value, Term text, Constant separator, SqlType type) {
    if (distinct && order.stream().anyMatch(key -> !SameExpression.test(key.term(), value))) {
      throw new Rejection(
          "with DISTINCT, " + arguments.function() + " can only be ordered by its own argument");
    }
    List<Order> keys = new ArrayList<>(order);
    keys.add(Order.ascending(value));
    return collector.apply(
        new Aggregation(
            Kind.STRING_AGG,
            type,
            List.of(text, separator),
            distinct,
            filter,
            distinct ? List.of(keys.getFirst()) : keys));
  }

  private Term orderStatistic(String name) {
    if (order.size() != 1 || distinct) {
      throw new Rejection("write " + name + "(...) WITHIN GROUP (ORDER BY value)");
    }
    Term value = order.getFirst().term();
    if (name.equals("mode")) {
      return ranked(Kind.MODE, List.of(value));
    }
    if (!hasFractions) {
      return percentile(name, value, 0);
    }
    if (arguments.terms().isEmpty()) {
      throw new Rejection(name + " needs at least one fraction");
    }
    List<Term> percentiles =
        IntStream.range(0, arguments.terms().size())
            .mapToObj(index -> percentile(name, value, index))
            .toList();
    return Terms.onlyIf(Terms.isNotNull(percentiles.getFirst()), ArrayValues.of(percentiles));
  }

  private Term percentile(String name, Term value, int index) {
    Constant fraction = arguments.constant(index, SqlType.DOUBLE, "0.5");
    if (fraction.asDecimal().signum() < 0 || fraction.asDecimal().compareTo(BigDecimal.ONE) > 0) {
      throw new Rejection("a percentile lies between 0 and 1");
    }
    if (name.equals("percentile_disc")) {
      return ranked(Kind.PERCENTILE, List.of(value, fraction));
    }
    return interpolated(value, fraction);
  }

  private Term median() {
    if (distinct || !order.equals(List.of(Order.ascending(summand())))) {
      throw new Rejection("median takes neither DISTINCT nor an order");
    }
    return interpolated(summand(), new Constant(SqlType.DOUBLE, 0.5));
  }

  private Term interpolated(Term value, Constant fraction) {
    SqlType type = value.type().isInterval() ? value.type() : SqlType.DOUBLE;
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

  Term same(Kind kind, Term value) {
    return collector.apply(Aggregation.of(kind, value.type(), value).where(filter));
  }

  Term measure(Kind kind, SqlType type, List<Term> terms) {
    return collector.apply(new Aggregation(kind, type, terms, distinct, filter, List.of()));
  }
}
