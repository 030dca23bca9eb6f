package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Table;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Interruption;
import org.muster.core.runtime.Scope;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.memory.Memory;
import org.muster.engine.memory.RecentRows;
import org.muster.engine.memory.TableCopy;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.Spools;
import org.muster.engine.run.Computation;
import org.muster.sql.Planner;
import org.muster.store.batches.LogBatch;

/** A question with a long window, or one that never ends, must not stop the others. */
class LongQuestionTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Instant NOW = Instant.parse("2026-01-10T12:00:00Z");
  private static final String ENDLESS =
      "SELECT sum((a.bytes + b.bytes) % (c.bytes + 1)) FROM flows a, flows b, flows c"
          + " WHERE a.site = b.site AND b.site = c.site";
  private static final String RECENT =
      "SELECT count(*) FROM flows WHERE ts > now() - INTERVAL '15 minutes'";

  @TempDir private Path folder;
  private LocalPact pact;

  /** One flow a minute, for four days. */
  @BeforeEach
  void fill() throws IOException {
    pact = new LocalPact(folder, 1);
    IpAddress host = IpAddress.parse("192.0.2.1");
    List<Flow> flows =
        IntStream.range(0, 4 * 24 * 60)
            .mapToObj(
                n ->
                    new Flow(
                        NOW.toEpochMilli() - n * 60_000L, null, host, host, 1, 2, 6, 1, n, null))
            .toList();
    pact.store(0).append(LogBatch.of(Table.FLOWS, flows));
  }

  @AfterEach
  void close() {
    pact.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "ts > now() - INTERVAL '2 hours'"})
  void aLongWindowIsNotCopiedIntoMemory(String window) {
    pact.run(
        query("SELECT src_ip, count(*) FROM flows WHERE " + window + " GROUP BY 1").getPlan(), 1);
    assertThat(pact.workers().memory().copiedBytes()).isZero();

    assertThat(pact.run(query(RECENT.replace("15", "60")).getPlan(), 1)).isEqualTo("[[60]]");
    assertThat(pact.workers().memory().copiedBytes()).isPositive();
  }

  @Test
  void nobodyWaitsForALoad() {
    TableCopy copy =
        new Memory(MemoryAccount.alone(1 << 20), Ticker.systemTicker())
            .table(pact.store(0), Table.FLOWS);
    assertThat(covering(copy, 5, () -> {})).isPresent();
    CompletableFuture<Boolean> loading = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    Runnable stall =
        () -> {
          loading.complete(true);
          release.join();
        };
    Thread.ofPlatform().start(() -> covering(copy, 50, stall));
    try {
      assertThat(loading).succeedsWithin(PATIENCE);

      assertThat(CompletableFuture.supplyAsync(() -> covering(copy, 5, () -> {})))
          .succeedsWithin(PATIENCE)
          .matches(Optional::isPresent, "served from what is held");
      assertThat(CompletableFuture.supplyAsync(() -> covering(copy, 40, () -> {})))
          .succeedsWithin(PATIENCE)
          .matches(Optional::isEmpty, "sent to the store");
    } finally {
      release.complete(true);
    }
  }

  @Test
  void aLoadThatIsStoppedLeavesItsStepsToTheNext() {
    TableCopy copy =
        new Memory(MemoryAccount.alone(1 << 20), Ticker.systemTicker())
            .table(pact.store(0), Table.FLOWS);
    AtomicInteger reads = new AtomicInteger();
    Runnable onlyOnce =
        () -> {
          if (reads.incrementAndGet() > 1) {
            throw new CancellationException();
          }
        };
    assertThatThrownBy(() -> covering(copy, 80, onlyOnce))
        .isInstanceOf(CancellationException.class);
    assertThat(covering(copy, 2, onlyOnce)).isPresent();
  }

  @Test
  void aShortQuestionPassesEndlessOnesWhichStopWhenCancelled() {
    List<Cancellable> endless =
        Stream.generate(() -> pact.engine(0).contribute(query(ENDLESS), () -> {}, _ -> {}))
            .limit(6)
            .toList();

    assertThat(pact.run(query(RECENT).getPlan(), 1)).isEqualTo("[[15]]");

    endless.forEach(Cancellable::cancel);
    long atCancel = engineNanos();
    await().atMost(PATIENCE).until(LongQuestionTest::enginesAreIdle);
    // Processor time, so that a busy machine cannot fail this. Up to five jobs were running.
    assertThat(Duration.ofNanos(engineNanos() - atCancel)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void workOnTheHeapHeedsAnInterruption() {
    Query query = query("SELECT bytes, count(*) FROM flows GROUP BY 1");
    var sealed = pact.seal(query);
    Interruption interruption = new Interruption();
    interruption.request();
    try (Workspace workspace = new Workspace(folder.resolve("own"), MemoryAccount.alone(1 << 30))) {
      Computation computation = new Computation(query.getPlan(), workspace, Spools.TEMPORARY);
      interruption.run(
          () -> {
            assertThatThrownBy(() -> computation.merge(sealed, Batches.Inspector.NONE))
                .isInstanceOf(CancellationException.class);
            assertThatThrownBy(() -> query(RECENT)).isInstanceOf(CancellationException.class);
          });
    }
  }

  private Optional<RecentRows> covering(TableCopy copy, int minutes, Runnable reading) {
    long from = NOW.minus(Duration.ofMinutes(minutes)).toEpochMilli() * 1000;
    TableCopy.Reader reader =
        new TableCopy.Reader() {
          @Override
          public void readSpan(long fromMicros, long untilMicros, RowSink sink) {
            reading.run();
          }

          @Override
          public boolean reachesBefore(long micros) {
            return true;
          }

          @Override
          public void readBatchesAfter(long sequence, long fromMicros, RowSink sink) {}
        };
    try {
      return copy.covering(from, pact.store(0).head(), reader, new Scope());
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private static Query query(String sql) {
    return Query.newBuilder().setPlan(new Planner().plan(sql, NOW)).build();
  }

  private static boolean enginesAreIdle() {
    return engineThreads().noneMatch(thread -> thread.getState() == Thread.State.RUNNABLE);
  }

  private static long engineNanos() {
    ThreadMXBean times = ManagementFactory.getThreadMXBean();
    return engineThreads().mapToLong(thread -> times.getThreadCpuTime(thread.threadId())).sum();
  }

  private static Stream<Thread> engineThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("engine-[0-9]+"));
  }
}
