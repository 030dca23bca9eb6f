package org.muster.sql.distribute;

import org.muster.core.plan.Plan;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;

/** Turns an optimized query into a distributed plan. */
public final class Distributor {
  private Distributor() {}

  public static Plan distribute(QueryTree query) {
    Node placed = Placer.placeResult(query.root());
    Node atSites = SharedScans.shareAtSites(SiteConstant.apply(SharedScans.shareExchanges(placed)));
    return Stages.of(query.withRoot(BandJoins.bucket(UnequalPairs.subtract(atSites))));
  }
}
