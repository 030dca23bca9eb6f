package org.muster.ingest.lines;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/** Compares a time that was read in the peer's own zone with its line's arrival. */
public final class AssumedZone {
  public static final long FURTHEST_MILLIS = Duration.ofHours(26).toMillis();

  /** Zones are a quarter of an hour apart at least, so a line that is nearer confirms its zone. */
  private static final long PROMPT_MILLIS = Duration.ofMinutes(10).toMillis();

  private AssumedZone() {}

  /** Returns a doubt that spans every time that the line may have, or null if it is prompt. */
  public static @Nullable Gap doubt(long millis, long arrivalMillis) {
    long latest = Math.clamp(arrivalMillis, millis, millis + FURTHEST_MILLIS);
    return Math.abs(millis - arrivalMillis) <= PROMPT_MILLIS
        ? null
        : new Gap(null, millis - FURTHEST_MILLIS, latest, GapCause.ASSUMED_TIME, null);
  }
}
