package org.muster.sql.rewrite;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Aggregation.Kind;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Uniqueness;
import org.muster.sql.tree.Variable;

/**
 * Counts the distinct sites of one side of an inner join before joining, if the groups' keys
 * include all that the join reads of that side. A group then holds either all of the side's rows
 * with those keys, or none. The side sends rows that merge, where it would have sent each key with
 * its site.
 */
final class CountSitesBelowJoin implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(new MergeProjects().apply(node) instanceof Node.Aggregate groups)
        || groups.step() != Node.Aggregate.Step.GROUPED
        || !(groups.input() instanceof Node.Join join)
        || join.kind() != Node.Join.Kind.INNER
        || Home.runs(join)
        || !groups.measures().values().stream().allMatch(Aggregation::ignoresDuplicates)) {
      return node;
    }
    return below(groups, join, join.left())
        .or(() -> below(groups, join, join.right()))
        .map(this::apply)
        .orElse(node);
  }

  @SuppressWarnings("ReferenceEquality") // A side is one place in the tree.
  private static Optional<Node> below(Node.Aggregate groups, Node.Join join, Node side) {
    Set<Variable> keys = Terms.variables(join.conditions());
    keys.addAll(Terms.variables(groups.keys().values()));
    keys.retainAll(side.outputs());
    Map<Variable, Aggregation> inner = new LinkedHashMap<>();
    Map<Variable, Aggregation> outer = new LinkedHashMap<>(groups.measures());
    for (Map.Entry<Variable, Aggregation> entry : outer.entrySet()) {
      Aggregation measure = entry.getValue();
      Set<Variable> read = Terms.variables(measure.terms());
      read.retainAll(side.outputs());
      if (keys.containsAll(read)) {
        continue;
      }
      if (!canMove(measure, side)) {
        return Optional.empty();
      }
      Variable column = Variable.holding(entry.getKey());
      inner.put(column, measure);
      entry.setValue(Aggregation.of(Kind.MAX, measure.type(), column));
    }
    if (keys.isEmpty()
        || !Uniqueness.plain(groups.keys().values()).containsAll(keys)
        || inner.values().stream().noneMatch(measure -> countsSites(measure, side))) {
      return Optional.empty();
    }
    Node counted = new Node.Aggregate(side, Terms.identity(keys), inner, groups.step());
    return Optional.of(
        new Node.Aggregate(
            join.mapInputs(input -> input == side ? counted : input),
            groups.keys(),
            outer,
            groups.step()));
  }

  /** Below the join, a measure also sees the rows that have no match. */
  private static boolean canMove(Aggregation measure, Node side) {
    return (measure.kind() == Kind.COUNT
            || measure.kind() == Kind.MIN
            || measure.kind() == Kind.MAX)
        && measure.terms().stream()
            .allMatch(term -> term.readsOnly(side.outputs()) && Terms.cannotFail(term));
  }

  private static boolean countsSites(Aggregation measure, Node side) {
    return measure.kind() == Kind.COUNT
        && Home.siteColumns(side).filter(site -> site.containsAll(measure.arguments())).isPresent();
  }
}
