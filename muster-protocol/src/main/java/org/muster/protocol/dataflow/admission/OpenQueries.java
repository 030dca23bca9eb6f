package org.muster.protocol.dataflow.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dataflow.wire.Timetable;

/**
 * The whole pact's queue, as one peer sees it: how long it is, how fast it moves, and whether it
 * grows. Its figures need at least one open query.
 *
 * <p>Every site is asked to contribute to every query, and its root says when that has ended. So
 * each peer can count them all, and by Little's law knows how long a new one would take: those that
 * are open over the rate at which they end. That counts every step, wherever it runs.
 */
final class OpenQueries {
  private static final int MOST_OPEN = 4_096;
  private static final long MEMORY_MILLIS = 10_000;

  /** Fewer may be slow by nature, and are needed to measure the rate. */
  private static final int LEAST_OPEN = 8;

  /** The steps in the middle must be longer than a burst takes to arrive. */
  private static final int STEPS = 4;

  private static final long STEP_MILLIS = 1_250;
  private static final double SPEEDING_UP = 1.1;

  /** For each query that has ended, this many open ones may be judged by its speed. */
  private static final double MOST_EXTRAPOLATION = 3.5;

  private record Open(long since, long deadlineMillis) {}

  private record Size(long at, int open) {}

  private final Loop loop;
  private final Map<Long, Open> byKey = new LinkedHashMap<>();
  private final Deque<Size> sizes = new ArrayDeque<>();
  private final Deque<Long> answeredAt = new ArrayDeque<>();

  OpenQueries(Loop loop) {
    this.loop = loop;
  }

  /** Says whether it was added. */
  boolean add(Query query) {
    forgetThePast();
    if (byKey.size() >= MOST_OPEN || byKey.containsKey(query.getKey())) {
      return false;
    }
    long deadline = Math.clamp(query.getTerms().getDeadlineMillis(), 1, Timetable.LONGEST_MILLIS);
    byKey.put(query.getKey(), new Open(loop.now(), deadline));
    sizes.add(new Size(loop.now(), byKey.size()));
    return true;
  }

  /** Says whether it was open. Only answers count towards the rate. */
  boolean remove(long key, boolean answered) {
    boolean wasOpen = byKey.remove(key) != null;
    if (wasOpen && answered) {
      answeredAt.add(loop.now());
    }
    return wasOpen;
  }

  /** Word of an end may be lost, but no query outlives its deadline. */
  void forgetThePast() {
    long now = loop.now();
    byKey.values().removeIf(open -> now - open.since() > open.deadlineMillis());
    sizes.removeIf(size -> now - size.at() > STEPS * STEP_MILLIS);
    answeredAt.removeIf(time -> now - time > MEMORY_MILLIS);
  }

  int size() {
    return byKey.size();
  }

  double meanDeadlineMillis() {
    return byKey.values().stream().mapToLong(Open::deadlineMillis).average().orElseThrow();
  }

  boolean areEnoughToJudge() {
    return size() >= LEAST_OPEN;
  }

  /** Not that of the very oldest: it may be a query whose end this peer did not hear of. */
  long longWaitMillis() {
    return ageMillis(LEAST_OPEN);
  }

  double expectedMillis() {
    return (double) size() * busyMillis() / Math.max(1, answeredWithin(busyMillis()));
  }

  /**
   * While a queue builds up, few queries end, so the rate looks several times lower than it is. So
   * it does on cold peers.
   */
  boolean isRateKnown() {
    return busyMillis() == MEMORY_MILLIS
        || size() <= MOST_EXTRAPOLATION * answeredWithin(busyMillis());
  }

  boolean isSpeedingUp() {
    long lately = answeredWithin(STEPS * STEP_MILLIS / 2);
    return lately > SPEEDING_UP * (answeredWithin(STEPS * STEP_MILLIS) - lately);
  }

  /**
   * Whether each of the last steps has brought a peak that is higher by this share. A fixed number
   * of analysts cannot do that, however their answers bunch.
   */
  boolean keepsGrowing(double share) {
    long from = loop.now() - STEPS * STEP_MILLIS;
    int peak = sizes.getFirst().open();
    for (int step = 1; step <= STEPS; step++) {
      long until = from + step * STEP_MILLIS;
      int next =
          sizes.stream().filter(size -> size.at() <= until).mapToInt(Size::open).max().orElse(0);
      if (next - peak < share * size()) {
        return false;
      }
      peak = next;
    }
    return true;
  }

  /** The oldest has place 1. */
  private long ageMillis(int place) {
    return loop.now() - byKey.values().stream().skip(place - 1).findFirst().orElseThrow().since();
  }

  /** Before the oldest came, the pact may have been idle, which says nothing of its speed. */
  private long busyMillis() {
    return Math.min(ageMillis(1), MEMORY_MILLIS);
  }

  private long answeredWithin(long millis) {
    long from = loop.now() - millis;
    return answeredAt.stream().filter(time -> time >= from).count();
  }
}
