package org.muster.sql.cost;

import java.time.Instant;
import org.muster.core.plan.Plan;

/**
 * Estimates plans for a pact of some size, from the statistics of one of its sites.
 *
 * @param sites the members of the pact
 */
public record CostEstimator(SiteStatistics statistics, int sites) {
  /** For the pact that Muster was designed for, when nothing is known of a real one. */
  public static final CostEstimator TYPICAL = new CostEstimator(SiteStatistics.NONE, 3000);

  private static final int LARGE_PACT = 1000;
  private static final int ARRAYS_OF_AN_EXCHANGE = 16;
  private static final int MOST_WHOLE_ARRAYS = 300;
  private static final int FEWEST_ROWS = 128;

  /** The likely cost of a plan in which {@code now()} was {@code asOf}. */
  public Cost estimate(Plan plan, Instant asOf) {
    return estimate(plan, asOf, Outlook.EXPECTED);
  }

  /**
   * The cost if all that is unknown turns out well: the other sites are small, the peers are fast,
   * and a test that cannot be tried on the sample passes hardly a row.
   */
  public Cost bestCase(Plan plan, Instant asOf) {
    return estimate(
        plan, asOf, isLargePact() ? Outlook.BEST_IN_LARGE_PACT : Outlook.BEST_IN_SMALL_PACT);
  }

  /** Whether the pact is so large that its peers must be about as slow as estimates assume. */
  public boolean isLargePact() {
    return sites >= LARGE_PACT;
  }

  private Cost estimate(Plan plan, Instant asOf, Outlook outlook) {
    var setting =
        new SampleRelations.Setting(
            statistics, sites, asOf.toEpochMilli() * 1000, outlook, strideFor(plan));
    return new Estimation(plan, setting).cost();
  }

  /** An estimate holds a sample for each column of each exchange, so a wide plan gets thin ones. */
  private static int strideFor(Plan plan) {
    long arrays =
        plan.getExchangesList().stream()
            .mapToLong(exchange -> exchange.getTypesCount() + ARRAYS_OF_AN_EXCHANGE)
            .sum();
    return Math.clamp(Math.ceilDiv(arrays, MOST_WHOLE_ARRAYS), 1, TableSample.ROWS / FEWEST_ROWS);
  }
}
