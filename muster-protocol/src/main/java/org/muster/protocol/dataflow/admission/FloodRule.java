package org.muster.protocol.dataflow.admission;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.muster.core.runtime.Loop;

/**
 * The admission rule. It has two states: normally every query is admitted, and during a flood only
 * those that are expected to finish in half their time.
 *
 * <p>A long queue alone is no flood. Analysts who ask again with each answer make a queue that
 * stops growing, and they are best left to wait. A flood is a queue that is growing beyond the
 * deadline, or has done so. It is then kept short, since a longer one would serve no more queries,
 * and any slowing would lose all that are in it.
 */
final class FloodRule {
  /** During a flood, the expected wait is held to this share of a query's time. */
  static final double HELD_SHARE = 0.5;

  /** A flood lasts for as long as the expected wait keeps reaching this share of the deadline. */
  private static final double LASTING_SHARE = 0.4;

  private static final long FLOOD_MEMORY_MILLIS = 10_000;

  /** If this share of the queries runs out of time, the queue need not grow to be a flood. */
  private static final double MOST_LATE_SHARE = 0.25;

  /**
   * The rate of ends is far too low on cold peers and while a queue builds up. So an expected wait
   * is believed only up to this many times the longest that has lately been measured.
   */
  private static final double MOST_EXTRAPOLATION = 5;

  private static final long WAIT_MEMORY_MILLIS = 60_000;

  private final Loop loop;
  private double longestWaitMillis;
  private long longestWaitAt;
  private long floodedUntil = Long.MIN_VALUE;

  FloodRule(Loop loop) {
    this.loop = loop;
  }

  boolean isFlooded() {
    return loop.now() < floodedUntil;
  }

  /** Begins or prolongs a flood if every one of these views of the queue calls for it. */
  void review(List<Queue> views) {
    double measured = least(views, Queue::measuredMillis);
    if (measured >= longestWaitMillis || loop.now() - longestWaitAt > WAIT_MEMORY_MILLIS) {
      longestWaitMillis = measured;
      longestWaitAt = loop.now();
    }
    if (views.stream().allMatch(isFlooded() ? FloodRule::isStillFull : this::isOverflowing)) {
floodedUntil = loop.now() + FLOOD_MEMORY_MILLIS;
    }
  }

  /** Whether a query is admitted that may wait this long during a flood. */
  boolean admits(List<Queue> views, double allowedMillis) {
    return !isFlooded() || least(views, Queue::expectedMillis) <= allowedMillis;
  }

  private boolean isOverflowing(Queue queue) {
    double wait = Math.min(queue.hopefulMillis(), MOST_EXTRAPOLATION * longestWaitMillis);
    double growth = queue.steadyGrowth();
    return (growth > 0 && wait * (1 + growth) > OwnLoad.LATE_SHARE * queue.deadlineMillis())
        || queue.lateShare() > MOST_LATE_SHARE;
  }

  private static boolean isStillFull(Queue queue) {
    return queue.expectedMillis() > LASTING_SHARE * queue.deadlineMillis();
  }

  private static double least(List<Queue> views, ToDoubleFunction<Queue> figure) {
    return views.stream().mapToDouble(figure).min().orElseThrow();
  }
}
