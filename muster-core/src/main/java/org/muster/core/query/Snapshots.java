package org.muster.core.query;

import java.util.Optional;
import java.util.regex.Pattern;
import org.muster.core.schema.Timestamps;

/** What a snapshot must satisfy to be listed in a manifest. Every role applies the same rules. */
public final class Snapshots {
  private static final int LONGEST_ID_BYTES = 64;

  /** A site that has more must join them, so that a large pact's manifest stays small. */
  public static final int MOST_GAPS = 24;

  /** Exporters report late, so a site's logs may end this long before a window does. */
  public static final long USUAL_LAG_MILLIS = 600_000;

  private static final Pattern GAP_CAUSE = Pattern.compile("[a-z_]{1,32}");

  private Snapshots() {}

  /**
   * Returns whether a snapshot whose newest record has this time is older than the query's limit on
   * lag allows. One with no record counts as stale, because it cannot show that it is current. A
   * site leaves out its records that were dated far ahead.
   */
  public static boolean isStale(Optional<Long> newestMillis, Query query) {
    return query.getTerms().hasMaxLagMillis()
        && (newestMillis.isEmpty()
            || query.getAsOfMillis() - newestMillis.get() > query.getTerms().getMaxLagMillis());
  }

  /**
   * Returns whether the snapshot meets the query's terms, and can be written into an answer and
   * read back.
   */
  public static boolean isAcceptable(CoveredSite snapshot, Query query) {
    return snapshot.getSnapshot().size() <= LONGEST_ID_BYTES
        && isTimestamp(snapshot.getNewestRecordMillis())
        && isTimestamp(snapshot.getRetainedFromMillis())
        && isTimestamp(snapshot.getOldestRecordMillis())
        && isTimestamp(snapshot.getNewestTimelyMillis())
        && (snapshot.getNewestIsAhead() || !snapshot.hasNewestTimelyMillis())
        && snapshot.getSilence() != CoveredSite.Silence.UNRECOGNIZED
        && snapshot.getHeldRecords() >= 0
        && snapshot.getLateRecordsCount() <= MOST_GAPS
        && snapshot.getLateRecordsList().stream().allMatch(Snapshots::isWellFormed)
        && snapshot.getGapsCount() <= MOST_GAPS
        && snapshot.getGapsList().stream().allMatch(Snapshots::isWellFormed)
        && !isStale(newestTimelyRecord(snapshot), query);
  }

  /** The time of the newest record that was not dated far ahead when it came. */
  public static Optional<Long> newestTimelyRecord(CoveredSite snapshot) {
    return snapshot.getNewestIsAhead()
        ? Optional.of(snapshot.getNewestTimelyMillis())
            .filter(_ -> snapshot.hasNewestTimelyMillis())
        : Optional.of(snapshot.getNewestRecordMillis())
            .filter(_ -> snapshot.hasNewestRecordMillis());
  }

  private static boolean isWellFormed(CoveredSite.Gap gap) {
    return isTimestamp(gap.getFromMillis())
        && isTimestamp(gap.getToMillis())
        && gap.getFromMillis() <= gap.getToMillis()
        && gap.getRecords() >= 0
        && GAP_CAUSE.matcher(gap.getCause()).matches();
  }

  private static boolean isTimestamp(long millis) {
    return millis >= Timestamps.MIN_MILLIS && millis <= Timestamps.MAX_MILLIS;
  }
}
