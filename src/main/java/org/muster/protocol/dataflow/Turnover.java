package org.muster.protocol.dataflow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.muster.core.runtime.Loop;

/**
 * How long a new query would take, by Little's law: the queries in this peer's custody over the
 * rate at which they end. Unlike the length of a queue, that counts every step, wherever it runs.
 */
final class Turnover {
  private static final int LEAST_ENDED = 8;
  private static final long WINDOW_MILLIS = 10_000;
  private static final long MEMORY_MILLIS = 30_000;

  private final Loop loop;
  private final Map<Long, Long> openedAtByAttempt = new LinkedHashMap<>();
  private final Deque<Long> endedAt = new ArrayDeque<>();
  private double millisPerQuery;
  private long measuredAt;

  Turnover(Loop loop) {
    this.loop = loop;
  }

  void opened(long attempt) {
    openedAtByAttempt.put(attempt, loop.now());
  }

  void ended(long attempt) {
    openedAtByAttempt.remove(attempt);
    endedAt.add(loop.now());
    forgetBefore(loop.now() - WINDOW_MILLIS);
  }

  int open() {
    return openedAtByAttempt.size();
  }

  long expectedMillis() {
    long now = loop.now();
    long oldest = openedAtByAttempt.values().stream().findFirst().orElse(now);
    // Before the oldest came, the pact may have been idle, which says nothing of its speed.
    forgetBefore(Math.max(oldest, now - WINDOW_MILLIS));
    if (endedAt.size() >= LEAST_ENDED) {
      millisPerQuery = (double) (now - endedAt.getFirst()) / endedAt.size();
      measuredAt = now;
      return (long) (open() * millisPerQuery);
    }
    // Queries end in waves. Between two, the last rate keeps the next wave from being too large.
    double remembered = now - measuredAt < MEMORY_MILLIS ? open() * millisPerQuery : 0;
    return Math.max(now - oldest, (long) remembered);
  }

  private void forgetBefore(long millis) {
    while (!endedAt.isEmpty() && endedAt.getFirst() < millis) {
      endedAt.removeFirst();
    }
  }
}
