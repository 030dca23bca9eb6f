package org.muster.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.packing.Spools;
import org.muster.sql.Planner;

/** A stage that runs in slices gives what DuckDB gives for all its rows at once. */
class SlicedStageTest {
  private static final int SITES = 6;
  private static final int ROWS_OF_A_SITE = 70_000;
  private static final Layout ONE_PARTITION = Layout.newBuilder().setPartitions(1).build();

  private final RandomExchanges random = new RandomExchanges(ROWS_OF_A_SITE);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT src_ip, sum(bytes) + 1 FROM flows GROUP BY 1 ORDER BY sum(bytes) DESC, 1 LIMIT 15000",
        "SELECT count(*), sum(n * n) FROM (SELECT count(*) AS n FROM firewall GROUP BY rule, src_port) g",
        """
        SELECT n, count(*) FROM (SELECT count(DISTINCT dst_port) AS n FROM flows GROUP BY src_ip) g
        GROUP BY 1 ORDER BY 1""",
        """
        SELECT f.src_ip, f.bytes, w.proto FROM flows f JOIN firewall w ON f.src_ip = w.dst_ip
        WHERE (f.bytes + w.proto) % 50 = 0 ORDER BY 1, 2, 3""",
        """
        SELECT count(*), sum(gap) FROM (
          SELECT bytes - lag(bytes) OVER (PARTITION BY reply ORDER BY bytes) AS gap FROM flows) g
        WHERE gap > 0""",
        "SELECT count(*) FROM (SELECT src_ip FROM flows EXCEPT SELECT dst_ip FROM firewall) g",
        """
        SELECT count(*), sum(bytes) FROM flows f
        WHERE EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network))"""
      })
  void inAnyOrderAndWithAnyRoom(String sql, @TempDir Path folder) throws SQLException {
    Plan plan = new Planner().plan(sql, Instant.EPOCH);
    List<List<HeldRows>> sites =
        Stream.generate(
                () ->
                    random.ofASite(
                        plan, exchange -> exchange.getDistribution() == Exchange.Distribution.HASH))
            .limit(SITES)
            .toList();
    try (DuckDbAlone duckDb = new DuckDbAlone(folder.resolve("reference"))) {
      String expected = duckDb.finish(plan, sites);

      assertThat(answer(plan, sites, 1, 100 << 20, folder)).as("sorted").isEqualTo(expected);
      assertThat(answer(plan, sites, 3, 100 << 20, folder)).as("in runs").isEqualTo(expected);
      assertThat(answer(plan, sites, 1, 2 << 20, folder)).as("with no room").isEqualTo(expected);
    }
  }

  /** Each site is a cell of its own, and sorts its rows in so many runs. */
  private static String answer(
      Plan plan, List<List<HeldRows>> sites, int runs, long heapBytes, Path folder)
      throws SQLException {
    List<Bundle> inbox = new ArrayList<>();
    sites.forEach(site -> inbox.add(RandomExchanges.packed(plan, site, runs)));
    try (Workspace workspace = new Workspace(folder, MemoryAccount.alone(heapBytes))) {
      Computation computation = new Computation(plan, workspace, Spools.TEMPORARY);
      for (int stage = 1; stage < plan.getStagesCount() - 1; stage++) {
        inbox.addAll(computation.reduce(stage, inbox, ONE_PARTITION));
        workspace.tidy();
      }
      return computation.finish(inbox, 0).toStringUtf8();
    }
  }
}
