package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.memory.NoRoomException;
import org.muster.core.plan.Plan;
import org.muster.sql.explain.EngineChoice;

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

  /** The parser takes this WHEN for the name of a field. */
  @ParameterizedTest
  @ValueSource(strings = {"$0.", "$12345.", "?1."})
  void anOperandCannotHideBehindAParameter(String parameter) {
    String sql = "SELECT " + ("CASE " + parameter + " when + ").repeat(6) + 1 + BRANCHES.repeat(6);
    assertThatThrownBy(() -> plan(sql)).hasMessageContaining("parameters are written");
  }

  static Stream<String> aTreeMustFitThePlannersMemory() {
    return Stream.of(
        "SELECT 1 IN (" + "1, ".repeat(10_000) + "1)",
        "SELECT " + "CASE ".repeat(6) + 1 + BRANCHES.repeat(6));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource
  void aTreeMustFitThePlannersMemory(String sql) {
    Planner planner =
        new Planner(EngineChoice.UNKNOWN, new PlanningMemory(MemoryAccount.alone(8 << 20)));
    assertThatThrownBy(() -> planner.plan(sql, Instant.EPOCH))
        .hasMessageContaining("too long for this peer's memory");
  }

  static Stream<String> soMustTheTreeThatAShortStatementGrowsInto() {
    String keys = "src_ip, dst_ip, src_port, dst_port, proto";
    String cubes = "flows";
    for (int level = 0; level < 3; level++) {
      cubes = "(SELECT %1$s FROM %2$s GROUP BY CUBE (%1$s)) t".formatted(keys, cubes);
    }
    String fiftyUses = " SELECT * FROM w" + " UNION ALL SELECT * FROM w".repeat(49);
    return Stream.of(
        "SELECT count(*) FROM " + cubes,
        "WITH w AS (SELECT 1 FROM flows WHERE proto IN (" + "1, ".repeat(4_000) + "1))" + fiftyUses,
        "WITH w AS (SELECT * FROM generate_series(1, 20000) g)" + fiftyUses,
        "SELECT %s x FROM (SELECT '%s'::text AS x FROM sites) t"
            .formatted(
                IntStream.range(0, 100)
                    .mapToObj(n -> "x || " + n + ", ")
                    .collect(Collectors.joining()),
                "a".repeat(100_000)));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource
  void soMustTheTreeThatAShortStatementGrowsInto(String sql) {
    aTreeMustFitThePlannersMemory(sql);
  }

  @Test
  void theDigitsOfNestedDeviationsAreChargedAsTheyAreMade() {
    String sql = "SELECT bytes AS a, src_ip AS ip FROM flows";
    for (int level = 0; level < 18; level++) {
      sql = "SELECT stddev(a) AS a, ip FROM (" + sql + ") t GROUP BY ip";
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    aTreeMustFitThePlannersMemory(sql);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200 << 20);
  }

  @Test
  void aPlanThatNoPeerWouldReadIsRejectedWithAdvice() {
    String sql =
        IntStream.range(0, 30)
            .mapToObj(
                n ->
                    "SELECT g FROM flows JOIN generate_series(%1$d, %1$d + 19999) g ON g = bytes"
                        .formatted(n))
            .collect(Collectors.joining(" UNION ALL "));
    assertThatThrownBy(() -> plan(sql)).hasMessageContaining("attach its values as a list");
  }

  @Test
  void rowsOfNoValuesAreNotCompared() {
    assertThatThrownBy(() -> plan("SELECT ROW() = ROW()"))
        .isInstanceOf(InvalidQueryException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"+", "/*", "+-", "<-"})
  void aRunOfOperatorsIsNotGivenToTheParser(String mark) {
    assertThatThrownBy(() -> plan("SELECT 1 " + mark.repeat(5_000) + "1"))
        .hasMessageMatching("(?s).*(operator too long|unterminated /\\* comment)");
  }

  @Test
  void longStatementsShareThePlannersMemoryAndLeaveRoomForShortOnes() {
    PlanningMemory memory = new PlanningMemory(MemoryAccount.alone(8 << 20));
    Planner planner = new Planner(EngineChoice.UNKNOWN, memory);
    String sql = "SELECT 1 IN (" + "1, ".repeat(4_000) + "1)";
    try (PlanningMemory.Share other = memory.share()) {
      other.add(8 << 20);
      assertThatThrownBy(() -> planner.plan(sql, Instant.EPOCH))
          .isInstanceOf(NoRoomException.class);
      assertThat(planner.plan("SELECT 1", Instant.EPOCH).getColumnsList()).hasSize(1);
    }
    assertThat(planner.plan(sql, Instant.EPOCH)).isEqualTo(planner.plan(sql, Instant.EPOCH));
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
