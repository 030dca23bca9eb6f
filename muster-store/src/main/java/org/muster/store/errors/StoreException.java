package org.muster.store.errors;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The store cannot do its work just now. The message is one sentence for the operator. */
public class StoreException extends IOException {
  public StoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
