package org.muster.sql.tree;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;

/** One aggregate function over the rows for which {@code filter} is true. */
public record Aggregation(
    Kind kind,
    SqlType type,
    List<Term> arguments,
    boolean distinct,
    Term filter,
    List<Order> order) {
  /** Averages and exact variances are not here: they are written in terms of sums and counts. */
  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX,
    BOOL_AND,
    BOOL_OR,
    BIT_AND,
    BIT_OR,
    STRING_AGG,
    /** The population covariance of two doubles. */
    COVARIANCE,
    /** The first value in the order with at least the given fraction of values up to it. */
    PERCENTILE,
    /** The values on either side of the given fraction, between which percentile_cont lies. */
    PERCENTILE_BELOW,
    PERCENTILE_ABOVE,
    MODE;

    /** Whether the result over some rows can be combined with the result over others. */
    public boolean merges() {
      return switch (this) {
        case COUNT, SUM, MIN, MAX, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR -> true;
        case STRING_AGG, COVARIANCE, PERCENTILE, PERCENTILE_BELOW, PERCENTILE_ABOVE, MODE -> false;
      };
    }
  }

  public static final Aggregation COUNT_ROWS = of(Kind.COUNT, SqlType.BIGINT);

  public static Aggregation of(Kind kind, SqlType type, Term... arguments) {
    return new Aggregation(kind, type, List.of(arguments), false, Constant.TRUE, List.of());
  }

  public Aggregation where(Term condition) {
    return new Aggregation(kind, type, arguments, distinct, condition, order);
  }

  public Term argument() {
    return arguments.getFirst();
  }

  public List<Term> terms() {
    List<Term> terms = new ArrayList<>(arguments);
    terms.add(filter);
    order.forEach(key -> terms.add(key.term()));
    return terms;
  }

  public Aggregation mapTerms(UnaryOperator<Term> change) {
    return new Aggregation(
        kind,
        type,
        arguments.stream().map(change).toList(),
        distinct,
        change.apply(filter),
        Order.map(order, change));
  }

  /** Whether results over any parts of the rows can be combined into the result over all. */
  public boolean isMergeable() {
    return !distinct && kind.merges();
  }

  /** Whether repeating a row leaves the result as it is. */
  public boolean ignoresDuplicates() {
    return distinct || (isMergeable() && kind != Kind.COUNT && kind != Kind.SUM);
  }

  /**
   * Whether the result is rounded at each step, so that its last digits hang on the rows' order.
   */
  boolean rounds() {
    return kind == Kind.COVARIANCE || (kind == Kind.SUM && type.isNumber() && !type.isExact());
  }

  public boolean isOrderStatistic() {
    return switch (kind) {
      case PERCENTILE, PERCENTILE_BELOW, PERCENTILE_ABOVE, MODE -> true;
      default -> false;
    };
  }

  /** Combines partial results. Counts combine to NULL, not zero, when there are none. */
  public Aggregation merging(Term partial) {
    return of(kind == Kind.COUNT ? Kind.SUM : kind, type, partial);
  }

  public Variable newColumn() {
    boolean picks = kind == Kind.MIN || kind == Kind.MAX;
    return new Variable(
        kind.name().toLowerCase(Locale.ROOT), type, picks ? Variety.of(argument()) : Variety.MANY);
  }

  /** Measures that were collected with their columns, as a node holds them. */
  public static Map<Variable, Aggregation> byColumn(Map<Aggregation, Variable> collected) {
    Map<Variable, Aggregation> measures = new LinkedHashMap<>();
    collected.forEach((measure, column) -> measures.put(column, measure));
    return measures;
  }
}
