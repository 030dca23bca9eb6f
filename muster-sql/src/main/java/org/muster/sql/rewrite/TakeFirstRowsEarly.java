package org.muster.sql.rewrite;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.WindowCall;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Uniqueness;
import org.muster.sql.tree.WindowFunction;

/**
 * Takes the first N rows before they are ranked, joined to a single row such as a total, or
 * compared with a bound on the value that they are sorted by. What becomes of a row there does not
 * depend on the rows after it, so one peer need then hold only N rows.
 */
final class TakeFirstRowsEarly implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Sort sort) || sort.limit() == null) {
      return node;
    }
    return pushedInto(
            sort.input(), sort.order(), LongMath.saturatedAdd(sort.offset(), sort.limit()))
        .map(input -> sort.mapInputs(_ -> input))
        .orElse(node);
  }

  /** The node over just the first rows of its input, if that gives its own first rows. */
  private static Optional<Node> pushedInto(Node node, List<Order> order, long count) {
    return switch (node) {
      case Node.Project project ->
          pushedInto(
                  project.input(),
                  Order.map(order, term -> term.substitute(project.assignments())),
                  count)
              .map(input -> project.mapInputs(_ -> input));
      case Node.Join join
          when (join.kind() == Node.Join.Kind.LEFT || keepsAllOrNone(join, order))
              && Uniqueness.mostRows(join.right()) <= 1
              && !Home.runs(join)
              && order.stream().allMatch(key -> key.term().readsOnly(join.left().outputs())) ->
          Optional.of(join.with(first(join.left(), order, count), join.right()));
      case Node.Join join when join.kind().needsMatch() && !Home.runs(join) ->
          beforeComparison(join, order, count);
      case Node.Window window when window.partition().isEmpty() ->
          orderOfInput(window, order)
              .map(keys -> window.mapInputs(input -> first(input, keys, count)));
      default -> Optional.empty();
    };
  }

  /** Where a cross join keeps no row, the order would not have been computed. */
  private static boolean keepsAllOrNone(Node.Join join, List<Order> order) {
    return join.kind() == Node.Join.Kind.INNER
        && join.conditions().isEmpty()
        && order.stream().allMatch(key -> Terms.cannotFail(key.term()));
  }

  /** The join over one side's first rows, if a row that has a match shares it with all earlier. */
  private static Optional<Node> beforeComparison(Node.Join join, List<Order> order, long count) {
    if (order.isEmpty()
        || join.conditions().size() != 1
        || !(RefineInexactNumerics.asWritten(join.conditions().getFirst()) instanceof Apply test)) {
      return Optional.empty();
    }
    Term value = order.getFirst().term();
    boolean isLeft = value.readsOnly(join.left().outputs());
    Node sorted = isLeft ? join.left() : join.right();
    Node other = isLeft ? join.right() : join.left();
    boolean greater = test.is(Operator.GREATER) || test.is(Operator.GREATER_OR_EQUAL);
    boolean less = test.is(Operator.LESS) || test.is(Operator.LESS_OR_EQUAL);
    int place = greater == order.getFirst().descending() ? 0 : 1;
    if (!(greater || less)
        || !sortsLike(test.argument(place), value)
        || !test.argument(1 - place).readsOnly(other.outputs())
        || !order.stream()
            .allMatch(key -> key.term().readsOnly(sorted.outputs()) && Terms.cannotFail(key.term()))
        || Uniqueness.mostRows(sorted) <= count) {
      return Optional.empty();
    }
    // A NULL has no match, but may sort first.
    Node leading = first(sorted.filter(List.of(Terms.isNotNull(value))), order, count);
    return Optional.of(isLeft ? join.with(leading, other) : join.with(other, leading));
  }

  private static boolean sortsLike(Term term, Term value) {
    return term.equals(value)
        || (value.type().isInteger()
            && term.type().isNumber()
            && term.argumentsOf(Operator.CAST).equals(List.of(value)));
  }

  private static Node first(Node rows, List<Order> order, long count) {
    return pushedInto(rows, order, count).orElseGet(() -> new Node.Sort(rows, order, 0, count));
  }

  /** An order of the window's input that agrees both with the given one and with every call's. */
  private static Optional<List<Order>> orderOfInput(Node.Window window, List<Order> order) {
    List<Order> keys = new ArrayList<>();
    for (Order key : order) {
      WindowFunction call = window.functions().get(key.term());
      if (key.term().readsOnly(window.input().outputs())) {
        keys.add(key);
      } else if (call != null && call.isRank() && !key.descending()) {
        keys.addAll(call.order());
      } else {
        return Optional.empty();
      }
    }
    List<Order> longest = keys.stream().distinct().toList();
    for (WindowFunction call : window.functions().values()) {
      List<Order> own = call.order().stream().distinct().toList();
      int common = Math.min(own.size(), longest.size());
      if (!readsOnlyEarlierRows(call)
          || !own.subList(0, common).equals(longest.subList(0, common))) {
        return Optional.empty();
      }
      longest = own.size() > longest.size() ? own : longest;
    }
    return Optional.of(longest);
  }

  /** A RANGE frame also holds the row's peers, some of which may come after the first N. */
  private static boolean readsOnlyEarlierRows(WindowFunction call) {
    WindowCall.Bound.Kind end = call.frame().upper().kind();
    return call.isRank()
        || (call.function() == WindowCall.Function.MEASURE
            && call.frame().rows()
            && (end == WindowCall.Bound.Kind.CURRENT_ROW
                || end == WindowCall.Bound.Kind.PRECEDING));
  }
}
