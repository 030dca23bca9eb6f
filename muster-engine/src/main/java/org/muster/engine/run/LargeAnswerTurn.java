package org.muster.engine.run;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.muster.core.execution.Engine;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.runtime.Interruption;
import org.muster.engine.lanes.Lanes;
import org.muster.engine.rows.JsonRows;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.screening.UnpackedSize;

/**
 * Holds an answer's rows back, once they have grown large, until it is this answer's turn to be
 * written. Otherwise every worker could be writing one of the largest size at once.
 */
final class LargeAnswerTurn implements RowSink, AutoCloseable {
  private static final long SMALL_BYTES = 2 << 20;
  private static final long POLL_MILLIS = 20;

  /**
   * The answers that are being written may take an eighth of the heap, which the process shares.
   */
  private static final Semaphore TURNS =
      new Semaphore(
          Math.clamp(HeapAccounts.OF_THIS_PROCESS.bytes() / 8 / Engine.MAX_ANSWER_BYTES, 1, 1_000),
          true);

  private final RowSink writer;
  private final MemoryAccount written = HeapAccounts.OF_THIS_PROCESS.open(HeapUse.ANSWERS);
  private long bytes;
  private boolean hasTurn;

  LargeAnswerTurn(RowSink writer) {
    this.writer = writer;
  }

  @Override
  public void accept(Rows run) {
    bytes += UnpackedSize.of(run);
    if (bytes > SMALL_BYTES && !hasTurn) {
      awaitTurn();
    }
    written.set(Math.min(bytes, JsonRows.MOST_BYTES));
    writer.accept(run);
  }

  private void awaitTurn() {
    hasTurn = TURNS.tryAcquire();
    if (!hasTurn) {
      // Waiting uses no processor time, so it would not take the job out of the way of short ones.
      Lanes.declareLong();
    }
    while (!hasTurn) {
      Interruption.check();
      hasTurn = Uninterruptibles.tryAcquireUninterruptibly(TURNS, Duration.ofMillis(POLL_MILLIS));
    }
  }

  @Override
  public void close() {
    written.set(0);
    if (hasTurn) {
      TURNS.release();
    }
  }
}
