package org.muster.site.peer;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;
import org.muster.data.sql.Planner;
import org.muster.data.synthetic.SyntheticQuestion;
import org.muster.data.synthetic.SyntheticQuestion.Flagship;
import org.muster.protocol.dataflow.seams.Engine;

/**
 * Has a starting site answer the flagship question to itself, which loads the planner, the engine
 * and its recent logs. Under churn some site is always starting, and every question would wait for
 * it. Nothing leaves the site.
 */
final class WarmUp {
  private static final long LONGEST_SECONDS = 5;

  private WarmUp() {}

  static void run(Planner planner, Loop loop, Engine engine) {
    Query query = query(planner, new Flagship(900, 40, false, 100), Instant.now());
    CompletableFuture<Contribution> done = new CompletableFuture<>();
    loop.execute(() -> engine.contribute(query, done::complete));
    var _ =
        done.completeOnTimeout(Contribution.getDefaultInstance(), LONGEST_SECONDS, TimeUnit.SECONDS)
            .join();
  }

  static Query query(Planner planner, SyntheticQuestion question, Instant now) {
    return Query.newBuilder()
        .setIssuedAtMillis(now.toEpochMilli())
        .setAsOfMillis(now.toEpochMilli())
        .setPlan(planner.plan(question.sql(), now))
        .build();
  }
}
