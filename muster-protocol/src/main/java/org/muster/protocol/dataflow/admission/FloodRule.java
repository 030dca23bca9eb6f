package org.muster.protocol.dataflow.admission;

import java.util.List;
import java.util.function.Supplier;
import org.muster.core.runtime.Loop;

/**
 * The admission rule: a query is admitted if the wait that it can expect is within a limit. The
 * wait follows from Little's law, and the limit from the state of the pact's queue.
 *
 * <p>A long queue alone sets no limit. Analysts who ask again with each answer make a queue that
 * stops growing, and they are best left to wait. If queries do run out of time, the pact is
 * <em>full</em>, and turns away only those that would not make their deadlines. So such analysts
 * are all let in again as soon as the pact can carry them.
 *
 * <p>A queue that grows steadily towards the deadline is a <em>flood</em>. It is then kept to half
 * the deadline, since a longer one would serve no more queries, and any slowing would lose all that
 * are in it.
 */
final class FloodRule {
  private static final double FULL_SHARE = 0.85;
  private static final double FLOOD_SHARE = 0.4;

  /**
   * Over this further share of the deadline, a query's chance falls to nothing. With a sharp limit,
   * the peer whose figures are lowest would take all the room, and would fill it in bursts.
   */
  private static final double TAPER_SHARE = 0.1;

  /** A limit stays in force for this long after the queue has last reached it. */
  private static final long MEMORY_MILLIS = 10_000;

  /** The pact is full if more than this share of the queries run out of time. */
  private static final double MOST_LATE_SHARE = 0.25;

  /** If they still do so after this many deadlines, the cause is a flood and not a cold start. */
  private static final double DEADLINES_TO_RECOVER = 2;

  /**
   * The rate of ends is far too low on cold peers and while a queue builds up. So unless that rate
   * is known, a wait is predicted to be at most this many times as long as those that have been
   * measured.
   */
  private static final double MOST_EXTRAPOLATION = 2;

  /** The rate is believed if the queue keeps growing this many times as fast as it is served. */
  private static final double STEEP_RATIO = 1.75;

  /** Nor is it believed if it already predicts more than this share, as it does in a burst. */
  private static final double BELIEVABLE_SHARE = 0.6;

  /**
   * If queries have waited for this share of their time, the pact was working as fast as it can.
   */
  private static final double SATURATED_SHARE = 0.25;

  private final Loop loop;

  /**
   * The best rate of timely ends, per millisecond, at which the pact has lately carried a long
   * queue.
   */
  private final RecentPeak capacity = new RecentPeak();

  private final Limit full = new Limit(FULL_SHARE);
  private final Limit flood = new Limit(FLOOD_SHARE);

  FloodRule(Loop loop) {
    this.loop = loop;
  }

  boolean isFlooded() {
    return flood.isInForce();
  }

  /**
   * Imposes or prolongs a limit if every one of these views of the queue calls for it.
   *
   * @param othersSeeAFlood if so, a long queue is enough. Otherwise the first peers to see a flood
   *     would stop its growth, and the rest would admit all of their own clients' questions
   */
  void review(List<Queue> views, boolean othersSeeAFlood) {
    Queue whole = views.getFirst();
    if (whole.isStanding() && whole.measuredMillis() > SATURATED_SHARE * whole.deadlineMillis()) {
      // Ends come in a rush while a queue drains, so the rate must also agree with Little's law.
      capacity.note(Math.min(whole.rate(), whole.open() / whole.measuredMillis()));
    }
    boolean areLate = views.stream().allMatch(queue -> queue.lateShare() > MOST_LATE_SHARE);
    if (areLate || (full.isInForce() && full.isReachedBy(views))) {
      full.impose();
    }
    boolean stayLate = areLate && full.ageMillis() > DEADLINES_TO_RECOVER * whole.deadlineMillis();
    boolean isSwelling =
        views.stream().allMatch(queue -> isSwelling(queue, queue.expectedMillis()))
            && isSwelling(whole, believedMillis(whole));
    if (stayLate || isSwelling || ((isFlooded() || othersSeeAFlood) && flood.isReachedBy(views))) {
      flood.impose();
    }
  }

  /**
   * Whether a question with this much time left is admitted. A limit holds for look-ups too, which
   * would otherwise take the time that was meant for the queries in the queue.
   */
  boolean admits(Supplier<List<Queue>> views, long remainingMillis) {
    return (isFlooded() ? flood : full).admits(views, remainingMillis);
  }

  /** Whether this wait is long, and would be too long after one more window of steady growth. */
  private static boolean isSwelling(Queue queue, double waitMillis) {
    double share = waitMillis / queue.deadlineMillis();
    double growth = queue.steadyGrowth();
    return growth > 0
        && share > FLOOD_SHARE + TAPER_SHARE
        && share * (1 + growth) > OwnLoad.LATE_SHARE;
  }

  /** The expected wait, as far as the evidence for the pact's rate goes. */
  private double believedMillis(Queue queue) {
    if (capacity.value() > 0) {
      return queue.open() / Math.max(queue.rate(), capacity.value());
    }
    boolean isRateKnown =
        queue.steepness() > STEEP_RATIO
            && queue.expectedMillis() < BELIEVABLE_SHARE * queue.deadlineMillis();
    return isRateKnown
        ? queue.expectedMillis()
        : Math.min(queue.expectedMillis(), MOST_EXTRAPOLATION * queue.measuredMillis());
  }

  /** A limit on the expected wait, as a share of the deadline. */
  private final class Limit {
    private final double share;
    private long since;
    private long until = Long.MIN_VALUE;

    Limit(double share) {
      this.share = share;
    }

    boolean isInForce() {
      return loop.now() < until;
    }

    long ageMillis() {
      return isInForce() ? loop.now() - since : 0;
    }

    void impose() {
      since = loop.now() - ageMillis();
      until = loop.now() + MEMORY_MILLIS;
    }

    boolean isReachedBy(List<Queue> views) {
      return views.stream()
          .allMatch(queue -> queue.expectedMillis() > share * queue.deadlineMillis());
    }

    boolean admits(Supplier<List<Queue>> views, long remainingMillis) {
      if (!isInForce()) {
        return true;
      }
      double most = loop.random().nextDouble(share, share + TAPER_SHARE) * remainingMillis;
      return views.get().stream().anyMatch(queue -> queue.expectedMillis() <= most);
    }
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
