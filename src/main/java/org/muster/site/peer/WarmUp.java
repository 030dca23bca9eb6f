package org.muster.site.peer;

import java.time.Instant;
import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;
import org.muster.data.sql.Planner;
import org.muster.data.synthetic.Question;
import org.muster.data.synthetic.Question.Flagship;
import org.muster.protocol.dataflow.Engine;

/**
 * Has a starting site answer the flagship question to itself, which loads the planner, the engine
 * and its recent logs. Under churn some site is always starting, and every question would wait for
 * it. Nothing leaves the site.
 */
final class WarmUp {
  private WarmUp() {}

  /** It runs while the site finds its peers. */
  static void begin(Planner planner, Loop loop, Engine engine) {
    Query query = query(planner, new Flagship(900, 40, false, 100), Instant.now());
    loop.execute(() -> engine.contribute(query, _ -> {}));
  }

  static Query query(Planner planner, Question question, Instant now) {
    return Query.newBuilder()
        .setIssuedAtMillis(now.toEpochMilli())
        .setAsOfMillis(now.toEpochMilli())
        .setPlan(planner.plan(question.sql(), now))
        .build();
  }
}
