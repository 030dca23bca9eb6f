package org.muster.ingest.sources;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.muster.ingest.progress.Trail;
import org.muster.ingest.sources.LogReading.Line;

/**
 * The first lines of a file, as far as the log's own file has them too, in the same order.
 *
 * <p>After an ordinary rotation, those can only be packets that were retried within the second. So
 * lines of one whole second are always stored, though they may as well have been copied.
 */
final class Repetition {
  private final Set<Long> times = new HashSet<>();
  private final Set<Long> lines = new HashSet<>();
  private long rows;
  private long bytes;
  private boolean cannotBeRetried;
  private boolean reachesTheEnd;

  Repetition(LogReading file, LogReading kept, Trail log) throws IOException {
    for (Line line = file.nextWithRows();
        line != null && kept.goesOnTo(line.text());
        line = file.nextWithRows()) {
      if (times.size() < Trail.TIMES_AS_PROOF) {
        times.add(Trail.timeOf(line.rows().getFirst()));
      }
      if (lines.size() < Trail.LINES_AS_SIGN) {
        lines.add(line.hash());
      }
      rows += line.rows().size();
      bytes = file.log.offset();
      cannotBeRetried |= Trail.comesOnlyOnce(line.rows().getFirst());
      reachesTheEnd |= log.endsWith(line.hash());
    }
  }

  /** Returns whether the log's last line is among them. */
  boolean reachesTheEnd() {
    return reachesTheEnd;
  }

  Overlap overlap() {
    boolean proved = times.size() >= Trail.TIMES_AS_PROOF;
    if (proved || cannotBeRetried || (reachesTheEnd && times.size() > 1)) {
      return new Overlap(bytes, proved ? 0 : rows, 0, true);
    }
    return new Overlap(0, 0, reachesTheEnd && lines.size() >= Trail.LINES_AS_SIGN ? rows : 0, true);
  }
}
