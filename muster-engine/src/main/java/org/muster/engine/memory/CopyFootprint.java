package org.muster.engine.memory;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.runtime.Cancellable;

/**
 * All the heap that one {@link TableCopy} takes. Each version of its rows has address dictionaries
 * of its own, which in a flood are most of the copy. So besides the newest version it counts those
 * that queries still read, and what the next one is about to allocate. Thread-safe.
 */
final class CopyFootprint {
  /** The copy is at its limit, or could not grow even if it had the heap to itself. */
  static final class NoRoom extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** The copy is within its limit, but the heap is taken just now. */
  static final class NotGranted extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final MemoryAccount passing;
  private final Runnable freeSpareRows;
  private final Multiset<RecentRows> beingRead = HashMultiset.create();

  private CopyContents published;
  private RecentRows newest;
  private volatile long bytes;

  /** What the published version has beyond the newest, and what all older ones have. */
  private long publishedBytes;

  private long olderBytes;
  private long reservedBytes;

  /**
   * @param passing counts all but the newest version, and may pass the limit of the copies
   * @param freeSpareRows gives up what is kept only to save time
   */
  CopyFootprint(CopyContents contents, MemoryAccount passing, Runnable freeSpareRows) {
    this.passing = passing;
    this.freeSpareRows = freeSpareRows;
    published = contents;
    newest = contents.rows();
  }

  /** Those of the newest version. */
  long bytes() {
    return bytes;
  }

  long roomOnHeap() {
    return Math.max(0, passing.roomOnHeap());
  }

  /** Takes room for an allocation, until {@link #endReservations}. */
  synchronized void reserve(long more) {
    if (more > passing.mostOnHeap() - bytes - publishedBytes - reservedBytes) {
      throw new NoRoom();
    }
    if (!passing.tryTake(more, 0)) {
      freeSpareRows.run();
      if (!passing.tryTake(more, 0)) {
        throw new NotGranted();
      }
    }
    reservedBytes += more;
  }

  synchronized void endReservations() {
    passing.add(-reservedBytes);
    reservedBytes = 0;
  }

  /** The newest rows differ from the published ones while a load is under way. */
  synchronized void measure(CopyContents contents, RecentRows newestRows) {
    published = contents;
    newest = newestRows;
    recount();
  }

  /** Keeps these rows counted until the result is cancelled, whatever replaces them. */
  synchronized Cancellable whileRead(RecentRows rows) {
    beingRead.add(rows);
    return () -> wasRead(rows);
  }

  private synchronized void wasRead(RecentRows rows) {
    if (beingRead.remove(rows, 1) == 1 && olderBytes > 0) {
      recount();
    }
  }

  private void recount() {
    Set<Object> counted = Sets.newIdentityHashSet();
    bytes = newest.bytesBeyond(counted, published.earlier().values());
    publishedBytes = published.rows().bytesBeyond(counted, List.of());
    long older = publishedBytes;
    for (RecentRows rows : beingRead.elementSet()) {
      older += rows.bytesBeyond(counted, List.of());
    }
    passing.add(older - olderBytes);
    olderBytes = older;
  }
}
