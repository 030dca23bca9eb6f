package org.muster.engine.memory;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Optional;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Table;
import org.muster.store.SiteStore;

/** What all the sites of a process keep, within one limit. Thread-safe. */
public final class Memory {

  private static final Duration MOST_IDLE = Duration.ofMinutes(10);

  private record TableKey(SiteStore store, Table table) {}

  private final Ticker ticker;
  private final MemoryAccount copies;
  private final Cache<TableKey, TableCopy> tables =
      CacheBuilder.newBuilder().expireAfterAccess(MOST_IDLE).build();
  private final CountedCache derived;

  /** The account's limit is divided between the copies and the cache. */
  public Memory(MemoryAccount account, Ticker ticker) {
    this.ticker = ticker;
    copies = account.sibling(account.limit() * 92 / 100);

    derived = new CountedCache(account.sibling(account.limit() * 8 / 100), MOST_IDLE);
  }

  /**
   * A copy is never evicted to make room for another. Reading a window into memory costs more than
   * a query on disk does, so sites that took turns would all be slower.
   */
  public TableCopy table(SiteStore store, Table table) {
    TableKey key = new TableKey(store, table);
    TableCopy known = tables.getIfPresent(key);
    return known != null
        ? known
        : tables
            .asMap()
            .computeIfAbsent(key, _ -> new TableCopy(table, this::room, this::claim, ticker));
  }

  /** The key must name all that the value depends on. */
  public void keep(Record key, Object value, long bytes) {
    derived.keep(key, value, bytes);
  }

  public <T> Optional<T> find(Record key, Class<T> type) {
    return derived.find(key, type);
  }

  /** The bytes of rows that are copied from the stores. */
  public long copiedBytes() {
    return tables.asMap().values().stream().mapToLong(TableCopy::bytes).sum();
  }

  /** Frees what has expired, which otherwise happens only with use. */
  public void tidy() {
    tables.cleanUp();
    derived.tidy();

    var _ = claim();
  }

  /** Counts the copies anew, unless they have grown by more than the heap has room for. */
  private synchronized boolean claim() {
    long more = copiedBytes() - copies.held();
    boolean granted = more <= Math.max(0, copies.roomOnHeap());
    copies.add(granted ? more : 0);
    return granted;
  }

  private long room() {
    // Rows that are given up take seconds to read again. So a passing need of others only stops a
    // copy from growing.
    return copies.limit() - copiedBytes();
  }
}
