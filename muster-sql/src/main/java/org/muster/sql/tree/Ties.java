package org.muster.sql.tree;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.muster.core.plan.WindowCall;

/** Settles the order of rows for the functions whose result depends on it. */
public final class Ties {
  private static final WindowFunction.Bound UNBOUNDED =
      new WindowFunction.Bound(WindowCall.Bound.Kind.UNBOUNDED, null);

  private Ties() {}

  /** The aggregation, taking rows that its own order leaves tied in the order of these keys. */
  public static Aggregation breakBy(Aggregation measure, List<Order> keys) {
    if (!joinsInOwnOrder(measure)) {
      return measure;
    }
    // Its last key is the value itself, which is there only as a last resort.
    List<Order> order = new ArrayList<>(measure.order());
    List<Order> earlier = order.subList(0, order.size() - 1);
    earlier.addAll(keys.stream().filter(key -> !earlier.contains(key)).toList());
    return new Aggregation(
        measure.kind(), measure.type(), measure.arguments(), false, measure.filter(), order);
  }

  /**
   * Has those of the measures that join texts take tied rows in one order, so that their elements
   * line up. By itself, each would sort its own values.
   */
  public static UnaryOperator<Aggregation> inStep(Collection<Aggregation> measures) {
    List<Order> values =
        measures.stream()
            .filter(Ties::joinsInOwnOrder)
            .map(measure -> measure.order().getLast())
            .distinct()
            .toList();
    return measure -> values.size() > 1 ? breakBy(measure, values) : measure;
  }

  private static boolean joinsInOwnOrder(Aggregation measure) {
    return measure.kind() == Aggregation.Kind.STRING_AGG
        && !measure.distinct()
        && !measure.order().isEmpty();
  }

  /**
   * The same as {@link #breakBy(Aggregation, List)} for a window function. More keys would change a
   * rank or a RANGE frame, since those are defined by which rows tie, so such a frame must first be
   * written as an equal ROWS frame.
   */
  public static WindowFunction breakBy(WindowFunction call, List<Order> keys) {
    if (keys.isEmpty()) {
      return call;
    }
    Aggregation measure = call.aggregation() == null ? null : breakBy(call.aggregation(), keys);
    Optional<WindowFunction.Frame> frame = frameByPosition(call);
    return new WindowFunction(
        call.function(),
        call.type(),
        measure,
        call.arguments(),
        frame.isEmpty()
            ? call.order()
            : Stream.concat(call.order().stream(), keys.stream()).distinct().toList(),
        frame.orElse(call.frame()));
  }

  /**
   * The columns that the node itself computes, and that may come out otherwise when it is computed
   * again, even after {@link #breakAll}.
   */
  public static Set<Variable> unsettled(Node node) {
    return switch (node) {
      case Node.Aggregate groups ->
          Maps.filterValues(groups.measures(), Aggregation::rounds).keySet();
      case Node.Window window ->
          Maps.filterValues(window.functions(), Ties::cannotBeSettled).keySet();
      default -> Set.of();
    };
  }

  /** Whether any node of the tree has such a column. */
  public static boolean hasUnsettled(Node root) {
    return root.contains(node -> !unsettled(node).isEmpty());
  }

  /**
   * Whether two computations of the tree as it is may differ. The sort of a subquery breaks all
   * ties, but a window need not.
   */
  public static boolean mayVary(Node root) {
    return root.contains(Node.Window.class::isInstance) || hasUnsettled(root);
  }

  private static boolean cannotBeSettled(WindowFunction call) {
    Aggregation measure = call.aggregation();
    if (measure != null) {
      // A text without an order of its own is joined in the window's.
      return measure.rounds()
          || (measure.kind() == Aggregation.Kind.STRING_AGG
              && measure.order().isEmpty()
              && frameByPosition(call).isEmpty());
    }
    return switch (call.function()) {
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> frameByPosition(call).isEmpty();
      default -> false;
    };
  }

  /**
   * The tree, made fit to be computed more than once. Its windows break ties by every column that
   * the tree uses, so each copy gives the same rows, unless it has {@link #unsettled} columns.
   */
  public static Node breakAll(Node root) {
    Set<Variable> used = new HashSet<>(root.outputs());
    addUsed(root, used);
    return breakAll(root, used);
  }

  private static Node breakAll(Node node, Set<Variable> used) {
    Node over = node.mapInputs(input -> breakAll(input, used));
    if (!(over instanceof Node.Window window)) {
      return over;
    }
    List<Order> keys =
        window.input().outputs().stream().filter(used::contains).map(Order::ascending).toList();
    return new Node.Window(
        window.input(),
        window.partition(),
        Nodes.mapValues(window.functions(), call -> breakBy(call, keys)));
  }

  /** A projection that only passes a column on does not use it. */
  private static void addUsed(Node node, Set<Variable> used) {
    used.addAll(
        Terms.variables(
            node instanceof Node.Project project
                ? Maps.filterEntries(
                        project.assignments(), each -> !each.getKey().equals(each.getValue()))
                    .values()
                : node.terms()));
    node.inputs().forEach(input -> addUsed(input, used));
  }

  /** A frame with the call's meaning that more keys do not change; empty if none is to be added. */
  private static Optional<WindowFunction.Frame> frameByPosition(WindowFunction call) {
    WindowFunction.Frame frame = call.frame();
    boolean whole = call.seesWholePartition();
    boolean asIfWhole =
        whole
            || (call.function() == WindowCall.Function.FIRST_VALUE
                && frame.equals(WindowFunction.Frame.UP_TO_PEERS));
    Optional<WindowFunction.Frame> rows = Optional.of(frame).filter(WindowFunction.Frame::rows);
    return switch (call.function()) {
      case ROW_NUMBER, NTILE, LAG, LEAD -> Optional.of(WindowFunction.Frame.UP_TO_PEERS);
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
          asIfWhole ? Optional.of(new WindowFunction.Frame(true, UNBOUNDED, UNBOUNDED)) : rows;
      case MEASURE -> whole ? Optional.empty() : rows;
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST, UNRECOGNIZED -> Optional.empty();
    };
  }
}
