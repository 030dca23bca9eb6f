package org.muster.protocol.query.exchange;

import org.muster.core.execution.Engine;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.query.PackedAnswer;

/**
 * The sizes at which the dataflow divides its work. The simulator makes them tiny, so that its few
 * bytes are chunked, spilled and split as gigabytes would be.
 *
 * @param chunkBytes the most rows in one message
 * @param sealBytes an aggregator merges its contributions once it has this much
 * @param groupBytes a group of sites that would send more is split over several aggregators
 * @param heapBytes rows that have come in are spilled to disk beyond this, and so are rows that
 *     wait to go out. It is also the capacity of each budget for answers
 */
public record Limits(
    int chunkBytes, long sealBytes, long groupBytes, long heapBytes, HeapAccounts accounts) {
  /** Simulated sites share one real heap, but none may hold another up. */
  private static final long BOUNDLESS = 1L << 56;

  /** For a simulated site. */
  public Limits(int chunkBytes, long sealBytes, long groupBytes, long heapBytes) {
    this(chunkBytes, sealBytes, groupBytes, heapBytes, new HeapAccounts(BOUNDLESS));
  }

  /** For a simulated site that is to behave as a real one with such a heap. */
  public static Limits forHeap(long heapBytes) {
    return usual(
        new HeapAccounts(heapBytes).open(HeapUse.ROWS_IN_TRANSIT).limit(),
        new HeapAccounts(BOUNDLESS));
  }

  /** For one of so many sites that share a heap. */
  public static Limits of(HeapAccounts heap, int sites) {
    return usual(heap.open(HeapUse.ROWS_IN_TRANSIT).limit() / sites, heap);
  }

  private static Limits usual(long heapBytes, HeapAccounts accounts) {
    return new Limits(1 << 20, 12 << 20, 32 << 20, heapBytes, accounts);
  }

  /** A new account, whose limit is {@link #heapBytes}. */
  public MemoryAccount open(HeapUse use) {
    return accounts.open(use).sibling(heapBytes);
  }

  /** False only if the heap is small, and the answer's text is larger than it takes. */
  public boolean canOpen(PackedAnswer answer) {
    return Math.min(answer.getTextBytes(), Engine.MAX_ANSWER_BYTES)
        <= accounts.fitted(Engine.MAX_ANSWER_BYTES);
  }
}
