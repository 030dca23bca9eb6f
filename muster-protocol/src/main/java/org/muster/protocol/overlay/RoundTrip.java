package org.muster.protocol.overlay;

/**
 * How long one site takes to answer a probe, smoothed as TCP does.
 *
 * <p>A site is probed only when it takes longer than this, so an estimate that a busy moment has
 * raised would never be corrected, and a stall minutes later would take seconds to notice. So all
 * that is above the path's own time fades.
 */
final class RoundTrip {
  private static final long ASSUMED_MILLIS = 250;
  private static final double HALF_LIFE_MILLIS = 10_000;

  /** The path's own time falls at once, and rises by this share of each slower reply. */
  private static final double RISE = 1 / 32.0;

  private double pathMillis = -1;
  private double smoothedMillis;
  private double variationMillis;
  private long sampledAt;

  /** Returns by how much the sample was above the usual. */
  double sample(long millis, long now) {
    if (pathMillis < 0) {
      pathMillis = Math.min(millis, ASSUMED_MILLIS);
      smoothedMillis = pathMillis;
      sampledAt = now;
    }
    smoothedMillis = pathMillis + (smoothedMillis - pathMillis) * fading(now);
    variationMillis *= fading(now);
    sampledAt = now;
    double excess = millis - smoothedMillis;
    variationMillis += (Math.abs(excess) - variationMillis) / 4;
    smoothedMillis += excess / 8;
    pathMillis = Math.min((double) millis, pathMillis + RISE * (millis - pathMillis));
    return excess;
  }

  /** What the path takes with no queue or stall. */
  long pathMillis() {
    return pathMillis < 0 ? ASSUMED_MILLIS : (long) pathMillis;
  }

  /** Few replies take longer. */
  long longMillis(long now) {
    return pathMillis < 0
        ? ASSUMED_MILLIS
        : (long) (pathMillis + (smoothedMillis - pathMillis + 2 * variationMillis) * fading(now));
  }

  private double fading(long now) {
    return StrictMath.pow(0.5, (now - sampledAt) / HALF_LIFE_MILLIS);
  }
}
