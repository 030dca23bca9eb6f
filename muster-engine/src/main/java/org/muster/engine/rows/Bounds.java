package org.muster.engine.rows;

import org.muster.engine.kernels.Narrowing;

/**
 * What is known of some values without reading them: a zone map. The least and the greatest are of
 * those that are not NULL.
 */
public record Bounds(long least, long greatest, boolean hasNulls) {
  public static final Bounds OF_NOTHING = new Bounds(0, -1, false);

  public static Bounds of(Vector vector) {
    long least = Narrowing.extreme(vector.values(), vector.nulls(), vector.size(), 0);
    long greatest = Narrowing.extreme(vector.values(), vector.nulls(), vector.size(), -1);
    boolean hasNulls = Narrowing.anyMarked(vector.nulls(), vector.size());
    return least > greatest ? new Bounds(0, -1, hasNulls) : new Bounds(least, greatest, hasNulls);
  }

  /** Whether there is no value but NULL. */
  public boolean isEmpty() {
    return least > greatest;
  }

  public Bounds or(Bounds other) {
    Bounds one = isEmpty() ? other : this;
    Bounds two = other.isEmpty() ? one : other;
    return new Bounds(
        Math.min(one.least, two.least),
        Math.max(one.greatest, two.greatest),
        hasNulls || other.hasNulls);
  }
}
