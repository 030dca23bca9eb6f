package org.muster.store.reading;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ToLongFunction;

/** The newest head, and the older ones that snapshots are still reading. Never blocks for long. */
public final class Pins {
  public static final Duration LONGEST_REUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_SERIES = Duration.ofSeconds(20);
  private static final int MOST_SERIES = 512;

  private static final int MOST_REUSABLE = 64;

  /**
   * @param readAtNanos when a reader last found no later head than this one
   */
  private record Reusable(Head head, long readAtNanos) {}

  private final Multiset<Head> pinned = HashMultiset.create();
  private Head newest;

  /**
   * The heads that {@link #pinAtLeast} may still give, oldest first. The first is the one that it
   * gave last, and only log records have changed since.
   */
  private final Deque<Reusable> reusable = new ArrayDeque<>();

  /** What each series of readers was given first, on the same condition. */
  private final Cache<String, Head> ofSeries =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MOST_SERIES)
          .expireAfterWrite(LONGEST_SERIES)
          .build();

  public Pins(Head head) {
    newest = head;
  }

  public synchronized Head newest() {
    return newest;
  }

  /** Only for a head that is on disk. */
  public synchronized void publish(Head head) {
    if (!head.onlyAddsRecordsTo(newest)) {
      reusable.clear();
      ofSeries.invalidateAll();
    }
    if (!reusable.isEmpty()) {
      reusable.add(new Reusable(head, reusable.getLast().readAtNanos()));
    }
    if (reusable.size() > MOST_REUSABLE) {
      reusable.removeFirst();
    }
    newest = head;
  }

  public synchronized Head pin() {
    pinned.add(newest);
    return newest;
  }

  /**
   * Pins the oldest head that holds the batch and is at most a second behind. That is the one which
   * the witnesses have noted, so the reader need not wait for them.
   *
   * @param hasUnstoredGaps those are forgotten once a later batch has them, so this head must not
   *     be used after that batch
   */
  public synchronized Head pinAtLeast(long sequence, boolean hasUnstoredGaps, long nowNanos) {
    if (hasUnstoredGaps) {
      reusable.clear();
      return pin();
    }
    reusable.removeIf(
        older ->
            older.head().sequence() < sequence
                || older.head().sequence() == newest.sequence()
                || nowNanos - older.readAtNanos() >= LONGEST_REUSE.toNanos());
    reusable.add(new Reusable(newest, nowNanos));
    return pin(reusable.getFirst().head());
  }

  /** The same, but a series that has begun keeps its head, whatever batch is asked for. */
  public synchronized Head pinAtLeast(
      long sequence, String series, boolean hasUnstoredGaps, long nowNanos) {
    Head first = hasUnstoredGaps ? null : ofSeries.getIfPresent(series);
    if (first != null) {
      return pin(first);
    }
    Head head = pinAtLeast(sequence, hasUnstoredGaps, nowNanos);
    if (!hasUnstoredGaps) {
      ofSeries.put(series, head);
    }
    return head;
  }

  public synchronized Head pin(Head earlier) {
    pinned.add(earlier);
    return earlier;
  }

  public synchronized void release(Head head) {
    pinned.remove(head);
  }

  /**
   * The least value that a present or future snapshot can have. No one head is the oldest in every
   * way: a replay has an early sequence and the latest retention mark.
   */
  public synchronized long least(ToLongFunction<Head> value) {
    return pinned.elementSet().stream()
        .mapToLong(value)
        .reduce(value.applyAsLong(newest), Math::min);
  }
}
