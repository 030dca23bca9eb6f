package org.muster.protocol.overlay;

import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import java.util.function.BooleanSupplier;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;

/**
 * How long a probe may go unanswered before its site is suspected.
 *
 * <p>Too short, and a healthy site is left out of an answer; too long, and every stalled site holds
 * up a query. So it is short while replies are prompt, and stretches for all contacts at once when
 * those of two or more come late, which is what a busy machine or a congested link looks like from
 * here. One site's short stall stretches it for that site alone.
 */
final class TimeoutEstimator {
  private static final long FLOOR_MILLIS = 400;

  /** A dial and a handshake, on top of the probe's own round trip. */
  private static final long DIALLING_MILLIS = 900;

  /** A reply later than this tells of a stall at one site, not of how things are. */
  static final long STALL_MILLIS = 3_000;

  private static final double HALF_LIFE_MILLIS = 5_000;

  private final BooleanSupplier isStarvedHere;
  private final SortedMultiset<Long> limits = TreeMultiset.create();

  /** The contact whose replies have lately been the latest, and by how much. */
  private String slowest = "";

  private double slowestMillis;

  /** The most by which any other's have. */
  private double othersMillis;

  private long notedAt;

  TimeoutEstimator(BooleanSupplier isStarvedHere) {
    this.isStarvedHere = isStarvedHere;
  }

  void replied(Contact contact, long roundTripMillis, long now) {
    if (roundTripMillis >= 0 && roundTripMillis < STALL_MILLIS) {
      double millis = contact.roundTrip.sample(roundTripMillis, now);
      slowestMillis *= fading(now);
      othersMillis *= fading(now);
      notedAt = now;
      if (!contact.site.equals(slowest)) {
        othersMillis = Math.max(othersMillis, Math.min(millis, slowestMillis));
      }
      if (millis > slowestMillis) {
        slowest = contact.site;
        slowestMillis = millis;
      }
    }
  }

  long millis(Contact contact, long now) {
    // As in Lifeguard, a peer that is itself late is slow to blame others.
    long floor = isStarvedHere.getAsBoolean() ? STALL_MILLIS : FLOOR_MILLIS;
    long slack = Math.max(floor, (long) (1.5 * lateness(contact, now)));
    long dialling = contact.hasLink() && !contact.isRelayed() ? 0 : DIALLING_MILLIS;
    long stretched = contact.roundTrip.longMillis(now) + slack;
    return Math.min(stretched, Math.max(limit(), contact.roundTrip.pathMillis() + floor))
        + dialling;
  }

  private long limit() {
    return limits.isEmpty() ? Long.MAX_VALUE : limits.elementSet().first();
  }

  /** Stretches no timeout beyond this, until the result is cancelled. */
  Cancellable limitTo(long millis) {
    limits.add(millis);
    Scope limited = new Scope();
    limited.add(() -> limits.remove(millis));
    return limited;
  }

  /** Long enough for nearly every reply, but too short to leave a site out for. */
  long usualMillis(Contact contact, long now) {
    long floor = FLOOR_MILLIS / 5;
    long stretched =
        contact.roundTrip.longMillis(now) + Math.max(floor, (long) lateness(contact, now));
    return Math.min(stretched, Math.max(limit() / 2, contact.roundTrip.pathMillis() + floor));
  }

  /** The same for any sign of life. A dial gives one after two round trips. */
  long overdueMillis(Contact contact, long now) {
    return usualMillis(contact, now) + (contact.hasLink() ? 0 : contact.roundTrip.longMillis(now));
  }

  /** If not, a silence is more likely to be a queue than a stall. */
  boolean repliesArePrompt(long now) {
    return othersMillis * fading(now) < 2 * FLOOR_MILLIS && !isStarvedHere.getAsBoolean();
  }

  private double lateness(Contact contact, long now) {
    return (contact.site.equals(slowest) ? slowestMillis : othersMillis) * fading(now);
  }

  private double fading(long now) {
    return StrictMath.pow(0.5, (now - notedAt) / HALF_LIFE_MILLIS);
  }
}
