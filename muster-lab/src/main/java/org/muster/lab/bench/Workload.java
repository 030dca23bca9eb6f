package org.muster.lab.bench;

/**
 * What the analysts do. A phase of no length is left out.
 *
 * @param firstSeconds of steady load on peers that have just started, before the churn begins
 * @param burst how many questions are sent at one instant, with a deadline of two minutes
 * @param checkSeconds how long the reference may work before it leaves the rest unchecked
 * @param checkAtLeast how many answers the reference checks however long that takes
 */
public record Workload(
    int firstSeconds,
    int steadySeconds,
    double rate,
    int surgeSeconds,
    int analysts,
    int burst,
    int checkSeconds,
    int checkAtLeast) {
  static final int BURST_DEADLINE_SECONDS = 120;

  /** A phase's last questions end after it. */
  private static final int DRAIN_SECONDS = 25;

  /** How long the measured phases may take, and so how long churn must last. */
  public int seconds() {
    return (steadySeconds > 0 ? steadySeconds + DRAIN_SECONDS : 0)
        + (surgeSeconds > 0 ? surgeSeconds + DRAIN_SECONDS : 0)
        + (burst > 0 ? BURST_DEADLINE_SECONDS : 0);
  }

  /** The middle of the first measured phase. */
  public int massLossSeconds() {
    return (steadySeconds > 0 ? steadySeconds : surgeSeconds) / 2;
  }
}
