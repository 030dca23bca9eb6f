package org.muster.store;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;

/**
 * Rows of one table that are stored together or not at all.
 *
 * @param rows read inside the transaction, so they need not all be in memory. They are read again
 *     if the first attempt to store them fails
 * @param key a batch whose key has been seen is not stored again
 */
public record LogBatch(
    Table table, Iterable<? extends Row> rows, @Nullable String key, @Nullable Bookmark bookmark) {

  public LogBatch {
    checkArgument(StoredTables.STORED.contains(table), "%s cannot be ingested", table);
  }

  public static LogBatch of(Table table, Iterable<? extends Row> rows) {
    return new LogBatch(table, rows, null, null);
  }

  public LogBatch withKey(@Nullable String key) {
    return new LogBatch(table, rows, key, bookmark);
  }

  public LogBatch withBookmark(Bookmark bookmark) {
    return new LogBatch(table, rows, key, bookmark);
  }
}
