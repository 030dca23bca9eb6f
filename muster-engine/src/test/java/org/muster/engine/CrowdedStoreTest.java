package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.execution.Computed;
import org.muster.core.memory.MemoryAccount;
import org.muster.engine.duckdb.Workspace;
import org.muster.runtime.loop.EventLoops;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.database.StoreLimits;

class CrowdedStoreTest {
  private static final Computed<String> SHED = new Computed.Value<>("shed");

  @TempDir Path folder;
  private SiteStore store;
  private Snapshot own;
  private Snapshot others;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder.resolve("logs"), "site", new StoreLimits(32, 1, 0), List.of());
    own = store.pin();
    others = store.pin();
  }

  @AfterEach
  void close() throws IOException {
    own.close();
    others.close();
    store.close();
  }

  @Test
  void aStepThatAlwaysHasCompanyIsShed() {
    assertThat(run(_ -> exhaustBeside(others))).isEqualTo(SHED);
  }

  @Test
  void itIsRepeatedInTheLastLane() {
    AtomicInteger tries = new AtomicInteger();
    assertThat(run(_ -> tries.getAndIncrement() == 0 ? exhaustBeside(others) : "rows"))
        .isEqualTo(new Computed.Value<>("rows"));
  }

  @Test
  void itLacksMemoryOnceItHasFailedAlone() {
    AtomicInteger tries = new AtomicInteger();
    assertThat(run(_ -> tries.getAndIncrement() == 0 ? exhaustBeside(others) : exhaust()))
        .isEqualTo(Computed.PeerFault.lackOfMemory());
  }

  @Test
  void itsOwnSlicesAreNoCompany() throws IOException {
    try (Snapshot slice = own.duplicate()) {
      assertThat(run(_ -> exhaustBeside(slice))).isEqualTo(Computed.PeerFault.lackOfMemory());
    }
  }

  private String exhaustBeside(Snapshot company) throws SQLException {
    company.read(_ -> exhaust());
    return "rows";
  }

  private String exhaust() throws SQLException {
    own.read(
        _ -> {
          try (Statement statement = own.connection().createStatement()) {
            statement.execute("SELECT len(list(range)) FROM range(20000000)");
          }
        });
    return "rows";
  }

  private Computed<String> run(Task.Calculation<String> step) {
    CompletableFuture<Computed<String>> done = new CompletableFuture<>();
    try (EventLoops loops = new EventLoops(1);
        Workspace workspace = new Workspace(folder.resolve("spill"), MemoryAccount.alone(0))) {
      new Task<>(loops.newLoop(), "site", step, SHED, done::complete).run(workspace);
      return done.join();
    }
  }
}
