package org.muster.core.memory;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Divides a heap. Each {@link HeapUse} has a small share of its own, and borrows the rest of what
 * it holds from one pool. So any of them can grow large, but not all at once. Thread-safe.
 */
public final class HeapAccounts {
  public static final HeapAccounts OF_THIS_PROCESS =
      new HeapAccounts(Runtime.getRuntime().maxMemory());

  /** For garbage, the roster, ingest, the runs that jobs are packing, and all that is small. */
  private static final int UNCOUNTED_PERCENT = 15;

  private static final long LEAST_UNCOUNTED_BYTES = 64 << 20;

  /** The least heap that takes the largest lists, answers and frames. */
  private static final long FULL_SIZE_BYTES = 400 << 20;

  private final long bytes;
  private final long uncountedBytes;
  private final long poolBytes;
  private final Branch[] branches;
  private final Branch operators;

  private record Branch(HeapUse use, long share, AtomicLong held) {
    long borrowed() {
      return Math.max(0, held.get() - share);
    }
  }

  public HeapAccounts(long bytes) {
    this.bytes = bytes;
    branches =
        Stream.of(HeapUse.values())
            .map(use -> new Branch(use, bytes / 100 * use.sharePercent, new AtomicLong()))
            .toArray(Branch[]::new);
    operators = branchOf(HeapUse.OPERATORS);
    uncountedBytes =
        Math.max(bytes / 100 * UNCOUNTED_PERCENT, Math.min(LEAST_UNCOUNTED_BYTES, bytes / 3));
    poolBytes = bytes - uncountedBytes - Stream.of(branches).mapToLong(Branch::share).sum();
    checkArgument(poolBytes >= 0, "the shares come to more than the heap");
  }

  public long bytes() {
    return bytes;
  }

  /** A new account, with the use's usual limit. */
  public MemoryAccount open(HeapUse use) {
    Branch branch = branchOf(use);
    return new MemoryAccount(
        limitOf(use),
        branch.share + poolBytes,
        branch.held,
        () -> roomOf(branch, 0),
        () -> roomOf(branch, owedToOperators()));
  }

  private Branch branchOf(HeapUse use) {
    return Stream.of(branches).filter(each -> each.use == use).findFirst().orElseThrow();
  }

  private long limitOf(HeapUse use) {
    return Math.round(bytes * use.limit);
  }

  /** What they have yet to borrow to reach their limit. */
  private long owedToOperators() {
    return Math.max(0, limitOf(operators.use) - operators.share - operators.borrowed());
  }

  /** A limit on the size of one thing, which is lowered in proportion if the heap is small. */
  public long fitted(long usualLimit) {
    double part = (double) (bytes - uncountedBytes) / (FULL_SIZE_BYTES - LEAST_UNCOUNTED_BYTES);
    return (long) (usualLimit * Math.min(1, part));
  }

  MemoryShare describe() {
    List<MemoryShare> parts = new ArrayList<>();
    for (Branch branch : branches) {
      parts.add(
          MemoryShare.counted(
              Ascii.toLowerCase(branch.use.name()), branch.share, branch.held.get()));
    }
    parts.add(MemoryShare.counted("pool", poolBytes, borrowed()));
    parts.add(MemoryShare.of("uncounted", uncountedBytes, List.of()));
    return MemoryShare.of("heap", bytes, parts);
  }

  /** What each use holds, as fields for the log. */
  @Override
  public String toString() {
    return Stream.of(branches)
        .map(each -> Ascii.toLowerCase(each.use.name()) + "_mb=" + (each.held.get() >> 20))
        .collect(Collectors.joining(" ", "heap_mb=" + (bytes >> 20) + " ", ""));
  }

  /** Negative if it has borrowed, and bytes that could not wait have overdrawn the pool. */
  private long roomOf(Branch branch, long leftBytes) {
    long own = branch.share - branch.held.get();
    long free = poolBytes - borrowed() - leftBytes;
    return own < 0 ? free : own + Math.max(0, free);
  }

  private long borrowed() {
    long sum = 0;
    for (Branch branch : branches) {
      sum += branch.borrowed();
    }
    return sum;
  }
}
