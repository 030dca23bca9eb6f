package org.muster.protocol.overlay;

/**
 * How long a probe may go unanswered before its site is suspected.
 *
 * <p>Too short, and a healthy site is left out of an answer; too long, and every stalled site holds
 * up a query. So it is short while replies are prompt, and stretches for all contacts at once when
 * some come late, which is what a busy machine or a congested link looks like from here.
 */
final class Patience {
  private static final long FLOOR_MILLIS = 400;

  /** A dial and a handshake, on top of the probe's own round trip. */
  private static final long DIALLING_MILLIS = 900;

  /** A reply later than this tells of a stall at one site, not of how things are. */
  private static final long STALL_MILLIS = 3_000;

  private static final double HALF_LIFE_MILLIS = 5_000;

  private double latenessMillis;
  private long notedAt;

  void replied(Contact contact, long roundTripMillis, long now) {
    if (roundTripMillis >= 0 && roundTripMillis < STALL_MILLIS) {
      latenessMillis = Math.max(lateness(now), contact.sampleRoundTrip(roundTripMillis));
      notedAt = now;
    }
  }

  long millis(Contact contact, long now) {
    long slack = Math.max(FLOOR_MILLIS, (long) (1.5 * lateness(now)));
    long dialling = contact.linked && contact.route.relay() == null ? 0 : DIALLING_MILLIS;
    return contact.longRoundTripMillis() + slack + dialling;
  }

  /** Long enough for nearly every reply, but too short to leave a site out for. */
  long usualMillis(Contact contact, long now) {
    return contact.longRoundTripMillis() + Math.max(FLOOR_MILLIS / 5, (long) lateness(now));
  }

  /** The same for any sign of life. A dial gives one after two round trips. */
  long overdueMillis(Contact contact, long now) {
    return usualMillis(contact, now) + (contact.linked ? 0 : contact.longRoundTripMillis());
  }

  /** If not, a silence is more likely to be a queue than a stall. */
  boolean repliesArePrompt(long now) {
    return lateness(now) < 2 * FLOOR_MILLIS;
  }

  private double lateness(long now) {
    return latenessMillis * StrictMath.pow(0.5, (now - notedAt) / HALF_LIFE_MILLIS);
  }
}
