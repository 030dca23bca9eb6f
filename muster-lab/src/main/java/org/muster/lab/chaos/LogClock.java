package org.muster.lab.chaos;

import java.time.Duration;
import java.time.Instant;
import org.muster.testkit.synthetic.LogDesign;

/**
 * The time inside the logs that a chaos run sends. It starts a day ago and runs ten times too fast,
 * so that every site commits about a batch a second and faults meet writes in flight.
 */
record LogClock(LogDesign scenario, long foundedMillis) {
  private static final int SPEED = 10;

  static LogClock of(LogDesign founding) {
    long origin = founding.originMillis() - Duration.ofDays(1).toMillis();
    return new LogClock(
        new LogDesign(founding.seed(), founding.scale(), origin, founding.historyMinutes()),
        founding.originMillis());
  }

  Instant now() {
    return Instant.ofEpochMilli(
        scenario.originMillis() + (System.currentTimeMillis() - foundedMillis) * SPEED);
  }

  Duration until(long logMillis) {
    return Duration.ofMillis(Math.max(0, logMillis - now().toEpochMilli()) / SPEED);
  }
}
