package org.muster.engine.rows.packing;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.Engine;
import org.muster.core.query.Problem;
import org.muster.engine.rows.QueryException;

/**
 * Counts what all the writers of one step have written, and spills what the heap should not hold.
 */
public final class OutputBudget {
  /** A bundle's size must fit in an int. No step that writes this much could end in time anyway. */
  private static final long MOST_BYTES = 1_500L << 20;

  /** Each spilled piece is a mapping, and a process may have only so many. */
  private static final int SMALLEST_PIECE_BYTES = 256 << 10;

  private final @Nullable Spool spool;
  private long writtenBytes;

  /** Without a spool, everything stays on the heap. */
  public OutputBudget(@Nullable Spool spool) {
    this.spool = spool;
  }

  /** For rows that a step only passes to itself. They do not count against what it may send. */
  public OutputBudget forScratch() {
    return new OutputBudget(spool);
  }

  void add(int bytes) {
    writtenBytes += bytes;
    if (writtenBytes > MOST_BYTES) {
      throw new QueryException(
          Problem.TOO_MANY_ROWS_IN_STEP,
          "one step of the query makes too many rows; filter or group more");
    }
  }

  boolean wantsSpilled(int unspilledBytes) {
    return spool != null
        && writtenBytes > Engine.MOST_UNSPILLED_BYTES
        && unspilledBytes >= SMALLEST_PIECE_BYTES;
  }

  ByteString spill(ByteString data) throws IOException {
    return Objects.requireNonNull(spool).spill(data);
  }
}
