package org.muster.sql.rewrite;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.TimeBand;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * Thins the searched side of a join that only tests for a match within a band of time. Cut time
 * into buckets as wide as the band: a band then covers the start or the end of each bucket that it
 * touches. So if it holds any time of a bucket, it holds the bucket's first or its last.
 */
final class SearchEndsOfBuckets implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Join join)
        || !join.kind().onlyTests()
        || Home.isConstant(join.right())) {
      return node;
    }
    return TimeBand.of(join).flatMap(band -> thinned(join, band)).orElse(node);
  }

  private static Optional<Node> thinned(Node.Join join, TimeBand band) {
    Variable time = band.right();
    Set<Variable> others =
        Terms.variables(
            join.conditions().stream().filter(each -> !band.conditions().contains(each)).toList());
    others.retainAll(join.right().outputs());
    if (Variety.greatest(others) == Variety.NEARLY_UNIQUE || others.contains(time)) {
      return Optional.empty();
    }
    Map<Variable, Term> keys = Terms.identity(others);
    Terms.assign(keys, TimeBand.bucket(band.width(), time));
    Variable first = Variable.holding(time);
    Variable last = Variable.holding(time);
    Node ends =
        new Node.Aggregate(
            join.right(),
            keys,
            ImmutableMap.of(
                first, Aggregation.of(Aggregation.Kind.MIN, time.type(), time),
                last, Aggregation.of(Aggregation.Kind.MAX, time.type(), time)),
            Node.Aggregate.Step.GROUPED);
    Variable isFirst = new Variable("first", SqlType.BOOLEAN, Variety.FEW);
    Node both =
        new Node.Join(
            Node.Join.Kind.INNER,
            ends,
            new Node.Values(
                List.of(isFirst), List.of(List.of(Constant.TRUE), List.of(Constant.FALSE))),
            List.of());
    Variable end = Variable.holding(time);
    Map<Variable, Term> columns = Terms.identity(others);
    columns.put(end, Terms.choose(isFirst, first, last));
    return Optional.of(
        join.with(
            join.left(),
            new Node.Project(both, columns),
            join.conditions().stream().map(each -> each.substitute(Map.of(time, end))).toList()));
  }
}
