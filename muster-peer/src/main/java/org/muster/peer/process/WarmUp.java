package org.muster.peer.process;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;
import org.muster.protocol.dataflow.engine.Engine;
import org.muster.sql.Planner;

/**
 * Has a starting site run one query on its own logs, which loads its recent flows and its blocklist
 * into memory. Under churn some site is always starting, and without this the pact's next question
 * would wait for that loading. Nothing leaves the site.
 */
final class WarmUp {
  private static final long LONGEST_SECONDS = 5;
  private static final String LOADING_QUERY =
      """
      SELECT src_ip, count(*) FROM flows f
      WHERE ts >= now() - INTERVAL '15' MINUTE
        AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))
      GROUP BY src_ip""";

  private WarmUp() {}

  static void run(Planner planner, Loop loop, Engine engine) {
    Query query = query(planner, LOADING_QUERY, Instant.now());
    CompletableFuture<Contribution> done = new CompletableFuture<>();
    loop.execute(() -> engine.contribute(query, done::complete));
    var _ =
        done.completeOnTimeout(Contribution.getDefaultInstance(), LONGEST_SECONDS, TimeUnit.SECONDS)
            .join();
  }

  static Query query(Planner planner, String sql, Instant now) {
    return Query.newBuilder()
        .setIssuedAtMillis(now.toEpochMilli())
        .setAsOfMillis(now.toEpochMilli())
        .setPlan(planner.plan(sql, now))
        .build();
  }
}
