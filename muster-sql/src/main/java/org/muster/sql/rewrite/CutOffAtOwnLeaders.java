package org.muster.sql.rewrite;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Nulls;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;
import org.muster.sql.tree.WindowFunction;

/**
 * Bounds a ranking of keys by their best row, such as the sources that were seen last. A key's best
 * row in the pact is at least as good as its best at one site. So a row that sorts after the best
 * rows of N keys at its own site cannot matter, and stays at home.
 */
final class CutOffAtOwnLeaders implements Rule {
  @Override
  public Node apply(Node node) {
    return CutOff.of(node)
        .map(
            cutOff ->
                node.mapInputs(input -> cutOff.belowProjections(input, CutOffAtOwnLeaders::apply)))
        .orElse(node);
  }

  private static Node apply(CutOff cutOff, Node node) {
    if (Home.runs(node) || !cutOff.canBeComputed()) {
      return node;
    }
    return switch (node) {
      case Node.Filter filter
          when filter.input() instanceof Node.Window window
              && keepsBestRows(filter, window, cutOff) ->
          filter.mapInputs(
              _ -> window.mapInputs(rows -> cutOffRows(cutOff, rows, window.partition())));
      case Node.Aggregate groups when ranksByExtreme(groups, cutOff) ->
          cutOffGroups(cutOff, groups);
      default -> node;
    };
  }

  /**
   * Whether the filter keeps each key's first rows, in an order that begins as the result's does.
   */
  private static boolean keepsBestRows(Node.Filter filter, Node.Window window, CutOff cutOff) {
    WindowFunction call = window.functions().values().iterator().next();
    List<Term> rankAndOne = List.of(window.outputs().getLast(), Constant.bigint(1));
    return window.functions().size() == 1
        && call.isRank()
        && call.order().stream()
            .dropWhile(key -> window.partition().contains(key.term()))
            .limit(1)
            .anyMatch(cutOff.order()::equals)
        && Stream.of(Operator.EQUAL, Operator.LESS_OR_EQUAL)
            .anyMatch(test -> filter.condition().argumentsOf(test).equals(rankAndOne))
        && !window.partition().isEmpty()
        && isOwn(window.input());
  }

  /** Any other measure would need the rows that stay at home. */
  private static boolean ranksByExtreme(Node.Aggregate groups, CutOff cutOff) {
    Aggregation measure = groups.measures().get(cutOff.value());
    return measure != null
        && groups.measures().size() == 1
        && groups.step() == Node.Aggregate.Step.GROUPED
        && measure.kind() == best(cutOff)
        && Variety.greatest(groups.keys().values()).atLeast(Variety.MANY)
        // Otherwise a key that has lost all its values would come first.
        && (!cutOff.order().nullsFirst() || Nulls.absentFrom(groups).contains(cutOff.value()))
        && isOwn(groups.input());
  }

  private static Node cutOffRows(CutOff cutOff, Node rows, List<Variable> keys) {
    Copy copy = Copy.of(rows);
    Variable best = Variable.holding(cutOff.value());
    Aggregation measure = Aggregation.of(best(cutOff), best.type(), copy.term(cutOff.value()));
    Map<Variable, Term> copiedKeys = new LinkedHashMap<>();
    keys.forEach(key -> Terms.assign(copiedKeys, copy.term(key)));
    return cutOff.apply(rows, bySite(copy.node(), copiedKeys, Map.of(best, measure)), best);
  }

  private static Node cutOffGroups(CutOff cutOff, Node.Aggregate groups) {
    Copy sent = Copy.of(groups);
    Copy ranked = Copy.of(groups);
    Node leaders =
        cutOff
            .by(sent.term(cutOff.value()))
            .apply(bySite(sent).rows(), bySite(ranked), ranked.term(cutOff.value()));
    return new Node.Aggregate(
        leaders,
        Nodes.mapValues(Terms.identity(groups.keys().keySet()), sent::term),
        Nodes.mapValues(groups.measures(), measure -> measure.merging(sent.term(cutOff.value()))),
        groups.step());
  }

  private static AtEachSite bySite(Copy ofGroups) {
    Node.Aggregate groups = (Node.Aggregate) ofGroups.node();
    return bySite(groups.input(), groups.keys(), groups.measures());
  }

  private static AtEachSite bySite(
      Node rows, Map<Variable, Term> keys, Map<Variable, Aggregation> measures) {
    AtEachSite local = AtEachSite.of(rows);
    Map<Variable, Term> withSite = new LinkedHashMap<>(keys);
    withSite.put(local.site(), local.site());
    return new AtEachSite(
        new Node.Aggregate(local.rows(), withSite, measures, Node.Aggregate.Step.GROUPED),
        local.site());
  }

  private static Aggregation.Kind best(CutOff cutOff) {
    return cutOff.order().descending() ? Aggregation.Kind.MAX : Aggregation.Kind.MIN;
  }

  private static boolean isOwn(Node rows) {
    return Home.runs(rows) && Copy.isFaithful(rows);
  }
}
