package org.muster.engine.rows.screening;

import java.util.Arrays;
import org.muster.engine.kernels.ValueChecks;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Limits what one site's rows for one exchange take once they are unpacked. A few packed bytes can
 * stand for thousands of equal rows, so the limit on a message does not bound this. The site and
 * its aggregator count in the same way, so an honest site never sends what would be rejected.
 */
public final class UnpackedSize implements RowSink {
  private static final long MOST_BYTES = 1L << 30;

  /** Sorting and grouping need room for each row, however narrow it is. */
  private static final int LEAST_ROW_BYTES = 64;

  static final long MOST_ROWS = MOST_BYTES / LEAST_ROW_BYTES;

  private long bytes;

  /** About what these rows take once each has its own copy of its texts. */
  public static long of(Rows run) {
    long bytes = (long) run.size() * Math.max(LEAST_ROW_BYTES, Long.BYTES * run.vectors().size());
    for (int field = 0, fields = run.vectors().size(); field < fields; field++) {
      Vector vector = run.vector(field);
      if (vector.textBytes() > 0) {
        int[] lengths = new int[vector.dictionary().size()];
        Arrays.setAll(lengths, place -> vector.dictionary().get(place).length());
        bytes += ValueChecks.sumOfEntries(vector.values(), vector.nulls(), vector.size(), lengths);
      }
    }
    return bytes;
  }

  /** Throws {@link QueryException} if these rows pass the limit. */
  @Override
  public void accept(Rows run) {
    bytes += of(run);
    if (bytes > MOST_BYTES) {
      throw new QueryException(
          "the rows of one site unpack to more than %d MB; filter or group more"
              .formatted(MOST_BYTES >> 20));
    }
  }
}
