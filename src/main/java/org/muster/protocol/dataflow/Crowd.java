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
 * <p>Every site is asked to contribute to every query, and its custodian says when that has ended.
 * So each peer can count them all, and by Little's law knows how long a new one would take: those
 * that are open over the rate at which they end. That counts every step, wherever it runs.
 *
 * <p>A long queue alone is no flood. Analysts who all ask at once, and again with each answer, make
 * one that does not grow, and are best left to wait. In a flood the queue is kept short, since a
 * long one would serve no more of them, and any slowing would lose all that are in it.
 */
final class Crowd {
  /** In a flood, the chance of being let in falls from all to none between these waits. */
  private static final double SHORT_SHARE_OF_DEADLINE = 0.2;

  private static final double LONG_SHARE_OF_DEADLINE = 0.4;

  /** A wait like this is a flood even if it has crept up. */
  private static final double FULL_SHARE_OF_DEADLINE = 0.9;

  /** Longer than a burst takes to arrive. */
  private static final int SECONDS_OF_GROWTH = 4;

  /** Fewer may be slow by nature, and are needed to measure the rate. */
  private static final int LEAST_OPEN = 8;

  private static final int MOST_OPEN = 4_096;
  private static final long MEMORY_MILLIS = 10_000;

  private record Open(long since, long deadlineMillis) {}

  private final Loop loop;
  private final Map<Long, Open> openByKey = new LinkedHashMap<>();
  private final Deque<Long> openedAt = new ArrayDeque<>();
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
    openedAt.add(now);
    boolean flooded = now < floodedUntil;
    if ((flooded || sitesAreBehind) && openByKey.size() >= LEAST_OPEN) {
      double usualDeadline =
          openByKey.values().stream().mapToLong(Open::deadlineMillis).average().orElseThrow();
      double share = expectedMillis() / usualDeadline;
      if ((flooded && share > SHORT_SHARE_OF_DEADLINE)
          || (share > LONG_SHARE_OF_DEADLINE && keepsGrowing())
          || Math.min(share, (now - oldest()) / usualDeadline) > FULL_SHARE_OF_DEADLINE) {
        floodedUntil = now + MEMORY_MILLIS;
      }
    }
  }

  void ended(long key) {
    if (openByKey.remove(key) != null) {
      endedAt.add(loop.now());
    }
  }

  boolean hasRoom(long remainingMillis) {
    forgetThePast();
    if (loop.now() >= floodedUntil || openByKey.size() < LEAST_OPEN) {
      return true;
    }
    double share = loop.random().nextDouble(SHORT_SHARE_OF_DEADLINE, LONG_SHARE_OF_DEADLINE);
    return expectedMillis() < share * remainingMillis;
  }

  private double expectedMillis() {
    // Before the oldest came, the pact may have been idle, which says nothing of its speed.
    long from = Math.max(oldest(), loop.now() - MEMORY_MILLIS);
    long ended = count(endedAt, from - 1, loop.now());
    return (double) openByKey.size() * (loop.now() - from) / Math.max(1, ended);
  }

  /** Whether in each of the last seconds many have come, and clearly more than leave. */
  private boolean keepsGrowing() {
    long now = loop.now();
    long from = now - 1_000L * SECONDS_OF_GROWTH;
    double leaving = (double) count(endedAt, from, now) / SECONDS_OF_GROWTH;
    double many = Math.max(1.5 * leaving, openByKey.size() / 10.0);
    for (long second = from; second < now; second += 1_000) {
      if (count(openedAt, second, second + 1_000) < many) {
        return false;
      }
    }
    return true;
  }

  private long oldest() {
    return openByKey.values().iterator().next().since();
  }

  /** Word of an end may be lost, but no query outlives its deadline. */
  private void forgetThePast() {
    long now = loop.now();
    openByKey.values().removeIf(open -> now - open.since() > open.deadlineMillis());
    openedAt.removeIf(time -> now - time > MEMORY_MILLIS);
    endedAt.removeIf(time -> now - time > MEMORY_MILLIS);
  }

  private static long count(Deque<Long> times, long after, long until) {
    return times.stream().filter(time -> time > after && time <= until).count();
  }
}
