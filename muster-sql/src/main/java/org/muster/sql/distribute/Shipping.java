package org.muster.sql.distribute;

import com.google.common.collect.ImmutableSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Exchange.Distribution;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Node.Exchange.Route;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/** Builds exchanges. */
final class Shipping {
  static final Route GATHER = new Route(Distribution.GATHER, List.of(), false, false);
  static final Route BROADCAST = new Route(Distribution.BROADCAST, List.of(), false, false);

  private final boolean byPrefix;

  /** With {@code byPrefix}, rows that have an address among their keys go by its prefix alone. */
  Shipping(boolean byPrefix) {
    this.byPrefix = byPrefix;
  }

  boolean prefers(Term key) {
    return byPrefix && key.type().isAddress();
  }

  /** A route that brings together the rows that agree on these columns. */
  Route together(Collection<Variable> columns) {
    if (columns.isEmpty()) {
      return GATHER;
    }
    Optional<Variable> address = columns.stream().filter(this::prefers).findFirst();
    return hash(address.map(List::of).orElse(List.copyOf(columns)), address.isPresent());
  }

  static Route hash(List<Variable> keys, boolean byPrefix) {
    return new Route(Distribution.HASH, keys, byPrefix, false);
  }

  /** Sends the rows. If they are partial groups, aggregators merge them on the way. */
  static PlacedTree send(PlacedTree source, Route route) {
    return send(source, route, mergeOf(source.node()));
  }

  static PlacedTree send(PlacedTree source, Route route, @Nullable Node merge) {
    if (source.isWhole() && route.equals(GATHER)) {
      return new PlacedTree(source.node(), PlacedTree.Where.ONE_PEER);
    }
    return arrived(
        new Node.Exchange(
            source.node(), route, source.where() == PlacedTree.Where.SITES ? merge : null));
  }

  /** Sends the rows, and merges them once more where they arrive, so that a join sees fewer. */
  static PlacedTree sendMerged(PlacedTree source, Route route, @Nullable Node merge) {
    PlacedTree sent = send(source, route, merge);
    return merge == null || source.isWhole() ? sent : sent.with(merge.mapInputs(_ -> sent.node()));
  }

  static PlacedTree arrived(Node.Exchange exchange) {
    Route route = exchange.route();
    return route.equals(GATHER)
        ? new PlacedTree(exchange, PlacedTree.Where.ONE_PEER)
        : new PlacedTree(
            exchange,
            PlacedTree.Where.PARTITIONS,
            route.keys().stream().<Set<Variable>>map(ImmutableSet::of).toList(),
            route.byPrefix());
  }

  /** How to combine several outputs of the node, if it is a partial aggregate. */
  static Node.@Nullable Aggregate mergeOf(Node node) {
    if (!(node instanceof Node.Aggregate partial)
        || partial.step() != Node.Aggregate.Step.PARTIAL) {
      return null;
    }
    Map<Variable, Aggregation> measures = new LinkedHashMap<>();
    partial.measures().forEach((column, measure) -> measures.put(column, measure.merging(column)));
    return new Node.Aggregate(
        new Node.Received(node.outputs()),
        Terms.identity(partial.keys().keySet()),
        measures,
        Node.Aggregate.Step.PARTIAL);
  }
}
