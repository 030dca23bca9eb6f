package org.muster.protocol.query.role;

import java.util.List;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.protocol.query.wire.Effort;

/** What EXPLAIN ANALYZE measures of each site and each reducer. */
public final class Efforts {
  private Efforts() {}

  public static boolean areWanted(Plan plan) {
    return plan.getExplanationsCount() > 0;
  }

  public static Effort of(
      int stage, String site, long millis, List<Bundle> inputs, List<Bundle> outputs) {
    return Effort.newBuilder()
        .setStage(stage)
        .setSite(site)
        .setMillis(millis)
        .setRowsIn(rowsOf(inputs))
        .setRowsOut(rowsOf(outputs))
        .setBytesOut(outputs.stream().mapToLong(Bundle::getSerializedSize).sum())
        .build();
  }

  public static long rowsOf(List<Bundle> bundles) {
    return bundles.stream()
        .flatMap(bundle -> bundle.getBatchesList().stream())
        .mapToLong(Batch::getRows)
        .sum();
  }
}
