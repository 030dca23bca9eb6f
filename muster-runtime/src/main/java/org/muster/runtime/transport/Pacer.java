package org.muster.runtime.transport;

/** Spaces bytes out so that they do not exceed a rate. */
public final class Pacer {
  /**
   * How much unused time may be made up later. Timers fire late, so without this the rate would
   * never be reached.
   */
  private static final long BURST_NANOS = 5_000_000;

  /**
   * How far ahead of the rate a burst may run. Waking for every chunk costs more than sending it.
   */
  private static final long LEAD_MILLIS = 15;

  /** About what TLS, TCP and IP add to a chunk that fits one packet. */
  private static final int OVERHEAD_BYTES = 74;

  private final int megabits;
  private long freeAtNanos = System.nanoTime() - BURST_NANOS;

  /** Makes a pacer. A rate of 0 means no limit. */
  public Pacer(int megabits) {
    this.megabits = megabits;
  }

  public void charge(int bytes) {
    if (megabits > 0) {
      long now = System.nanoTime();
      long startsIn = Math.max(freeAtNanos - now, -BURST_NANOS);
      freeAtNanos = now + startsIn + (bytes + OVERHEAD_BYTES) * 8_000L / megabits;
    }
  }

  long millisFor(long bytes) {
    return megabits == 0 ? 0 : bytes * 8 / (megabits * 1_000L);
  }

  /** Whether a burst that began when there was no wait may go on. */
  public boolean allowsMore() {
    return waitMillis() <= LEAD_MILLIS;
  }

  /** Returns how long until more may be sent, or 0 if it may be sent now. */
  public long waitMillis() {
    return megabits == 0
        ? 0
        : Math.max(0, Math.ceilDiv(freeAtNanos - System.nanoTime(), 1_000_000));
  }
}
