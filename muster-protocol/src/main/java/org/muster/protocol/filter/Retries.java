package org.muster.protocol.filter;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.muster.core.runtime.Loop;

/**
 * Pauses one kind of filter while too many of its questions have to be asked again. That happens
 * when addresses spread fast, or when queries take so long that every filter is old.
 */
final class Retries {
  /** A retry reads every site's logs again. From this share on, that costs more than is saved. */
  private static final double BREAK_EVEN = 1 / 3.0;

  /** One new address fails all the questions that are under way, so a few retries show little. */
  private static final int LEAST_MEMBERS = 6;

  private static final long MEMORY_MILLIS = 60_000;
  private static final long PAUSE_MILLIS = 120_000;

  private final Loop loop;
  private final Deque<Long> firstTries = new ArrayDeque<>();

  /** When each member last asked again. Each counts once, so that none can bring a pause about. */
  private final Map<String, Long> retries = new HashMap<>();

  private long pausedUntil = Long.MIN_VALUE;

  Retries(Loop loop) {
    this.loop = loop;
  }

  /** Notes a query that uses the filter. */
  void note(String member, boolean isRetry) {
    long oldest = loop.now() - MEMORY_MILLIS;
    while (!firstTries.isEmpty() && firstTries.getFirst() < oldest) {
      firstTries.removeFirst();
    }
    retries.values().removeIf(time -> time < oldest);
    if (!isRetry) {
      firstTries.addLast(loop.now());
      return;
    }
    retries.put(member, loop.now());
    if (retries.size() >= LEAST_MEMBERS && retries.size() > BREAK_EVEN * firstTries.size()) {
      pausedUntil = loop.now() + PAUSE_MILLIS;
    }
  }

  boolean isPausedIn(long millis) {
    return loop.now() + millis < pausedUntil;
  }
}
