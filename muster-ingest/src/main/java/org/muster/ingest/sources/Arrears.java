package org.muster.ingest.sources;

import java.io.FileNotFoundException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * The lines that may wait in a source's files. They are a gap unless all that was written until a
 * moment ago is known to be stored. Thread-safe, and never waits for the store.
 */
final class Arrears {
  private final LongSupplier nanos;
  private boolean hasCaughtUp;
  private long caughtUpNanos;
  private long newestMillis;

  Arrears(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** All that had been written by this time is stored. */
  synchronized void caughtUp(long asOfNanos) {
    hasCaughtUp = true;
    caughtUpNanos = asOfNanos;
  }

  synchronized void failed() {
    hasCaughtUp = false;
  }

  /** Any waiting lines follow a record of this time, which is 0 if none is known. */
  synchronized void beginAfter(long recordMillis) {
    newestMillis = recordMillis;
  }

  /** What a manifest must list now, given the source's other gaps. */
  synchronized List<Gap> with(List<Gap> others) {
    if (hasCaughtUp && nanos.getAsLong() - caughtUpNanos <= Unstored.USUAL_WAIT.toNanos()) {
      return others;
    }
    Gap waiting = linesAfter(newestMillis, System.currentTimeMillis(), GapCause.NOT_STORED);
    return Stream.concat(others.stream(), Stream.of(waiting)).toList();
  }

  /** Nothing is known of when the lines began, unless a record was read before them. */
  static Gap linesAfter(long recordMillis, long untilMillis, GapCause cause) {
    long from = recordMillis <= untilMillis ? recordMillis : 0;
    return new Gap(null, from, Math.max(recordMillis, untilMillis), cause, null)
        .reachingBack(Gap.LONGEST_LAG.toMillis());
  }

  /** Returns whether a failure says only that there is no such path, where no line can wait. */
  static boolean isAbsence(Exception failure, Path path) {
    return (failure instanceof NoSuchFileException || failure instanceof FileNotFoundException)
        && Files.notExists(path);
  }
}
