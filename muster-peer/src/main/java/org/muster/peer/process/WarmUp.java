package org.muster.peer.process;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.io.Closeable;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.muster.core.plan.Table;
import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.engine.LocalEngine;
import org.muster.engine.SiteProfile;
import org.muster.peer.warming.HeapPages;
import org.muster.sql.Planner;
import org.muster.store.SiteStore;

/**
 * Has a starting site load the last hour of its logs into memory. Otherwise the pact's first
 * questions would wait for that loading, and those that came meanwhile would each read the store.
 * Nothing leaves the site.
 *
 * <p>An attack comes after days of quiet. So where memory is set aside anyway, this is repeated
 * while no question comes, which also keeps the roll-ups and the blocklist's marks up to date.
 */
final class WarmUp implements Closeable {
  /** A site that has just started may be missing from answers for 15 s. */
  private static final Duration LATEST_AGE_OF_PROCESS = Duration.ofSeconds(13);

  /** A process that is already older has this long for the recent logs. */
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(5);

  /** While no question comes, nobody misses a new site. Its first ones would wait for the load. */
  private static final Duration LONGEST_AT_FIRST_START = Duration.ofSeconds(30);

  private static final long RENEWED_AFTER_SECONDS = 30;

  /** What most questions read. With these a site that is late may be counted. */
  private static final Duration RECENT_LOGS = Duration.ofMinutes(20);

  private static final Duration ALL_LOGS = Duration.ofMinutes(70);

  /**
   * These leave the blocklist's marks. A restart does without, since the planner is dear to start.
   */
  private static final List<String> LISTED_SOURCES =
      List.of(
          """
          SELECT src_ip, count(*) FROM firewall f
          WHERE ts >= now() - INTERVAL '20' MINUTE
            AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))
          GROUP BY src_ip""",
          """
          SELECT count(*) FROM flows f
          WHERE ts >= now() - INTERVAL '20' MINUTE
            AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))""");

  private final SharedResources resources;
  private final Loop loop;

  /** Not the site's own, whose plans are counted. The two share what they keep in memory. */
  private final LocalEngine engine;

  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();
  private Future<?> renewals = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> loading = CompletableFuture.completedFuture(null);
  private Duration untilLate = Duration.ZERO;
  private long plansSeen;
  private volatile boolean hasRecentLogs;

  WarmUp(SharedResources resources, Loop loop, SiteStore store, SiteProfile profile) {
    this.resources = resources;
    this.loop = loop;
    engine = new LocalEngine(loop, resources.workers, store, profile);
  }

  void begin(boolean isFirstStart, Duration ageOfProcess, LongSupplier plansRun) {
    untilLate = LATEST_AGE_OF_PROCESS.minus(ageOfProcess);
    Duration longest =
        isFirstStart ? LONGEST_AT_FIRST_START : Comparators.max(LEAST_PATIENCE, untilLate);
    var _ = over.completeOnTimeout(false, longest.toMillis(), TimeUnit.MILLISECONDS);
    // A site that comes back is missed meanwhile, so its load must not yield to other work.
    loading = load(!isFirstStart);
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

  /**
   * Whether the site contributes to a question that has just come. If one of them had to load logs,
   * all the others would queue behind it, and the whole pact would wait for this site.
   */
  boolean letsQuestionIn() {
    if (!over.isDone()) {
      Duration waited = sinceStart.elapsed();
      if (waited.compareTo(untilLate) > 0
          && (hasRecentLogs || waited.compareTo(LEAST_PATIENCE) > 0)) {
        over.complete(false);
      }
    }
    return over.isDone();
  }

  /** Questions keep what they need up to date, and may need the room for something else. */
  CompletableFuture<?> renewIfUnasked(long plansRun) {
    if (plansRun == plansSeen && loading.isDone()) {
      loading = load(false);
    }
    plansSeen = plansRun;
    return loading;
  }

  @Override
  public void close() {
    renewals.cancel(false);
  }

  private CompletableFuture<?> load(boolean isUrgent) {
    CompletableFuture<Void> last = loadAfter(CompletableFuture.allOf(), RECENT_LOGS, isUrgent);
    last = loadAfter(last.thenRun(() -> hasRecentLogs = true), ALL_LOGS, isUrgent);
    if (!isUrgent) {
      for (String sql : LISTED_SOURCES) {
        Query query = resources.warmUpQuery(sql);
        last = after(last, done -> engine.warmUpWith(query, done));
      }
    }
    return last;
  }

  private CompletableFuture<Void> loadAfter(
      CompletableFuture<Void> before, Duration span, boolean isUrgent) {
    Instant since = Instant.now().minus(span);
    CompletableFuture<Void> last = before;
    for (Table log : Schema.tablesThat(TableDefinition::isLog)) {
      last = after(last, done -> engine.load(log, since, isUrgent, done));
    }
    return last;
  }

  /** One step at a time, since only one thread takes urgent jobs. */
  private CompletableFuture<Void> after(CompletableFuture<Void> before, Consumer<Runnable> step) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    var _ = before.thenRun(() -> loop.execute(() -> step.accept(() -> done.complete(null))));
    return done;
  }

  static Query query(Planner planner, String sql, Instant now) {
    return Query.newBuilder()
        .setIssuedAtMillis(now.toEpochMilli())
        .setAsOfMillis(now.toEpochMilli())
        .setPlan(planner.plan(sql, now))
        .build();
  }
}
