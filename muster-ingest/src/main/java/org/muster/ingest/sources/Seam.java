package org.muster.ingest.sources;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.muster.ingest.progress.Place;
import org.muster.ingest.progress.Trail;
import org.muster.ingest.progress.Trail.Landmark;
import org.muster.ingest.sources.LogReading.Line;
import org.muster.ingest.sources.LogReading.Opener;

/**
 * Where a file passes from the lines that have been stored to new ones.
 *
 * <p>If the file has the last stored line, the new ones follow that. If its end was lost, the seam
 * lies after the last landmark that it still has, and before the next. A line in between is new if
 * it is later than every stored one. Otherwise it is in doubt, and is left out. So is a line in the
 * next landmark's place that is old, or is made of two: it may be a piece of that landmark with a
 * new line joined to it.
 */
final class Seam {
  private static final int SAME_BEGINNING = 7;

  private final Trail trail;
  private final Map<Long, Landmark> landmarks;
  private final Place place;

  /** The rows before the landmark that the log may not have had there. */
  private final long strangeRows;

  /**
   * The rows by which the landmark comes too early. It may then be an earlier packet, whose retry
   * has been lost with the file's end.
   */
  private long missingRows;

  private long unknownRows;
  private long doubtfulRows;
  private boolean passedTheEnd;

  Seam(Trail trail, Place place, long strangeRows) {
    this.trail = trail;
    this.place = place;
    this.strangeRows = strangeRows;
    landmarks = trail.landmarks();
  }

  /**
   * Searches a whole file for the last landmark that it has.
   *
   * @param certain the file has the log's own lines, and not just equal ones. Otherwise all the
   *     rows up to the seam are in doubt
   */
  static Optional<Seam> find(LogReading file, Trail trail, boolean certain) throws IOException {
    Map<Long, Landmark> landmarks = trail.landmarks();
    Place last = null;
    long strangeRows = 0;
    long missingRows = 0;
    long rows = 0;
    boolean beginsAsTheLog = false;
    for (Line line = file.nextUncounted(true); line != null; line = file.nextUncounted(true)) {
      rows += line.rows().size();
      long hash = trail.hashAsStored(line.text(), line.hash());
      Landmark landmark = landmarks.get(hash);
      if (landmark != null) {
        last = line.place();
        beginsAsTheLog |= rows == line.rows().size() && trail.beginsWith(hash);
        boolean mayBeRetried = line.rows().stream().noneMatch(Trail::comesOnlyOnce);
        missingRows = beginsAsTheLog && mayBeRetried ? landmark.rowsUpToIt() - rows : 0;
        strangeRows = !certain ? rows : rows - line.rows().size() - landmark.rowsUpToIt() + 1;
        if (rows == trail.rows() && trail.endsWith(hash)) {
          break; // Equal lines may follow, and are new.
        }
      }
    }
    if (last == null) {
      return Optional.empty();
    }
    Seam seam = new Seam(trail, last, Math.max(0, strangeRows));
    seam.missingRows = Math.max(0, missingRows);
    return Optional.of(seam);
  }

  /** The landmark's line. It and the lines after it must be given to {@link #isNew}, in order. */
  Place place() {
    return place;
  }

  /** Returns whether the line is the first new one. */
  boolean isNew(Line line, Opener opener) {
    long hash = trail.hashAsStored(line.text(), line.hash());
    Landmark landmark = landmarks.get(hash);
    boolean first = line.place().getOffset() == place.getOffset();
    if (landmark != null && (first || !passedTheEnd)) {
      passedTheEnd = trail.endsWith(hash);
      unknownRows = passedTheEnd ? 0 : trail.hasGap() ? trail.rows() : landmark.unknownAfter();
      unknownRows += missingRows;
      doubtfulRows = 0;
      return false;
    }
    if (line.rows().isEmpty()) {
      return false;
    }
    boolean mayBePiece =
        !passedTheEnd
            && doubtfulRows == unknownRows
            && (line.rows().stream().allMatch(trail::isOlderThanNewest)
                || beginsAgain(line.text())
                || opener.isMadeOfTwo(line));
    if ((doubtfulRows >= unknownRows && !mayBePiece)
        || line.rows().stream().anyMatch(trail::isNewerThanAll)) {
      return true;
    }
    doubtfulRows += line.rows().size();
    return false;
  }

  /** Lines begin with their times, so one that is joined to a piece begins much as that does. */
  private static boolean beginsAgain(String text) {
    return text.indexOf(text.substring(0, Math.min(text.length(), SAME_BEGINNING)), 1) > 0;
  }

  boolean hasPassedTheEnd() {
    return passedTheEnd;
  }

  /** Returns how many rows have been left out that may not have been stored. */
  long rowsInDoubt() {
    return strangeRows + doubtfulRows;
  }
}
