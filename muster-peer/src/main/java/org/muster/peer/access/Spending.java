package org.muster.peer.access;

import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * What one token has taken of its site's hourly budgets, where 1 is a whole budget. As at the
 * sites, what is taken in a minute comes back an hour after that minute's end. Thread-safe.
 */
public final class Spending {
  private static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final int MINUTES_KEPT = 61;

  private final TreeMap<Long, Double> byMinute = new TreeMap<>();
  private int underWay;
  private double lastCost;

  /**
   * Admits a question if some of the share is left. Each one under way counts as much as the last
   * that ended, since a cost is known only afterwards.
   *
   * @return empty if it is admitted, and must be {@linkplain #end ended}; else the minutes to wait
   */
  public synchronized OptionalLong begin(double share, long nowMillis) {
    long minute = Math.floorDiv(nowMillis, MINUTE_MILLIS);
    byMinute.headMap(minute - MINUTES_KEPT, true).clear();
    double taken = byMinute.values().stream().mapToDouble(Double::doubleValue).sum();
    if (taken + underWay * lastCost < share) {
      underWay++;
      return OptionalLong.empty();
    }
    long wait = 1;
    for (Map.Entry<Long, Double> oldest : byMinute.entrySet()) {
      if (taken >= share) {
        taken -= oldest.getValue();
        wait = oldest.getKey() + MINUTES_KEPT - minute;
      }
    }
    return OptionalLong.of(wait);
  }

  public synchronized void end(double cost, long nowMillis) {
    underWay--;
    lastCost = cost;
    byMinute.merge(Math.floorDiv(nowMillis, MINUTE_MILLIS), cost, Double::sum);
  }
}
