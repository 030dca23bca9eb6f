package org.muster.protocol.dataflow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;

/**
 * The queries that are open in the whole pact, and whether they are a flood.
 *
 * <p>Every site is asked to contribute to every query, and its root says when that has ended. So
 * each peer can count them all, and by Little's law knows how long a new one would take: those that
 * are open over the rate at which they end. That counts every step, wherever it runs.
 *
 * <p>A long queue alone is no flood. Analysts who all ask at once, and again with each answer, make
 * one that does not grow, and are best left to wait. In a flood the queue is kept short, since a
 * long one would serve no more of them, and any slowing would lose all that are in it.
 */
final class Crowd {
  /** The 200 analysts that a pact is built for, and some whose ends were not heard. */
  private static final int USUAL_CROWD = 224;

  /** In a flood, the wait is held to this. */
  private static final double SHORT_SHARE_OF_DEADLINE = 0.35;

  /** But the usual crowd may wait this long, or its own retries would keep it a flood for good. */
  private static final double LONG_SHARE_OF_DEADLINE = 0.5;

  /** A wait like this is a flood even if it has crept up. */
  private static final double FULL_SHARE_OF_DEADLINE = 0.9;

  /** The steps in the middle must be longer than a burst takes to arrive. */
  private static final int GROWTH_STEPS = 4;

  private static final long GROWTH_STEP_MILLIS = 1_250;
  private static final double SLOW_GROWTH = 0.03;
  private static final double FAST_GROWTH = 0.125;
  private static final double SPEEDING_UP = 1.1;

  /** For each query that has ended, this many open ones may be judged by its speed. */
  private static final double MOST_EXTRAPOLATION = 3.5;

  /** Fewer may be slow by nature, and are needed to measure the rate. */
  private static final int LEAST_OPEN = 8;

  private static final int MOST_OPEN = 4_096;
  private static final long MEMORY_MILLIS = 10_000;

  private record Open(long since, long deadlineMillis) {}

  private record Size(long at, int open) {}

  private final Loop loop;
  private final Map<Long, Open> openByKey = new LinkedHashMap<>();
  private final Deque<Size> sizes = new ArrayDeque<>();
  private final Deque<Long> endedAt = new ArrayDeque<>();
  private long floodedUntil = Long.MIN_VALUE;

  Crowd(Loop loop) {
    this.loop = loop;
  }

  /**
   * @param sitesAreBehind queries also pile up behind a cut, and there a refusal says more
   */
  void opened(Query query, boolean sitesAreBehind) {
    long now = loop.now();
    forgetThePast();
    if (openByKey.size() >= MOST_OPEN || openByKey.containsKey(query.getKey())) {
      return;
    }
    long deadline = Math.clamp(query.getTerms().getDeadlineMillis(), 1, Timetable.LONGEST_MILLIS);
    openByKey.put(query.getKey(), new Open(now, deadline));
    sizes.add(new Size(now, openByKey.size()));
    boolean flooded = now < floodedUntil;
    if ((flooded || sitesAreBehind) && openByKey.size() >= LEAST_OPEN) {
      double usualDeadline =
          openByKey.values().stream().mapToLong(Open::deadlineMillis).average().orElseThrow();
      if ((isTooLongFor(usualDeadline) && (flooded || looksLikeAFlood()))
          || Math.min(expectedMillis(), longWaitMillis())
              > FULL_SHARE_OF_DEADLINE * usualDeadline) {
        floodedUntil = now + MEMORY_MILLIS;
      }
    }
  }

  /** Says whether it was open. Only answers count towards the rate. */
  boolean ended(long key, boolean answered) {
    boolean wasOpen = openByKey.remove(key) != null;
    if (wasOpen && answered) {
      endedAt.add(loop.now());
    }
    return wasOpen;
  }

  boolean hasRoom(long remainingMillis) {
    forgetThePast();
    return loop.now() >= floodedUntil
        || openByKey.size() < LEAST_OPEN
        || !isTooLongFor(remainingMillis);
  }

  boolean isOverUsual() {
    return openByKey.size() > USUAL_CROWD;
  }

  private boolean isTooLongFor(double deadlineMillis) {
    return isOverUsual()
        ? expectedMillis() > SHORT_SHARE_OF_DEADLINE * deadlineMillis
        : expectedMillis() > LONG_SHARE_OF_DEADLINE * deadlineMillis && isRateKnown();
  }

  /**
   * While a queue builds up, sites work ahead on its newest queries and few end, so the rate looks
   * several times lower than it is. So it does on cold peers.
   */
  private boolean isRateKnown() {
    return loop.now() - busySince() >= MEMORY_MILLIS
        || openByKey.size() <= MOST_EXTRAPOLATION * endedSince(busySince());
  }

  private boolean looksLikeAFlood() {
    return isOverUsual() ? keepsGrowing(SLOW_GROWTH) : keepsGrowing(FAST_GROWTH) && !isSpeedingUp();
  }

  private boolean isSpeedingUp() {
    long half = GROWTH_STEPS * GROWTH_STEP_MILLIS / 2;
    long lately = endedSince(loop.now() - half);
    return lately > SPEEDING_UP * (endedSince(loop.now() - 2 * half) - lately);
  }

  private double expectedMillis() {
    long from = busySince();
    return (double) openByKey.size() * (loop.now() - from) / Math.max(1, endedSince(from));
  }

  private long endedSince(long from) {
    return endedAt.stream().filter(time -> time >= from).count();
  }

  /** Before the oldest came, the pact may have been idle, which says nothing of its speed. */
  private long busySince() {
    return Math.max(openByKey.values().iterator().next().since(), loop.now() - MEMORY_MILLIS);
  }

  /**
   * Whether each of the last steps has brought a clearly higher peak. A fixed number of analysts
   * cannot do that, however their answers bunch.
   */
  private boolean keepsGrowing(double share) {
    long from = loop.now() - GROWTH_STEPS * GROWTH_STEP_MILLIS;
    int peak = sizes.getFirst().open();
    for (int step = 1; step <= GROWTH_STEPS; step++) {
      long until = from + step * GROWTH_STEP_MILLIS;
      int next =
          sizes.stream().filter(size -> size.at() <= until).mapToInt(Size::open).max().orElse(0);
      if (next - peak < share * openByKey.size()) {
        return false;
      }
      peak = next;
    }
    return true;
  }

  /** Not the longest: that may be of a query whose end this peer did not hear of. */
  private long longWaitMillis() {
    return loop.now()
        - openByKey.values().stream().skip(LEAST_OPEN - 1).findFirst().orElseThrow().since();
  }

  /** Word of an end may be lost, but no query outlives its deadline. */
  private void forgetThePast() {
    long now = loop.now();
    openByKey.values().removeIf(open -> now - open.since() > open.deadlineMillis());
    sizes.removeIf(size -> now - size.at() > GROWTH_STEPS * GROWTH_STEP_MILLIS);
    endedAt.removeIf(time -> now - time > MEMORY_MILLIS);
  }
}
