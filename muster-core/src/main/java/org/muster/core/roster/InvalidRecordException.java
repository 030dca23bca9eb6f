package org.muster.core.roster;

/** A record or a charter breaks the pact's rules. The message is for an administrator. */
public final class InvalidRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  InvalidRecordException(String message) {
    super(message);
  }
}
