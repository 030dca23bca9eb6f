package org.muster.protocol.recovery;

/** Which lost withdrawals and erasures an operator gives up, when accepting a loss. */
public enum Waiver {
  NO_WITHDRAWALS,
  /** Those that the site reports at that moment. */
  KNOWN_WITHDRAWALS,
  /** Also those of which the site has yet to hear. */
  ANY_WITHDRAWALS
}
