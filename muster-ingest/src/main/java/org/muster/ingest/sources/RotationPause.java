package org.muster.ingest.sources;

import java.nio.file.Path;

/**
 * Tells whether a log was silent before its last rotation, so that no second of its device spans
 * that. It compares only times of this machine, since the device's clock may be wrong.
 */
final class RotationPause {
  private static final long MILLIS = 2_000;

  private long restsSinceMillis = Long.MAX_VALUE;
  private boolean hasRested;
  private boolean earlierHadRested;
  private long earlierWrittenMillis = Long.MAX_VALUE;

  void noteGrowth() {
    restsSinceMillis = Long.MAX_VALUE;
    hasRested = false;
  }

  /** Notes that the open file was still the live one at that time, and had no more lines. */
  void noteRest(long millis) {
    restsSinceMillis = Math.min(restsSinceMillis, millis);
    hasRested = millis - restsSinceMillis >= MILLIS;
  }

  void finish(Path file) {
    earlierHadRested = hasRested;
    long written = file.toFile().lastModified();
    earlierWrittenMillis = written == 0 ? Long.MAX_VALUE : written;
  }

  /** Only the live file's birth counts, since a rotation may be a later copy or archive. */
  boolean precedes(OpenLog file, Path live) {
    return earlierHadRested
        || (file.path().equals(live) && file.bornMillis() - earlierWrittenMillis >= MILLIS);
  }
}
