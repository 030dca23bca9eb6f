package org.muster.protocol.dataflow.admission;

import static org.muster.protocol.dataflow.admission.OwnLoad.STEPS;
import static org.muster.protocol.dataflow.admission.OwnLoad.WINDOW_MILLIS;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import org.muster.core.transport.LoadReport;

/**
 * The sum of some peers' reports, seen as one queue of queries. Its figures are ratios, so they
 * hold for any sample of the peers, and for a pact of any size.
 */
final class Queue {
  /** Fewer ends than this say little, so their means are scaled down in proportion. */
  private static final double ENOUGH_ENDS = 20;

  /** A queue that grows by less than this share in a step has merely fluctuated. */
  private static final double LEAST_GROWTH = 0.1;

  /** Reports differ in age, so even steady growth shows steps that are this far apart. */
  private static final double MOST_UNEVENNESS = 3;

  /** A false sum beyond this would swamp the others' digits, and could not be taken out again. */
  private static final long LARGEST_SUM = 1L << 36;

  private final double[] growth = new double[STEPS];
  private double open;
  private double ended;
  private double counted;
  private double late;
  private double waitMillis;
  private double deadlineMillis;

  /** Adds a report of this age. A negative weight takes it out again. */
  Queue add(LoadReport report, long ageMillis, double weight) {
    // A peer that is given no new query sends nothing, so its queue is taken to drain meanwhile.
    double drained = (double) report.getEnded() * ageMillis / WINDOW_MILLIS;
    open += weight * Math.max(0, report.getOpen() - drained);
    counted += weight * ((double) report.getOpen() + report.getEnded());
    ended += weight * report.getEnded();
    late += weight * report.getLate();
    waitMillis += weight * Math.clamp(report.getWaitMillis(), 0, LARGEST_SUM);
    deadlineMillis += weight * Math.clamp(report.getDeadlineMillis(), 0, LARGEST_SUM);
    for (int step = 0; step < Math.min(STEPS, report.getGrowthCount()); step++) {
      growth[step] += weight * report.getGrowth(step);
    }
    return this;
  }

  Queue copy() {
    Queue copy = new Queue();
    System.arraycopy(growth, 0, copy.growth, 0, STEPS);
    copy.open = open;
    copy.ended = ended;
    copy.counted = counted;
    copy.late = late;
    copy.waitMillis = waitMillis;
    copy.deadlineMillis = deadlineMillis;
    return copy;
  }

  double open() {
    return open;
  }

  /** Whether the queue is hardly longer than it was a window ago. */
  boolean isStanding() {
    return Arrays.stream(growth).sum() <= LEAST_GROWTH * open;
  }

  /** Queries that have ended in time, per millisecond. */
  double rate() {
    return Math.max(1, ended - late) / WINDOW_MILLIS;
  }

  /**
   * How many times as fast as it is served the queue has grown, in the step when it grew least.
   * This is zero if too few queries have ended.
   */
  double steepness() {
    double least = Arrays.stream(growth).min().orElseThrow();
    return ended < ENOUGH_ENDS ? 0 : least / OwnLoad.STEP_MILLIS / rate();
  }

  /** How long a new query would take, by Little's law: those open, over the rate of timely ends. */
  double expectedMillis() {
    return open / rate();
  }

  /** How long the queries that have ended took, on average. */
  double measuredMillis() {
    return waitMillis / Math.max(ENOUGH_ENDS, ended);
  }

  /** The mean deadline of the queries, or infinity if there are none. */
  double deadlineMillis() {
    return counted < 0.5 ? Double.POSITIVE_INFINITY : deadlineMillis / counted;
  }

  /** The share of the queries that have ended which used all or nearly all of their time. */
  double lateShare() {
    return late / Math.max(ENOUGH_ENDS, ended);
  }

  /**
   * By what share the queue would grow in one more window. This is zero unless every step has
   * brought about as much as the others, and the newest at least half as much as any. A burst of
   * questions can take several steps to be counted, but its growth fades.
   */
  double steadyGrowth() {
    DoubleSummaryStatistics steps = Arrays.stream(growth).summaryStatistics();
    boolean isSteady =
        steps.getMin() > LEAST_GROWTH * open
            && steps.getMax() <= MOST_UNEVENNESS * steps.getMin()
            && steps.getMax() <= 2 * growth[0];
    return isSteady ? steps.getSum() / Math.max(1, open) : 0;
  }
}
