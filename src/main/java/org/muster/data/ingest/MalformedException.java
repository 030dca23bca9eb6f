package org.muster.data.ingest;

import org.jspecify.annotations.Nullable;

/** One record cannot be used. It has no stack trace, since a bad source throws millions. */
public final class MalformedException extends RuntimeException {
  private final Reason reason;

  public MalformedException(Reason reason, @Nullable String detail) {
    super(detail, null, false, false);
    this.reason = reason;
  }

  public Reason reason() {
    return reason;
  }
}
