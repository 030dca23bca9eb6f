package org.muster.sql.rewrite;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Nulls;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Uniqueness;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * Turns a count over SELECT DISTINCT into count(DISTINCT), so that both spellings get one plan. As
 * two aggregates, the pairs would be rehashed once to drop repeats, and again to be counted.
 */
final class CountValuesRatherThanGroups implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(new MergeProjects().apply(node) instanceof Node.Aggregate counts)
        || counts.step() != Node.Aggregate.Step.GROUPED
        || !(counts.input() instanceof Node.Aggregate pairs)
        || pairs.step() != Node.Aggregate.Step.GROUPED
        || !pairs.measures().isEmpty()
        || Home.runs(pairs)) {
      return node;
    }
    Set<Variable> keys = Uniqueness.plain(counts.keys().values());
    Set<Variable> others = Sets.difference(pairs.keys().keySet(), keys);
    if (!keys.containsAll(counts.keys().values()) || others.size() != 1) {
      return node;
    }
    Variable value = others.iterator().next();
    // Where both have many values, a busy key's pairs are better spread than brought together.
    if (Variety.of(value).atLeast(Variety.MANY) == Variety.greatest(keys).atLeast(Variety.MANY)
        || !counts.measures().values().stream().allMatch(each -> counts(each, value, pairs))) {
      return node;
    }
    List<Term> counted = List.of(value.substitute(pairs.keys()));
    return new Node.Aggregate(
        pairs.input(),
        Nodes.mapValues(counts.keys(), key -> key.substitute(pairs.keys())),
        Nodes.mapValues(
            counts.measures(),
            each ->
                new Aggregation(each.kind(), each.type(), counted, true, each.filter(), List.of())),
        counts.step());
  }

  private static boolean counts(Aggregation measure, Variable value, Node pairs) {
    Aggregation ofValue = Aggregation.of(Aggregation.Kind.COUNT, measure.type(), value);
    return measure.equals(ofValue)
        || (measure.equals(Aggregation.COUNT_ROWS) && Nulls.absentFrom(pairs).contains(value));
  }
}
