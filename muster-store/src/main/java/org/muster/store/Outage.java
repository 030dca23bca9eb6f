package org.muster.store;

/**
 * The beginning of a time in which a listener hears nothing.
 *
 * @param atRisk the times of the records that were lost at once
 * @param leadMillis the most by which its records had been dated ahead of their arrival
 */
public record Outage(Gap atRisk, long leadMillis) {
  public static Outage since(long millis, long leadMillis) {
    return new Outage(Gap.notListening(millis, millis), leadMillis);
  }

  public Outage and(Outage other) {
    return new Outage(atRisk.and(other.atRisk), Math.max(leadMillis, other.leadMillis));
  }
}
