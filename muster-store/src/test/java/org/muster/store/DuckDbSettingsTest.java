package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.duckdb.DuckDBConnection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.store.database.DuckDbSettings;
import org.muster.store.database.Sql;

final class DuckDbSettingsTest {
  @Test
  void onlyTheListedOptimizersRunOnAnyConnection() throws SQLException {
    try (DuckDBConnection database = DuckDbSettings.open("", DuckDbSettings.withThreads(1));
        Connection other = database.duplicate()) {
      String running =
          "FROM duckdb_optimizers() WHERE NOT list_contains(string_split(current_setting('disabled_optimizers'), ','), name)";

      assertThat(Sql.list(other, running, row -> row.getString(1)))
          .containsExactlyInAnyOrder(
              "filter_pushdown", "unused_columns", "in_clause", "top_n", "build_side_probe_side");
    }
  }

  /** The plans of earlier builds are written this way. */
  @Test
  void aNullIsUnequalToNothingInACorrelatedExists() throws SQLException {
    try (Connection database = DuckDbSettings.open("", DuckDbSettings.of(1, "64MiB"));
        Statement statement = database.createStatement()) {
      statement.execute("CREATE TABLE t AS FROM (VALUES (1, 1), (1, 2), (1, NULL)) v(k, x)");
      try (ResultSet rows =
          statement.executeQuery(
              "SELECT sum((EXISTS (FROM t b WHERE b.k = a.k AND b.x <> a.x))::int) FROM t a")) {
        rows.next();

        assertThat(rows.getInt(1)).isEqualTo(2);
      }
    }
  }

  /** Threads add doubles in any order, so a second computation of the sums would give others. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH sums AS (%s) SELECT k, count(*) OVER (PARTITION BY total) FROM sums",
        "WITH sums AS MATERIALIZED (%s) SELECT a.k FROM sums a JOIN sums b USING (total) WHERE a.k < 5",
        "WITH sums AS (%s) SELECT EXISTS (SELECT 1 FROM range(3) r(i) WHERE i <> total AND i < k) FROM sums"
      })
  void duckDbComputesASubqueryOnce(String query) throws SQLException {
    try (Connection database = DuckDbSettings.open("", DuckDbSettings.of(2, "64MiB"));
        Statement statement = database.createStatement()) {
      statement.execute("CREATE TABLE t AS SELECT i % 10 AS k, sqrt(i) AS x FROM range(100) r(i)");
      try (ResultSet plan =
          statement.executeQuery(
              "EXPLAIN " + query.formatted("SELECT k, sum(x) AS total FROM t GROUP BY k"))) {
        plan.next();

        assertThat(plan.getString(2)).containsOnlyOnce("SEQ_SCAN");
      }
    }
  }
}
