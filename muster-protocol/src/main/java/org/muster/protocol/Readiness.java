package org.muster.protocol;

/** What a peer is waiting for. After a start it passes through these in order. */
public enum Readiness {
  /** To copy the roster from its contacts. */
  AWAITING_CONTACTS,
  /** To be a member of which a majority knows. A site that has departed stays here. */
  AWAITING_MAJORITY,
  /** To have reached, or given up on, each of its neighbours. */
  AWAITING_NEIGHBOURS,
  /** To hear from its witnesses whether its disk has lost logs. */
  AWAITING_WITNESSES,
  /** To hold its share of the stored answers. */
  AWAITING_ANSWERS,
  READY
}
