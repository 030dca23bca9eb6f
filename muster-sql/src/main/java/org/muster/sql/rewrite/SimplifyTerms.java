package org.muster.sql.rewrite;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Nulls;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;

/** Folds constants, pushes NOT inward, and drops tests for NULL where there can be none. */
final class SimplifyTerms implements Rule {
  @Override
  public Node apply(Node node) {
    List<Term> before = node.terms();
    if (before.stream().allMatch(Variable.class::isInstance)) {
      return node;
    }
    Set<Variable> notNull = new HashSet<>();
    node.inputs().forEach(input -> notNull.addAll(Nulls.absentFrom(input)));
    Simplifier simplifier = new Simplifier(notNull);
    Node simpler =
        switch (node) {
          case Node.Filter filter ->
              filter.input().filter(simplifier.conditions(List.of(filter.condition())));
          case Node.Join join ->
              join.with(join.left(), join.right(), simplifier.conditions(join.conditions()));
          case Node.Aggregate aggregate ->
              countRows((Node.Aggregate) aggregate.mapTerms(simplifier::simplify), notNull);
          default -> node.mapTerms(simplifier::simplify);
        };
    return simpler.getClass() == node.getClass() && simpler.terms().equals(before) ? node : simpler;
  }

  /** Counting a column that is never NULL is counting rows, and need not read the column. */
  private static Node countRows(Node.Aggregate aggregate, Set<Variable> notNull) {
    UnaryOperator<Aggregation> simplify =
        measure ->
            measure.kind() == Aggregation.Kind.COUNT
                    && !measure.distinct()
                    && measure.arguments().stream()
                        .allMatch(argument -> Nulls.neverNull(argument, notNull))
                ? Aggregation.COUNT_ROWS.where(measure.filter())
                : measure;
    return new Node.Aggregate(
        aggregate.input(),
        aggregate.keys(),
        Nodes.mapValues(aggregate.measures(), simplify),
        aggregate.step());
  }
}
