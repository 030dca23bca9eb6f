package org.muster.engine.memory;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.Optional;
import org.muster.core.plan.Table;
import org.muster.store.SiteStore;

/** What all the sites of a process keep, within one limit. Thread-safe. */
public final class Memory {

  private static final Duration MOST_IDLE = Duration.ofMinutes(10);

  private record TableKey(SiteStore store, Table table) {}

  private record Derived(Object value, long bytes) {}

  private final Ticker ticker;
  private final long bytesForTables;
  private final Cache<TableKey, TableCopy> tables =
      CacheBuilder.newBuilder().expireAfterAccess(MOST_IDLE).build();
  private final Cache<Record, Derived> derived;

  /** Apart from the rest, since one query's totals can be as large as hundreds of bitmaps. */
  private final Cache<Record, Derived> totals;

  public Memory(long maxBytes, Ticker ticker) {
    this.ticker = ticker;
    bytesForTables = maxBytes * 80 / 100;
    totals = cacheOf(maxBytes * 12 / 100);
    derived = cacheOf(maxBytes * 8 / 100);
  }

  private static Cache<Record, Derived> cacheOf(long maxBytes) {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .expireAfterAccess(MOST_IDLE)
        .maximumWeight(maxBytes)
        .<Record, Derived>weigher((_, entry) -> Ints.saturatedCast(4096 + entry.bytes))
        .build();
  }

  /**
   * A copy is never evicted to make room for another. Reading a window into memory costs more than
   * a query on disk does, so sites that took turns would all be slower.
   */
  public TableCopy table(SiteStore store, Table table) {
    return tables
        .asMap()
        .computeIfAbsent(new TableKey(store, table), _ -> new TableCopy(table, this::room, ticker));
  }

  /** The key must name all that the value depends on. */
  public void keep(Record key, Object value, long bytes) {
    derived.put(key, new Derived(value, bytes));
  }

  public <T> Optional<T> find(Record key, Class<T> type) {
    return Optional.ofNullable(derived.getIfPresent(key)).map(entry -> type.cast(entry.value));
  }

  void keepTotals(Record key, Object value, long bytes) {
    totals.put(key, new Derived(value, bytes));
  }

  /** The value is then the caller's alone, to change and perhaps keep again. */
  <T> Optional<T> takeTotals(Record key, Class<T> type) {
    return Optional.ofNullable(totals.asMap().remove(key)).map(entry -> type.cast(entry.value));
  }

  /** The bytes of rows that are copied from the stores. */
  public long copiedBytes() {
    return tables.asMap().values().stream().mapToLong(TableCopy::bytes).sum();
  }

  /** Frees what has expired, which otherwise happens only with use. */
  public void tidy() {
    tables.cleanUp();
    derived.cleanUp();
    totals.cleanUp();
  }

  private long room() {
    return bytesForTables - copiedBytes();
  }
}
