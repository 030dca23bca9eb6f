package org.muster.sql.rewrite;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.WindowCall;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.TimeBand.Comparison;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.WindowFunction;

/**
 * Finds a window that may move with the newest record's time, and not with {@code now()}. It
 * follows each value that comes from a record's time, whatever its type. Only a record's own time
 * and the earliest of some are known to stay as they are when later records come.
 */
final class NewestRecord {
  /** What stands for the times of single records. */
  private static final Object OWN = new Object();

  /** For each column, what has chosen the times that it is computed from. */
  private final SetMultimap<Variable, Object> origins = HashMultimap.create();

  /** Those origins whose choice a later record can change. */
  private final Set<Object> moving = new HashSet<>();

  /** The columns that are computed from times, such as their minutes. */
  private final Set<Term> computed = new HashSet<>();

  private NewestRecord() {}

  /** The query's last LIMIT is not taken for a window, since its rows show that it cuts. */
  static boolean boundsAWindow(Node root) {
    return root instanceof Node.Project project
        ? boundsAWindow(project.input())
        : new NewestRecord().isBoundIn(root instanceof Node.Sort sort ? sort.input() : root);
  }

  private boolean isBoundIn(Node node) {
    if (node.inputs().stream().anyMatch(this::isBoundIn)) {
      return true;
    }
    follow(node);
    return switch (node) {
      case Node.Sort sort -> !sort.keepsAllRows() && favoursTheNewest(sort.order(), List.of());
      case Node.Join _, Node.Filter _, Node.Aggregate _ ->
          node.terms().stream().anyMatch(this::isBound) || seeksLater(node);
      default -> false;
    };
  }

  private void follow(Node node) {
    switch (node) {
      case Node.Scan scan -> Sweep.timeOf(scan).ifPresent(time -> origins.put(time, OWN));
      case Node.Project project -> project.assignments().forEach(this::derive);
      case Node.Union union ->
          union.branches().forEach(branch -> union.definitions(branch).forEach(this::derive));
      case Node.Aggregate aggregate -> {
        aggregate.keys().forEach(this::derive);
        Object groups = new Object();
        aggregate.measures().forEach((column, measure) -> choose(column, measure, groups));
      }
      case Node.Window window ->
          window.functions().forEach((column, function) -> choose(column, function, window));
      default -> {}
    }
  }

  private void derive(Variable column, Term value) {
    origins.putAll(column, originsOf(value));
    if (isComputed(value)) {
      computed.add(column);
    }
  }

  private boolean isComputed(Term value) {
    return value instanceof Apply || computed.contains(value);
  }

  private void choose(Variable column, Aggregation measure, Object origin) {
    if (measure.kind() != Aggregation.Kind.COUNT
        && Stream.concat(measure.arguments().stream(), measure.order().stream().map(Order::term))
            .anyMatch(this::isTimed)) {
      origins.put(column, origin);
      if (measure.kind() != Aggregation.Kind.MIN || !isSteadyTime(measure.argument())) {
        moving.add(origin);
      }
    }
  }

  private void choose(Variable column, WindowFunction function, Node.Window window) {
    if (function.function() == WindowCall.Function.LAG
        || function.function() == WindowCall.Function.LEAD) {
      function.arguments().forEach(argument -> origins.putAll(column, originsOf(argument)));
      return;
    } else if (function.aggregation() != null) {
      choose(column, function.aggregation(), column);
    } else if (function.arguments().stream().anyMatch(this::isTimed)) {
      origins.put(column, column);
      moving.add(column);
    }
    if (!isTimed(column) && favoursTheNewest(function.order(), window.partition())) {
      moving.add(column);
      if (window.partition().isEmpty()) {
        origins.putAll(column, Set.of(OWN, column));
      } else {
        // The rank may be used to keep the newest record of each key.
        window.input().outputs().stream()
            .filter(this::isTimed)
            .forEach(time -> origins.replaceValues(time, Set.of(column)));
      }
    }
  }

  private boolean favoursTheNewest(List<Order> order, List<Variable> partition) {
    return order.stream()
        .filter(key -> !key.term().readsOnly(partition))
        .limit(1)
        .anyMatch(key -> isTimed(key.term()) && (key.descending() || !isSteadyTime(key.term())));
  }

  /** Whether it sets a time that moves against another. An equality only finds that time's row. */
  private boolean isBound(Term test) {
    if (test instanceof Apply call && (call.is(Operator.AND) || call.is(Operator.OR))) {
      return call.arguments().stream().anyMatch(this::isBound);
    }
    Set<Object> read = originsOf(test);
    return read.size() > 1 && read.stream().anyMatch(moving::contains) && !isLookUp(test);
  }

  private boolean isLookUp(Term test) {
    return test instanceof Apply call
        && (call.is(Operator.EQUAL) || call.is(Operator.IS_NOT_DISTINCT_FROM))
        && call.arguments().stream().noneMatch(this::isComputed);
  }

  /** Whether a row may count only until a record comes that is later by any length of time. */
  private boolean seeksLater(Node node) {
    return switch (node) {
      case Node.Join join when !join.kind().needsMatch() ->
          seeksLater(node.terms(), join.left().outputs(), join.right().outputs());
      // A correlated subquery's rows are joined with the distinct values of the outer ones.
      case Node.Filter(Node.Join join, Term condition)
          when join.right() instanceof Node.Aggregate outer && outer.measures().isEmpty() ->
          seeksLater(List.of(condition), outer.outputs(), join.left().outputs());
      default -> false;
    };
  }

  private boolean seeksLater(List<Term> conditions, List<Variable> own, List<Variable> sought) {
    List<Term> tests =
        Terms.conjuncts(Terms.and(conditions)).stream()
            .filter(test -> !test.is(Operator.EQUAL) && !test.is(Operator.IS_NOT_DISTINCT_FROM))
            .filter(test -> readsATimeOf(test, sought) && readsATimeOf(test, own))
            .toList();
    return !tests.isEmpty()
        && tests.stream()
            .flatMap(test -> Comparison.of(test).stream())
            .map(test -> test.second().readsOnly(sought) ? test.withFirst(test.second()) : test)
            .filter(test -> test.first().readsOnly(sought) && isSteadyTime(test.first()))
            .map(Comparison::operator)
            .noneMatch(test -> test == Operator.LESS || test == Operator.LESS_OR_EQUAL);
  }

  private boolean readsATimeOf(Term test, List<Variable> columns) {
    return test.variables().stream().filter(columns::contains).anyMatch(this::isTimed);
  }

  private boolean isSteadyTime(Term value) {
    return value.type().isTimestamp() && originsOf(value).stream().noneMatch(moving::contains);
  }

  private boolean isTimed(Term value) {
    return !originsOf(value).isEmpty();
  }

  private Set<Object> originsOf(Term value) {
    return value.variables().stream()
        .flatMap(column -> origins.get(column).stream())
        .collect(toSet());
  }
}
