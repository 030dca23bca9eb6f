package org.muster.peer.process;

import com.google.common.base.Stopwatch;
import java.io.Closeable;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.muster.core.execution.Engine;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;
import org.muster.engine.LocalEngine;
import org.muster.engine.SiteProfile;
import org.muster.peer.warming.HeapPages;
import org.muster.sql.Planner;
import org.muster.store.SiteStore;

/**
 * Has a starting site run a few queries on its own logs, which loads its blocklist and the last
 * hour of its logs into memory, or a third of that after a restart. Otherwise the pact's first
 * questions would wait for that loading, and those that came meanwhile would each read the store.
 * Nothing leaves the site.
 *
 * <p>An attack comes after days of quiet. So where memory is set aside anyway, this is repeated
 * while no question comes, which also keeps the roll-ups and the blocklist's marks up to date.
 */
final class WarmUp implements Closeable {
  private static final Duration LONGEST = Duration.ofSeconds(5);

  /** While no question comes, nobody misses a new site. Its first ones would wait for the load. */
  private static final Duration LONGEST_AT_FIRST_START = Duration.ofSeconds(30);

  private static final long RENEWED_AFTER_SECONDS = 30;

  /** What most questions read. With these the site may be counted. */
  private static final List<String> RECENT_LOGS =
      List.of(
          "SELECT count(*) FROM flows WHERE ts >= now() - INTERVAL '20' MINUTE",
          """
          SELECT src_ip, count(*) FROM firewall f
          WHERE ts >= now() - INTERVAL '20' MINUTE
            AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))
          GROUP BY src_ip""");

  private static final List<String> EARLIER_LOGS =
      List.of(
          "SELECT count(*) FROM flows WHERE ts >= now() - INTERVAL '70' MINUTE",
          "SELECT count(*) FROM firewall WHERE ts >= now() - INTERVAL '70' MINUTE",
          """
          SELECT count(*) FROM flows f
          WHERE ts >= now() - INTERVAL '20' MINUTE
            AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))""");

  private final SharedResources resources;
  private final Loop loop;

  /** Not the site's own, whose plans are counted. The two share what they keep in memory. */
  private final Engine engine;

  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();
  private Future<?> renewals = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> loading = CompletableFuture.completedFuture(null);
  private long plansSeen;
  private volatile boolean hasRecentLogs;

  WarmUp(SharedResources resources, Loop loop, SiteStore store, SiteProfile profile) {
    this.resources = resources;
    this.loop = loop;
    engine = new LocalEngine(loop, resources.workers, store, profile);
  }

  void begin(boolean isFirstStart, LongSupplier plansRun) {
    Duration longest = isFirstStart ? LONGEST_AT_FIRST_START : LONGEST;
    var _ = over.completeOnTimeout(false, longest.toMillis(), TimeUnit.MILLISECONDS);
    // A site that comes back is missed meanwhile. A question that needs more will load it.
    loading = isFirstStart ? load() : loadRecentLogs();
    var _ = loading.thenRun(() -> over.complete(true));
    if (HeapPages.areSetAside()) {
      renewals =
          resources.housekeeping.scheduleWithFixedDelay(
              () -> {
                var _ = renewIfUnasked(plansRun.getAsLong());
              },
              RENEWED_AFTER_SECONDS,
              RENEWED_AFTER_SECONDS,
              TimeUnit.SECONDS);
    }
  }

  /** Returns when the logs are loaded, or when the site should be counted without the rest. */
  void await() {
    over.join();
  }

  /** Whether the site contributes to a question that has just come. */
  boolean letsQuestionIn() {
    if (!over.isDone() && sinceStart.elapsed().compareTo(LONGEST) > 0) {
      over.complete(false);
    }
    return hasRecentLogs || over.isDone();
  }

  /** Questions keep what they need up to date, and may need the room for something else. */
  CompletableFuture<?> renewIfUnasked(long plansRun) {
    if (plansRun == plansSeen && loading.isDone()) {
      loading = load();
    }
    plansSeen = plansRun;
    return loading;
  }

  @Override
  public void close() {
    renewals.cancel(false);
  }

  private CompletableFuture<?> load() {
    return runAfter(loadRecentLogs(), EARLIER_LOGS);
  }

  private CompletableFuture<Void> loadRecentLogs() {
    return runAfter(CompletableFuture.allOf(), RECENT_LOGS).thenRun(() -> hasRecentLogs = true);
  }

  private CompletableFuture<Void> runAfter(CompletableFuture<Void> before, List<String> texts) {
    CompletableFuture<Void> all = before;
    for (String sql : texts) {
      Query query = resources.warmUpQuery(sql);
      CompletableFuture<Contribution> done = new CompletableFuture<>();
      var _ =
          before.thenRun(
              () -> loop.execute(() -> engine.contribute(query, () -> {}, done::complete)));
      all = CompletableFuture.allOf(all, done);
    }
    return all;
  }

  static Query query(Planner planner, String sql, Instant now) {
    return Query.newBuilder()
        .setIssuedAtMillis(now.toEpochMilli())
        .setAsOfMillis(now.toEpochMilli())
        .setPlan(planner.plan(sql, now))
        .build();
  }
}
