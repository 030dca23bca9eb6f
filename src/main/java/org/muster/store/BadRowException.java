package org.muster.store;

import org.jspecify.annotations.Nullable;

/** A row of a batch is malformed, so none of the batch was stored. The header is line 1. */
public final class BadRowException extends RuntimeException {
  BadRowException(long line, @Nullable String problem) {
    super("line " + line + ": " + problem);
  }
}
