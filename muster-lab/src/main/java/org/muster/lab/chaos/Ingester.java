package org.muster.lab.chaos;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import org.muster.client.MusterClient;
import org.muster.client.MusterClient.Receipt;
import org.muster.core.schema.Schema;
import org.muster.testkit.synthetic.Batch;
import org.muster.testkit.synthetic.BatchText;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * Sends one site its batches over HTTP, in order, each until it is acknowledged. So the nth batch
 * must get sequence n, and any other number shows one lost or stored twice.
 */
record Ingester(MusterClient client, SiteLogs logs, LogClock clock, History history) {
  private static final Duration BEFORE_RETRY = Duration.ofMillis(300);

  /** Runs until it is interrupted. */
  void run() {
    try {
      for (long number = 1; ; number++) {
        Batch batch = logs.batch(number);
        Thread.sleep(clock.until(logs.dueMillis(batch)));
        Receipt receipt = insist(batch, number);
        history.add(new History.Stored(logs.number(), number, receipt, System.currentTimeMillis()));
      }
    } catch (InterruptedException over) {
      Thread.currentThread().interrupt();
    }
  }

  private Receipt insist(Batch batch, long number) throws InterruptedException {
    String text = BatchText.csv(logs, batch);
    while (true) {
      try {
        return client.ingest(
            Schema.name(batch.table()), BodyPublishers.ofString(text), "batch-" + number);
      } catch (IOException downOrFull) {
        Thread.sleep(BEFORE_RETRY);
      }
    }
  }
}
