package org.muster.store.batches;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Timestamps;

/**
 * A span of time, with both its ends, of which records are known to be missing.
 *
 * @param table null if they may have been of either log
 * @param records null if their number is unknown
 */
public record Gap(
    @Nullable Table table, long fromMillis, long toMillis, GapCause cause, @Nullable Long records)
    implements Remark {
  /** A flow is dated by its start, and routers' longest active timeout is an hour. */
  public static final Duration LONGEST_LAG = Duration.ofHours(1);

  public static final long FILLED = -1;
  static final long FILLED_UNCOUNTED = -2;

  /** The ends come from senders' clocks, which may run backwards or lie outside all calendars. */
  public Gap {
    long earlier = Math.min(fromMillis, toMillis);
    toMillis =
        Math.clamp(Math.max(fromMillis, toMillis), Timestamps.MIN_MILLIS, Timestamps.MAX_MILLIS);
    fromMillis = Math.clamp(earlier, Timestamps.MIN_MILLIS, Timestamps.MAX_MILLIS);
  }

  public static Gap notListening(long fromMillis, long toMillis) {
    return new Gap(null, fromMillis, toMillis, GapCause.NOT_LISTENING, null);
  }

  /** For a gap that is dated by when its records were sent, and not by their own times. */
  public Gap reachingBack(long millis) {
    return new Gap(table, fromMillis - millis, toMillis, cause, records);
  }

  /** The same, for senders whose clocks are ahead. */
  public Gap reachingAhead(long millis) {
    return new Gap(table, fromMillis, toMillis + millis, cause, records);
  }

  /**
   * Takes back a stored gap with this span, of one record or of an unknown number, for the
   * snapshots from now on.
   */
  public Gap filled() {
    return new Gap(table, fromMillis, toMillis, cause, records == null ? FILLED_UNCOUNTED : FILLED);
  }

  public boolean isFilling() {
    return records != null && records < 0;
  }

  /** A gap of this one's table and cause that spans both. */
  public Gap and(Gap other) {
    Long more = other.records;
    return new Gap(
        table,
        Math.min(fromMillis, other.fromMillis),
        Math.max(toMillis, other.toMillis),
        cause,
        records == null || more == null || records + more < 0 ? null : records + more);
  }
}
