package org.muster.engine;

import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Cargo;
import org.muster.engine.duckdb.AddedFunctions;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.lanes.ScanThreads;
import org.muster.engine.memory.Memory;
import org.muster.engine.rows.differences.Differences;
import org.muster.engine.rows.differences.Restoration;
import org.muster.engine.run.Computation;
import org.muster.engine.run.SiteData;
import org.muster.protocol.overlay.Calls;
import org.muster.sql.Planner;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.testkit.synthetic.BatchText;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.QuestionKind;
import org.muster.testkit.synthetic.QuestionMix;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * Measures what convoys of several lengths save the largest site of the attack, and what they cost.
 * Twenty questions come in each second of a simulated clock, while the site goes on ingesting.
 */
public final class ConvoyBenchmark {
  private static final long ORIGIN_MILLIS = 4_000_000_000_000L;
  private static final int QUESTIONS = 400;

  private ConvoyBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("convoy-benchmark");
    try {
      List<List<Cargo>> contributions = largeContributions(directory);
      System.out.println("length   kB alone   kB together   ms to shrink   ms to restore");
      for (int length : new int[] {16, 1, 2, 4, 8, 16, 32}) {
        measure(contributions, length);
      }
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static List<List<Cargo>> largeContributions(Path directory) throws Exception {
    LogDesign scenario = new LogDesign(1, 1, ORIGIN_MILLIS, 20);
    int largest =
        IntStream.range(0, 48)
            .boxed()
            .max(Comparator.comparingDouble(SiteLogs::size))
            .orElseThrow();
    String name = "site-%04d".formatted(largest);
    SiteLogs logs = scenario.site(largest);
    Memory memory = new Memory(500 << 20, Ticker.systemTicker());
    QuestionMix mix = new QuestionMix(scenario, 3000, QuestionKind.ofAttack(), 1);
    Planner planner = new Planner();
    List<List<Cargo>> contributions = new ArrayList<>();
    try (SiteStore store = SiteStore.open(directory.resolve(name), name);
        Workspace workspace = new Workspace(directory.resolve("spill"), new Semaphore(500 << 10))) {
      Feeder.start(store, scenario, name).close();
      for (int number = 0; number < QUESTIONS; number++) {
        long now = ORIGIN_MILLIS + number * 50L;
        var next = logs.batch(store.head().sequence() + 1);
        if (logs.dueMillis(next) <= now) {
          byte[] csv = BatchText.csv(logs, next).getBytes(StandardCharsets.UTF_8);
          store.appendCsv(next.table(), new ByteArrayInputStream(csv), null);
        }
        Plan plan = planner.plan(mix.get().sql(), Instant.ofEpochMilli(now));
        try (Snapshot snapshot = store.pin()) {
          if (number == 0) {
            AddedFunctions.register(snapshot.connection());
          }
          Bundle bundle =
              new Computation(plan, workspace)
                  .contribute(
                      new SiteData(
                          name,
                          "isp",
                          "eu",
                          Pseudonyms.NONE,
                          store,
                          snapshot,
                          memory,
                          new ScanThreads(1)));
          if (bundle.getSerializedSize() > Calls.CONTROL_BYTES) {
            contributions.add(
                bundle.getBatchesList().stream().map(batch -> cargo(plan, batch)).toList());
          }
        }
      }
    }
    return contributions;
  }

  private static Cargo cargo(Plan plan, Batch batch) {
    return Cargo.newBuilder()
        .addAllTypes(plan.getExchanges(batch.getExchange()).getTypesList())
        .setBatch(batch)
        .build();
  }

  private static void measure(List<List<Cargo>> contributions, int length) {
    double alone = 0;
    double together = 0;
    double shrinking = 0;
    double restoring = 0;
    for (List<List<Cargo>> convoy : Lists.partition(contributions, length)) {
      List<Cargo> cargoes = convoy.stream().flatMap(List::stream).toList();
      long start = cpuNanos();
      List<Cargo> shrunk = Differences.shrink(cargoes);
      long middle = cpuNanos();
      List<Batch> restored = Restoration.restore(shrunk);
      restoring += cpuNanos() - middle;
      shrinking += middle - start;
      if (!restored.equals(cargoes.stream().map(Cargo::getBatch).toList())) {
        throw new IllegalStateException("A convoy did not arrive as it left.");
      }
      alone += cargoes.stream().mapToLong(Cargo::getSerializedSize).sum();
      together += shrunk.stream().mapToLong(Cargo::getSerializedSize).sum();
    }
    int count = contributions.size();
    System.out.printf(
        "%6d %10.1f %13.1f %14.2f %15.2f%n",
        length,
        alone / count / 1e3,
        together / count / 1e3,
        shrinking / count / 1e6,
        restoring / count / 1e6);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
