package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Plan;
import org.muster.engine.LocalPact;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "replace(t, 's', t)",
        "regexp_replace(t, '.', 'abcdefghijklmnopqrstuvwxyz', 'g')",
        "regexp_replace(t, '(.+)', '\\1\\1\\1\\1')",
        "t || t || t || t || t || t || t || t || t || t || t || t"
      })
  void aTextCannotBeMultiplied(String grown, @TempDir Path folder) throws IOException {
    String sql =
        "SELECT length(%s) FROM (SELECT repeat('s', 9000 + n) AS t FROM generate_series(1, 2) n) s"
            .formatted(grown);
    assertThatThrownBy(() -> run(sql, folder)).hasMessageContaining("0,000 bytes");
  }

  @Test
  void aLongTextMayStillBeEdited(@TempDir Path folder) throws IOException {
    String sql =
        """
        SELECT length(replace(t, ',', ', ')), length(regexp_replace(t, '(0+),', '\\1;', 'g')), length('[' || t)
        FROM (SELECT string_agg(lpad('', 99, '0'), ',') AS t FROM generate_series(1, 2000) n) s
        """;
    assertThat(run(sql, folder)).isEqualTo("[[201998,199999,200000]]");
  }

  /** Bare, these would take DuckDB minutes to plan. The last value is NULL, and stays so. */
  @Test
  @Timeout(60)
  void thousandsOfAlternativesArePlannedInTime(@TempDir Path folder) throws IOException {
    String any =
        IntStream.range(0, 5_000)
            .mapToObj(n -> "(a = %d AND b = %d)".formatted(n, n))
            .collect(Collectors.joining(" OR "));
    String sql = "SELECT count(*) FROM (VALUES (1, 1), (1, 2), (1, 3), (2, NULL)) v(a, b) WHERE ";
    assertThat(run(sql + any, folder.resolve("any"))).isEqualTo("[[1]]");
    assertThat(run(sql + "(" + any + ") IS NULL", folder.resolve("null"))).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"initcap(%s)", "reverse(%s)", "split_part(%s, ',', 1)", "replace(%s, 'x', 'y')"})
  @Timeout(60)
  void aChainOfCallsIsPlannedInTime(String call, @TempDir Path folder) throws IOException {
    String chain = "t";
    for (int step = 0; step < 20; step++) {
      chain = call.formatted(chain);
    }
    String sql = "SELECT %s FROM (VALUES ('Ab'), (''), (NULL)) v(t) ORDER BY 1".formatted(chain);
    assertThat(run(sql, folder)).isEqualTo("[[\"\"],[\"Ab\"],[null]]");
  }

  private static String run(String sql, Path folder) throws IOException {
    try (LocalPact pact = new LocalPact(folder, 1)) {
      return pact.run(new Planner().plan(sql, Instant.EPOCH), 1);
    }
  }

  private static boolean holdsFiles(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.anyMatch(Files::isRegularFile);
    }
  }
}
