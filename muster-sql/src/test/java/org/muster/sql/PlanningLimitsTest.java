package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Plan;

/** Statements that would occupy or swell the asked peer before there is a plan. */
final class PlanningLimitsTest {
  private static final String BRANCHES = " WHEN 1 THEN 2 WHEN 2 THEN 3 WHEN 3 THEN 4 END";

  static Stream<String> whatTheParserWouldMultiplyIsRejected() {
    return Stream.of(
        "SELECT " + "CASE ".repeat(10) + "proto" + BRANCHES.repeat(10) + " FROM flows",
        "SELECT " + "CASE t.when + t.end + (".repeat(9) + "1" + (")" + BRANCHES).repeat(9),
        "SELECT "
            + "CASE ".repeat(8)
            + "1"
            + (" + 1e1WHEN 1 THEN t.as" + " WHEN 2 THEN t.as".repeat(3) + " END").repeat(8),
        "SELECT CASE '" + "a".repeat(50_000) + "'" + " WHEN 'a' THEN 1".repeat(500) + " END",
        "SELECT %s 1 FROM flows WINDOW w AS (ORDER BY %s)"
            .formatted("rank() OVER w, ".repeat(200), sums(200)),
        "SELECT 1 FROM flows GROUP BY ROLLUP (" + sums(500) + ")",
        "SELECT 1 FROM flows GROUP BY CUBE (" + sums(12) + "), " + sums(20),
        "SELECT " + "ARRAY(SELECT 1 ORDER BY ".repeat(9) + "1" + ")".repeat(9),
        "PIVOT flows ON " + sums(500));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource
  void whatTheParserWouldMultiplyIsRejected(String sql) {
    assertThatThrownBy(() -> plan(sql)).hasMessageContaining("is repeated too often");
  }

  @Test
  void longAndNestedCasesAreStillPlanned() {
    String nested = "CASE ".repeat(3) + "proto" + BRANCHES.repeat(3);
    String wide = "CASE dst_port % 1000" + " WHEN 1 THEN 2".repeat(1000) + " END";
    assertThat(plan("SELECT " + nested + ", " + wide + " FROM flows").getColumnsList()).hasSize(2);
  }

  @Test
  void aSelectListHasAsManyColumnsAsInPostgres() {
    assertThat(plan("SELECT " + sums(1664) + " FROM flows").getColumnsList()).hasSize(1664);
    assertThatThrownBy(() -> plan("SELECT " + "*, ".repeat(120) + "1 FROM flows"))
        .hasMessageContaining("at most 1664 columns");
  }

  @Test
  void aVeryLongNumberIsNotRead() {
    assertThatThrownBy(() -> plan("SELECT '" + "0".repeat(2000) + "1'::numeric"))
        .hasMessageContaining("is not a valid numeric");
  }

  @Test
  void aVeryLongRegularExpressionIsNotRead() {
    assertThatThrownBy(() -> plan("SELECT site ~ '" + "a".repeat(100_001) + "' FROM sites"))
        .hasMessageContaining("at most 100,000 characters");
  }

  private static String sums(int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> "bytes + " + n)
        .collect(Collectors.joining(", "));
  }

  private static Plan plan(String sql) {
    return new Planner().plan(sql, Instant.EPOCH);
  }
}
