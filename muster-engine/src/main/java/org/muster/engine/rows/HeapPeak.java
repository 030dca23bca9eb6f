package org.muster.engine.rows;

/** Reserves for room that is used again and again: only as much as it has ever had. */
public final class HeapPeak {
  private final Heap heap;
  private long reserved;

  public HeapPeak(Heap heap) {
    this.heap = heap;
  }

  /** Throws {@link Fallback} if the room may not grow to this size. */
  public void reach(long bytes) {
    Fallback.unless(tryReach(bytes), Fallback.Reason.HEAP_FULL);
  }

  /** Says whether the room may grow to this size. */
  public boolean tryReach(long bytes) {
    boolean fits = bytes <= reserved || heap.reserveHeap(bytes - reserved, 1);
    reserved = fits ? Math.max(reserved, bytes) : reserved;
    return fits;
  }

  /** Gives back all but this much. */
  public void shrinkTo(long bytes) {
    if (bytes < reserved) {
      heap.releaseHeap(reserved - bytes);
      reserved = bytes;
    }
  }
}
