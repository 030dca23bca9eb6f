package org.muster.sql.rewrite;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.TimeBand.Comparison;

/**
 * How the rows that a query takes from the logs depend on {@code now()}. The binder makes a
 * constant of that, so the query is bound at two instants, and the constants that differ are the
 * moving ones.
 */
final class MovingTimes {
  /** Every field of a time differs after this. */
  private static final Duration SHIFT = Duration.parse("P400DT1H1M1.001S");

  private static final long LONGEST_PERIOD_MILLIS = Duration.ofDays(32).toMillis();
  private static final long SECOND_MILLIS = 1_000;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /**
   * A constant of a query.
   *
   * @param test how a column is compared with it, or UNRECOGNIZED if none is
   * @param subject what is done to that column first, or UNRECOGNIZED if nothing is
   */
  private record Use(Constant value, Operator test, Operator subject) {
    Optional<Long> millis() {
      if (value.isNull()) {
        return Optional.empty();
      } else if (value.type().equals(SqlType.DATE)) {
        return Optional.of(value.asLong() * DAY_MILLIS);
      }
      return value.type().isTimestamp()
          ? Optional.of(Math.floorDiv(value.asLong(), 1000))
          : Optional.empty();
    }
  }

  private final long asOf;
  private final Function<Instant, QueryTree> binder;
  private final List<Window.Edge> starts = new ArrayList<>();
  private final List<Window.Edge> ends = new ArrayList<>();
  private boolean isObscure;

  /** The binder gives the simplified query, with {@code now()} meaning an instant. */
  MovingTimes(Instant asOf, Function<Instant, QueryTree> binder) {
    this.asOf = asOf.toEpochMilli();
    this.binder = binder;
    QueryTree query = binder.apply(asOf);
    List<Use> own = usesOf(query);
    List<Use> others = usesOf(binder.apply(otherThan(asOf)));
    isObscure = own.size() != others.size() || NewestRecord.boundsAWindow(query.root());
    for (int at = 0; at < own.size() && own.size() == others.size(); at++) {
      if (!own.get(at).equals(others.get(at))) {
        note(at, own.get(at), others.get(at));
      }
    }
    // Where only some scans end, the others' later records may be all that counts, as in NOT IN.
    long scans = logScansIn(query.root());
    for (Window.Edge end : starts.isEmpty() ? Set.<Window.Edge>of() : new LinkedHashSet<>(ends)) {
      if (Collections.frequency(ends, end) < scans
          && end.movesAt() - end.value() >= SECOND_MILLIS) {
        starts.add(shifted(end, 1));
      }
    }
  }

  private static long logScansIn(Node node) {
    return node instanceof Node.Scan scan && scan.definition().isLog()
        ? 1
        : node.inputs().stream().mapToLong(MovingTimes::logScansIn).sum();
  }

  static boolean differ(QueryTree query, QueryTree other) {
    return !usesOf(query).equals(usesOf(other));
  }

  static Instant otherThan(Instant asOf) {
    return asOf.plus(SHIFT);
  }

  static boolean differ(Term term, Term other) {
    List<Use> own = new ArrayList<>();
    List<Use> others = new ArrayList<>();
    collect(term, own);
    collect(other, others);
    return !own.equals(others);
  }

  boolean moves() {
    return isObscure || !starts.isEmpty() || !ends.isEmpty();
  }

  /** Whether {@code now()} is also used in a way whose effect is not known. */
  boolean isObscure() {
    return isObscure;
  }

  Optional<Window> window() {
    return starts.isEmpty()
        ? Optional.empty()
        : Optional.of(new Window(List.copyOf(starts), List.copyOf(ends)));
  }

  /** A time that is compared with nothing, as in a WITH query, is taken for a start. */
  private void note(int at, Use use, Use other) {
    Optional<Window.Edge> found =
        use.millis()
            .flatMap(
                time ->
                    other.millis().equals(Optional.of(time + SHIFT.toMillis()))
                        ? Optional.of(new Window.Edge(asOf, time, 1))
                        : findStep(at, time));
    if (found.isEmpty()) {
      isObscure = true;
      return;
    }
    Window.Edge edge = found.get();
    long unit = use.value.type().equals(SqlType.DATE) ? DAY_MILLIS : 1;
    // Adding a duration only keeps a record in the window for longer.
    isObscure |=
        switch (use.subject) {
          case UNRECOGNIZED -> false;
          case ADD -> use.test == Operator.LESS || use.test == Operator.LESS_OR_EQUAL;
          case TIME_BUCKET, CAST -> edge.period() == 1;
          default -> true;
        };
    if (use.test == Operator.UNRECOGNIZED && edge.period() > 1) {
      ends.add(shifted(edge, edge.period() - 1));
    }
    switch (use.test) {
      case LESS -> ends.add(shifted(edge, -1));
      case LESS_OR_EQUAL -> ends.add(shifted(edge, unit - 1));
      default -> {
        if (edge.at(asOf) > asOf || (edge.period() == 1 && edge.value() == asOf)) {
          isObscure = true;
        } else {
          // Records have microseconds, so a sliding start must lie at the last window's very end.
          starts.add(shifted(edge, use.test == Operator.GREATER || edge.period() == 1 ? unit : 0));
        }
      }
    }
  }

  private static Window.Edge shifted(Window.Edge edge, long millis) {
    return new Window.Edge(edge.movesAt(), edge.value() + millis, edge.period());
  }

  /** Finds by bisection when a bound such as the start of the hour next moves, and by how much. */
  private Optional<Window.Edge> findStep(int at, long time) {
    long before = asOf;
    long after = asOf + LONGEST_PERIOD_MILLIS;
    while (after - before > 1) {
      long middle = (before + after) / 2;
      if (timeAt(at, middle).equals(Optional.of(time))) {
        before = middle;
      } else {
        after = middle;
      }
    }
    long movesAt = after;
    return timeAt(at, movesAt)
        .filter(next -> next > time)
        .map(next -> new Window.Edge(movesAt, next, next - time));
  }

  private Optional<Long> timeAt(int at, long instant) {
    return usesOf(binder.apply(Instant.ofEpochMilli(instant))).stream()
        .skip(at)
        .findFirst()
        .flatMap(Use::millis);
  }

  /** What is only shown, and what chooses among a list's own rows, takes nothing from the logs. */
  private static List<Use> usesOf(QueryTree query) {
    Node node = query.root();
    while (node instanceof Node.Project
        || (node instanceof Node.Sort sort && sort.keepsAllRows())) {
      node = node.inputs().getFirst();
    }
    List<Use> uses = new ArrayList<>();
    collect(node, uses);
    return uses;
  }

  private static void collect(Node node, List<Use> uses) {
    switch (node) {
      case Node.Filter filter when filter.input() instanceof Node.ListScan -> {}
      case Node.Values values ->
          values.rows().forEach(row -> row.forEach(value -> collect(value, uses)));
      default -> {
        node.terms().forEach(term -> collect(term, uses));
        node.inputs().forEach(input -> collect(input, uses));
      }
    }
  }

  private static void collect(Term term, List<Use> uses) {
    if (term instanceof Constant constant) {
      uses.add(new Use(constant, Operator.UNRECOGNIZED, Operator.UNRECOGNIZED));
    } else if (term instanceof Apply call) {
      Optional<Comparison> test =
          Comparison.of(call)
              .map(each -> each.first() instanceof Constant ? each.withFirst(each.second()) : each)
              .map(MovingTimes::solved);
      if (test.isPresent() && test.get().second() instanceof Constant bound) {
        Operator subject =
            test.get().first() instanceof Apply made ? made.operator() : Operator.UNRECOGNIZED;
        uses.add(new Use(bound, test.get().operator(), subject));
        collect(test.get().first(), uses);
      } else {
        call.arguments().forEach(argument -> collect(argument, uses));
      }
    }
  }

  /** Reads both {@code now - ts < age} and {@code ts + age > now} as {@code ts > now - age}. */
  private static Comparison solved(Comparison test) {
    if (!(test.first() instanceof Apply call
        && (call.is(Operator.ADD) || call.is(Operator.SUBTRACT))
        && test.second() instanceof Constant bound
        && bound.value() instanceof Long limit)) {
      return test;
    } else if (call.argument(0) instanceof Constant now
        && now.type().isTimestamp()
        && now.value() instanceof Long instant
        && bound.type().isInterval()) {
      Constant start = new Constant(now.type(), instant - limit);
      return new Comparison(start, test.operator(), call.argument(1)).withFirst(call.argument(1));
    } else if (call.argument(1) instanceof Constant shift
        && shift.value() instanceof Long length
        && bound.type().isTimestamp()) {
      Constant start =
          new Constant(bound.type(), call.is(Operator.ADD) ? limit - length : limit + length);
      return new Comparison(call.argument(0), test.operator(), start);
    }
    return test;
  }
}
