package org.muster.engine.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.testing.ExpectedFailure;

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
    workspace = new Workspace(spill, new Semaphore(0), ticker);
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

  /** Half of a peer's memory is its heap, so all else may take as much as the heap does. */
  @Test
  @ExpectedFailure("long-texts-took-gigabytes")
  void theJobsOfAPeerTogetherStayWithinItsMemory(@TempDir Path spill)
      throws SQLException, IOException {
    int jobsOnTwoCores = 6;
    Semaphore allowance = new Semaphore(0);
    long allowedBytes = 0;
    try (Closer closer = Closer.create()) {
      for (int job = 0; job < jobsOnTwoCores; job++) {
        Workspace each = new Workspace(spill.resolve("job-" + job), allowance);
        closer.register(each::close);
        try (ResultSet limit =
            each.prepared("SELECT parse_formatted_bytes(current_setting('memory_limit'))")
                .executeQuery()) {
          limit.next();
          allowedBytes += limit.getLong(1);
        }
      }
    }
    assertThat(allowedBytes).isLessThanOrEqualTo(Runtime.getRuntime().maxMemory());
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
