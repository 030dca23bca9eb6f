package org.muster.core.lists;

import java.io.IOException;
import java.time.Duration;

/** A list whose content must not be put in force. */
public final class RefusedListException extends IOException {
  private static final long serialVersionUID = 1;

  private final String reason;

  private final Duration retryAfter;

  public RefusedListException(String reason) {
    this(reason, Duration.ZERO);
  }

  public RefusedListException(String reason, Duration retryAfter) {
    super(reason + ", so the last list stays in force");
    this.reason = reason;
    this.retryAfter = retryAfter;
  }

  /** How long its server has asked to be left alone. */
  public Duration retryAfter() {
    return retryAfter;
  }

  public String reason() {
    return reason;
  }
}
