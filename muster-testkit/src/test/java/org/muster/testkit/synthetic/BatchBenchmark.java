package org.muster.testkit.synthetic;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.store.Compaction;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.LogBatch;
import org.muster.store.database.Database;

/**
 * What a store's batches cost in CPU and in bytes written, with the upkeep that a peer does once in
 * 120 batches. The arguments are an empty folder, the rows of a batch, the number of batches, and
 * the pause between them in milliseconds, which lets the processor's caches cool.
 */
final class BatchBenchmark {
  private static final int ROUNDS = 3;
  private static final int BATCHES_A_MINUTE = 120;

  private BatchBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    int rows = Integer.parseInt(arguments[1]);
    int batches = Integer.parseInt(arguments[2]);
    List<Row> flows = new ArrayList<>();
    LogDesign design = new LogDesign(1, 1, System.currentTimeMillis(), 15);
    design.site(0).scan(new Batch(Table.FLOWS, -60, 0), row -> flows.add(Feeder.flow(row)));
    try (SiteStore store = SiteStore.open(Path.of(arguments[0]), "site")) {
      Compaction compaction = new Compaction(store);
      for (int round = 0, next = 0; round < ROUNDS; round++) {
        long nanos = cpuNanos();
        long bytes = bytesWritten();
        long readingNanos = 0;
        for (int batch = 0; batch < batches; batch++, next++) {
          int first = (int) ((long) next * rows % (flows.size() - rows));
          store.append(
              LogBatch.of(Table.FLOWS, flows.subList(first, first + rows))
                  .withKey("key " + next)
                  .withBookmark(new Bookmark("source", Integer.toString(next))));
          if (next % BATCHES_A_MINUTE == BATCHES_A_MINUTE - 1) {
            compaction.step(System.currentTimeMillis());
          }
          if (batch % 20 == 0) {
            readingNanos += timeAStatement(store);
          }
          Thread.sleep(Long.parseLong(arguments[3]));
        }
        System.out.printf(
            "a batch: %.2f ms, %.1f kB written; a statement: %.2f ms%n",
            (cpuNanos() - nanos - readingNanos) / 1e6 / batches,
            (bytesWritten() - bytes) / 1e3 / batches,
            readingNanos / 1e6 / Math.ceilDiv(batches, 20));
      }
    }
  }

  private static long timeAStatement(SiteStore store) throws Exception {
    long before = cpuNanos();
    try (Snapshot snapshot = store.pin()) {
      snapshot.read(
          reader ->
              Database.number(
                  reader.connection(),
                  "SELECT max(bytes) FROM %s WHERE dst_port = 22 AND proto = 6"
                      .formatted(reader.rows(Table.FLOWS))));
    }
    return cpuNanos() - before;
  }

  /** Of the thread that commits, on which a store with one thread also runs its statements. */
  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long bytesWritten() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("write_bytes: "))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
