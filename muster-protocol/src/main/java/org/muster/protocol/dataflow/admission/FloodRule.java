package org.muster.protocol.dataflow.admission;

import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.muster.core.runtime.Loop;

/**
 * The admission rule. It has two states: normally every query is admitted, and during a flood only
 * those that are expected to finish in under half their time.
 *
 * <p>A long queue alone is no flood. Analysts who ask again with each answer make a queue that
 * stops growing, and they are best left to wait. A flood begins when many queries run out of time,
 * or when the queue is growing steadily towards that point, and is longer than any that the pact
 * has lately carried. The queue is then kept short, since a longer one would serve no more queries,
 * and any slowing would lose all that are in it.
 */
final class FloodRule {
  /**
   * During a flood, a query is admitted for sure if it is expected to need this share of its time,
   * and the flood lasts for as long as queries keep needing more.
   */
  private static final double LOW_SHARE = 0.4;

  /** From the low share to this one, its chance falls to nothing. */
  private static final double HIGH_SHARE = 0.52;

  private static final long FLOOD_MEMORY_MILLIS = 10_000;

  /** If this share of the queries runs out of time, the queue need not grow to be a flood. */
  private static final double MOST_LATE_SHARE = 0.25;

  /** A queue may be this many times as long as the longest that has been carried. */
  private static final double TOLERATED_EXCESS = 1.15;

  /**
   * The rate of ends is far too low on cold peers and while a queue builds up. So a wait is
   * predicted to be at most this many times the longest that has really been measured.
   */
  private static final double MOST_EXTRAPOLATION = 2;

  private final Loop loop;
  private final RecentPeak longestWaitMillis = new RecentPeak();

  /** The longest queue that has stood without growing, since queries last ran out of time. */
  private final RecentPeak carried = new RecentPeak();

  private long floodedUntil = Long.MIN_VALUE;

  FloodRule(Loop loop) {
    this.loop = loop;
  }

  boolean isFlooded() {
    return loop.now() < floodedUntil;
  }

  /**
   * Begins or prolongs a flood if every one of these views of the queue calls for it.
   *
   * @param othersSeeAFlood if so, a full queue is enough. Otherwise the first peers to see a flood
   *     would stop its growth, and the rest would admit all of their own clients' questions
   */
  void review(List<Queue> views, boolean othersSeeAFlood) {
    longestWaitMillis.note(least(views, Queue::measuredMillis));
    double open = least(views, Queue::open);
    if (least(views, Queue::lateShare) > MOST_LATE_SHARE) {
      carried.forget();
    } else if (views.getFirst().isStanding()) {
      carried.note(open);
    }
    double excess = open / Math.max(1, carried.value());
    boolean isKnown = isFlooded() || othersSeeAFlood;
    if (views.stream().allMatch(queue -> isKnown ? isFull(queue) : isOverflowing(queue, excess))) {
      floodedUntil = loop.now() + FLOOD_MEMORY_MILLIS;
    }
  }

  /**
   * Whether a query with this much time left is admitted. With a sharp limit, the peer whose
   * figures are lowest would take all the room, and would fill it in bursts.
   */
  boolean admits(Supplier<List<Queue>> views, long remainingMillis) {
    return !isFlooded()
        || least(views.get(), Queue::expectedMillis)
            <= loop.random().nextDouble(LOW_SHARE, HIGH_SHARE) * remainingMillis;
  }

  /**
   * Whether queries are running out of time, or would be after one more window of such growth.
   *
   * @param excess how many times longer the queue is than the longest that has been carried
   */
  private boolean isOverflowing(Queue queue, double excess) {
    if (queue.lateShare() > MOST_LATE_SHARE) {
      return true;
    }
    double growth = queue.steadyGrowth();
    double extrapolated = Math.min(excess, MOST_EXTRAPOLATION) * longestWaitMillis.value();
    double predicted = Math.min(queue.expectedMillis(), extrapolated) * (1 + growth);
    return growth > 0
        && excess > TOLERATED_EXCESS
        && predicted > OwnLoad.LATE_SHARE * queue.deadlineMillis();
  }

  private static boolean isFull(Queue queue) {
    return queue.expectedMillis() > LOW_SHARE * queue.deadlineMillis();
  }

  private static double least(List<Queue> views, ToDoubleFunction<Queue> figure) {
    return views.stream().mapToDouble(figure).min().orElseThrow();
  }

  /** The highest value that has been noted in the last one or two periods. */
  private final class RecentPeak {
    private static final long PERIOD_MILLIS = 30_000;

    private double current;
    private double previous;
    private long period;

    void note(double value) {
      roll();
      current = Math.max(current, value);
    }

    void forget() {
      current = 0;
      previous = 0;
    }

    double value() {
      roll();
      return Math.max(current, previous);
    }

    private void roll() {
      long now = Math.floorDiv(loop.now(), PERIOD_MILLIS);
      if (now != period) {
        previous = now == period + 1 ? current : 0;
        current = 0;
        period = now;
      }
    }
  }
}
