package org.muster.sql.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Plan;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.Postgres;
import org.muster.sql.reference.ResultRows;
import org.muster.sql.reference.SampleLogs;
import org.muster.store.database.DuckDbSettings;

/**
 * A seed names one query, and the logs that it is asked of. For a long run: {@code mvn test -Dquick
 * -Dtest=DifferentialTest -Dfuzz.first=0 -Dfuzz.count=20000 -Dfuzz.threads=8}.
 */
final class DifferentialTest {
  private static final int FIRST = Integer.getInteger("fuzz.first", 0);
  private static final int COUNT = Integer.getInteger("fuzz.count", 500);
  private static final int FEWER = COUNT * 2 / 5;
  private static final int THREADS = Integer.getInteger("fuzz.threads", 2);
  private static final int QUERIES_PER_PACT = 50;

  /** Each must appear in some query that both engines answered alike, with rows. */
  private static final List<String> CONSTRUCTS =
      List.of(
          "LEFT JOIN",
          "RIGHT JOIN",
          "FULL JOIN",
          "LATERAL",
          "<<=",
          ".site < ",
          "sites ",
          "VALUES",
          " IN (SELECT",
          "NOT IN (SELECT",
          "NOT EXISTS",
          " ALL (",
          "WITH w0",
          "UNION (",
          "UNION ALL",
          "INTERSECT",
          "EXCEPT",
          "SELECT DISTINCT",
          "NULLS FIRST",
          "NULLS LAST",
          "LIMIT",
          "OFFSET",
          "count(DISTINCT",
          "FILTER",
          "bool_and",
          "bool_or",
          "bit_or",
          "stddev",
          "var",
          "percentile_",
          " OVER ",
          "HAVING",
          "array_agg(DISTINCT",
          "generate_series((SELECT",
          "AT TIME ZONE",
          "CASE",
          "coalesce",
          "nullif",
          "CAST(",
          "LIKE",
          "BETWEEN",
          "date_trunc",
          "extract",
          "' MINUTE",
          " minutes'",
          "family",
          "masklen",
          "host",
          "subnet",
          ".*)",
          " OVER ()",
          "::interval",
          " * INTERVAL",
          " / 3.0 * 3");

  private enum Outcome {
    ROWS,
    NO_ROWS,
    /** PostgreSQL itself failed, as on an overflow, so there is nothing to compare with. */
    NO_REFERENCE,
    REJECTED,
    DIFFERENT
  }

  private record Trial(int seed, String sql, Outcome outcome, String detail) {
    @Override
    public String toString() {
      return "%n%s, seed %d: %s%n%s".formatted(outcome, seed, detail, sql);
    }
  }

  /** Only a scan with a window is served from the rows in memory, and the others read the store. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agreesWithPostgres(boolean windowed) throws Exception {
    List<Trial> answered =
        check(COUNT, seed -> new QueryGenerator(seed, windowed).generate(), (sql, _) -> sql);

    assertThat(CONSTRUCTS)
        .allMatch(construct -> answered.stream().anyMatch(trial -> trial.sql.contains(construct)));
  }

  @Test
  void aSharedScanThatIsJoinedWithAFewTimesAgrees() throws Exception {
    assertThat(
            check(71004544, 1, seed -> new QueryGenerator(seed, true).generate(), (sql, _) -> sql))
        .hasSize(1);
  }

  @Test
  void subqueriesThatAreUsedAsValuesAgree() throws Exception {
    check(FEWER, seed -> generator(seed).subqueryAsValue(), (sql, _) -> sql);
  }

  @Test
  void unsettledValuesAgreeWithThemselves() throws Exception {
    check(FEWER, seed -> generator(seed).unsettledValueReadTwice(), (sql, _) -> sql);
  }

  @Test
  void theLastDigitsOfQuotientsAgree() throws Exception {
    check(FEWER / 2, QuotientQuestions::generate, (sql, _) -> sql);
  }

  @Test
  void scoresOfRootsPowersAndLogarithmsAgree() throws Exception {
    check(FEWER / 2, ScoreQuestions::generate, (sql, _) -> sql);
  }

  @Test
  void otherSpellingsOfTheSameTextAgree() throws Exception {
    check(
        FEWER,
        seed -> seed % 4 == 0 ? Respelling.withStandIns(seed) : generator(seed).generate(),
        Respelling::of);
  }

  /**
   * The other tests hold these same statements to the same rows with the optimizers on. So if only
   * one of the two fails, the fault is DuckDB's.
   */
  @Test
  void theStatementsAgreeWithoutDuckDbsOptimizers() throws Exception {
    System.setProperty(DuckDbSettings.OTHER_OPTIMIZERS, "");
    try {
      check(
          FEWER,
          seed -> seed % 4 < 2 ? generator(seed).generate() : generator(seed).subqueryAsValue(),
          (sql, _) -> sql);
    } finally {
      System.clearProperty(DuckDbSettings.OTHER_OPTIMIZERS);
    }
  }

  private static QueryGenerator generator(int seed) {
    return new QueryGenerator(seed, seed % 2 == 1);
  }

  /**
   * Gives the trials that were answered with rows.
   *
   * @param spelling how a query is written for Muster, given its seed
   */
  private static List<Trial> check(
      int count,
      IntFunction<QueryGenerator.Generated> queries,
      BiFunction<String, Integer, String> spelling)
      throws Exception {
    return check(FIRST, count, queries, spelling);
  }

  private static List<Trial> check(
      int first,
      int count,
      IntFunction<QueryGenerator.Generated> queries,
      BiFunction<String, Integer, String> spelling)
      throws Exception {
    List<Trial> trials = new ArrayList<>();
    try (Postgres postgres = new Postgres();
        ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
      Map<Integer, List<Integer>> seedsByPact =
          IntStream.range(first, first + count)
              .boxed()
              .collect(Collectors.groupingBy(seed -> seed / QUERIES_PER_PACT));
      List<Future<List<Trial>>> runs = new ArrayList<>();
      seedsByPact.forEach(
          (pact, seeds) ->
              runs.add(threads.submit(() -> run(postgres, pact, seeds, queries, spelling))));
      for (Future<List<Trial>> run : runs) {
        trials.addAll(run.get());
      }
    }
    Function<Outcome, List<Trial>> with =
        outcome -> trials.stream().filter(trial -> trial.outcome == outcome).toList();
    Arrays.stream(Outcome.values())
        .forEach(outcome -> System.out.println(outcome + ": " + with.apply(outcome).size()));
    with.apply(Outcome.REJECTED).forEach(System.out::println);

    assertThat(with.apply(Outcome.DIFFERENT)).isEmpty();
    assertThat(with.apply(Outcome.ROWS).size()).isGreaterThanOrEqualTo(count / 2);
    assertThat(with.apply(Outcome.REJECTED).size()).isLessThanOrEqualTo(count / 50);
    assertThat(with.apply(Outcome.NO_REFERENCE).size()).isLessThanOrEqualTo(count / 20);
    return with.apply(Outcome.ROWS);
  }

  private static List<Trial> run(
      Postgres postgres,
      int pactNumber,
      List<Integer> seeds,
      IntFunction<QueryGenerator.Generated> queries,
      BiFunction<String, Integer, String> spelling)
      throws IOException, SQLException {
    Random random = new Random(new SplittableRandom(pactNumber).nextLong());
    // Some sites are missing, and now and then all but one.
    List<Integer> sites =
        pactNumber % 10 == 5
            ? List.of(random.nextInt(4))
            : IntStream.range(0, 6)
                .filter(site -> site == 1 || random.nextInt(5) > 0)
                .boxed()
                .toList();
    SampleLogs logs = SampleLogs.draw(pactNumber, sites, 6 + random.nextInt(12));
    try (LoadedPact pact = new LoadedPact(logs);
        Postgres.Session reference = postgres.load(logs)) {
      return seeds.stream()
          .map(seed -> compare(seed, queries.apply(seed), spelling, pact, reference))
          .toList();
    }
  }

  private static Trial compare(
      int seed,
      QueryGenerator.Generated query,
      BiFunction<String, Integer, String> spelling,
      LoadedPact pact,
      Postgres.Session reference) {
    ResultRows expected;
    try {
      expected = reference.ask(query.sql());
    } catch (SQLException e) {
      return new Trial(seed, query.sql(), Outcome.NO_REFERENCE, e.toString());
    }
    if (expected.rows().size() > 100_000) {
      return new Trial(seed, query.sql(), Outcome.NO_REFERENCE, "too many rows");
    }
    try {
      Plan plan = new Planner().plan(spelling.apply(query.sql(), seed), SampleLogs.AS_OF);
      // Every question is estimated before it is asked, so no plan may make that fail.
      assertThat(CostEstimator.TYPICAL.estimate(plan, SampleLogs.AS_OF).waitSeconds()).isFinite();
      assertThat(CostEstimator.TYPICAL.bestCase(plan, SampleLogs.AS_OF).waitSeconds()).isFinite();
      return pact.run(plan, 1 + seed % 4)
          .differenceFrom(expected, query.ordered())
          .map(difference -> new Trial(seed, query.sql(), Outcome.DIFFERENT, difference))
          .orElse(
              new Trial(
                  seed,
                  query.sql(),
                  expected.rows().isEmpty() ? Outcome.NO_ROWS : Outcome.ROWS,
                  ""));
    } catch (InvalidQueryException e) {
      return new Trial(seed, query.sql(), Outcome.REJECTED, String.valueOf(e.getMessage()));
    } catch (RuntimeException | AssertionError e) {
      return new Trial(
          seed,
          query.sql(),
          Outcome.DIFFERENT,
          e + " at " + Arrays.stream(e.getStackTrace()).limit(3).toList());
    }
  }
}
