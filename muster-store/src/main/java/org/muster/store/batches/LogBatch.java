package org.muster.store.batches;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.Schema;
import org.muster.store.errors.BadRowException;

/**
 * Rows of one table that are stored together or not at all.
 *
 * @param rows read inside the transaction, so they need not all be in memory. They are read again
 *     if the first attempt to store them fails
 * @param remarks in the order in which they were made
 */
public record LogBatch(
    Table table,
    Iterable<? extends Row> rows,
    @Nullable RequestKey key,
    @Nullable Bookmark bookmark,
    List<Remark> remarks,
    Origin origin) {

  public LogBatch {
    checkArgument(Schema.definition(table).isStored(), "%s cannot be ingested", table);
  }

  public static LogBatch of(Table table, Iterable<? extends Row> rows) {
    return new LogBatch(table, rows, null, null, List.of(), Origin.HTTP);
  }

  /** For bookmarks and remarks. It is stored as one of flows, which snapshot IDs have hashed. */
  public static LogBatch withoutRows() {
    return of(Table.FLOWS, List.of());
  }

  /**
   * A batch of RFC 4180 text with a header line. Other batches wait while it is read, so that must
   * not depend on a client. It may be opened twice, and its streams may be left unclosed. Appending
   * it throws a {@link BadRowException} that names the first bad line, and then stores nothing.
   */
  public static LogBatch ofCsv(Table table, ByteSource csv) {
    Iterable<Row> rows =
        () -> {
          try {
            return CsvRows.strict(table, csv.openStream());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    return of(table, rows);
  }

  /** A batch whose key has been seen is not stored again, whatever its rows are. */
  public LogBatch withKey(@Nullable String key) {
    return withRequestKey(key == null ? null : new RequestKey(key, null));
  }

  public LogBatch withRequestKey(@Nullable RequestKey key) {
    return new LogBatch(table, rows, key, bookmark, remarks, origin);
  }

  public LogBatch withRemarks(List<? extends Remark> remarks) {
    return new LogBatch(table, rows, key, bookmark, List.copyOf(remarks), origin);
  }

  public LogBatch from(Origin origin) {
    return new LogBatch(table, rows, key, bookmark, remarks, origin);
  }

  public LogBatch withBookmark(@Nullable Bookmark bookmark) {
    return new LogBatch(table, rows, key, bookmark, remarks, origin);
  }
}
