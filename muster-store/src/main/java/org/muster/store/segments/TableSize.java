package org.muster.store.segments;

import java.sql.Connection;
import java.sql.SQLException;
import org.muster.store.database.Sql;

/** What a table takes in the database's file, as of the last checkpoint. */
public record TableSize(long bytes) {
  public static TableSize of(Connection connection, String table) throws SQLException {
    String sql =
        """
        WITH stored AS (FROM pragma_storage_info('%s') WHERE persistent)
        SELECT
          (SELECT count(DISTINCT block) FILTER (block >= 0)
            FROM (SELECT unnest(list_append(additional_block_ids, block_id)) AS block FROM stored))
            * (SELECT block_size FROM pragma_database_size())"""
            .formatted(table);
    return Sql.list(connection, sql, row -> new TableSize(row.getLong(1))).getFirst();
  }
}
