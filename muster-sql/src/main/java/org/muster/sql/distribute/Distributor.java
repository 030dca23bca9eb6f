package org.muster.sql.distribute;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.muster.core.plan.ListReference;
import org.muster.core.plan.Plan;
import org.muster.sql.tree.Computation;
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
    return distribute(query, counterexamples, false);
  }

  private static Plan distribute(QueryTree query, List<Node> counterexamples, boolean mayBeLong) {
    List<Node> roots = new ArrayList<>(List.of(query.root()));
    counterexamples.forEach(rows -> roots.add(new Node.Project(rows, ImmutableMap.of())));
    Map<Computation, Node> computed = Computations.readBy(roots);
    // The union only holds the trees together, so that they can share scans and exchanges.
    Node placed = unionOf(Placer.placeAll(roots, computed, mayBeLong));
    Node atSites = SharedScans.shareAtSites(SiteConstant.apply(SharedScans.shareExchanges(placed)));
    List<Node> trees = BandJoins.bucket(UnequalPairs.subtract(atSites)).inputs();
    Map<Computation, Node.Exchange> exchanges = new HashMap<>();
    for (Computation computation : computed.keySet()) {
      exchanges.put(computation, (Node.Exchange) trees.get(roots.size() + exchanges.size()));
    }
    Plan plan =
        Stages.of(
            query.withRoot(trees.getFirst()),
            counterexamples.isEmpty() ? null : unionOf(trees.subList(1, roots.size())),
            exchanges);
    return plan.toBuilder()
        .addAllLists(
            Stream.concat(roots.stream(), computed.values().stream())
                .flatMap(Distributor::listsIn)
                .distinct()
                .sorted(Comparator.comparing(ListReference::getName))
                .toList())
        .build();
  }

  /**
   * For a result that is read in pages. Any other plan may drop the rows that no answer could hold.
   */
  public static Plan distributeUnbounded(QueryTree query) {
    return distribute(query, List.of(), true);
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
