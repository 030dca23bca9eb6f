package org.muster.protocol.overlay;

import org.muster.core.runtime.Loop;

/**
 * How long the callee holds a call that is not renewed, and how closely the caller watches the
 * callee. Each policy has one allowance of probes for all of a peer's links: see {@link Watch}.
 */
public enum RenewalPolicy {
  /** A role in a query. Everything else waits on the callee. */
  CLOSE(20_000, 400, 64, 128),
  /** One of the many sites that a role asks at once. Only the last to reply needs watching. */
  ONE_OF_MANY(20_000, 500, 2, 2),
  NORMAL(12_000, 400, 4, 8),
  /** Someone else watches the callee, or nobody waits. Probes only repair lost frames. */
  PATIENT(12_000, 1_500, 2, 4),
  /** See {@link Calls#post}. */
  POSTED(20_000, 2_000, 1, 2),
  /** The reply is known to take seconds, and every peer has such calls open. */
  RARE(30_000, 10_000, 1, 1);

  /** A lease is renewed this long before it ends. */
  private static final long MARGIN_MILLIS = 6_000;

  /** Only a query with an unusual deadline has older calls. */
  private static final long OLD_MILLIS = 20_000;

  private static final long LONGEST_WHEN_OLD_MILLIS = 12_000;

  private final long leaseMillis;
  private final long silenceMillis;
  private final int probesPerSecond;
  private final int burst;

  RenewalPolicy(long leaseMillis, long silenceMillis, int probesPerSecond, int burst) {
    this.leaseMillis = leaseMillis;
    this.silenceMillis = silenceMillis;
    this.probesPerSecond = probesPerSecond;
    this.burst = burst;
  }

  long leaseMillis() {
    return leaseMillis;
  }

  /** The least lease that a renewal gives to a call of this age. */
  static long leaseWhenOldMillis(long ageMillis) {
    return 3 * gapWhenOldMillis(ageMillis);
  }

  /** How long after a renewal at this age the next one is needed. */
  long renewalGapMillis(long ageMillis) {
    return Math.max(leaseMillis - MARGIN_MILLIS, gapWhenOldMillis(ageMillis));
  }

  /** How long the callee of a call of this age may be silent before it is worth a probe. */
  long silenceMillis(long ageMillis) {
    return Math.max(
        Math.clamp(ageMillis / 2, silenceMillis, 5 * silenceMillis), gapWhenOldMillis(ageMillis));
  }

  Allowance newAllowance(Loop loop) {
    return new Allowance(loop, 1_000 / probesPerSecond, burst);
  }

  private static long gapWhenOldMillis(long ageMillis) {
    return ageMillis < OLD_MILLIS ? 0 : Math.min(ageMillis / 4, LONGEST_WHEN_OLD_MILLIS);
  }
}
