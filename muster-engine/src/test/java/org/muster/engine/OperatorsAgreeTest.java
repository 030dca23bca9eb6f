package org.muster.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Plan;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rules.PhysicalPlanner;
import org.muster.engine.run.DuckDbAlone;
import org.muster.sql.Planner;

/**
 * Holds each operator and function to DuckDB, to the last bit, on a small table of awkward values.
 * The engine must answer every question of {@code operators.sql} by itself.
 *
 * <p>For a long run: {@code -Dtest=OperatorsAgreeTest -Dfuzz.tables=50}.
 */
class OperatorsAgreeTest extends OnOneEmptySite {
  private static final int TABLES = Integer.getInteger("fuzz.tables", 1);
  private static final int ROWS = 120;
  private static final Splitter ROWS_OF_ANSWER = Splitter.on("],[");

  @AutoClose DuckDbAlone duckDb;

  @BeforeAll
  void open(@TempDir Path spill) {
    duckDb = new DuckDbAlone(spill);
  }

  static Stream<String> questions() throws IOException {
    String script =
        Resources.toString(Resources.getResource(OperatorsAgreeTest.class, "operators.sql"), UTF_8);
    return Splitter.on(';')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(script.replaceAll("(?m)^--.*", ""));
  }

  @ParameterizedTest
  @MethodSource("questions")
  void givesDuckDbsAnswerWithoutIt(String question) throws SQLException {
    for (int seed = 0; seed < TABLES; seed++) {
      Plan plan =
          new Planner()
              .plan(table(new Random(question.hashCode() + seed)) + question, Instant.EPOCH);
      long fallbacks = fallbacks();

      List<String> rows = ROWS_OF_ANSWER.splitToList(pact.run(plan, 1));

      assertIterableEquals(
          ROWS_OF_ANSWER.split(duckDb.finish(plan, List.of())), rows, "table " + seed);
      assertThat(fallbacks()).as("fallbacks").isEqualTo(fallbacks);
      for (int stage = 0; stage < plan.getStagesCount(); stage++) {
        assertThat(PhysicalPlanner.plan(plan, stage).describe())
            .noneMatch(step -> step.contains("DuckDB"));
      }
    }
  }

  private long fallbacks() {
    return Arrays.stream(Fallback.Reason.values())
        .mapToLong(pact.engine(0).planCounts()::fallbacks)
        .sum();
  }

  private static String table(Random random) {
    return IntStream.range(0, ROWS)
        .mapToObj(id -> "(" + id + ", " + String.join(", ", row(random)) + ")")
        .collect(joining(", ", "WITH t(id, k, i, b, x, d, s, a, ts) AS (VALUES ", ") "));
  }

  private static List<String> row(Random random) {
    return List.of(
        oneOf(random, "integer", -1, 0, 1, 2, 7),
        oneOf(random, "integer", random.nextInt(-9, 10), random.nextInt(-70_000, 70_000)),
        oneOf(random, "bigint", 0, random.nextLong(), random.nextLong() >> random.nextInt(64)),
        oneOf(
            random,
            "float",
            random.nextInt(-9, 10) / 2.0,
            random.nextGaussian() * Math.pow(10, random.nextInt(-12, 12)),
            random.nextInt() / 8192.0),
        oneOf(
            random,
            "numeric(20, 3)",
            BigDecimal.valueOf(random.nextInt(-9, 10) * 250L, 3),
            BigDecimal.valueOf(random.nextInt(), 3)),
        oneOf(random, "text", "", "a", "B", "ab", "😀", "～", "é", random.nextInt(99)),
        oneOf(
            random,
            "inet",
            "::",
            "8000::1",
            "::8000:0:0:1",
            "2001:db8::1",
            "255.0.0.1",
            "10.0.0." + random.nextInt(9)),
        oneOf(
            random,
            "timestamp",
            Instant.ofEpochSecond(1_798_761_600L + random.nextInt(-30, 30)),
            Instant.ofEpochMilli(random.nextLong(-1L << 41, 1L << 42))));
  }

  private static String oneOf(Random random, String type, Object... values) {
    return (random.nextInt(8) == 0 ? "NULL" : "'" + values[random.nextInt(values.length)] + "'")
        + "::"
        + type;
  }
}
