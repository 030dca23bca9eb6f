package org.muster.protocol.query.asking;

import org.muster.core.plan.Plan;
import org.muster.core.query.Cautions;
import org.muster.core.query.Terms;

/**
 * What a client asks, once it is planned.
 *
 * @param isScout whether the answer only guides a later pass. It is then checked, but not stored
 * @param series the same in all passes of a question; 0 if there is only one
 * @param earlierTickMillis see {@code Query.earlier_tick_millis}
 */
public record PlannedQuestion(
    String sql,
    Plan plan,
    long asOfMillis,
    Terms terms,
    String analyst,
    boolean isScout,
    long series,
    Cautions cautions,
    long earlierTickMillis) {
  public PlannedQuestion(String sql, Plan plan, long asOfMillis, Terms terms, String analyst) {
    this(sql, plan, asOfMillis, terms, analyst, false, 0, Cautions.getDefaultInstance(), 0);
  }
}
