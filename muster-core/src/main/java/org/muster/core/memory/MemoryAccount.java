package org.muster.core.memory;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Counts the bytes of heap that one queue, cache or pool holds. It is a leaf of the {@link
 * HeapAccounts}. Thread-safe.
 */
public final class MemoryAccount {
  private final long limit;
  private final long mostOnHeap;
  private final AtomicLong held = new AtomicLong();
  private final AtomicLong heldByUse;
  private final LongSupplier roomOfUse;
  private final LongSupplier spareRoomOfUse;

  MemoryAccount(
      long limit,
      long mostOnHeap,
      AtomicLong heldByUse,
      LongSupplier roomOfUse,
      LongSupplier spareRoomOfUse) {
    this.mostOnHeap = mostOnHeap;
    this.spareRoomOfUse = spareRoomOfUse;
    this.limit = limit;
    this.heldByUse = heldByUse;
    this.roomOfUse = roomOfUse;
  }

  /** An account that shares its memory with no other. */
  public static MemoryAccount alone(long limit) {
    return new MemoryAccount(
        limit, Long.MAX_VALUE, new AtomicLong(), () -> Long.MAX_VALUE, () -> Long.MAX_VALUE);
  }

  /** A further account for the same use. */
  public MemoryAccount sibling(long otherLimit) {
    return new MemoryAccount(otherLimit, mostOnHeap, heldByUse, roomOfUse, spareRoomOfUse);
  }

  /** The most that it may hold while the heap has room. */
  public long limit() {
    return limit;
  }

  /** The most that the heap would give its use if no other use borrowed anything. */
  public long mostOnHeap() {
    return mostOnHeap;
  }

  public long held() {
    return held.get();
  }

  /** How much more it may take now. */
  public long room() {
    return Math.min(limit - held(), roomOnHeap());
  }

  /** The same, whatever its own limit says. */
  public long roomOnHeap() {
    return roomOfUse.getAsLong();
  }

  /**
   * As {@link #room}, for bytes that could as well be dropped or spilled. They are held for long,
   * so they may not take what operators need: an operator without room costs ten times as much.
   */
  public long spareRoom() {
    return Math.min(limit - held(), spareRoomOnHeap());
  }

  /** The same, whatever its own limit says. */
  public long spareRoomOnHeap() {
    return spareRoomOfUse.getAsLong();
  }

  /** Takes the bytes if that leaves at least so much room. */
  public boolean tryTake(long bytes, long leftBytes) {
    if (bytes > room() - leftBytes) {
      return false;
    }
    add(bytes);
    // Another thread may have seen the same room.
    boolean fits = room() >= 0;
    add(fits ? 0 : -bytes);
    return fits;
  }

  /** Counts bytes whether there is room or not. A negative number gives some back. */
  public void add(long bytes) {
    held.addAndGet(bytes);
    heldByUse.addAndGet(bytes);
  }

  /** For a holder that keeps its own total. */
  public void set(long bytes) {
    heldByUse.addAndGet(bytes - held.getAndSet(bytes));
  }
}
