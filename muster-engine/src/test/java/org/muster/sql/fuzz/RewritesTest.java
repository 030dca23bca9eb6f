package org.muster.sql.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.Resources;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Plan;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.explain.Explanation;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.Postgres;
import org.muster.sql.reference.ResultRows;
import org.muster.sql.reference.SampleLogs;

/**
 * Compares with PostgreSQL the queries that each rewrite is meant for, and their near misses, which
 * {@link QueryGenerator} would seldom write. For a long run, give {@code -Dfuzz.pacts=200}.
 */
final class RewritesTest {
  private static final int FIRST = Integer.getInteger("fuzz.first", 0);
  private static final int PACTS = Integer.getInteger("fuzz.pacts", 2);
  private static final int QUERIES_PER_REWRITE = 8;

  private record Rewrite(String name, Pattern sign, List<String> templates) {}

  private final List<String> differences = new ArrayList<>();

  /** The rewrites that were applied to a query whose answer had rows, once for each. */
  private final Multiset<String> reached = LinkedHashMultiset.create();

  @Test
  void rewrittenQueriesAgreeWithPostgres() throws Exception {
    List<Rewrite> rewrites = read();
    try (Postgres postgres = new Postgres()) {
      for (int seed = FIRST; seed < FIRST + PACTS; seed++) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        List<Integer> sites =
            IntStream.range(0, 6)
                .filter(site -> site == 1 || random.nextInt(5) > 0)
                .boxed()
                .toList();
        SampleLogs logs = SampleLogs.draw(seed, sites, 10 + random.nextInt(30));
        try (LoadedPact pact = new LoadedPact(logs);
            Postgres.Session reference = postgres.load(logs)) {
          for (Rewrite rewrite : rewrites) {
            for (int count = 0; count < QUERIES_PER_REWRITE; count++) {
              String template = rewrite.templates.get(count % rewrite.templates.size());
              compare(rewrite, Template.fill(template, random), seed, pact, reference);
            }
          }
        }
      }
    }
    System.out.println("Reached: " + reached);
    assertThat(differences).isEmpty();
    assertThat(rewrites).allMatch(rewrite -> reached.count(rewrite.name) >= PACTS);
  }

  private void compare(
      Rewrite rewrite, String sql, int seed, LoadedPact pact, Postgres.Session reference)
      throws SQLException {
    ResultRows expected = reference.ask(sql);
    String where = "%n%s, seed %d: %s%n".formatted(rewrite.name, seed, sql);
    try {
      Plan plan = new Planner().plan(sql, SampleLogs.AS_OF);
      assertThat(CostEstimator.TYPICAL.estimate(plan, SampleLogs.AS_OF).waitSeconds()).isFinite();
      pact.run(plan, 1 + seed % 4)
          .differenceFrom(expected, false)
          .ifPresent(difference -> differences.add(where + difference));
      boolean applied = rewrite.sign.matcher(String.join("\n", Explanation.of(plan))).find();
      if (applied && !expected.rows().isEmpty()) {
        reached.add(rewrite.name);
      }
    } catch (RuntimeException | AssertionError failure) {
      differences.add(where + failure);
    }
  }

  private static List<Rewrite> read() throws IOException {
    String file =
        Resources.toString(Resources.getResource(RewritesTest.class, "rewrites.sql"), UTF_8);
    List<Rewrite> rewrites = new ArrayList<>();
    for (String section : Splitter.on("\n# ").splitToStream(file).skip(1).toList()) {
      int colon = section.indexOf(": ");
      int end = section.indexOf('\n');
      rewrites.add(
          new Rewrite(
              section.substring(0, colon),
              Pattern.compile(section.substring(colon + 2, end)),
              Splitter.on(';')
                  .trimResults()
                  .omitEmptyStrings()
                  .splitToList(section.substring(end))));
    }
    return rewrites;
  }
}
