package org.muster.sql.rewrite;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * Counts the distinct values of different columns separately, when there are few groups. Together
 * they would send every combination: for sources and sites, each source once for every site.
 */
final class SplitDistinctAggregates implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Aggregate aggregate)
        || aggregate.step() == Node.Aggregate.Step.PARTIAL
        || Variety.greatest(aggregate.keys().values()).atLeast(Variety.MANY)
        || Home.runs(aggregate)
        || !Home.runs(aggregate.input())
        || !Copy.isFaithful(aggregate.input())) {
      return node;
    }
    Set<Variable> site = Home.siteColumns(aggregate.input()).orElseThrow();
    Map<List<Term>, Map<Variable, Aggregation>> parts = new LinkedHashMap<>();
    Map<Variable, Aggregation> plain = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (column, measure) ->
                (measure.distinct()
                        ? parts.computeIfAbsent(measure.arguments(), _ -> new LinkedHashMap<>())
                        : plain)
                    .put(column, measure));
    if (parts.size() < 2) {
      return node;
    }
    // The other measures cost nothing more where distinct sites are counted.
    parts.entrySet().stream()
        .min(Comparator.comparing(part -> !site.containsAll(part.getKey())))
        .orElseThrow()
        .getValue()
        .putAll(plain);

    return separately(aggregate, parts.values());
  }

  /** The aggregate's rows, from one aggregate for each part of its measures. */
  static Node separately(Node.Aggregate aggregate, Collection<Map<Variable, Aggregation>> parts) {
    Map<Variable, Variable> gathered = Maps.toMap(aggregate.outputs(), Variable::holding);
    Node union =
        new Node.Union(
            List.copyOf(gathered.values()),
            parts.stream().map(part -> branch(aggregate, part)).toList());
    Map<Variable, Aggregation> picks = new LinkedHashMap<>();
    aggregate
        .measures()
        .keySet()
        .forEach(
            column ->
                picks.put(
                    column,
                    Aggregation.of(
                        Aggregation.Kind.MAX, column.type(), column.substitute(gathered))));
    Map<Variable, Term> keys =
        Nodes.mapValues(Terms.identity(aggregate.keys().keySet()), key -> key.substitute(gathered));
    return new Node.Aggregate(union, keys, picks, aggregate.step());
  }

  private static Node.Union.Branch branch(
      Node.Aggregate aggregate, Map<Variable, Aggregation> measures) {
    Node part = new Node.Aggregate(aggregate.input(), aggregate.keys(), measures, aggregate.step());
    Map<Variable, Variable> renamed = new HashMap<>();
    Node copy = Nodes.copy(part, renamed);
    return new Node.Union.Branch(
        copy,
        aggregate.outputs().stream()
            .map(
                column ->
                    part.outputs().contains(column)
                        ? column.substitute(renamed)
                        : Constant.nullOf(column.type()))
            .toList());
  }
}
