package org.muster.sql;

import java.time.Instant;
import org.muster.plan.Plan;

/** Turns SQL into a distributed plan. Safe to share between threads. */
public final class Planner {
  /**
   * Plans one statement, in which {@code now()} means {@code asOf}.
   *
   * @throws InvalidQueryException if the statement is wrong or unsupported
   */
  public Plan plan(String sql, Instant asOf) {
    throw new InvalidQueryException("No statement is supported yet");
  }
}
