package org.muster.engine.memory;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Table;
import org.muster.store.SiteStore;

/** What all the sites of a process keep, within one limit. Thread-safe. */
public final class Memory {

  private static final Duration MOST_IDLE = Duration.ofMinutes(10);

  /** As long as the store gives a question's passes one snapshot. */
  private static final Duration MOST_BETWEEN_PASSES = Duration.ofSeconds(20);

  /** Those of a dictionary that has been compacted must soon make room for the new one's. */
  private static final Duration HASHES_IDLE = Duration.ofSeconds(30);

  private static final long REUSE_NANOS = 1_000_000_000;

  private record TableKey(SiteStore store, Table table) {}

  private record Found(SiteStore store, TableCopy copy, long atNanos) {}

  private final Ticker ticker;
  private final MemoryAccount copies;
  private final MemoryAccount passing;
  private final Cache<TableKey, TableCopy> tables =
      CacheBuilder.newBuilder().expireAfterAccess(MOST_IDLE).build();
  private final CountedCache derived;
  private final CountedCache betweenPasses;
  private final CountedCache hashes;
  private final ResortedSegments resorted;

  /** Every scan asks, and the cache took a hundredth of a site's work. */
  private final Map<Table, Found> latest = new ConcurrentHashMap<>();

  /**
   * The account's limit is divided between the copies and the cache. Resorted segments borrow what
   * the copies leave of their part, and hashes and what waits between passes borrow spare room on
   * the heap.
   */
  public Memory(MemoryAccount account, Ticker ticker) {
    this.ticker = ticker;
    copies = account.sibling(account.limit() * 92 / 100);

    passing = account.sibling(Long.MAX_VALUE);
    resorted = new ResortedSegments(account.sibling(copies.limit() / 2), this::unusedRoom, ticker);
    derived = new CountedCache(account.sibling(account.limit() * 8 / 100), MOST_IDLE);
    betweenPasses = new CountedCache(account.sibling(account.limit() / 6), MOST_BETWEEN_PASSES);
    hashes = new CountedCache(account.sibling(account.limit() / 10), HASHES_IDLE);
  }

  /**
   * A copy is never evicted to make room for another. Reading a window into memory costs more than
   * a query on disk does, so sites that took turns would all be slower.
   */
  public TableCopy table(SiteStore store, Table table) {
    long now = System.nanoTime();
    Found found = latest.get(table);
    if (found != null && found.store.equals(store) && now - found.atNanos < REUSE_NANOS) {
      return found.copy;
    }
    TableKey key = new TableKey(store, table);
    TableCopy known = tables.getIfPresent(key);
    TableCopy copy =
        known != null
            ? known
            : tables
                .asMap()
                .computeIfAbsent(
                    key,
                    _ ->
                        new TableCopy(
                            table,
                            this::room,
                            this::countCopies,
                            passing,
                            this::freeSpareRows,
                            ticker));
    latest.put(table, new Found(store, copy, now));
    return copy;
  }

  /** The key must name all that the value depends on. */
  public void keep(Record key, Object value, long bytes) {
    derived.keep(key, value, bytes);
  }

  public <T> Optional<T> find(Record key, Class<T> type) {
    return derived.find(key, type);
  }

  /** For one pass of a question. The snapshot must name all that the site's rows depend on. */
  public Handover handover(Record question, Record snapshot, boolean isScout) {
    betweenPasses.tidy();
    return new Handover(betweenPasses, question, snapshot, isScout);
  }

  /** For {@link AddressHashes}. */
  CountedCache hashes() {
    hashes.tidy();
    return hashes;
  }

  ResortedSegments resorted() {
    return resorted;
  }

  /** The bytes of rows that are copied from the stores. */
  public long copiedBytes() {
    return tables.asMap().values().stream().mapToLong(TableCopy::bytes).sum();
  }

  /** Frees what has expired, which otherwise happens only with use. */
  public void tidy() {
    latest.clear();
    tables.cleanUp();
    derived.tidy();
    hashes.tidy();
    betweenPasses.tidy();
    resorted.tidy();

    countCopies();
  }

  /** A copy has reserved whatever it has grown by. */
  private synchronized void countCopies() {
    long before = copies.held();
    copies.set(copiedBytes());
    if (copies.held() > before && unusedRoom() < 0) {
      resorted.clear();
    }
  }

  /** Gives up what only saves time, for a copy that must grow. */
  private void freeSpareRows() {
    resorted.clear();
    betweenPasses.clear();
    hashes.clear();
  }

  private long unusedRoom() {
    return room() - resorted.bytes();
  }

  private long room() {
    // Rows that are given up take seconds to read again. So a passing need of others only stops a
    // copy from growing.
    return copies.limit() - copiedBytes();
  }
}
