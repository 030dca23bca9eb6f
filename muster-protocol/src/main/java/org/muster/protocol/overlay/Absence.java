package org.muster.protocol.overlay;

import org.muster.core.transport.Transport;

/**
 * What seems to have become of a suspected site, and so how it is tried again. A hundred neighbours
 * try every absent site, so each leaves out what cannot help.
 */
enum Absence {
  /** Perhaps only the direct link is cut, and perhaps not for long. */
  UNEXPLAINED,

  /**
   * Its machine still takes what is sent. A relay or a new link would do no better, and each would
   * leave the site a handshake to do when it wakes.
   */
  STALLED,

  /** A neighbour whose process has ended. It dials this peer itself when it starts again. */
  GONE;

  private static final long STEP_MILLIS = 500;
  private static final long LONGEST_GAP_MILLIS = 4_000;
  private static final long GAP_WHEN_GONE_MILLIS = 20_000;

  /** How long a silent link is kept because the machine at its other end still takes frames. */
  private static final long LONGEST_STALL_MILLIS = 120_000;

  static Absence of(Contact contact, long now, Transport transport, Neighbourhood neighbours) {
    if (now - contact.suspectedAt < LONGEST_STALL_MILLIS
        && transport.isAcknowledged(contact.site)) {
      return STALLED;
    }
    // When many refuse at once, it is more likely a firewall that does, and that may end unheard.
    return contact.refused && neighbours.has(contact.site) && neighbours.isMostlyLinked()
        ? GONE
        : UNEXPLAINED;
  }

  /** The direct probe that went unanswered counts as the first try. */
  boolean triesDirectly(int retry) {
    return retry > 0 || this == STALLED;
  }

  boolean triesRelay(int retry) {
    return this != STALLED && (retry % 4 == 0 || (retry == 1 && this == UNEXPLAINED));
  }

  long gapMillisAfter(int retry) {
    if (this == GONE) {
      return retry == 0 ? LONGEST_GAP_MILLIS : GAP_WHEN_GONE_MILLIS;
    }
    return Math.min(LONGEST_GAP_MILLIS, STEP_MILLIS * (retry + 1));
  }
}
