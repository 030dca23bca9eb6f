package org.muster.sql.rewrite;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.TimeBand.Comparison;
import org.muster.sql.tree.ZoneOffsets;

/**
 * How the rows that a query takes from the logs depend on {@code now()}. The binder makes a
 * constant of that, so the query is bound at two instants, and the constants that differ are the
 * moving ones.
 *
 * <p>A bound parts newer records from older ones, and the records on either side may be the ones
 * that count. So it is taken both for a start and for an end, unless its place proves otherwise.
 */
final class MovingTimes {
  /** Every field of a time differs after this. */
  private static final Duration SHIFT = Duration.parse("P400DT1H1M1.001S");

  private static final long LONGEST_PERIOD_MILLIS = Duration.ofDays(32).toMillis();
  private static final long SECOND_MILLIS = 1_000;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /**
   * Where a constant stands.
   *
   * @param scan the number of the scan of a log whose records must all pass its test, or 0
   * @param onlyAdds whether a record that passes the test can take no row away from those that
   *     other records give
   */
  private record Place(int scan, boolean onlyAdds) {
    static final Place UNKNOWN = new Place(0, false);
  }

  /**
   * A constant of a query.
   *
   * @param test how a column is compared with it, or UNRECOGNIZED if none is
   * @param subject what is done to that column first, or UNRECOGNIZED if nothing is
   */
  private record Use(Constant value, Operator test, Operator subject, Place place) {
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

  /** The starts that may be ends, as in NOT EXISTS. */
  private final List<Window.Edge> doubtfulStarts = new ArrayList<>();

  /** For the start that would follow each end, the scans that stop there. */
  private final SetMultimap<Window.Edge, Integer> stoppedScans = LinkedHashMultimap.create();

  /** The binder binds the query with {@code now()} meaning an instant. */
  MovingTimes(Instant asOf, Function<Instant, QueryTree> binder) {
    this.asOf = asOf.toEpochMilli();
    this.binder = binder.andThen(Optimizer::simplify);
    QueryTree bound = binder.apply(asOf);
    QueryTree query = Optimizer.simplify(bound);
    List<Use> own = usesOf(query);
    List<Use> others = usesOf(this.binder.apply(otherThan(asOf)));
    isObscure = own.size() != others.size() || NewestRecord.boundsAWindow(bound.root());
    for (int at = 0; at < own.size() && own.size() == others.size(); at++) {
      if (!own.get(at).equals(others.get(at))) {
        note(at, own.get(at), others.get(at));
        // A time that is compared with nothing may be moved before it is.
        isObscure |=
            own.get(at).test == Operator.UNRECOGNIZED
                && query.root().contains(MovingTimes::shiftsATime);
      }
    }
    long scans = logScansIn(query.root());
    for (Window.Edge start : stoppedScans.keySet()) {
      if (stoppedScans.get(start).stream().filter(scan -> scan != 0).count() < scans) {
        noteLaterRecords(start);
      }
    }
    doubtfulStarts.forEach(this::noteEarlierRecords);
  }

  /** The records after an end are read too, and may be all that counts, as in NOT IN. */
  private void noteLaterRecords(Window.Edge start) {
    if (lengthAfter(start) >= SECOND_MILLIS) {
      starts.add(start);
    } else {
      isObscure |= lengthAfter(start) > 0;
    }
  }

  /** A record may count only once it is older than this start, and until it passes another. */
  private void noteEarlierRecords(Window.Edge start) {
    if (start.period() > 1) {
      isObscure |=
          starts.stream()
              .anyMatch(
                  other ->
                      other.period() == 1
                          && lengthAfter(other) < lengthAfter(start) + start.period());
    } else if (starts.stream().anyMatch(other -> !other.equals(start))) {
      ends.add(shifted(start, -2));
    }
  }

  /** How far a start lies before {@code now()} at the most. */
  private static long lengthAfter(Window.Edge start) {
    return start.movesAt() + start.period() - start.value();
  }

  private static boolean shiftsATime(Node node) {
    boolean tests = node instanceof Node.Filter || node instanceof Node.Join;
    return node.terms().stream().anyMatch(term -> shiftsATime(term, tests));
  }

  private static boolean shiftsATime(Term term, boolean isTested) {
    return term instanceof Apply call
        && (((call.is(Operator.ADD) || call.is(Operator.SUBTRACT))
                && (call.type().isTimestamp() || (isTested && call.type().isInterval())))
            || call.arguments().stream().anyMatch(argument -> shiftsATime(argument, isTested)));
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
    collect(term, Place.UNKNOWN, own);
    collect(other, Place.UNKNOWN, others);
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
      case LESS, LESS_OR_EQUAL -> {
        Window.Edge end = shifted(edge, use.test == Operator.LESS ? -1 : unit - 1);
        ends.add(end);
        stoppedScans.put(shifted(edge.period() == 1 ? edge : end, 1), use.place.scan);
      }
      default -> {
        if (edge.at(asOf) > asOf || (edge.period() == 1 && edge.value() == asOf)) {
          isObscure = true;
        } else {
          // Records have microseconds, so a sliding start must lie at the last window's very end.
          starts.add(shifted(edge, use.test == Operator.GREATER || edge.period() == 1 ? unit : 0));
          if (!use.place.onlyAdds) {
            doubtfulStarts.add(starts.getLast());
          }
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
    collect(node, true, false, uses);
    return uses;
  }

  /**
   * @param onlyAdds see {@link Place}
   * @param isCombined whether these rows are later combined with others
   */
  private static void collect(Node node, boolean onlyAdds, boolean isCombined, List<Use> uses) {
    switch (node) {
      case Node.Filter filter when filter.input() instanceof Node.ListScan -> {}
      case Node.Filter filter when filter.input() instanceof Node.Scan scan ->
          collect(
              filter.condition(),
              new Place(scan.definition().isLog() ? uses.size() + 1 : 0, onlyAdds),
              uses);
      case Node.Values values ->
          values.rows().forEach(row -> row.forEach(value -> collect(value, Place.UNKNOWN, uses)));
      case Node.Join join -> {
        join.terms().forEach(term -> collect(term, Place.UNKNOWN, uses));
        collect(join.left(), onlyAdds && join.kind() != Node.Join.Kind.FULL, true, uses);
        collect(join.right(), onlyAdds && join.kind().needsMatch(), true, uses);
      }
      default -> {
        node.terms().forEach(term -> collect(term, Place.UNKNOWN, uses));
        // What is measured over one window may be set against what is measured over another.
        boolean compares =
            measures(node) && (isCombined || node.contains(Node.Union.class::isInstance));
        node.inputs().forEach(input -> collect(input, onlyAdds && !compares, isCombined, uses));
      }
    }
  }

  private static boolean measures(Node node) {
    return switch (node) {
      case Node.Aggregate aggregate -> !aggregate.measures().isEmpty();
      case Node.Sort sort -> !sort.keepsAllRows();
      default -> node instanceof Node.Window;
    };
  }

  private static void collect(Term term, Place place, List<Use> uses) {
    if (term instanceof Constant constant) {
      uses.add(new Use(constant, Operator.UNRECOGNIZED, Operator.UNRECOGNIZED, Place.UNKNOWN));
    } else if (term instanceof Apply call && !ZoneOffsets.isOne(call)) {
      Optional<Comparison> test =
          Comparison.of(call)
              .map(each -> each.first() instanceof Constant ? each.withFirst(each.second()) : each)
              .map(MovingTimes::solved);
      if (test.isPresent() && test.get().second() instanceof Constant bound) {
        Operator subject =
            test.get().first() instanceof Apply made ? made.operator() : Operator.UNRECOGNIZED;
        // A local time is no instant, so its bound says nothing of a record's age.
        subject = ZoneOffsets.areIn(test.get().first()) ? Operator.CASE : subject;
        uses.add(new Use(bound, test.get().operator(), subject, place));
        collect(test.get().first(), Place.UNKNOWN, uses);
      } else {
        Place inner =
            switch (call.operator()) {
              case AND -> place;
              case OR -> new Place(0, place.onlyAdds);
              default -> Place.UNKNOWN;
            };
        call.arguments().forEach(argument -> collect(argument, inner, uses));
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
