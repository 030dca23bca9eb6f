package org.muster.sql.rewrite;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Preaggregation;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * Counts distinct addresses in two parts. Each site counts its own hosts, and those counts are
 * added up. Only the other addresses are sent. So a scanner that tries 4,000 hosts costs a site one
 * row, and not 4,000. See {@link OwnHosts}.
 */
record CountOwnHostsAtHome(OwnHosts hosts) implements Rule {
  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Aggregate groups)
        || groups.step() == Node.Aggregate.Step.PARTIAL
        || Home.runs(groups)
        || !Home.runs(groups.input())
        || !Copy.isFaithful(groups.input())) {
      return node;
    }
    Optional<Map.Entry<Variable, Aggregation>> found =
        groups.measures().entrySet().stream()
            .filter(entry -> countsAddresses(entry.getValue()))
            .findFirst();
    if (found.isEmpty()) {
      return node;
    }
    Aggregation count = found.get().getValue();
    Set<Variable> site = Home.siteColumns(groups.input()).orElseThrow();
    // Other distinct values would repeat an address within its group and site.
    Map<Variable, Aggregation> others =
        Maps.filterEntries(
            groups.measures(),
            entry ->
                !entry.equals(found.get())
                    && !entry.getValue().isMergeable()
                    && !countsSites(entry.getValue(), site));
    if (others.isEmpty()) {
      return inTwoParts(groups, found.get().getKey(), count);
    }
    Map<Variable, Aggregation> together =
        Maps.filterKeys(groups.measures(), column -> !others.containsKey(column));
    return SplitDistinctAggregates.separately(groups, List.of(together, others))
        .mapInputs(union -> union.mapInputs(this::apply));
  }

  private static boolean countsAddresses(Aggregation measure) {
    return isDistinctCount(measure)
        && measure.argument().type().equals(SqlType.INET)
        && Terms.cannotFail(measure.argument());
  }

  private static boolean countsSites(Aggregation measure, Set<Variable> site) {
    return isDistinctCount(measure)
        && site.contains(measure.argument())
        && measure.filter().equals(Constant.TRUE);
  }

  private static boolean isDistinctCount(Aggregation measure) {
    return measure.kind() == Aggregation.Kind.COUNT
        && measure.distinct()
        && measure.arguments().size() == 1;
  }

  private Node inTwoParts(Node.Aggregate groups, Variable column, Aggregation count) {
    Preaggregation partial = new Preaggregation(groups.input());
    Map<Variable, Term> keys = Nodes.mapValues(groups.keys(), partial::key);
    Term counted =
        count.filter().equals(Constant.TRUE)
            ? count.argument()
            : Terms.onlyIf(count.filter(), count.argument());
    if (!(partial.key(counted) instanceof Variable address)) {
      return groups;
    }
    Term site = partial.key(Terms.SITE_NAME);

    Map<Variable, Aggregation> written = new LinkedHashMap<>(groups.measures());
    written.remove(column);
    Map<Variable, Aggregation> measures =
        Nodes.mapValues(
            written,
            measure ->
                measure.isMergeable()
                    ? measure.merging(partial.measure(measure))
                    : distinctCount(site));
    Term isOwn = OwnHosts.anyIsOwn(List.of(address));
    Variable own = Variable.holding(column);
    Variable foreign = Variable.holding(column);
    for (Map<Variable, Aggregation> each : List.of(written, measures)) {
      each.put(own, Aggregation.COUNT_ROWS.where(isOwn));
      each.put(foreign, distinctCount(Terms.onlyIf(Terms.not(isOwn), address)));
    }

    // It has one row for each group, site and address, so counting rows counts own hosts.
    Node.Aggregate subtotals = partial.build();
    Node addresses =
        new Node.Aggregate(
            subtotals.input(), subtotals.keys(), subtotals.measures(), Node.Aggregate.Step.GROUPED);
    hosts.relyOn(addresses, List.of(address));
    Node both =
        Preaggregation.finish(
            new Node.Aggregate(groups.input(), groups.keys(), written, groups.step()),
            addresses,
            keys,
            measures);
    Map<Variable, Term> outputs = Terms.identity(groups.outputs());
    outputs.put(column, Terms.compute(Operator.ADD, own, foreign));
    return new Node.Project(both, outputs);
  }

  private static Aggregation distinctCount(Term value) {
    return new Aggregation(
        Aggregation.Kind.COUNT, SqlType.BIGINT, List.of(value), true, Constant.TRUE, List.of());
  }
}
