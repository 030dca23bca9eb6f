package org.muster.ingest.sources;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.muster.ingest.progress.Place;
import org.muster.ingest.progress.Trail;
import org.muster.ingest.sources.LogReading.Line;
import org.muster.ingest.sources.LogReading.Opener;

/**
 * The part of a file that has been stored as another log. A log that {@code tail} or {@code sed -i}
 * has shortened begins otherwise, and would pass for a new one.
 *
 * @param bytes how much of the file must not be stored
 * @param whole it reaches to the log's last line or to a new one, and does not just break off
 */
record Overlap(long bytes, long rowsInDoubt, boolean whole) {
  /**
   * A file is new if so many of its first lines hold no landmark, and none older than the log's
   * newest.
   */
  private static final int LINES_TO_BE_NEW = 64;

  static Optional<Overlap> find(Opener opener, Path file, Fingerprint start, Trail trail)
      throws IOException {
    Place beginning = Place.getDefaultInstance();
    try (LogReading reading = opener.open(file, start, beginning)) {
      if (!sharesAPeriod(reading, trail)) {
        return Optional.empty();
      }
    }
    try (LogReading reading = opener.open(file, start, beginning)) {
      Optional<Seam> seam = Seam.find(reading, trail);
      return seam.isEmpty() ? Optional.empty() : Optional.of(upTo(seam.get(), opener, file, start));
    }
  }

  /** Equal lines on both sides of a rotation are no overlap. They all have the same time. */
  private static boolean sharesAPeriod(LogReading file, Trail trail) throws IOException {
    Set<Long> landmarks = trail.landmarks().keySet();
    Set<Long> times = new HashSet<>();
    Line line = file.nextWithRows();
    if (line == null || line.rows().stream().anyMatch(trail::isNewerThanAll)) {
      return false;
    }
    boolean hasOlder = false;
    for (int read = 1; line != null && times.size() < 2; read++, line = file.nextWithRows()) {
      hasOlder |= trail.isOlderThanNewest(line.rows().getFirst());
      if (!hasOlder && times.isEmpty() && read >= LINES_TO_BE_NEW) {
        return false;
      }
      if (landmarks.contains(line.hash())) {
        times.add(Trail.timeOf(line.rows().getFirst()));
      }
    }
    return times.size() > 1;
  }

  private static Overlap upTo(Seam seam, Opener opener, Path file, Fingerprint start)
      throws IOException {
    try (LogReading reading = opener.open(file, start, seam.place())) {
      for (Line line = reading.nextWithRows(); line != null; line = reading.nextWithRows()) {
        if (seam.isNew(line)) {
          return new Overlap(line.place().getOffset(), seam.rowsInDoubt(), true);
        }
      }
      return new Overlap(reading.log.offset(), seam.rowsInDoubt(), seam.hasPassedTheEnd());
    }
  }
}
