package org.muster.engine.rows.screening;

import org.muster.engine.rows.Field;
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
    for (Vector vector : run.vectors()) {
      if (vector.dictionary().size() == 1 && vector.nulls() == null) {
        bytes += (long) vector.size() * vector.dictionary().getFirst().length();
        continue;
      }
      for (int row = 0; vector.field() == Field.VARCHAR && row < vector.size(); row++) {
        bytes += vector.isNull(row) ? 0 : vector.text(row).length();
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
          "a site would send rows that unpack to more than %d MB; filter or group more"
              .formatted(MOST_BYTES >> 20));
    }
  }
}
