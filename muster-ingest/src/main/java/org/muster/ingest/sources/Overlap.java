package org.muster.ingest.sources;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.progress.Place;
import org.muster.ingest.progress.Trail;
import org.muster.ingest.sources.LogReading.Line;
import org.muster.ingest.sources.LogReading.Opener;

/**
 * The part of a file that has been stored as another log. A log that {@code tail} or {@code sed -i}
 * has shortened begins otherwise, and would pass for a new one.
 *
 * @param bytes how much of the file must not be stored
 * @param rowsInDoubt how many rows of that part may be new
 * @param rowsRepeated how many rows after it are taken for retried packets, but look like a copy
 * @param whole it reaches to the log's last line or to a new one, and does not just break off
 */
record Overlap(long bytes, long rowsInDoubt, long rowsRepeated, boolean whole) {
  private static final Place START = Place.getDefaultInstance();

  /** The file of a log that has been rotated. */
  interface Kept {
    /** Returns null if it is nowhere to be found, so that another may have replaced it. */
    @Nullable LogReading open() throws IOException;
  }

  /** Searches a file for a log's lines. */
  static Optional<Overlap> find(Opener opener, Path file, Fingerprint start, Trail trail, Kept kept)
      throws IOException {
    Set<Long> landmarks = trail.landmarks().keySet();
    boolean beginsWithLandmark;
    boolean hasLandmark;
    try (LogReading reading = opener.open(file, start, START)) {
      Line first = reading.nextWithRows();
      if (first == null || first.rows().stream().anyMatch(trail::isNewerThanAll)) {
        return Optional.empty();
      }
      beginsWithLandmark = landmarks.contains(first.hash());
      hasLandmark = beginsWithLandmark || reading.goesOnToAnyOf(landmarks);
    }
    if (!hasLandmark) {
      return Optional.empty();
    }
    Likeness likeness;
    try (LogReading reading = opener.open(file, start, START)) {
      likeness = new Likeness(reading, trail);
    }
    Optional<Seam> seam = Optional.empty();
    try (LogReading own = kept.open();
        LogReading reading = opener.open(file, start, START)) {
      if (own != null) {
        Repetition repetition = new Repetition(reading, own, trail);
        Overlap overlap = repetition.overlap();
        boolean wasEdited =
            likeness.isWidespread()
                && !repetition.reachesTheEnd()
                && likeness.reaches(overlap.bytes());
        if (!wasEdited) {
          return Optional.of(overlap);
        }
      } else {
        seam =
            likeness
                .copy()
                // A file that lacks a line in the middle has further landmarks after the run.
                .filter(likeness::isLast)
                .map(
                    run ->
                        new Seam(
                            trail,
                            run.last().place(),
                            likeness.isWidespread() ? 0 : run.rowsOfFile()));
      }
    }
    if (seam.isEmpty() && (beginsWithLandmark || likeness.isMarked())) {
      try (LogReading reading = opener.open(file, start, START)) {
        seam = Seam.find(reading, trail, false);
      }
    }
    return seam.isEmpty() ? Optional.empty() : Optional.of(upTo(seam.get(), opener, file, start));
  }

  private static Overlap upTo(Seam seam, Opener opener, Path file, Fingerprint start)
      throws IOException {
    try (LogReading reading = opener.open(file, start, seam.place())) {
      for (Line line = reading.nextWithRows(); line != null; line = reading.nextWithRows()) {
        if (seam.isNew(line, opener)) {
          return new Overlap(line.place().getOffset(), seam.rowsInDoubt(), 0, true);
        }
      }
      return new Overlap(reading.log.offset(), seam.rowsInDoubt(), 0, seam.hasPassedTheEnd());
    }
  }
}
