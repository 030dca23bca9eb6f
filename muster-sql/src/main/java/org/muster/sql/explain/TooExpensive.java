package org.muster.sql.explain;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.muster.core.plan.Plan;
import org.muster.sql.cost.Cost;
import org.muster.sql.cost.CostEstimator;

/**
 * Why a question is turned away before the pact is asked.
 *
 * @param reason what would take so long
 * @param advice how to ask for less
 */
public record TooExpensive(String reason, String advice) {
  /** Lesser work is too small to estimate well, and is left to run into its deadline. */
  private static final double LEAST_SECONDS = 2;

  /** A plan that needs this share of its deadline at best does not owe its cost to guesses. */
  private static final double SURE_SHARE = 1.0 / 3;

  /**
   * Turns a plan away if its work would outlast the deadline even in the best case. In a large
   * pact, where a futile query holds up many others, it is enough that this is likely, and that the
   * best case is heavy too.
   */
  public static Optional<TooExpensive> check(
      Plan plan, Instant asOf, CostEstimator estimator, Duration deadline) {
    Cost best = estimator.bestCase(plan, asOf);
    double allowed = deadline.toMillis() / 1e3;
    double tolerated = estimator.isLargePact() ? SURE_SHARE * allowed : allowed;
    if (!(best.workSeconds() > Math.max(tolerated, LEAST_SECONDS))) {
      return Optional.empty();
    }
    Cost likely = estimator.estimate(plan, asOf);
    if (Math.max(likely.waitSeconds(), best.workSeconds()) <= allowed) {
      return Optional.empty();
    }
    String times =
        "This question would take %s sites about %s, and at best %s, but its deadline is %s: "
            .formatted(
                CostText.exactly(estimator.sites()),
                CostText.duration(Math.max(likely.waitSeconds(), best.waitSeconds())),
                CostText.duration(best.waitSeconds()),
                CostText.duration(allowed));
    Cost.Burden burden = best.slowest().burden();
    return Optional.of(
        new TooExpensive(
            times + cause(burden, likely) + ".",
            advice(burden) + " EXPLAIN shows the estimates for each step."));
  }

  private static String cause(Cost.Burden burden, Cost cost) {
    return switch (burden) {
      case LOGS -> "each site would have to work through too many rows of its logs";
      case ROWS -> "each site would send about " + CostText.volume(cost.perSite());
      case FUNNEL ->
          "rows from the whole pact would meet at one peer, and each site would send about "
              + CostText.volume(cost.perSite());
      case PAIRS -> "a join would try too many pairs of rows";
      case PAIRS_OF_SITES ->
          "a join would pair each site's rows with those of the other sites, so its pairs grow as"
              + " the square of the number of sites";
    };
  }

  private static String advice(Cost.Burden burden) {
    return switch (burden) {
      case LOGS -> "Shorten the window, as with ts >= now() - INTERVAL '15 minutes'.";
      case ROWS ->
          "Shorten the window, filter more, or group by fewer columns. A join, a group or a window"
              + " function that has site among its keys is computed at each site, and sends only"
              + " its result.";
      case FUNNEL ->
          "Group the rows before they are joined, sorted or numbered, and give each window function"
              + " a PARTITION BY that has many values, or that includes site.";
      case PAIRS ->
          "Join on equal values of more columns, such as both addresses and the port, or group each"
              + " side before the join.";
      case PAIRS_OF_SITES ->
          "If only rows of the same site should meet, join on site too. Otherwise group each side"
              + " by the join's key first, or filter both sides to a few addresses.";
    };
  }
}
