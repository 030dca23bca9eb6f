package org.muster.store.errors;

import org.jspecify.annotations.Nullable;

/** A row of CSV is malformed. The header is line 1. */
public final class BadRowException extends RefusedException {
  public BadRowException(long line, @Nullable String problem) {
    super("line " + line + ": " + problem);
  }
}
