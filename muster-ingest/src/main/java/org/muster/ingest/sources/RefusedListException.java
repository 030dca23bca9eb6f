package org.muster.ingest.sources;

import java.io.IOException;

/** A blocklist whose content must not be put in force. */
final class RefusedListException extends IOException {
  private static final long serialVersionUID = 1;

  RefusedListException(String why) {
    super(why + ", so the last list stays in force");
  }
}
