package org.muster.sql.rewrite;

import java.util.LinkedHashMap;
import java.util.Map;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Uniqueness;
import org.muster.sql.tree.Variable;

/** Where every group is one row, an aggregate is a projection. */
final class RemoveRedundantAggregate implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Aggregate aggregate)
        || aggregate.step() == Node.Aggregate.Step.SCALAR
        || !aggregate.measures().values().stream().allMatch(measure -> measure.kind().merges())
        || !Uniqueness.holds(aggregate.input(), Uniqueness.plain(aggregate.keys().values()))) {
      return node;
    }
    Map<Variable, Term> assignments = new LinkedHashMap<>(aggregate.keys());
    aggregate.measures().forEach((column, measure) -> assignments.put(column, ofOneRow(measure)));
    return new Node.Project(aggregate.input(), assignments);
  }

  private static Term ofOneRow(Aggregation measure) {
    if (measure.kind() != Aggregation.Kind.COUNT) {
      return Terms.onlyIf(measure.filter(), Terms.cast(measure.argument(), measure.type()));
    }
    if (measure.arguments().size() != 1) {
      return Terms.choose(measure.filter(), Constant.bigint(1), Constant.bigint(0));
    }
    return Terms.choose(
        Terms.and(measure.filter(), Terms.isNotNull(measure.argument())),
        Constant.bigint(1),
        Constant.bigint(0));
  }
}
