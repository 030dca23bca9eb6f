package org.muster.lab.history;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.muster.core.plan.Table;
import org.muster.store.Compaction;
import org.muster.store.SiteStore;
import org.muster.store.errors.StoreException;
import org.muster.testkit.synthetic.Batch;
import org.muster.testkit.synthetic.BatchText;
import org.muster.testkit.synthetic.LogDesign;

/** Appends CSV to a store as fast as it goes: by turns alone, and while an hour is compacted. */
final class IngestTrial {
  private static final int TURNS = 3;
  private static final int ROWS_PER_TURN = 8_000_000;
  private static final long DAY_MILLIS = 86_400_000;

  private IngestTrial() {}

  static void run(Path folder, LogDesign design, PrintWriter out) throws IOException {
    List<String> alone = new ArrayList<>();
    List<String> beside = new ArrayList<>();
    try (SiteStore store = SiteStore.open(folder, "site-0000")) {
      for (int turn = 0; turn < TURNS; turn++) {
        long[] rows = {0};
        byte[] old = batch(design, design.originMillis() - DAY_MILLIS);
        alone.add(rate(store, old, rows, () -> rows[0] < ROWS_PER_TURN));
        byte[] fresh = batch(design, design.originMillis());
        store.appendCsv(Table.FLOWS, new ByteArrayInputStream(fresh), null);
        CompletableFuture<Void> compacted = CompletableFuture.runAsync(() -> compact(store));
        beside.add(rate(store, fresh, new long[1], () -> !compacted.isDone()));
        compacted.join();
      }
    }
    out.printf("Ingest, in rows a second: %s alone, and %s during compaction.%n", alone, beside);
  }

  private static String rate(SiteStore store, byte[] csv, long[] rows, BooleanSupplier goOn)
      throws StoreException {
    long start = System.nanoTime();
    while (goOn.getAsBoolean()) {
      rows[0] += store.appendCsv(Table.FLOWS, new ByteArrayInputStream(csv), null).rows();
    }
    return "%.0f".formatted(rows[0] * 1e9 / (System.nanoTime() - start));
  }

  /** Two minutes of flows. */
  private static byte[] batch(LogDesign design, long fromMillis) {
    LogDesign moved = new LogDesign(design.seed(), 1, fromMillis, 0, design.twoWay());
    return BatchText.csv(moved.site(0), new Batch(Table.FLOWS, 0, 12))
        .getBytes(StandardCharsets.UTF_8);
  }

  private static void compact(SiteStore store) {
    try {
      Compaction compaction = new Compaction(store);
      for (boolean more = true; more; ) {
        more = compaction.step(System.currentTimeMillis());
      }
    } catch (StoreException e) {
      throw new UncheckedIOException(e);
    }
  }
}
