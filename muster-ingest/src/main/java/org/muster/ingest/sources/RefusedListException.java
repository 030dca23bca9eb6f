package org.muster.ingest.sources;

import java.io.IOException;

/** A list whose content must not be put in force. */
public final class RefusedListException extends IOException {
  private static final long serialVersionUID = 1;

  private final String reason;

  public RefusedListException(String reason) {
    super(reason + ", so the last list stays in force");
    this.reason = reason;
  }

  public String reason() {
    return reason;
  }
}
