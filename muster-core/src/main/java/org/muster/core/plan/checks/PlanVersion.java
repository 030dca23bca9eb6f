package org.muster.core.plan.checks;

import com.google.common.collect.ImmutableList;
import org.muster.core.query.Query;

/**
 * A version of the plan language: which {@link PlanParts parts} exist, and what each means.
 *
 * <p>A query carries the least version that gives all of its parts the meanings that its asker
 * intends. So a peer that has not been upgraded still answers every question that uses nothing new.
 * The receiver works the same number out from its own history, and takes part only if the two are
 * equal. If the query's number is higher, it uses something that came after the receiver's release.
 * If it is lower, it uses something whose meaning has changed since the asker's release.
 *
 * <p>CONTRIBUTING.md says when to add to the history.
 */
public record PlanVersion(int number) {
  /** A part that was added in this version, or that was given a new meaning in it. */
  private record Change(int version, String part) {}

  /**
   * In order of version. A part that is not listed has been the same since version 0. Version 1 is
   * the first release's, and version 0 stands for the builds before it.
   */
  private static final ImmutableList<Change> HISTORY =
      ImmutableList.of(
          new Change(1, "muster.plan.Call.Operator.CAPITALISE"),
          new Change(1, "muster.plan.Call.Operator.REVERSE"),
          new Change(1, "muster.plan.Call.Operator.RIGHT"),
          new Change(1, "muster.plan.Call.Operator.SUM_DIGITS"),
          new Change(1, "muster.plan.Call.Operator.PRODUCT_DIGITS"),
          new Change(1, "muster.plan.Call.Operator.INTERVAL_TEXT"),
          new Change(1, "cast TEXT to TIMESTAMP"),
          new Change(1, "cast TEXT to INTERVAL"),
          new Change(2, "cast DOUBLE to TEXT"));

  /** What this build computes. */
  public static final PlanVersion CURRENT = new PlanVersion(HISTORY.getLast().version());

  /** The tests run some of their sites on it, since it differs from every later version. */
  public static final PlanVersion OLDEST = new PlanVersion(0);

  /** The query, marked with the version that it needs when a peer of this version asks it. */
  public Query stamp(Query query) {
    return query.toBuilder().setPlanVersion(leastFor(PlanParts.of(query.toByteString()))).build();
  }

  /** Whether a peer of this version computes exactly what the query's asker means. */
  public boolean canCompute(Query query, PlanParts parts) {
    return parts.allKnown() && query.getPlanVersion() == leastFor(parts);
  }

  int leastFor(PlanParts parts) {
    int least = 0;
    for (Change change : HISTORY) {
      if (change.version() <= number && parts.includes(change.part())) {
        least = change.version();
      }
    }
    return least;
  }
}
