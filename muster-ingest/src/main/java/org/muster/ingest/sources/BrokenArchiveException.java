package org.muster.ingest.sources;

import java.io.IOException;
import java.nio.file.Path;

/** A compressed file could not be unpacked. */
final class BrokenArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  private final String file;

  BrokenArchiveException(Path file, IOException cause) {
    super(file + " cannot be unpacked: " + cause, cause);
    this.file = file.toString();
  }

  Path file() {
    return Path.of(file);
  }
}
