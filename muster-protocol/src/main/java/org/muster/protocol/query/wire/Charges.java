package org.muster.protocol.query.wire;

import org.muster.core.query.Charge;

/** The largest charge that a role has heard of, and whether its caller should be told at once. */
public final class Charges {
  /** Less than this waits for a report that goes anyway. */
  private static final float LEAST_NEWS = 0.001f;

  private Charge largest = Charge.getDefaultInstance();
  private float told;

  /** Returns whether it is the largest so far. */
  public boolean add(String site, float share) {
    float possible = Math.min(share, 1);
    boolean isLarger = possible > largest.getShare();
    if (isLarger) {
      largest = Charge.newBuilder().setSite(site).setShare(possible).build();
    }
    return isLarger;
  }

  public boolean isEmpty() {
    return largest.getShare() == 0;
  }

  /** A question may be cancelled at any moment, and must by then be metered roughly right. */
  public boolean areNews() {
    return largest.getShare() >= Math.max(LEAST_NEWS, 2 * told);
  }

  /** The largest, for a report that is about to go. */
  public Charge tell() {
    told = largest.getShare();
    return largest;
  }
}
