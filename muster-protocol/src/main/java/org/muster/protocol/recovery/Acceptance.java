package org.muster.protocol.recovery;

/** What came of an operator's word that a loss is accepted. */
public enum Acceptance {
  ACCEPTED,
  /** It could not be written to the disk. */
  UNSAVED,
  /** The loss includes withdrawals that the {@link Waiver} does not cover. */
  WITHDRAWALS_LOST
}
