package org.muster.peer.process;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Table;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.engine.LocalEngine;
import org.muster.engine.SiteProfile;
import org.muster.peer.warming.RehearsalLogs;
import org.muster.peer.warming.RehearsalQuestions;
import org.muster.runtime.loop.NettyLoop;
import org.muster.store.SiteStore;
import org.muster.store.batches.LogBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warms up the JVM. It takes a few questions through every step of the engine, on made-up logs in a
 * store of their own, once for each process. The code that handles rows is then compiled and the
 * workers' databases are open before an analyst waits for them. A site's own logs will not do, as
 * it may have none yet.
 */
final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final SiteProfile SITE = new SiteProfile("site-0001", "rehearsal", "rehearsal");
  private static final Layout TWO_PARTITIONS = Layout.newBuilder().setPartitions(2).build();
  private static final long LONGEST_STEP_SECONDS = 20;

  /** So many are asked even while the peer starts. */
  static final int FIRST_QUESTIONS = 5;

  private static final Duration SPAN = Duration.ofMinutes(10);

  private final NettyLoop loop;
  private final Engine engine;

  private Rehearsal(NettyLoop loop, Engine engine) {
    this.loop = loop;
    this.engine = engine;
  }

  /**
   * Gives the rows of the first questions, if they begin in the time allowed, and of further ones
   * for as long as {@code isIdle} holds, which may wait before it answers. A peer works without a
   * rehearsal, so a failure is only a warning.
   */
  static List<ByteString> run(
      SharedResources resources, Path scratchFolder, Duration allowed, BooleanSupplier isIdle) {
    List<ByteString> answers = new ArrayList<>();
    NettyLoop loop = resources.loops.newLoop();
    try {
      // A process that was killed may have left it.
      remove(scratchFolder);
      try (SiteStore store = SiteStore.open(scratchFolder, SITE.site())) {
        Instant now = Instant.now();
        fill(store);
        var rehearsal = new Rehearsal(loop, new LocalEngine(loop, resources.workers, store, SITE));
        for (String question : RehearsalQuestions.about(SPAN)) {
          boolean isDue =
              answers.size() < FIRST_QUESTIONS && Instant.now().isBefore(now.plus(allowed));
          if (!isDue && !isIdle.getAsBoolean()) {
            break;
          }
          answers.add(rehearsal.answer(WarmUp.query(resources.planner, question, now)));
        }
      } finally {
        remove(scratchFolder);
      }
    } catch (IOException | RuntimeException trouble) {
      LOG.warn("The first questions will be slower, without a rehearsal: {}", trouble.toString());
    } finally {
      loop.close();
    }
    return answers;
  }

  private static void fill(SiteStore store) throws IOException {
    RehearsalLogs logs = new RehearsalLogs(1, 1_000);
    store.append(LogBatch.ofCsv(Table.FLOWS, ByteSource.wrap(logs.flows(2_000, SPAN))));
    store.append(LogBatch.ofCsv(Table.FIREWALL, ByteSource.wrap(logs.firewall(500, SPAN))));
    store.append(LogBatch.ofCsv(Table.BLOCKLIST, ByteSource.wrap(logs.blocklist(100))));
  }

  private ByteString answer(Query query) {
    // Two at once, so that a second worker starts and there is something to merge.
    List<CompletableFuture<Contribution>> asked =
        List.of(
            begin(done -> engine.contribute(query, () -> {}, done)),
            begin(done -> engine.contribute(query, () -> {}, done)));
    List<Submission> contributions =
        asked.stream()
            .map(
                one ->
                    new Submission(
                        SITE.site(), SITE.kind(), SITE.region(), one.join().getRows().getBundle()))
            .toList();
    Bundle merged = this.<Merged>compute(done -> engine.merge(query, contributions, done)).rows();

    List<List<Bundle>> outputs = new ArrayList<>();
    outputs.add(compute(done -> engine.split(query, merged, TWO_PARTITIONS, done)));
    for (int stage = 1; stage < query.getPlan().getStagesCount() - 1; stage++) {
      for (List<Bundle> blocks : List.of(blocksOf(outputs, 0), blocksOf(outputs, 1))) {
        outputs.add(reduce(query, stage, blocks));
      }
    }
    return compute(done -> engine.finish(query, blocksOf(outputs, 0), done));
  }

  private List<Bundle> reduce(Query query, int stage, List<Bundle> blocks) {
    return compute(done -> engine.reduce(query, stage, blocks, TWO_PARTITIONS, done));
  }

  private static List<Bundle> blocksOf(List<List<Bundle>> outputs, int partition) {
    return outputs.stream().map(output -> output.get(partition)).toList();
  }

  private <T> T compute(Consumer<Consumer<Computed<T>>> step) {
    Computed<T> computed = begin(step).join();
    if (computed instanceof Computed.Value(T value)) {
      return value;
    }
    throw new IllegalStateException(computed.toString());
  }

  private <T> CompletableFuture<T> begin(Consumer<Consumer<T>> step) {
    CompletableFuture<T> done = new CompletableFuture<>();
    loop.execute(() -> step.accept(done::complete));
    return done.orTimeout(LONGEST_STEP_SECONDS, TimeUnit.SECONDS);
  }

  private static void remove(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
