package org.muster.engine.rows;

/**
 * What is known of some values without reading them: a zone map. The least and the greatest are of
 * those that are not NULL.
 */
public record Bounds(long least, long greatest, boolean hasNulls) {
  public static final Bounds OF_NOTHING = new Bounds(0, -1, false);

  static Bounds of(Vector vector) {
    long[] values = vector.values();
    boolean[] nulls = vector.nulls();
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    boolean hasNulls = false;
    for (int row = 0, size = vector.size(); row < size; row++) {
      if (nulls != null && nulls[row]) {
        hasNulls = true;
        continue;
      }
      long value = values[row];
      if (value < least) {
        least = value;
      }
      if (value > greatest) {
        greatest = value;
      }
    }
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
