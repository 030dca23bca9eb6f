package org.muster.engine.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.engine.kernels.Majorities;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Places the runs of a span that is read from the store. A run ends in the middle of a minute. Were
 * that minute left open, each further run would sort its rows again, so they wait unsorted.
 */
final class SpanPlacing implements RecentRows.Placing {
  /** Fewer rows are quickly sorted again, and may have to share a segment. */
  private static final int FEW_ROWS = 4096;

  private @Nullable Rows waiting;

  @Override
  public Minutes place(Minutes minutes, Rows encoded, SegmentFormat format) {
    if (waiting == null && (encoded.size() < FEW_ROWS || format.time().isEmpty())) {
      return minutes.plus(encoded, format);
    }
    SegmentInput rows = SegmentInput.of(encoded);
    if (waiting != null) {
      rows = rows.after(SegmentInput.of(waiting));
    }
    IntArrayList last = Minutes.byMinute(rows, format).lastEntry().getValue();
    if (last.size() < FEW_ROWS || last.size() > Segment.MOST_ROWS) {
      waiting = null;
      return minutes.plusSealed(rows, format);
    }
    waiting = copyOf(rows.only(last.toIntArray()));
    int[] others = Majorities.others(last.elements(), last.size(), rows.size());
    return others.length == 0 ? minutes : minutes.plusSealed(rows.only(others), format);
  }

  long waitingBytes() {
    return waiting == null ? 0 : waiting.bytes();
  }

  /** With the rows that were still waiting when the span ended. */
  RecentRows finish(RecentRows rows) {
    return waiting == null ? rows : rows.plusSealed(SegmentInput.of(waiting));
  }

  private static Rows copyOf(SegmentInput rows) {
    List<Vector> vectors = new ArrayList<>();
    for (int place = 0; place < rows.fields().size(); place++) {
      Vector copy = new Vector(rows.fields().get(place));
      copy.reserve(rows.size());
      vectors.add(rows.read(place, copy));
    }
    return new Rows(vectors);
  }
}
