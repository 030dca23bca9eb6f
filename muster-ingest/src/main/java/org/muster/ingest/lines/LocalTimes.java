package org.muster.ingest.lines;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.function.ToLongFunction;

/**
 * Places the local times of one log, whose lines are in the order of their times. When summer time
 * ends, an hour comes twice, and only the clock or the line before can tell which is meant.
 */
final class LocalTimes {
  /** How far a line can be from the clock as it is written, or out of order. */
  private static final long SLACK_MILLIS = Duration.ofMinutes(5).toMillis();

  private final LineOptions options;
  private volatile long lastMillis;
  private volatile long lastReadMillis;

  LocalTimes(LineOptions options) {
    this.options = options;
    lastMillis = options.lastMillis();
  }

  long millis(LocalDateTime local, ZoneId zone) {
    ZonedDateTime time = local.atZone(zone);
    ToLongFunction<ZonedDateTime> placement = options.placement();
    if (placement != null) {
      return placement.applyAsLong(time);
    }
    long earlier = earlier(time);
    long later = later(time);
    long now = options.clock().millis();
    long millis = earlier != later && isLater(earlier, later, now) ? later : earlier;
    lastMillis = millis;
    lastReadMillis = now;
    return millis;
  }

  static long earlier(ZonedDateTime time) {
    return time.withEarlierOffsetAtOverlap().toInstant().toEpochMilli();
  }

  static long later(ZonedDateTime time) {
    return time.withLaterOffsetAtOverlap().toInstant().toEpochMilli();
  }

  static boolean areNear(long one, long other) {
    return Math.abs(one - other) <= SLACK_MILLIS;
  }

  static boolean isWellBefore(long one, long other) {
    return one < other - SLACK_MILLIS;
  }

  private boolean isLater(long earlier, long later, long now) {
    if (options.live()) {
      return Math.abs(later - now) < Math.abs(earlier - now);
    }
    long last = lastMillis;
    // A reader that is catching up meets old lines, of which one may happen to match the clock.
    boolean catchingUp = isWellBefore(earlier, lastReadMillis) && earlier - last < later - earlier;
    return isWellBefore(earlier, last)
        || (areNear(later, now) && !areNear(earlier, last) && !catchingUp);
  }
}
