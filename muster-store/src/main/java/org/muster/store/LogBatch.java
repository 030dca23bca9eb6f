package org.muster.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;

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
    checkArgument(StoredTables.STORED.contains(table), "%s cannot be ingested", table);
  }

  public static LogBatch of(Table table, Iterable<? extends Row> rows) {
    return new LogBatch(table, rows, null, null, List.of(), Origin.HTTP);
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

  /** Leaves out the rows that were erased, and holds those that may have been. */
  LogBatch lessErased(Predicate<Row> surely, Predicate<Row> possibly) {
    LogBatch rest = without(surely);
    List<Remark> all = new ArrayList<>(rest.remarks());
    for (Row row : Iterables.filter(rest.rows(), possibly::test)) {
      all.add(new HeldRecord(HoldCause.POSSIBLY_ERASED, "", row.toString(), List.of(row)));
    }
    return rest.without(possibly).withRemarks(all);
  }

  /** Leaves out some rows, and the held records that would give any of them. */
  private LogBatch without(Predicate<Row> unwanted) {
    return new LogBatch(
        table,
        Iterables.filter(rows, row -> !unwanted.test(row)),
        key,
        bookmark,
        remarks.stream().filter(remark -> rowsOf(remark).noneMatch(unwanted)).toList(),
        origin);
  }

  static Stream<? extends Row> rowsOf(Remark remark) {
    return remark instanceof HeldRecord held ? held.rows().stream() : Stream.empty();
  }

  public LogBatch from(Origin origin) {
    return new LogBatch(table, rows, key, bookmark, remarks, origin);
  }

  public LogBatch withBookmark(@Nullable Bookmark bookmark) {
    return new LogBatch(table, rows, key, bookmark, remarks, origin);
  }
}
