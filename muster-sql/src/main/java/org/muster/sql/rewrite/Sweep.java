package org.muster.sql.rewrite;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.TimeBand;
import org.muster.sql.tree.Variable;

/**
 * Turns a question about a window of time into one about a longer span, so that a list's entries
 * can be looked for in the past. Unlike the other rewrites, this one changes the answer. {@link
 * WatchShape} says for which questions it finds all that their windows would have.
 */
public final class Sweep {
  /** The columns that hold a log record's own time. */
  private final Set<Variable> times = new HashSet<>();

  /** The tests of those columns, in the order in which they were met. */
  private final List<Term> bounds = new ArrayList<>();

  private final IntPredicate isDropped;

  private Sweep(IntPredicate isDropped) {
    this.isDropped = isDropped;
  }

  /**
   * The query over the records from one time to {@code asOf}, without its window and its last
   * LIMIT.
   *
   * @param binder binds the query with {@code now()} meaning an instant
   */
  public static QueryTree over(long fromMillis, Instant asOf, Function<Instant, QueryTree> binder) {
    QueryTree query = binder.apply(asOf);
    QueryTree widened = widened(query, binder.apply(MovingTimes.otherThan(asOf)));
    return widened.withRoot(within(widened.root(), fromMillis, asOf.toEpochMilli()));
  }

  /** Drops the last LIMIT, and the bounds that differ in the same query at another instant. */
  static QueryTree widened(QueryTree query, QueryTree other) {
    List<Term> own = boundsOf(query);
    List<Term> others = boundsOf(other);
    IntPredicate moves =
        at -> at < others.size() && MovingTimes.differ(own.get(at), others.get(at));
    return query.withRoot(withoutLimit(new Sweep(moves).withoutBounds(query.root())));
  }

  private static List<Term> boundsOf(QueryTree query) {
    Sweep sweep = new Sweep(_ -> false);
    var _ = sweep.withoutBounds(query.root());
    return sweep.bounds;
  }

  private static Node withoutLimit(Node node) {
    return switch (node) {
      case Node.Project project -> project.mapInputs(Sweep::withoutLimit);
      case Node.Sort sort when sort.offset() == 0 ->
          sort.order().isEmpty()
              ? sort.input()
              : new Node.Sort(sort.input(), sort.order(), 0, null);
      default -> node;
    };
  }

  private static Node within(Node node, long fromMillis, long untilMillis) {
    if (!(node instanceof Node.Scan scan) || timeOf(scan).isEmpty()) {
      return node.mapInputs(input -> within(input, fromMillis, untilMillis));
    }
    Variable time = timeOf(scan).orElseThrow();
    Term until = Terms.test(Operator.LESS_OR_EQUAL, time, instant(untilMillis));
    return scan.filter(
        fromMillis == Long.MIN_VALUE
            ? List.of(until)
            : List.of(Terms.test(Operator.GREATER_OR_EQUAL, time, instant(fromMillis)), until));
  }

  private static Constant instant(long millis) {
    return new Constant(SqlType.TIMESTAMP, 1000 * millis);
  }

  static Optional<Variable> timeOf(Node.Scan scan) {
    return scan.definition()
        .timePosition()
        .filter(_ -> scan.definition().isLog())
        .flatMap(
            time ->
                scan.columns().keySet().stream()
                    .filter(column -> time.equals(scan.columns().get(column)))
                    .findAny());
  }

  private Node withoutBounds(Node top) {
    Node node = top.mapInputs(this::withoutBounds);
    switch (node) {
      case Node.Scan scan -> timeOf(scan).ifPresent(times::add);
      case Node.Project project -> project.assignments().forEach(this::noteIfTime);
      case Node.Union union ->
          union.branches().forEach(branch -> union.definitions(branch).forEach(this::noteIfTime));
      case Node.Filter filter -> {
        return filter.input().filter(Terms.conjuncts(withoutBounds(filter.condition())));
      }
      case Node.Join join -> {
        List<Term> conditions =
            Terms.conjuncts(Terms.and(join.conditions())).stream()
                // Without a test of its left side, an outer or anti join could give fewer rows.
                .map(
                    test ->
                        join.kind().needsMatch() || test.readsOnly(join.right().outputs())
                            ? withoutBounds(test)
                            : test)
                .toList();
        return join.with(join.left(), join.right(), Terms.conjuncts(Terms.and(conditions)));
      }
      default -> {}
    }
    return node;
  }

  private Term withoutBounds(Term condition) {
    if (condition instanceof Apply call && (call.is(Operator.AND) || call.is(Operator.OR))) {
      List<Term> parts = call.arguments().stream().map(this::withoutBounds).toList();
      return call.is(Operator.AND) ? Terms.and(parts) : Terms.or(parts);
    } else if (!isBound(condition)) {
      return condition;
    }
    bounds.add(condition);
    return isDropped.test(bounds.size() - 1) ? Constant.TRUE : condition;
  }

  private void noteIfTime(Variable column, Term value) {
    if (value instanceof Variable source && times.contains(source)) {
      times.add(column);
    }
  }

  /** It compares instants or ages. A test of the hour of the day compares numbers, and stays. */
  private boolean isBound(Term condition) {
    return condition.variables().stream().filter(times::contains).count() == 1
        && TimeBand.Comparison.of(condition)
            .map(TimeBand.Comparison::first)
            .or(() -> condition.argumentsOf(Operator.EQUAL).stream().findFirst())
            .map(Term::type)
            .filter(type -> type.isTimestamp() || type.isInterval() || type.equals(SqlType.DATE))
            .isPresent();
  }
}
