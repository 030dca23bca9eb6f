package org.muster.store.database;

import java.sql.SQLException;
import java.util.List;

/**
 * Writes over the free blocks of the database's file. DuckDB does not say which they are, but uses
 * them before it adds any. So tables of noise are made until none is left, and then dropped.
 */
public record FreeBlocks(Database database) {
  /** Batches wait for one step at most. */
  private static final long STEP_BYTES = 128 << 20;

  private static final String FILLERS = "SELECT name FROM (SHOW TABLES) WHERE name LIKE 'filler%'";

  /**
   * Takes one step, which needs a checkpoint before it and after it.
   *
   * @return whether it takes all the blocks that were free
   */
  public boolean fillSome() throws SQLException {
    long free = database.reusableBytes();
    database.change(
        "CREATE TABLE filler_%d AS SELECT hash(range) FROM range(%d)"
            .formatted(fillers().size(), Math.min(free, STEP_BYTES) / Long.BYTES));
    return free <= STEP_BYTES;
  }

  /** Returns whether there was any noise. Its blocks are free after the next checkpoint. */
  public boolean release() throws SQLException {
    List<String> fillers = fillers();
    for (String filler : fillers) {
      database.change("DROP TABLE " + filler);
    }
    return !fillers.isEmpty();
  }

  private List<String> fillers() throws SQLException {
    return Sql.list(database.writer(), FILLERS, table -> table.getString(1));
  }
}
