package org.muster.dataflow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.muster.runtime.Loop;

/**
 * How long a new query would take, by Little's law: the queries in this peer's custody over the
 * rate at which they end. Unlike the length of a queue, that counts every step, wherever it runs.
 */
final class Turnover {
  /** With fewer, as at each peer of a large pact, the estimate would be mostly noise. */
  private static final int LEAST_OPEN = 20;

  private static final int LEAST_ENDED = 8;
  private static final long WINDOW_MILLIS = 10_000;

  private final Loop loop;
  private final Map<Long, Long> openedAtByAttempt = new LinkedHashMap<>();
  private final Deque<Long> endedAt = new ArrayDeque<>();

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

  /** 0 if there is too little to go by. */
  long expectedMillis() {
    if (openedAtByAttempt.size() < LEAST_OPEN) {
      return 0;
    }
    long now = loop.now();
    long oldest = openedAtByAttempt.values().iterator().next();
    // Before the oldest came, the pact may have been idle, which says nothing of its speed.
    forgetBefore(Math.max(oldest, now - WINDOW_MILLIS));
    return endedAt.size() < LEAST_ENDED
        ? now - oldest
        : openedAtByAttempt.size() * (now - endedAt.getFirst()) / endedAt.size();
  }

  private void forgetBefore(long millis) {
    while (!endedAt.isEmpty() && endedAt.getFirst() < millis) {
      endedAt.removeFirst();
    }
  }
}
