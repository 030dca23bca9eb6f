package org.muster.sql.cost;

import com.google.common.collect.ImmutableList;
import java.util.Comparator;
import java.util.List;

/**
 * What a plan is estimated to cost.
 *
 * @param sites how many sites the estimate is for
 * @param perSite all that the mean site sends
 * @param workPerSite the rows that the mean site's operators take in, weighted by their cost
 * @param sent what the mean site sends on each exchange. For an exchange of a later stage, it is
 *     what all the stage's peers send together
 * @param atSites the step at the sites. It is as slow as the largest site
 * @param aggregators the step in which each aggregator merges its sites' rows
 * @param reducers a step for each stage after the first
 * @param resultRows the rows of the answer
 */
public record Cost(
    int sites,
    Volume perSite,
    double workPerSite,
    List<Volume> sent,
    Step atSites,
    Step aggregators,
    List<Step> reducers,
    double resultRows) {
  /** Rows, and their size when packed. */
  public record Volume(double rows, double bytes) {
    static final Volume NONE = new Volume(0, 0);

    Volume plus(Volume other) {
      return new Volume(rows + other.rows, bytes + other.bytes);
    }

    Volume times(double factor) {
      return new Volume(rows * factor, bytes * factor);
    }
  }

  /** Why a step takes as long as it does. */
  public enum Burden {
    /** Reading and grouping a site's logs. */
    LOGS,
    /** The rows that the sites send, even though they are spread evenly. */
    ROWS,
    /** Rows from all over the pact that must meet at one peer. */
    FUNNEL,
    /** The pairs of rows that a join tries. */
    PAIRS,
    /** The same, where rows meet those of other sites, so that pairs grow as sites squared. */
    PAIRS_OF_SITES
  }

  /**
   * The work of some peers side by side.
   *
   * @param intake what the busiest of them takes in
   * @param seconds how long that one needs
   */
  public record Step(int peers, Volume intake, double seconds, Burden burden) {}

  /** The plan's way down, the manifest, and storing the answer, over links of 30 to 250 ms. */
  private static final double FIXED_SECONDS = 0.7;

  private static final double SECONDS_PER_HOP = 0.15;

  /**
   * A row that a site sends is packed, checked, merged and reduced, which takes as long as five
   * units of work. The other three are for its share of a thin link.
   */
  private static final double WORK_PER_SENT_ROW = 8;

  /** What a query costs a site even if it reads and sends nothing. */
  private static final double FIXED_PRICE = 5_000;

  /** A second that the slowest reducers take is as bad as this many more rows from each site. */
  private static final double ROWS_PER_SECOND_OF_REDUCING = 5_000;

  /**
   * One number by which plans can be compared. It is the rows that the mean site sends, with its
   * own work, the fixed costs and the wait for the reducers converted to rows.
   */
  public double price() {
    return FIXED_PRICE + priceOfWork() + priceOfRows();
  }

  /** The part of the price that is for the rows which the sites send, and for reducing them. */
  public double priceOfRows() {
    return perSite.rows()
        + ROWS_PER_SECOND_OF_REDUCING * reducers.stream().mapToDouble(Step::seconds).sum();
  }

  /** The part of the price that is the site's own work. */
  public double priceOfWork() {
    return workPerSite / WORK_PER_SENT_ROW;
  }

  /** The wait for the answer, in a pact with nothing else to do. */
  public double waitSeconds() {
    return FIXED_SECONDS + SECONDS_PER_HOP * reducers.size() + workSeconds();
  }

  /** The part of the wait that is not the network's delay. */
  public double workSeconds() {
    return steps().stream().mapToDouble(Step::seconds).sum();
  }

  public Step slowest() {
    return steps().stream().max(Comparator.comparingDouble(Step::seconds)).orElseThrow();
  }

  private List<Step> steps() {
    return ImmutableList.<Step>builder().add(atSites, aggregators).addAll(reducers).build();
  }
}
