package org.muster.ingest.lines;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/** Compares a time that was read in the peer's own zone with its line's arrival. */
public final class AssumedZone {
  private static final long FURTHEST_MILLIS = Duration.ofHours(26).toMillis();

  /** Zones are a quarter of an hour apart at least, so a line that is nearer confirms its zone. */
  public static final long PROMPT_MILLIS = Duration.ofMinutes(10).toMillis();

  private AssumedZone() {}

  /** Returns the doubt of a file's last line, which arrived at the file's last change, if any. */
  public static @Nullable Gap ofLastLine(long millis, long changedMillis) {
    // A file that is later than any zone explains was copied.
    return Math.abs(changedMillis - millis) > FURTHEST_MILLIS ? null : doubt(millis, changedMillis);
  }

  /** Returns a doubt that spans every time that the line may have, or null if it is prompt. */
  static @Nullable Gap doubt(long millis, long arrivalMillis) {
    long latest = Math.clamp(arrivalMillis, millis, millis + FURTHEST_MILLIS);
    return Math.abs(millis - arrivalMillis) <= PROMPT_MILLIS
        ? null
        : new Gap(null, millis - FURTHEST_MILLIS, latest, GapCause.ASSUMED_TIME, null);
  }
}
