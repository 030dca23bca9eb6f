package org.muster.store.ledger;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.store.reading.Head;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Segment;
import org.muster.store.segments.Segments;
import org.muster.store.segments.StoredTables;

/**
 * Compares the rows of the latest batches with what their lines in the ledger say. It runs at each
 * opening, so it reads only so far back as takes a fraction of a second.
 */
public record LedgerCheck(Connection connection, Head head) {
  private static final long MOST_BATCHES = 100_000;
  private static final long MOST_ROWS_IN_SEGMENTS = 5_000_000;

  /**
   * A batch is wrong if it has too many rows or too few. How many it must have is known only if
   * retention has hidden none since it came. Otherwise it must at least have the record with which
   * it raised the newest time, as long as that is retained. A bulk batch, whose line has no count
   * of expired rows, has more rows in segments than its line counts, and a replaced blocklist may
   * have been deleted, as may rows that were withdrawn.
   */
  @SuppressWarnings("InlineFormatString") // Inline, it would bury the method that uses it.
  private static final String WRONG_BATCHES =
      """
      WITH lines AS (
        SELECT *, lag(sequence) OVER earlier = sequence - 1
          AND lag(newest_record) OVER earlier < newest_record AS has_newest
        FROM ledger WHERE row_count > 0 AND sequence >= %1$d - 1
        WINDOW earlier AS (ORDER BY sequence)),
      counts AS (
        SELECT batch AS sequence, count(*) AS found, count_if(NOT compacted) AS uncompacted
        FROM (%2$s) WHERE batch >= %1$d GROUP BY 1),
      compared AS (
        SELECT sequence, coalesce(found, 0) AS found, row_count,
        if(expired_rows IS NULL, uncompacted, found) AS counted, CASE
          WHEN %3$d = %4$d OR sequence = blocklist_sequence THEN row_count
          WHEN retained_from = %3$d AND expired_rows IS NOT NULL THEN row_count - expired_rows
          WHEN has_newest AND newest_record >= %3$d THEN 1
          ELSE 0 END - coalesce(removed_rows, 0) AS least
        FROM lines LEFT JOIN counts USING (sequence)
        WHERE sequence >= %1$d AND (sequence <> blocklist_sequence OR sequence = %5$d))
      SELECT sequence, found FROM compared WHERE found < least OR counted > row_count""";

  /** By sequence, how many rows each batch has that does not agree with its line. */
  public SortedMap<Long, Long> wrongBatches() throws SQLException {
    List<Segment> segments = new ArrayList<>();
    for (Table table : StoredTables.LOGS) {
      segments.addAll(new Segments(connection).of(table));
    }
    segments.sort(Comparator.comparingLong(Segment::lastBatch).reversed());
    long first = Math.max(1, head.sequence() - MOST_BATCHES);
    long rows = 0;
    List<String> scans = new ArrayList<>();
    for (Segment segment : segments) {
      rows += segment.rows();
      if (rows > MOST_ROWS_IN_SEGMENTS) {
        first = Math.max(first, segment.lastBatch() + 1);
      } else if (segment.lastBatch() >= first) {
        scans.add("SELECT batch, true AS compacted FROM " + segment.name());
      }
    }
    for (Table table : StoredTables.STORED) {
      scans.add("SELECT batch, false AS compacted FROM " + Schema.name(table));
    }
    String sql =
        WRONG_BATCHES.formatted(
            first,
            TableReader.balancedUnion(scans),
            head.retainedFromMillis(),
            Head.NEVER,
            head.blocklistSequence());
    SortedMap<Long, Long> wrong = new TreeMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet batch = statement.executeQuery(sql)) {
      while (batch.next()) {
        wrong.put(batch.getLong(1), batch.getLong(2));
      }
    }
    return wrong;
  }
}
