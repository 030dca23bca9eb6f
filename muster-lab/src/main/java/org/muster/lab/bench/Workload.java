package org.muster.lab.bench;

import java.util.Set;
import org.muster.testkit.synthetic.QuestionKind;

/**
 * What the analysts do. A phase of no length is left out.
 *
 * @param warmUpSeconds of steady load before anything is measured, for the JVMs' compilers
 * @param burst how many questions are sent at one instant, with a deadline of two minutes
 * @param checkSeconds how long the reference may work before it leaves the rest unchecked
 */
public record Workload(
    int warmUpSeconds,
    int steadySeconds,
    double rate,
    int surgeSeconds,
    int analysts,
    int burst,
    Set<QuestionKind> shapes,
    int checkSeconds) {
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
