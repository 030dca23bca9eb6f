package org.muster.ingest.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.muster.ingest.totals.FileSpan;
import org.muster.ingest.totals.RunningTotal;
import org.muster.ingest.totals.TotalsBatch;

/** Gathers an import's running totals, and sends each batch of them when it is full. */
final class ImportedTotals {
  interface Sender {
    void send(TotalsBatch batch, int reports) throws IOException;
  }

  private final Sender sender;
  private TotalsBatch batch = new TotalsBatch();
  private int reportsWaiting;
  private boolean hasHadAny;

  ImportedTotals(Sender sender) {
    this.sender = sender;
  }

  void add(RunningTotal total) {
    hasHadAny = true;
    try {
      if (batch.isFull()) {
        flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    batch.add(total);
    reportsWaiting++;
  }

  void add(FileSpan span) {
    if (hasHadAny) {
      batch.add(span);
    }
  }

  void flush() throws IOException {
    if (!batch.isEmpty()) {
      sender.send(batch, reportsWaiting);
      batch = new TotalsBatch();
      reportsWaiting = 0;
    }
  }
}
