package org.muster.protocol;

/** What a peer is waiting for. After a start it passes through these in order. */
public enum Readiness {
  /**
   * The peer is a founder with an empty disk, or has started as the only member. It waits for a
   * member that has a vote, or for its operator to open the pact.
   */
  AWAITING_OPENING,
  /** The peer is copying the roster from its contacts. */
  AWAITING_CONTACTS,
  /**
   * The peer has a new key or is a founder that has lost its roster, and no member that it knows
   * has a vote. It waits to hear from those who may have joined since.
   */
  AWAITING_FORMER_MEMBERS,
  /**
   * The peer waits until a majority knows that it is a member. A site that has departed stays in
   * this state.
   */
  AWAITING_MAJORITY,
  /** The peer waits until it has reached, or given up on, each of its neighbours. */
  AWAITING_NEIGHBOURS,
  /** The peer waits to hear from its witnesses whether its disk has lost logs. */
  AWAITING_WITNESSES,
  /** The peer is fetching its share of the stored answers. */
  AWAITING_ANSWERS,
  /** The peer takes part in everything, but is compiling its code while no question comes. */
  WARMING_UP,
  READY
}
