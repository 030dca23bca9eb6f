package org.muster.core.query;

/**
 * A query's place in every queue of the pact: the earliest deadline goes first.
 *
 * <p>A client whose peer has died asks another in the time that is left, and so gets its old place
 * back. By the time of asking it would start again at the end, and in a surge be too late.
 */
public final class Precedence {
  /** A patient query must not wait for as long as a surge lasts. */
  private static final long LONGEST_DEADLINE_MILLIS = 20_000;

  private Precedence() {}

  /** Lower goes first. It is the same at every peer, whatever their clocks say. */
  public static long of(Query query) {
    return query.getIssuedAtMillis()
        + Math.clamp(query.getTerms().getDeadlineMillis(), 0, LONGEST_DEADLINE_MILLIS);
  }
}
