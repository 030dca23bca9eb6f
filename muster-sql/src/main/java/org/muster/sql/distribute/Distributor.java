package org.muster.sql.distribute;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.muster.core.plan.ListReference;
import org.muster.core.plan.Plan;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;

/** Turns an optimized query into a distributed plan. */
public final class Distributor {
  private Distributor() {}

  public static Plan distribute(QueryTree query) {
    return distribute(query, List.of());
  }

  /** The same, for a query that must fail if any of these optimized trees has a row. */
  public static Plan distribute(QueryTree query, List<Node> counterexamples) {
    List<Node> roots = new ArrayList<>(List.of(query.root()));
    counterexamples.forEach(rows -> roots.add(new Node.Project(rows, ImmutableMap.of())));
    // The union only holds the trees together, so that they can share scans and exchanges.
    Node placed = unionOf(Placer.placeResults(roots));
    Node atSites = SharedScans.shareAtSites(SiteConstant.apply(SharedScans.shareExchanges(placed)));
    List<Node> trees = BandJoins.bucket(UnequalPairs.subtract(atSites)).inputs();
    Plan plan =
        Stages.of(
            query.withRoot(trees.getFirst()),
            counterexamples.isEmpty() ? null : unionOf(trees.subList(1, trees.size())));
    return plan.toBuilder()
        .addAllLists(
            listsIn(unionOf(roots))
                .distinct()
                .sorted(Comparator.comparing(ListReference::getName))
                .toList())
        .build();
  }

  private static Stream<ListReference> listsIn(Node node) {
    return node instanceof Node.ListScan scan
        ? Stream.of(scan.list())
        : node.inputs().stream().flatMap(Distributor::listsIn);
  }

  private static Node unionOf(List<Node> trees) {
    return new Node.Union(
        List.of(), trees.stream().map(tree -> new Node.Union.Branch(tree, List.of())).toList());
  }
}
