package org.muster.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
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
    Query query =
        Query.newBuilder()
            .setPlan(new Planner().plan(sql, Instant.ofEpochMilli(nowMillis)))
            .build();
    Contribution expected = inDuckDb.contribute(0, query);
    assertThat(expected.hasRows()).as(sql).isTrue();
    assertThat(inMemory.contribute(0, query).equals(expected)).as(sql).isTrue();
    assertThat(Fallback.Reason.values())
        .allMatch(reason -> inMemory.engine(0).planCounts().fallbacks(reason) == 0);
  }

  @Override
  public void close() {
    inMemory.close();
    inDuckDb.close();
  }
}
