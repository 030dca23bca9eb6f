package org.muster.core.query;

import org.muster.core.schema.Timestamps;

/** What a snapshot must satisfy to be listed in a manifest. Every role applies the same rules. */
public final class Snapshots {
  private static final int LONGEST_ID_BYTES = 64;

  private Snapshots() {}

  /**
   * Returns whether the snapshot is older than the query's limit on lag allows. A snapshot with no
   * record counts as stale, because it cannot show that it is current.
   */
  public static boolean isStale(CoveredSite snapshot, Query query) {
    return query.getTerms().hasMaxLagMillis()
        && (!snapshot.hasNewestRecordMillis()
            || query.getAsOfMillis() - snapshot.getNewestRecordMillis()
                > query.getTerms().getMaxLagMillis());
  }

  /**
   * Returns whether the snapshot meets the query's terms, and can be written into an answer and
   * read back.
   */
  public static boolean isAcceptable(CoveredSite snapshot, Query query) {
    return snapshot.getSnapshot().size() <= LONGEST_ID_BYTES
        && isTimestamp(snapshot.getNewestRecordMillis())
        && isTimestamp(snapshot.getRetainedFromMillis())
        && !isStale(snapshot, query);
  }

  private static boolean isTimestamp(long millis) {
    return millis >= Timestamps.MIN_MILLIS && millis <= Timestamps.MAX_MILLIS;
  }
}
