package org.muster.engine.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.engine.LocalPact;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;

/** DuckDB's totals of doubles are exact where its own would round, in every kind of frame. */
class TotalFunctionTest {
  /** The first ten rows cancel in pairs, but hide every other value from a plain sum of doubles. */
  private static final String ROWS =
      """
      (SELECT n, n % 5 AS part, 7 AS same, whole, whole::float8 AS x FROM (
        SELECT n, CASE WHEN n <= 5 THEN 1152921504606846976 WHEN n <= 10 THEN -1152921504606846976
          WHEN n % 7 > 0 THEN n % 100 END AS whole
        FROM (SELECT a * 100 + b AS n FROM generate_series(0, 59) a, generate_series(1, 100) b) s) w) r""";

  @AutoClose private LocalPact pact;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    pact = new LocalPact(folder, 1, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "PARTITION BY part",
        "PARTITION BY part ORDER BY part",
        "PARTITION BY same ORDER BY same RANGE CURRENT ROW",
        "ORDER BY same",
        "RANGE CURRENT ROW",
        "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
        "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
        "ORDER BY n ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
        "ORDER BY n",
        "PARTITION BY part ORDER BY n ROWS 40 PRECEDING",
        "ORDER BY n RANGE BETWEEN 9 FOLLOWING AND 3 FOLLOWING",
        "ORDER BY n ROWS CURRENT ROW"
      })
  void overAWindow(String frame) {
    for (String filter : List.of("", "FILTER (WHERE n <> 50)")) {
      assertThat(
              run(
                  """
                  SELECT count(*), count(*) FILTER (WHERE actual IS DISTINCT FROM exact::text::float8),
                    count(*) FILTER (WHERE spread < 0)
                  FROM (SELECT sum(x) %1$s OVER w AS actual, sum(whole) %1$s OVER w AS exact,
                    covar_pop(x, x) %1$s OVER w AS spread FROM %2$s WINDOW w AS (%3$s)) t"""
                      .formatted(filter, ROWS, frame)))
          .isEqualTo("[[6000,0,0]]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"()", "same", "part", "n", "n > 10"})
  void inGroups(String keys) {
    assertThat(
            run(
                """
                SELECT bool_and(agree) FROM (
                  SELECT sum(x) IS NOT DISTINCT FROM sum(whole)::text::float8
                    AND sum(DISTINCT x) IS NOT DISTINCT FROM sum(DISTINCT whole)::text::float8 AS agree
                  FROM %s GROUP BY %s) t"""
                    .formatted(ROWS, keys)))
        .isEqualTo("[[true]]");
  }

  @Test
  void noTextOfACheckedStepHasTheSignOfAZero() {
    assertThat(
            run(
                "SELECT DISTINCT z::text, concat(z) FROM (SELECT min(-x * 0) AS z FROM %s WHERE x > 0 GROUP BY part) t"
                    .formatted(ROWS)))
        .isEqualTo("[[\"0\",\"0\"]]");
  }

  @Test
  void unlessTheCastItselfComputesThatZero() {
    assertThat(run("SELECT round(-0.2::float8 * min(n * 0 + 1))::text FROM " + ROWS))
        .isEqualTo("[[\"-0\"]]");
  }

  @Test
  void anOverflowIsTheQuestionsFault() {
    assertThatThrownBy(() -> run("SELECT sum(n * 1e304::float8) FROM " + ROWS))
        .isInstanceOf(QueryException.class)
        .hasMessageContaining("overflow");
  }

  private String run(String sql) {
    return pact.run(new Planner().plan(sql, Instant.EPOCH), 1);
  }
}
