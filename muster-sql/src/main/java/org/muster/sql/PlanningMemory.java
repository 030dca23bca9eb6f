package org.muster.sql;

import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.memory.NoRoomException;
import org.muster.sql.syntax.Rejection;

/**
 * The heap that the statements which are being planned may take between them. A statement's tree
 * can be a thousand times as large as its text. Thread-safe.
 */
final class PlanningMemory {
  static final PlanningMemory OF_THIS_PROCESS =
      new PlanningMemory(HeapAccounts.OF_THIS_PROCESS.open(HeapUse.PLANNING));

  /** Statements of up to this size have half as much room again, which long ones cannot take. */
  private static final long SMALL_BYTES = 2 << 20;

  private final long mostBytes;
  private final MemoryAccount taken;

  PlanningMemory(MemoryAccount account) {
    mostBytes = account.limit();
    taken = account;
  }

  /** What one statement has taken, until it is closed. */
  final class Share implements AutoCloseable {
    private long bytes;

    /** Throws a {@link Rejection} if the statement would not fit even by itself. */
    void add(long more) {
      if (bytes + more > mostBytes) {
        throw new Rejection(
            "the statement is too long for this peer's memory; simplify it, or attach its values as a list");
      }
      bytes += more;
      taken.add(more);
      if (taken.roomOnHeap() < 0
          || taken.held() > (bytes > SMALL_BYTES ? mostBytes : mostBytes * 3 / 2)) {
        throw new NoRoomException(
            "Too many long statements are being planned at this peer. Ask again soon.");
      }
    }

    @Override
    public void close() {
      taken.add(-bytes);
    }
  }

  Share share() {
    return new Share();
  }
}
