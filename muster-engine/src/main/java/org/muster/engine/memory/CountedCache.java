package org.muster.engine.memory;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.muster.core.memory.MemoryAccount;

/** Keeps what was made for one query for later ones, within an account's limit. Thread-safe. */
public final class CountedCache {
  private static final int OVERHEAD_BYTES = 4096;

  private record Entry(Object value, int bytes) {}

  private final MemoryAccount account;
  private final Cache<Record, Entry> entries;

  public CountedCache(MemoryAccount account, Duration mostIdle) {
    this.account = account;
    entries =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(mostIdle)
            .maximumWeight(account.limit())
            .<Record, Entry>weigher((_, entry) -> entry.bytes)
            .removalListener(
                (RemovalNotification<Record, Entry> gone) ->
                    account.add(-Objects.requireNonNull(gone.getValue()).bytes))
            .build();
  }

  /** Does nothing if the heap has no room. The key must name all that the value depends on. */
  public void keep(Record key, Object value, long bytes) {
    Entry entry = new Entry(value, Ints.saturatedCast(OVERHEAD_BYTES + bytes));
    if (entry.bytes <= account.spareRoomOnHeap()) {
      account.add(entry.bytes);
      entries.put(key, entry);
    }
  }

  public <T> Optional<T> find(Record key, Class<T> type) {
    return Optional.ofNullable(entries.getIfPresent(key)).map(entry -> type.cast(entry.value));
  }

  void forget(Record key) {
    entries.invalidate(key);
  }

  void clear() {
    entries.invalidateAll();
  }

  long limit() {
    return account.limit();
  }

  /** How much more it can keep without dropping anything. */
  long spareRoom() {
    return account.spareRoom() - OVERHEAD_BYTES;
  }

  /** Frees what has expired, which otherwise happens only with use. */
  public void tidy() {
    entries.cleanUp();
  }
}
