package org.muster.store.ledger;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.store.database.Database;
import org.muster.store.reading.Head;
import org.muster.store.reading.RecordTimes;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Segments;

/**
 * One very large batch of log records, given as queries that DuckDB runs. Each query has the
 * table's stored columns by name, without {@code batch}.
 *
 * @param olderParts each becomes a segment at once
 * @param recentPart is appended to the table, as an ordinary batch is
 * @param content goes into the snapshot's ID, so it must differ whenever the rows do
 * @param threads how many segments are written at once; they share the store's memory
 */
public record BulkBatch(
    Table table, List<String> olderParts, String recentPart, HashCode content, int threads) {

  /**
   * Each segment is a transaction of its own. No snapshot sees its rows until the ledger has the
   * batch, and a store that is opened without that line drops them.
   */
  public Head commit(Database database, Ledger ledger, Head before) throws SQLException {
    long sequence = before.sequence() + 1;
    Segments segments = new Segments(database.writer());
    database.execute("BEGIN");
    segments.createSummaries(table);
    database.commit(database.writer());
    writeSegments(database, segments.nextNumber(), sequence);
    database.execute("BEGIN");
    String name = Schema.name(table);
    long rows =
        database.execute("INSERT INTO " + name + " BY NAME " + numbered(recentPart, sequence));
    Head after = before.after(table, content, RecordTimes.NONE);
    after = after.with(RecordTimes.of(TableReader.ofWriter(database.writer(), after)));
    ledger.recordBulk(after, table, rows);
    database.commit(database.writer());
    database.checkpoint();
    return after;
  }

  /** DuckDB cannot empty its log while a segment is being written, so they go in waves. */
  private void writeSegments(Database database, int firstNumber, long sequence)
      throws SQLException {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      int next = firstNumber;
      for (List<String> parts : Lists.partition(olderParts, threads)) {
        List<Callable<Integer>> wave = new ArrayList<>();
        for (String part : parts) {
          int number = next++;
          wave.add(() -> writeSegment(database, number, numbered(part, sequence)));
        }
        for (Future<Integer> segment : pool.invokeAll(wave)) {
          segment.get();
        }
        database.checkpoint();
      }
    } catch (ExecutionException | InterruptedException e) {
      throw new SQLException(Throwables.getRootCause(e).getMessage(), e);
    }
  }

  private int writeSegment(Database database, int number, String query) throws SQLException {
    Connection connection = database.readers().borrow();
    Database.execute(connection, "BEGIN");
    new Segments(connection).write(table, number, query);
    database.commit(connection);
    database.readers().giveBack(connection);
    return number;
  }

  private static String numbered(String query, long sequence) {
    return "SELECT *, " + sequence + " AS batch FROM (" + query + ")";
  }
}
