package org.muster.sql.rewrite;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Uniqueness;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;
import org.muster.sql.tree.WindowFunction;

/**
 * Computes a total over all rows, such as {@code sum(x) OVER ()}, as an aggregate that is joined to
 * each row. As a window it would bring every row to one peer.
 */
final class JoinToTotals implements Rule {
  /** So few rows are better gathered than given further stages. */
  private static final long FEW_ROWS = 100_000;

  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Window window)
        || !window.partition().isEmpty()
        || isSmall(window.input())
        || !Copy.isFaithful(window.input())) {
      return node;
    }
    Copy copy = Copy.of(window.input());
    Map<Variable, Aggregation> totals = new LinkedHashMap<>();
    Map<Variable, WindowFunction> others = new LinkedHashMap<>();
    window
        .functions()
        .forEach(
            (column, call) -> {
              Aggregation measure = call.aggregation();
              if (measure != null && measure.isMergeable() && call.seesWholePartition()) {
                totals.put(column, measure.mapTerms(copy::term));
              } else {
                others.put(column, call);
              }
            });
    if (totals.isEmpty()) {
      return node;
    }
    return new Node.Join(
        Node.Join.Kind.LEFT,
        others.isEmpty() ? window.input() : new Node.Window(window.input(), List.of(), others),
        new Node.Aggregate(copy.node(), Map.of(), totals, Node.Aggregate.Step.SCALAR),
        List.of());
  }

  private static boolean isSmall(Node rows) {
    return switch (rows) {
      case Node.Project _, Node.Filter _ -> isSmall(rows.inputs().getFirst());
      case Node.Aggregate groups -> !Variety.greatest(groups.keys().values()).atLeast(Variety.MANY);
      default ->
          Uniqueness.mostRows(rows) <= FEW_ROWS
              || !rows.contains(
                  part ->
                      part instanceof Node.Shared
                          || (part instanceof Node.Scan scan && scan.definition().isStored()));
    };
  }
}
