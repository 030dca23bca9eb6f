package org.muster.protocol.overlay;

/**
 * How often an open call is renewed, and so how soon its caller notices silence.
 *
 * <p>Renewals thin out as a call ages. A slow pact is a busy one, and must not be made busier by
 * asking it ever more whether it is done.
 */
public enum RenewalPolicy {
  /** Everything else waits on the callee, and there are few such calls. */
  CLOSE(150, 8, 1_000),
  NORMAL(200, 2, 4_000),
  /** Someone else watches the callee, or nobody waits; renewals only repair lost frames. */
  PATIENT(1_500, 2, 4_000),
  /** The reply is known to take seconds, and every peer has such calls open. */
  RARE(10_000, 1, 10_000);

  private static final long SHORTEST_LIFETIME_MILLIS = 12_000;

  /** Only a query with an unusual deadline, in a pact that is far behind, has older calls. */
  private static final long OLD_MILLIS = 20_000;

  private static final long LONGEST_WHEN_OLD_MILLIS = 12_000;

  private final long shortestMillis;
  private final long ageDivisor;
  private final long longestMillis;

  RenewalPolicy(long shortestMillis, long ageDivisor, long longestMillis) {
    this.shortestMillis = shortestMillis;
    this.ageDivisor = ageDivisor;
    this.longestMillis = longestMillis;
  }

  /** How long a callee holds a call that is not renewed. */
  long lifetimeMillis() {
    return Math.max(SHORTEST_LIFETIME_MILLIS, 3 * longestMillis);
  }

  /** How long a callee must hold a call of this age, at least, to see some more renewals. */
  static long leaseMillis(long ageMillis) {
    return 3 * gapWhenOldMillis(ageMillis);
  }

  static long gapWhenOldMillis(long ageMillis) {
    return ageMillis < OLD_MILLIS ? 0 : Math.min(ageMillis / 4, LONGEST_WHEN_OLD_MILLIS);
  }

  /** Probing before a prompt reply could have come would only triple the frames of a call. */
  long gapMillis(long ageMillis, long usualReplyMillis) {
    long soonest = this == CLOSE ? usualReplyMillis / 2 : usualReplyMillis * 5 / 4;
    return Math.clamp(Math.max(ageMillis / ageDivisor, soonest), shortestMillis, longestMillis);
  }
}
