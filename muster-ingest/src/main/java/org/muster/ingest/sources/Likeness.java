package org.muster.ingest.sources;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import org.muster.ingest.progress.Trail;
import org.muster.ingest.sources.LogReading.Line;

/**
 * Which of a log's landmarks a file has, and where.
 *
 * <p>A packet that is sent again within a second can give an equal line, also on the other side of
 * a rotation. Such lines lie anywhere. A copy of the log's end has each landmark in its own place.
 */
final class Likeness {
  /**
   * The landmarks that are in their places if the file begins at one row of the log.
   *
   * @param lastRow the log's row for the last of them
   * @param rowsOfFile how many rows the file has up to that one, which is counted
   */
  record Run(int landmarks, long lastRow, long rowsOfFile, Line last, boolean severalTimes) {
    Run and(Run next) {
      return new Run(
          landmarks + 1,
          next.lastRow,
          next.rowsOfFile,
          next.last,
          severalTimes || timeOf(last) != timeOf(next.last));
    }
  }

  private final Trail log;
  private final NavigableMap<Long, Long> landmarks;
  private final Map<Long, Run> runsByFirstRow = new HashMap<>();
  private final Set<Long> found = new HashSet<>();
  private final Set<Long> times = new HashSet<>();

  private long lastOffset;

  /** Reads the file to its end. */
  Likeness(LogReading file, Trail log) throws IOException {
    this.log = log;
    landmarks = log.landmarksByRow();
    ListMultimap<Long, Long> rowsByHash = MultimapBuilder.hashKeys().arrayListValues().build();
    landmarks.forEach((row, hash) -> rowsByHash.put(hash, row));
    long rowOfFile = 0;
    for (Line line = file.nextWithRows(); line != null; line = file.nextWithRows()) {
      if (rowsByHash.containsKey(line.hash())) {
        found.add(line.hash());
        lastOffset = line.place().getOffset();
        times.add(timeOf(line));
      }
      for (long end = rowOfFile + line.rows().size(); rowOfFile < end; rowOfFile++) {
        for (long row : rowsByHash.get(line.hash())) {
          if (row >= rowOfFile) {
            runsByFirstRow.merge(
                row - rowOfFile, new Run(1, row, rowOfFile + 1, line, false), Run::and);
          }
        }
      }
    }
  }

  /** Returns the longest run that lacks no landmark, if the file may well begin with a copy. */
  Optional<Run> copy() {
    return runsByFirstRow.entrySet().stream()
        .filter(
            run ->
                landmarks.subMap(run.getKey(), true, run.getValue().lastRow(), true).size()
                    == run.getValue().landmarks())
        .map(Map.Entry::getValue)
        .filter(run -> run.severalTimes() || isTelling(run))
        .max(Comparator.comparingInt(Run::landmarks).thenComparingLong(Run::rowsOfFile));
  }

  /** Returns whether no landmark of a later row than the run's is in the file. */
  boolean isLast(Run run) {
    return landmarks.tailMap(run.lastRow(), false).values().stream().noneMatch(found::contains);
  }

  /** Returns whether the file has a landmark at an offset, or after it. */
  boolean reaches(long offset) {
    return lastOffset >= offset;
  }

  /** Returns whether the file has lines from all over the log, if not in their places. */
  boolean isWidespread() {
    return times.size() >= Trail.TIMES_AS_PROOF;
  }

  /** Returns whether the file has more than a stray line or two of the log. */
  boolean isMarked() {
    return times.size() > 1 || found.size() >= Trail.LINES_AS_SIGN;
  }

  private boolean isTelling(Run run) {
    return run.landmarks() >= Trail.LINES_AS_SIGN
        || (run.lastRow() == log.rows() - 1 && Trail.comesOnlyOnce(run.last().rows().getFirst()));
  }

  private static long timeOf(Line line) {
    return Trail.timeOf(line.rows().getFirst());
  }
}
