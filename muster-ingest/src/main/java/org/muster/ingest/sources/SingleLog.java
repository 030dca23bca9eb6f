package org.muster.ingest.sources;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.muster.store.batches.Gap;

/** The log of a source that names one file. */
final class SingleLog {
  private final Path file;
  private final FileFollower follower;
  private final Arrears arrears = new Arrears(System::nanoTime);

  SingleLog(Path file, FileFollower follower) {
    this.file = file;
    this.follower = follower;
  }

  /** Returns true if there may be more to read at once. */
  boolean step() throws IOException {
    long beganNanos = System.nanoTime();
    try {
      if (follower.step()) {
        return true;
      }
      follower.takeLastLine();
      if (!follower.hasLinesWaiting()) {
        arrears.caughtUp(beganNanos);
      }
      return false;
    } catch (IOException | RuntimeException e) {
      if (Arrears.isAbsence(e, file)) {
        arrears.caughtUp(beganNanos);
      } else {
        arrears.failed();
      }
      throw e;
    } finally {
      arrears.beginAfter(follower.newestStoredMillis());
    }
  }

  /** Returns at once, on any thread. */
  List<Gap> unstoredGaps() {
    return arrears.with(follower.unstoredGaps());
  }
}
