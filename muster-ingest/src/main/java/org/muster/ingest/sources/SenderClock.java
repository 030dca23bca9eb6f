package org.muster.ingest.sources;

import java.time.Duration;
import java.util.List;
import org.muster.ingest.lines.AssumedZone;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * Compares the times that one sender states with their arrival. A backlog is late too, but it
 * catches up. A wrong clock or zone stays as far off as it was.
 */
final class SenderClock {
  private static final long PROMPT_MILLIS = AssumedZone.PROMPT_MILLIS;

  /** A backlog gains on the present within this time. */
  private static final long SHORTEST_PROOF_MILLIS = 5_000;

  /** One that has gained may falter, so the proof then takes as long as that gain, up to this. */
  private static final long LONGEST_PROOF_MILLIS = Duration.ofMinutes(5).toMillis();

  /** Times may be in whole seconds. */
  private static final long JITTER_MILLIS = 1_500;

  /** A device logs a flow once that has been idle, which may take it over ten minutes to see. */
  private static final long LATE_FLOW_MILLIS = 2 * PROMPT_MILLIS;

  private static final int FLOWS_FOR_PROOF = 5;

  /** For so long, other times do not end a run, since devices may share a sender's name. */
  private static final long MINUTE = Duration.ofMinutes(1).toMillis();

  /** The arrivals of a run of deliveries that were about equally far off; 0 if there is none. */
  private long fromMillis;

  private long toMillis;
  private long aheadMillis;

  /** Since when the run has not gained on the present, and in how many different seconds. */
  private long steadyFromMillis;

  private int steadySeconds;
  private long gainedMillis;
  private boolean isWrong;

  void note(Delivery.Part part, long arrivalMillis) {
    // A sender that gathers its records for so long is late by habit.
    if (!part.hasTimes() || part.lastMillis - part.firstMillis > PROMPT_MILLIS) {
      return;
    }
    long ahead = part.lastMillis - arrivalMillis;
    boolean isPrompt =
        ahead <= PROMPT_MILLIS && -ahead <= (part.endsWithAFlow ? LATE_FLOW_MILLIS : PROMPT_MILLIS);
    if (!isPrompt && fromMillis != 0 && Math.abs(ahead - aheadMillis) <= PROMPT_MILLIS) {
      extend(ahead, arrivalMillis, part.endsWithAFlow ? FLOWS_FOR_PROOF : 2);
    } else if (Math.abs(arrivalMillis - toMillis) > MINUTE
        || (!isWrong && (!isPrompt || part.endsWithAFlow))) {
      isWrong = false;
      fromMillis = isPrompt ? 0 : arrivalMillis;
      toMillis = fromMillis;
      gainedMillis = 0;
      steadyFrom(ahead, arrivalMillis);
    }
  }

  private void extend(long ahead, long arrivalMillis, int secondsForProof) {
    long elapsed = arrivalMillis - steadyFromMillis;
    long tolerance = JITTER_MILLIS + elapsed / 10;
    if (!isWrong && ahead - aheadMillis > tolerance) {
      gainedMillis += ahead - aheadMillis;
      steadyFrom(ahead, arrivalMillis);
    } else if (aheadMillis - ahead <= tolerance && arrivalMillis / 1_000 != toMillis / 1_000) {
      long proof = Math.clamp(gainedMillis, SHORTEST_PROOF_MILLIS, LONGEST_PROOF_MILLIS);
      isWrong |= ++steadySeconds >= secondsForProof && elapsed >= proof;
    }
    toMillis = Math.max(toMillis, arrivalMillis);
  }

  private void steadyFrom(long ahead, long arrivalMillis) {
    aheadMillis = ahead;
    steadyFromMillis = arrivalMillis;
    steadySeconds = 1;
  }

  boolean isWrong() {
    return isWrong;
  }

  long aheadMillis() {
    return aheadMillis;
  }

  /** If it is wrong, the times at which its records are missing, and those that they have. */
  List<Gap> doubts() {
    Gap arrivals =
        new Gap(null, fromMillis, toMillis, GapCause.ASSUMED_TIME, null)
            .reachingBack(Gap.LONGEST_LAG.toMillis());
    Gap stated =
        new Gap(
            null,
            arrivals.fromMillis() + aheadMillis,
            toMillis + aheadMillis + PROMPT_MILLIS,
            GapCause.ASSUMED_TIME,
            null);
    return List.of(arrivals, stated);
  }

  /** Its end is rounded up, so that the file seldom changes. */
  SavedExporters.WrongClock save() {
    return SavedExporters.WrongClock.newBuilder()
        .setFromMillis(fromMillis)
        .setToMillis(Math.ceilDiv(toMillis, MINUTE) * MINUTE)
        .setAheadMillis(aheadMillis)
        .build();
  }

  void restore(SavedExporters.WrongClock saved, long nowMillis) {
    isWrong = true;
    fromMillis = saved.getFromMillis();
    toMillis = Math.min(saved.getToMillis() + MINUTE, Math.max(fromMillis, nowMillis));
    aheadMillis = saved.getAheadMillis();
  }
}
