package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.store.batches.LogBatch;
import org.muster.store.database.Database;
import org.muster.store.database.DuckDbErrors;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.BulkBatch;
import org.muster.store.ledger.Receipt;

/**
 * A lowered limit stands for questions that hold the memory. Like theirs, its effect ends when the
 * database is opened anew.
 */
@Timeout(120)
class LackOfMemoryTest {
  private static final int MANY_TABLES = 130;

  @TempDir Path folder;

  /**
   * A commit first adds a table's rows, and then notes them in its undo buffer. If that buffer
   * cannot grow, the rows stay. Its first block has room for 128 tables, and the next is large.
   */
  @Test
  void aCommitThatFailsHalfwayLeavesNothingOfItself() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store
          .reorganiser()
          .reorganise(0, connection -> forManyTables(connection, "CREATE TABLE t%d (n INTEGER)"));
      // Something must be in the log, or a checkpoint would do nothing.
      store.append(flows(0, 1));
      Reorganiser.Reorganisation starved =
          connection -> {
            forManyTables(connection, "INSERT INTO t%d VALUES (1)");
            leaveLeastMemory(store);
          };

      assertThatThrownBy(() -> store.reorganiser().reorganise(0, starved))
          .hasMessageContaining("Failed to commit: could not allocate");

      try (Snapshot snapshot = store.pin()) {
        for (int table = 0; table < MANY_TABLES; table++) {
          assertThat(Database.number(snapshot.connection(), "FROM t" + table)).isEmpty();
        }
      }
    }
  }

  @Test
  void aBatchThatLacksMemoryIsStoredOnceAllTheSame() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      int batches = 0;
      for (int spare = 0; spare <= 1536 << 10; spare += 128 << 10) {
        Receipt receipt = store.append(squeezed(store, flows(batches, 3), spare));
        assertThat(receipt.sequence()).isEqualTo(++batches);
        try (Snapshot snapshot = store.pin()) {
          Database.execute(snapshot.connection(), "SET memory_limit = '512MiB'");
          assertThat(count(snapshot, Table.FLOWS)).isEqualTo(3L * batches);
        }
      }
    }
  }

  @Test
  void aFailureCancelsRunningStatementsAndClosesNoConnectionUnderThem() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site");
        Snapshot snapshot = store.pin()) {
      CountDownLatch begun = new CountDownLatch(1);
      AtomicBoolean closedUnderIt = new AtomicBoolean();
      Snapshot.Reading endless =
          reader -> {
            try (PreparedStatement first = reader.connection().prepareStatement("SELECT 7");
                ResultSet held = first.executeQuery()) {
              begun.countDown();
              try {
                Database.number(
                    reader.connection(), "SELECT max(hash(range)) FROM range(1e15::BIGINT)");
              } catch (SQLException cancelled) {
                // Time for a closing that does not wait.
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
                closedUnderIt.set(first.isClosed() || !held.next() || held.getInt(1) != 7);
              }
            }
          };
      FutureTask<Boolean> question =
          new FutureTask<>(
              () -> {
                snapshot.read(endless);
                return true;
              });
      Thread.ofPlatform().daemon().start(question);
      begun.await();

      BulkBatch failing =
          new BulkBatch(Table.FLOWS, List.of(), "FROM nowhere", HashCode.fromInt(0), 1);
      assertThatThrownBy(() -> store.appendInBulk(failing)).isInstanceOf(StoreException.class);
      store.append(flows(0, 3));

      assertThatThrownBy(question::get).hasCauseInstanceOf(SQLException.class);
      assertThat(closedUnderIt).isFalse();
      assertThat(count(store, Table.FLOWS)).isEqualTo(3);
    }
  }

  /** Each failed batch has the database closed and opened. A crash in DuckDB would end this JVM. */
  @Test
  void batchesThatFailAmidACompactionCrashNothingAndLoseNoRow() throws Exception {
    Iterable<Row> broken =
        () -> {
          throw new IllegalStateException("This batch fails");
        };
    try (SiteStore store = SiteStore.open(folder, "site")) {
      long rows = 0;
      int cancelled = 0;
      for (int hour = 1; hour <= 30 && cancelled < 4; hour++) {
        rows += store.append(flows(hour * 3_600_000L, 60_000)).rows();
        FutureTask<Boolean> compaction = new FutureTask<>(() -> compacts(store));
        Thread.ofPlatform().daemon().start(compaction);
        // Each round strikes at another step of the compaction.
        Thread.sleep(10L * (hour % 8));
        assertThatThrownBy(() -> store.append(LogBatch.of(Table.FLOWS, broken)))
            .hasMessage("This batch fails");
        rows += store.append(flows(0, 1)).rows();
        cancelled += compaction.get() ? 0 : 1;
      }

      assertThat(cancelled).isPositive();
      assertThat(compacts(store)).isTrue();
      assertThat(count(store, Table.FLOWS)).isEqualTo(rows);
    }
  }

  private static boolean compacts(SiteStore store) {
    try {
      SampleRows.compact(store, 1);
      return true;
    } catch (StoreException cancelled) {
      return false;
    }
  }

  @Test
  void aConnectionThatIsStuckInATransactionIsNotLentAgain() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      try (Snapshot snapshot = store.pin()) {
        // What a ROLLBACK that lacked memory leaves behind.
        Database.execute(snapshot.connection(), "BEGIN");
        assertThatThrownBy(() -> count(snapshot, Table.FLOWS)).isInstanceOf(SQLException.class);
      }
      assertThat(count(store, Table.FLOWS)).isZero();
    }
  }

  @Test
  void norIsOneThatHadAStatementOpenWhenItWasFoundStuck() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      try (Snapshot snapshot = store.pin();
          PreparedStatement begin = snapshot.connection().prepareStatement("BEGIN")) {
        begin.execute();
        assertThatThrownBy(() -> count(snapshot, Table.FLOWS)).isInstanceOf(SQLException.class);
      }
      assertThat(count(store, Table.FLOWS)).isZero();
    }
  }

  @Test
  void theDriversWrapperIsNotTakenForTheError() {
    String wrapped =
        """
        Invalid Input Error: Attempting to execute an unsuccessful or closed pending query result
        Error: Out of Memory Error: could not allocate block""";
    assertThat(DuckDbErrors.reason(new SQLException(wrapped))).startsWith("Out of Memory Error");
  }

  private static void forManyTables(Connection connection, String sql) throws SQLException {
    for (int table = 0; table < MANY_TABLES; table++) {
      Database.execute(connection, sql.replace("%d", Integer.toString(table)));
    }
  }

  /** The memory goes when the batch's last row has first been read. */
  private static LogBatch squeezed(SiteStore store, LogBatch batch, long spareBytes) {
    AtomicBoolean done = new AtomicBoolean();
    Iterable<Row> squeeze =
        () -> {
          if (!done.getAndSet(true)) {
            try (Snapshot other = store.pin()) {
              leaveMemory(other.connection(), spareBytes);
            } catch (SQLException | StoreException e) {
              throw new AssertionError(e);
            }
          }
          return Collections.emptyIterator();
        };
    return LogBatch.of(batch.table(), Iterables.concat(batch.rows(), squeeze));
  }

  private static void leaveLeastMemory(SiteStore store) {
    try (Snapshot other = store.pin()) {
      int kibibytes = 16;
      while (!canLimitMemory(other.connection(), kibibytes)) {
        kibibytes += 16;
      }
    } catch (StoreException e) {
      throw new AssertionError(e);
    }
  }

  private static boolean canLimitMemory(Connection connection, int kibibytes) {
    try {
      Database.execute(connection, "SET memory_limit = '" + kibibytes + "KiB'");
      return true;
    } catch (SQLException stillNeeded) {
      return false;
    }
  }

  /** Sets the limit to what DuckDB uses, and so many bytes more. */
  private static void leaveMemory(Connection connection, long spareBytes) throws SQLException {
    String used = "SELECT sum(memory_usage_bytes) FROM duckdb_memory()";
    long bytes = Database.number(connection, used).orElseThrow() + spareBytes;
    Database.execute(connection, "SET memory_limit = '" + bytes + "B'");
  }
}
