package org.muster.store.batches;

import org.jspecify.annotations.Nullable;

/**
 * Where a batch came from.
 *
 * @param source as the operator knows it: a file, or a listener
 * @param importId names the batches that are undone together
 */
public record Origin(String source, @Nullable String importId) {
  public static final Origin HTTP = source("http");

  public static Origin source(String name) {
    return new Origin(name, null);
  }
}
