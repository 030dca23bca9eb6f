package org.muster.engine.rows;

import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;

/**
 * The heap for the runs that one producer gives a {@link RowSink}, one after another. A run grows
 * only as far as it has been reserved for, so a full heap makes runs shorter, and changes no row.
 */
public final class RunRoom implements AutoCloseable {
  /** Any job may have a run of this size. The lanes bound the number of jobs. */
  public static final long FREE_BYTES = 1 << 20;

  /** A run's vectors may be about to double, and its sink needs room to sort it. */
  private static final int BYTES_PER_BYTE = 3;

  private static final MemoryAccount OF_ALL_RUNS =
      HeapAccounts.OF_THIS_PROCESS.open(HeapUse.OPERATORS);

  private final MemoryAccount account;
  private long coveredBytes = FREE_BYTES;

  public RunRoom() {
    this(OF_ALL_RUNS);
  }

  public RunRoom(MemoryAccount account) {
    this.account = account;
  }

  /** Whether a run of this size may go on growing. It takes a third of the room at most. */
  public boolean allows(long runBytes) {
    if (runBytes > coveredBytes
        && account.tryTake(
            BYTES_PER_BYTE * (runBytes - coveredBytes), 2 * BYTES_PER_BYTE * runBytes)) {
      coveredBytes = runBytes;
    }
    return runBytes <= coveredBytes;
  }

  /** The size that runs may have, for a producer that would like this one. */
  public long fit(long wantedBytes) {
    long bytes = wantedBytes;
    while (!allows(bytes)) {
      bytes /= 2;
    }
    return bytes;
  }

  @Override
  public void close() {
    account.add(-BYTES_PER_BYTE * (coveredBytes - FREE_BYTES));
    coveredBytes = FREE_BYTES;
  }
}
