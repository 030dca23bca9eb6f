package org.muster.engine.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.duckdb.DuckDBDriver;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.memory.MemoryAccount;
import org.muster.engine.duckdb.sql.Statements;
import org.muster.engine.lanes.JobMemory;
import org.muster.engine.lanes.Lanes;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.RunRoom;

/** DuckDB gives back what statements leave behind only when they, or their database, are closed. */
class WorkspaceTest {
  private static final String SQL = "SELECT 1";

  private Duration now = Duration.ZERO;
  private Workspace workspace;

  @BeforeEach
  void open(@TempDir Path spill) {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return now.toNanos();
          }
        };
    workspace = new Workspace(spill, MemoryAccount.alone(0), ticker);
  }

  @AfterEach
  void close() {
    workspace.close();
  }

  @Test
  void aDatabaseIsReplacedAfterThousandsOfUsesEvenOfOneKeptStatement() throws SQLException {
    Set<Connection> databases = new LinkedHashSet<>();
    for (int use = 0; use < 10_000; use++) {
      databases.add(use().getConnection());
      workspace.tidy();
    }
    assertThat(databases).map(Connection::isClosed).containsExactly(true, true, false);
  }

  @Test
  void aDatabaseThatIsStuckInAnAbortedTransactionIsReplaced() throws SQLException {
    // What a rollback that lacked memory leaves behind.
    workspace.prepared("BEGIN").execute();
    assertThatThrownBy(() -> workspace.prepared("SELECT error('no memory')").execute())
        .isInstanceOf(SQLException.class);
    Execution execution = new Execution("", List.of(), List.of());
    Statements.Written light = new Statements.Written(SQL, 0);
    assertThatThrownBy(() -> execution.run(workspace, light)).hasMessageContaining("aborted");

    workspace.tidy();
    execution.run(workspace, light);
  }

  /** Half of a peer's memory is its heap, so all else may take as much as the heap does. */
  @Test
  void theJobsOfAPeerTogetherStayWithinItsMemory(@TempDir Path spill) throws Exception {
    long memoryBytes = 320 << 20;
    List<Long> needsOnTwoCores = List.of(160L << 20, 40L << 20, 20L << 20, 20L << 20, 0L, 0L);
    BlockingQueue<Long> limits = new LinkedBlockingQueue<>();
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    long allowedBytes = 0;
    try (Lanes lanes = new Lanes("test", 2, 100, 0, memoryBytes)) {
      for (long need : needsOnTwoCores) {
        var _ = lanes.submit(0, 0, new Holder(spill, need, limits, end));
        allowedBytes += limits.take();
      }
      end.complete(true);
    }
    assertThat(allowedBytes).isBetween(memoryBytes / 2, memoryBytes);
  }

  /** A fault of the query would fail it at the sites that have more memory too. */
  @Test
  void aStatementThatIsTooLargeForThisPeerIsThePeersFault() {
    Execution execution = new Execution("", List.of(), List.of());
    Statements.Written large = new Statements.Written(SQL, 2 * JobMemory.MOST_BYTES);
    assertThatThrownBy(() -> execution.run(workspace, large))
        .isInstanceOf(SQLException.class)
        .hasMessageContaining("MUSTER_MEMORY");
  }

  /** Each of the eight outputs is half a run. */
  @Test
  void theOutputsOfAStatementShareTheRoomOfOneRun() throws SQLException {
    long rowsOfEach = RowSink.RUN_BYTES / 2 / Long.BYTES;
    List<Long> runs = new ArrayList<>();
    Execution execution = new Execution("", List.of(), List.of());
    List<String> calls = new ArrayList<>();
    for (int output = 0; output < 8; output++) {
      execution.into(List.of(Field.BIGINT), run -> runs.add((long) run.size()));
      calls.add("count(emit_BIGINT(%d, range))".formatted(output));
    }
    String sql = "SELECT %s FROM range(%d)".formatted(String.join(", ", calls), rowsOfEach);
    execution.run(workspace, new Statements.Written(sql, 0));

    assertThat(runs).allMatch(rows -> rows <= rowsOfEach / 4);
    assertThat(runs.stream().mapToLong(Long::longValue).sum()).isEqualTo(8 * rowsOfEach);
  }

  @Test
  void aRunGrowsOnlyAsFarAsTheHeapHasGivenItRoom() throws SQLException {
    long rows = RowSink.RUN_BYTES / Long.BYTES;
    MemoryAccount heap = MemoryAccount.alone(8 << 20);
    List<Long> runs = new ArrayList<>();
    Execution execution = new Execution("", List.of(), List.of(), new RunRoom(heap));
    execution.into(
        List.of(Field.BIGINT),
        run -> {
          assertThat(run.bytes()).isLessThanOrEqualTo(heap.held() + 2 * RunRoom.FREE_BYTES);
          runs.add((long) run.size());
        });

    String sql = "SELECT count(emit_BIGINT(0, range)) FROM range(%d)".formatted(rows);
    execution.run(workspace, new Statements.Written(sql, 0));

    assertThat(runs.stream().mapToLong(Long::longValue).sum()).isEqualTo(rows);
    assertThat(heap.held()).isZero();
  }

  @Test
  void aClosedDatabaseLeavesNoFunctionsOnTheHeap() throws SQLException {
    var _ = use();
    workspace.close();

    assertThat(DuckDBDriver.registeredFunctions()).isEmpty();
  }

  /** Reports its database's limit, and keeps its place. */
  private record Holder(Path spill, long need, Queue<Long> limits, CompletableFuture<?> end)
      implements Lanes.Work {
    @Override
    public void run() {
      JobMemory.current().growTo(need);
      long limitBytes = Long.MIN_VALUE;
      try (Workspace own = new Workspace(spill, MemoryAccount.alone(0));
          ResultSet limit =
              own.prepared("SELECT parse_formatted_bytes(current_setting('memory_limit'))")
                  .executeQuery()) {
        limit.next();
        limitBytes = limit.getLong(1);
      } catch (SQLException e) {
        throw new UncheckedSqlException(e);
      } finally {
        limits.add(limitBytes);
      }
      end.join();
    }

    @Override
    public void shed() {}
  }

  @Test
  void aDatabaseThatIsUsedLittleIsReplacedAfterMinutes() throws SQLException {
    Set<Connection> databases = new LinkedHashSet<>();
    for (; now.toMinutes() < 5; now = now.plusSeconds(1)) {
      databases.add(use().getConnection());
      workspace.tidy();
    }
    assertThat(databases).map(Connection::isClosed).containsExactly(true, false);
  }

  @Test
  void aStatementIsKeptOnlyWhileItIsInUse() throws SQLException {
    PreparedStatement first = use();
    now = now.plusSeconds(1);
    workspace.tidy();
    assertThat(use()).isSameAs(first);

    now = now.plusSeconds(10);
    workspace.tidy();
    assertThat(first.isClosed()).isTrue();
  }

  private PreparedStatement use() throws SQLException {
    PreparedStatement statement = workspace.prepared(SQL);
    assertThat(statement.execute()).isTrue();
    return statement;
  }
}
