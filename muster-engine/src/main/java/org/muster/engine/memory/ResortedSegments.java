package org.muster.engine.memory;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.LaneSort;

/**
 * Copies of segments that are sorted by destination, like the projections of C-Store. With them a
 * destination is as cheap to search for, group by and join on as a source is. A copy is made when a
 * scan first wants it, and is dropped when none has for a while, or when the logs need its room.
 * Thread-safe. See journal/a-second-order.md.
 */
final class ResortedSegments {
  private static final Duration MOST_IDLE = Duration.ofMinutes(2);

  private final MemoryAccount account;
  private final LongSupplier room;
  private final Cache<Segment, Segment> copies;

  /** The supplier says how many more bytes the site's memory may keep. */
  ResortedSegments(MemoryAccount account, LongSupplier room, Ticker ticker) {
    this.account = account;
    this.room = room;
    copies =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .weakKeys()
            .ticker(ticker)
            .expireAfterAccess(MOST_IDLE)
            .removalListener(
                (RemovalNotification<Segment, Segment> gone) ->
                    account.add(-Objects.requireNonNull(gone.getValue()).bytes()))
            .build();
  }

  /**
   * The same rows in the order of the format, or nothing if they would not all fit. No copy is
   * dropped for another, since windows that took turns would then sort for every question.
   */
  Optional<List<Segment>> of(List<Segment> segments, SegmentFormat format) {
    @Nullable Segment[] known = new Segment[segments.size()];
    long missingBytes = 0;
    for (int i = 0; i < known.length; i++) {
      known[i] = copies.getIfPresent(segments.get(i));
      missingBytes += known[i] == null ? segments.get(i).bytes() : 0;
    }
    if (missingBytes > 0 && !reserve(missingBytes)) {
      return Optional.empty();
    }
    try {
      List<Segment> resorted = new ArrayList<>();
      LaneSort sorter = new LaneSort(Interruption::check);
      for (int i = 0; i < known.length; i++) {
        Segment copy = known[i];
        if (copy == null) {
          copy = segments.get(i).resorted(format, sorter);
          account.add(copy.bytes());
          copies.put(segments.get(i), copy);
        }
        resorted.add(copy);
      }
      return Optional.of(resorted);
    } finally {
      account.add(-missingBytes);
    }
  }

  private synchronized boolean reserve(long bytes) {
    copies.cleanUp();
    boolean fits = bytes <= Math.min(account.spareRoom(), room.getAsLong());
    account.add(fits ? bytes : 0);
    return fits;
  }

  long bytes() {
    return account.held();
  }

  void clear() {
    copies.invalidateAll();
  }

  /** Frees what has expired, which otherwise happens only with use. */
  void tidy() {
    copies.cleanUp();
  }
}
