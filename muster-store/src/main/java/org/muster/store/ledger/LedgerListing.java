package org.muster.store.ledger;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.store.batches.Origin;
import org.muster.store.database.Sql;

/** Reads the ledger for the operator, with the newest first. */
public record LedgerListing(Connection connection) {
  /**
   * A client's request takes a number for its gaps and one for each table, and its reply names the
   * last. That line alone has the request's hash, and stands for them all.
   */
  public static final String FIRST_OF_REQUEST =
      "if(request_hash IS NULL, sequence, first_of_request)";

  public List<BatchEntry> batches(long beforeSequence, int limit, @Nullable String importId)
      throws SQLException {
    String sql =
        """
        SELECT sequence, committed_at,
          coalesce(kind, if(sequence = blocklist_sequence, 'BLOCKLIST', NULL)), origin, import_id,
          row_count + coalesce(withdrawn_rows, 0), newly_held, removed_rows, withdrawn_by, %s
        FROM ledger
        WHERE row_count IS NOT NULL AND sequence < $1 AND ($2::TEXT IS NULL OR import_id = $2)
        ORDER BY sequence DESC LIMIT $3"""
            .formatted(FIRST_OF_REQUEST);
    return Sql.list(connection, sql, LedgerListing::batch, beforeSequence, importId, limit);
  }

  public List<ImportEntry> imports() throws SQLException {
    String sql =
        """
        SELECT import_id, list_sort(list(DISTINCT origin)), min(sequence), max(sequence),
          max(committed_at),
          coalesce(sum(row_count) FILTER (withdrawn_by IS NULL), sum(row_count))::BIGINT,
          count(withdrawn_by) = count(*)
        FROM ledger WHERE import_id IS NOT NULL GROUP BY 1 ORDER BY 4 DESC""";
    return Sql.list(
        connection,
        sql,
        line ->
            new ImportEntry(
                line.getString(1),
                Stream.of((Object[]) line.getArray(2).getArray()).map(String::valueOf).toList(),
                line.getLong(3),
                line.getLong(4),
                line.getLong(5),
                line.getLong(6),
                line.getBoolean(7)));
  }

  private static BatchEntry batch(ResultSet line) throws SQLException {
    String kind = line.getString(3);
    String source = line.getString(4);
    return new BatchEntry(
        line.getLong(1),
        line.getLong(2),
        kind == null ? null : new BatchEntry.Kind(kind),
        source == null ? null : new Origin(source, line.getString(5)),
        line.getLong(6),
        line.getLong(7),
        line.getLong(8),
        Sql.nullableLong(line, "withdrawn_by"),
        line.getLong(10));
  }
}
