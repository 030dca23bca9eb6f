package org.muster.engine.duckdb;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.LongConsumer;
import org.duckdb.DuckDBWritableVector;
import org.muster.engine.duckdb.sql.LongTexts;
import org.muster.engine.rows.QueryException;
import org.muster.store.database.VectorBuffers;

/**
 * Counts the long texts that one statement holds outside DuckDB's limit on memory.
 *
 * <p>DuckDB computes 2,048 rows at a time. Each call in a statement has a vector of its own for its
 * results, and reuses it for the next rows. So the count is kept by vector, and a statement may
 * read any number of rows. A few rows may have very long texts, and many rows may have fairly long
 * ones.
 */
final class TextBudget {
  private static final long MOST_BYTES = 128 << 20;

  private final Long2LongMap bytesByVector = new Long2LongOpenHashMap();
  private final LongConsumer makeRoom;
  private long total;

  /** While it plans, DuckDB computes constant expressions in one vector, and keeps all results. */
  private boolean planning = true;

  /** Its argument is told the count whenever that has grown, and may throw. */
  TextBudget(LongConsumer makeRoom) {
    this.makeRoom = makeRoom;
  }

  long heldBytes() {
    return total;
  }

  /** What one call has been charged for. */
  final class Account {
    private final long vector;

    private Account(long vector) {
      this.vector = vector;
    }

    /** Says that the call's earlier texts have been dropped. */
    void clear() {
      if (!planning) {
        total -= bytesByVector.remove(vector);
      }
    }

    /** Counts a text, unless it is short. */
    void add(long bytes) {
      if (bytes > LongTexts.SHORT_BYTES) {
        keep(bytes);
      }
    }

    /** Counts a text of any length. */
    void keep(long bytes) {
      raiseTo(bytesByVector.get(vector) + bytes);
    }

    void raiseTo(long bytes) {
      long before = bytesByVector.get(vector);
      if (bytes > before) {
        bytesByVector.put(vector, bytes);
        total += bytes - before;
        check();
      }
    }
  }

  /** The account of the call that gives its results in this vector. */
  Account of(DuckDBWritableVector result) {
    check();
    return new Account(VectorBuffers.addressOf(result));
  }

  /** DuckDB passes over a function's failure while it plans, so this may be the first report. */
  void endPlanning() {
    check();
    planning = false;
    bytesByVector.clear();
    total = 0;
  }

  private void check() {
    if (total > MOST_BYTES) {
      throw QueryException.tooMuchText();
    }
    makeRoom.accept(total);
  }
}
