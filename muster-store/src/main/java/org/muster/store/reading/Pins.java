package org.muster.store.reading;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The newest head, and the older ones that snapshots are still reading. Never blocks for long. */
public final class Pins {
  public static final Duration LONGEST_REUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_SERIES = Duration.ofSeconds(20);
  private static final int MOST_SERIES = 512;

  private final Multiset<Head> pinned = HashMultiset.create();
  private Head newest;

  /** What {@link #pinAtLeast} gave last, unless more than log records have changed since. */
  private @Nullable Head reusable;

  private long wasNewestAtNanos;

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
      reusable = null;
      ofSeries.invalidateAll();
    }
    newest = head;
  }

  public synchronized Head pin() {
    pinned.add(newest);
    return newest;
  }

  /**
   * Pins a head that has this batch, and may be one that was pinned a moment ago.
   *
   * @param hasUnstoredGaps those are forgotten once a later batch has them, so this head must not
   *     be used after that batch
   */
  public synchronized Head pinAtLeast(long sequence, boolean hasUnstoredGaps, long nowNanos) {
    if (reusable != null
        && !hasUnstoredGaps
        && reusable.sequence() >= sequence
        && reusable.sequence() < newest.sequence()
        && nowNanos - wasNewestAtNanos < LONGEST_REUSE.toNanos()) {
      return pin(reusable);
    }
    reusable = hasUnstoredGaps ? null : newest;
    wasNewestAtNanos = nowNanos;
    return pin();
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
