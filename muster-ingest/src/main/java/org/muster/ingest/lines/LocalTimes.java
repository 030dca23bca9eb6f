package org.muster.ingest.lines;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import org.muster.ingest.SenderSettings.LateLines;
import org.muster.ingest.Setting;
import org.muster.store.batches.Gap;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Settlement;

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

  /** The last line was held. */
  private volatile boolean unplaced;

  LocalTimes(LineOptions options) {
    this.options = options;
    lastMillis = options.lastMillis();
  }

  long millis(ZonedDateTime time, ParsedRecord parsed) {
    ImportedTimes imported = options.importedTimes();
    if (imported != null) {
      return imported.placeLine(time, parsed);
    }
    long earlier = earlier(time);
    long later = later(time);
    long now = options.clock().millis();
    long millis = earlier != later && isLater(earlier, later, now) ? later : earlier;
    if (!options.live()) {
      holdOrRelease(earlier, later, millis, now, parsed);
    } else {
      // A line of the first hour may come late, so the clock proves the second only as it passes.
      unplaced =
          millis != earlier && (!areNear(later, now) || (unplaced && areNear(later, lastMillis)));
      if (unplaced) {
        parsed.doubt(HoldCause.REPEATED_HOUR, "");
        lastMillis = later;
        return earlier;
      }
    }
    lastMillis = millis;
    lastReadMillis = now;
    return millis;
  }

  /** Checks a time that was read in the peer's own zone against its arrival, and returns it. */
  static long checkZone(long millis, LineOptions options, ParsedRecord parsed) {
    LateLines late = options.senders().lateLines();
    if (late == LateLines.IN_A_FILE) {
      parsed.needs(Setting.TIME_ZONE);
    } else if (late != LateLines.STORED) {
      Gap doubt = AssumedZone.doubt(millis, options.clock().millis());
      if (doubt != null && late == LateLines.HELD) {
        parsed.awaits(Setting.TIME_ZONE);
      } else if (doubt != null) {
        parsed.assume(doubt, Setting.TIME_ZONE);
      }
    }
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

  /**
   * Lines of the repeated hour that are read late are held until one shows that they were of the
   * first: it steps back, or its second reading is still to come.
   */
  private void holdOrRelease(long earlier, long later, long placed, long now, ParsedRecord parsed) {
    if (earlier == later) {
      unplaced = false;
      return;
    }
    String night =
        LocalDate.ofInstant(Instant.ofEpochMilli(earlier), options.clock().getZone()).toString();
    boolean shown = placed == later || !isWellBefore(later, now);
    if (unplaced && shown) {
      parsed.remark(Settlement.store(HoldCause.REPEATED_HOUR, night));
    }
    unplaced = !shown;
    if (unplaced) {
      parsed.doubt(HoldCause.REPEATED_HOUR, night);
    }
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
