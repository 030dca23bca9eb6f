package org.muster.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.muster.core.plan.Table;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.engine.rows.Fallback;
import org.muster.sql.Planner;

/** Two sites that are given the same rows. One has no memory, and the other may not fall back. */
final class FloodedTwins implements AutoCloseable {
  final LocalPact inMemory;
  private final LocalPact inDuckDb;

  FloodedTwins(Path directory) throws IOException {
    inMemory = new LocalPact(directory.resolve("memory"), 1);
    inDuckDb = new LocalPact(directory.resolve("duckdb"), 1, 0);
  }

  void append(Table table, String csv) throws IOException {
    for (LocalPact pact : List.of(inMemory, inDuckDb)) {
      pact.store(0).appendCsv(table, new ByteArrayInputStream(csv.getBytes(UTF_8)), null);
    }
  }

  void assertAgreed(String sql, long nowMillis) {
    assertAgreed(sql, nowMillis, Query.newBuilder());
  }

  /** The query lacks only its plan. The passes of a series all read the first one's snapshot. */
  void assertAgreed(String sql, long nowMillis, Query.Builder terms) {
    Query query = terms.setPlan(new Planner().plan(sql, Instant.ofEpochMilli(nowMillis))).build();
    Contribution expected = contribute(inDuckDb, query);
    assertThat(expected.hasRows()).as(sql).isTrue();
    assertThat(contribute(inMemory, query).equals(expected)).as(sql).isTrue();
    assertThat(Fallback.Reason.values())
        .allMatch(reason -> inMemory.engine(0).planCounts().fallbacks(reason) == 0);
  }

  private static Contribution contribute(LocalPact pact, Query query) {
    CompletableFuture<Contribution> done = new CompletableFuture<>();
    var _ =
        pact.engine(0).contribute(query, pact.store(0).head().sequence(), () -> {}, done::complete);
    return done.join();
  }

  @Override
  public void close() {
    inMemory.close();
    inDuckDb.close();
  }
}
