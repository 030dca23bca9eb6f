package org.muster.ingest;

import com.google.common.base.Ascii;

/** Why a record was not stored. */
public enum DropReason {
  BAD_SYNTAX,
  MISSING_FIELD,
  BAD_VALUE,
  NO_HEADER,
  /**
   * A firewall line does not say what became of the packet, and the operator has not said either.
   */
  NO_VERDICT,
  /** Some of a record's traffic may have been stored already, and may not. */
  AMBIGUOUS,
  TOO_LONG,
  TRUNCATED,
  UNKNOWN_VERSION,
  BAD_TEMPLATE,
  NO_TEMPLATE,
  SENDER_NOT_ALLOWED,
  /** Only one end of a connection speaks TLS, or the handshake failed. */
  TLS,
  /** A connection was closed to make room for another. */
  TOO_MANY_SENDERS,
  /** Records came faster than the disk took them. */
  QUEUE_FULL;

  /** Strangers must not be able to write warnings, and two reasons have gaps of their own. */
  boolean needsGap() {
    return this != SENDER_NOT_ALLOWED && this != TLS && this != QUEUE_FULL && this != NO_TEMPLATE;
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name());
  }
}
