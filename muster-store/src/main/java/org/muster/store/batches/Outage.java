package org.muster.store.batches;

/**
 * The beginning of a time in which a listener hears nothing.
 *
 * @param atRisk the times of the records that were lost at once
 * @param leadMillis the most by which its records had been dated ahead of their arrival
 * @param lagMillis and the most by which they had been dated before it
 */
public record Outage(Gap atRisk, long leadMillis, long lagMillis) {
  public static Outage since(long millis, long leadMillis) {
    return new Outage(Gap.notListening(millis, millis), leadMillis, 0);
  }

  public Outage and(Outage other) {
    return new Outage(
        atRisk.and(other.atRisk),
        Math.max(leadMillis, other.leadMillis),
        Math.max(lagMillis, other.lagMillis));
  }
}
