package org.muster.sql.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.FilterBitmap;
import org.muster.core.plan.FilterKind;
import org.muster.core.plan.FilterRole;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Proofs;
import org.muster.core.plan.Table;
import org.muster.core.plan.checks.PlanChecker;
import org.muster.core.query.Batch;
import org.muster.engine.LocalPact;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.filter.FilterBuild;
import org.muster.sql.filter.FilterPlanner;
import org.muster.sql.passes.Pass;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.Postgres;
import org.muster.sql.reference.ResultRows;
import org.muster.sql.reference.SampleList;
import org.muster.sql.reference.SampleLogs;

/**
 * Holds plans that use a leased filter to PostgreSQL. Each build misses a site, another site
 * restarts and so loses its leases, and one is away when the questions are asked. In two pacts of
 * three, one of the two builders lies, and publishes a filter that lacks the widespread addresses.
 *
 * <p>For a long run: {@code ./test -Dquick -DskipITs -Dtest=LeasedFilterTest -Dfuzz.count=100}.
 */
final class LeasedFilterTest {
  private static final int FIRST = Integer.getInteger("fuzz.first", 0);
  private static final int PACTS = Integer.getInteger("fuzz.count", 3);
  private static final int DRAWS_OF_SUITED = 3;
  private static final int MOST_SITES = 2;
  private static final CostEstimator ESTIMATOR =
      new CostEstimator(SiteStatistics.NONE, SpreadingLogs.SITES);

  /** Leases are about addresses, so they hold for any table and column that a question counts. */
  private static final FilterKind SOURCES = kind(Table.FLOWS, 3);

  private enum Outcome {
    NOT_FILTERED,
    PROVED,
    PROVED_WHEN_AMENDED,
    NOT_PROVED
  }

  private final Multiset<Outcome> outcomes = EnumMultiset.create(Outcome.class);
  private final List<String> wrong = new ArrayList<>();
  private long rowsKeptHome;

  @Test
  void aFilteredPassAgreesWithPostgresOrFailsItsProof() throws IOException, SQLException {
    try (Postgres postgres = new Postgres()) {
      for (int pact = FIRST; pact < FIRST + PACTS; pact++) {
        run(postgres, pact);
      }
    }
    System.out.printf("%s, %d wrong, %d rows kept home%n", outcomes, wrong.size(), rowsKeptHome);

    assertThat(wrong.stream().limit(5)).isEmpty();
    assertThat(outcomes).contains(Outcome.PROVED, Outcome.PROVED_WHEN_AMENDED);
    assertThat(rowsKeptHome).isPositive();
  }

  private void run(Postgres postgres, int seed) throws IOException, SQLException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    SpreadingLogs logs = new SpreadingLogs(random);
    Set<Integer> away = oneSite(random);
    try (LoadedPact pact = new LoadedPact(logs.of(0));
        Postgres.Session reference = postgres.load(logs.without(away))) {
      ByteString older = build(pact, "older", seed % 3 == 1, random);
      pact.append(logs.of(1));
      ByteString newer = build(pact, "newer", seed % 3 == 2, random);
      pact.append(logs.of(2));
      int restarted = random.nextInt(SpreadingLogs.SITES);
      pact.engines().engine(restarted).leases().drop(random.nextBoolean() ? older : newer);
      pact.engines().lose(away);

      var leases = FilterRole.Use.newBuilder().addLeases(newer).addLeases(older).build();
      var offers = Map.of(SOURCES, leases, kind(Table.FLOWS, 4), leases);
      var filters = new FilterPlanner(MOST_SITES, 2 * MOST_SITES, 0, offers, SampleLogs.AS_OF);
      boolean isSuited = true;
      for (String line : templates()) {
        isSuited &= !line.startsWith("-- In these");
        for (int left = isSuited ? DRAWS_OF_SUITED : 1; left > 0 && isQuestion(line); left--) {
          String sql = draw(line, random);
          Pass pass =
              new Planner()
                  .firstPass(
                      sql,
                      SampleList.ATTACHED,
                      SampleLogs.AS_OF,
                      ESTIMATOR,
                      PassPlanner.NEVER,
                      filters);
          assertThat(!isSuited || pass instanceof Pass.Filtered).as(sql).isTrue();
          outcomes.add(ask(pass, pact, reference, "%npact %d: ".formatted(seed), sql));
        }
      }
    }
  }

  /** A liar says that it has counted every site, and has found no widespread address. */
  private static ByteString build(LoadedPact pact, String name, boolean lies, Random random) {
    Plan plan = new FilterBuild(SOURCES).plan(SampleLogs.AS_OF);
    PlanChecker.check(plan);
    Set<Integer> missed = lies ? Set.of() : oneSite(random);
    pact.engines().lose(missed);
    long[][] rows =
        pact.run(plan, 2).rows().stream()
            .map(row -> row.stream().mapToLong(value -> value.asLong()).toArray())
            .toArray(long[][]::new);
    ByteString bitmap = FilterBitmap.pack(lies ? new BitSet() : FilterBuild.bitmapOf(rows));
    ByteString lease = ByteString.copyFromUtf8(name);
    for (int site = 0; site < SpreadingLogs.SITES; site++) {
      if (!missed.contains(site)) {
        Batch reported = batches(pact.engines(), site, plan).getFirst();
        pact.engines()
            .engine(site)
            .leases()
            .hold(lease, plan.getExchanges(0).getTypesList(), reported, bitmap);
      }
    }
    return lease;
  }

  private Outcome ask(Pass pass, LoadedPact pact, Postgres.Session reference, String in, String sql)
      throws SQLException {
    if (!(pass instanceof Pass.Filtered filtered)) {
      return Outcome.NOT_FILTERED;
    }
    PlanChecker.check(filtered.plan());
    try {
      ResultRows rows = pact.run(filtered.plan(), 1 + outcomes.size() % 3);
      rows.differenceFrom(reference.ask(sql), sql.matches(".*LIMIT \\d+"))
          .ifPresent(difference -> wrong.add(in + sql + "\n" + difference));
      rowsKeptHome += rowsSent(pact, filtered.plain().plan()) - rowsSent(pact, filtered.plan());
      return Outcome.PROVED;
    } catch (QueryException failure) {
      assertThat(failure).hasMessageStartingWith(Proofs.FAILED);
      Pass retry = filtered.retry().apply(failure.getMessage());
      return ask(retry, pact, reference, in, sql) == Outcome.PROVED
          ? Outcome.PROVED_WHEN_AMENDED
          : Outcome.NOT_PROVED;
    }
  }

  private static long rowsSent(LoadedPact pact, Plan plan) {
    return batches(pact.engines(), 0, plan).stream().mapToLong(Batch::getRows).sum();
  }

  private static List<Batch> batches(LocalPact pact, int site, Plan plan) {
    return pact.contribute(site, SampleList.query(plan)).getRows().getBundle().getBatchesList();
  }

  private static String draw(String template, Random random) {
    int threshold = 2 * MOST_SITES + random.nextInt(3);
    return template
        .replace(
            "{widespread}",
            "SELECT src_ip FROM flows WHERE {rows} GROUP BY 1 HAVING count(DISTINCT site) {many}")
        .replace("{many}", random.nextBoolean() ? "> " + threshold : ">= " + (threshold + 1))
        .replace(
            "{rows}",
            "ts >= now() - INTERVAL '%d minutes' AND dst_port = {port}%s"
                .formatted(13 + random.nextInt(6), random.nextInt(4) == 0 ? " AND proto = 6" : ""))
        .replace("{port}", "" + random.nextInt(SpreadingLogs.PORTS));
  }

  private static List<String> templates() throws IOException {
    return Resources.readLines(
        Resources.getResource(LeasedFilterTest.class, "widespread.sql"), UTF_8);
  }

  private static boolean isQuestion(String line) {
    return !line.isBlank() && !line.startsWith("--");
  }

  private static Set<Integer> oneSite(Random random) {
    return Set.of(random.nextInt(SpreadingLogs.SITES));
  }

  private static FilterKind kind(Table table, int column) {
    return FilterKind.newBuilder()
        .setTable(table)
        .setColumn(column)
        .setMinutes(20)
        .setMostSites(MOST_SITES)
        .build();
  }
}
