package org.muster.data.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Plan;
import org.muster.data.engine.LocalPact;

final class LargeQueryTest {
  /** Three million different texts of 200 bytes are more than a worker may hold in memory. */
  private static final String SQL =
      """
      SELECT count(DISTINCT lpad((a * 1000 + b)::text, 200, 'x'))
      FROM generate_series(1, 3000) a, generate_series(1, 1000) b
      """;

  @Test
  void aReducerSpillsToDisk(@TempDir Path folder) throws IOException {
    try (LocalPact pact = new LocalPact(folder, 1)) {
      Plan plan = new Planner().plan(SQL, Instant.EPOCH);
      CompletableFuture<String> rows = CompletableFuture.supplyAsync(() -> pact.run(plan, 1));
      Awaitility.await()
          .pollInterval(10, TimeUnit.MILLISECONDS)
          .atMost(2, TimeUnit.MINUTES)
          .ignoreExceptions()
          .failFast(rows::isDone)
          .until(() -> holdsFiles(folder.resolve("spill")));

      assertThat(rows.join()).isEqualTo("[[3000000]]");
    }
  }

  private static boolean holdsFiles(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.anyMatch(Files::isRegularFile);
    }
  }
}
