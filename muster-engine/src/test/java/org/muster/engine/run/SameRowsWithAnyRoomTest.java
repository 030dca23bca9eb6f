package org.muster.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.core.query.HotKey;
import org.muster.core.query.Layout;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.RowDigests;
import org.muster.engine.rows.packing.Spools;
import org.muster.sql.Planner;

/** A checker gets the rows that the holder got, however much memory either has. */
class SameRowsWithAnyRoomTest {
  private static final long AMPLE_BYTES = 400 << 20;

  /** With the first a merge fits, but not a slice. */
  private static final List<Long> SCANT_BYTES = List.of(24L << 20, 0L);

  private static final Layout ONE_PARTITION = Layout.newBuilder().setPartitions(1).build();

  private interface Work<T> {
    T by(Computation computation) throws SQLException;
  }

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        SELECT count(*), sum(bytes) FROM (
          SELECT bytes, rank() OVER (PARTITION BY src_ip ORDER BY bytes DESC) AS place FROM flows) g
        WHERE place <= 3""",
        """
        SELECT * FROM (
          SELECT dst_port, n, rank() OVER (PARTITION BY dst_port % 7 ORDER BY n DESC) AS place
          FROM (SELECT src_ip, dst_port, count(*) AS n FROM flows GROUP BY 1, 2) c) g
        WHERE place <= 3""",
        "SELECT n, count(*) FROM (SELECT count(*) % 9 AS n FROM flows GROUP BY src_ip) g GROUP BY 1",
        "SELECT src_ip, count(*) % 5 FROM flows GROUP BY 1 ORDER BY 2 LIMIT 40 OFFSET 1",
        "SELECT src_ip, count(*) FROM flows GROUP BY 1 LIMIT 40",
        "SELECT proto % 50, mode() WITHIN GROUP (ORDER BY dst_port % 9) FROM flows GROUP BY 1 ORDER BY 2 LIMIT 99",
        "SELECT sum(s), sum(s * s) FROM (SELECT sum(sqrt(bytes::float8)) AS s FROM flows GROUP BY src_ip) g",
        """
        SELECT n, corr(ln(b), sqrt(b)), sum(DISTINCT cbrt(b)), stddev(power(b, 0.3)) FROM (
          SELECT count(*) % 9 AS n, sum(bytes)::float8 + 1 AS b FROM flows WHERE bytes > 0 GROUP BY src_ip) g
        GROUP BY 1"""
      })
  void aStage(String sql) throws SQLException {
    Plan plan = new Planner().plan(sql, Instant.EPOCH);
    List<Bundle> inbox = contributions(plan, 4, 60_000);
    for (int next = 1; next < plan.getStagesCount() - 1; next++) {
      int stage = next;
      inbox.addAll(agreed(plan, computation -> computation.reduce(stage, inbox, ONE_PARTITION)));
    }
    Work<List<String>> answer =
        computation ->
            Splitter.on("],[")
                .splitToStream(computation.finish(inbox, 0).toStringUtf8())
                .map(CharMatcher.anyOf("[]")::removeFrom)
                .toList();
    List<String> expected = with(AMPLE_BYTES, plan, answer);
    assertThat(expected).isNotEqualTo(List.of(""));
    for (long bytes : SCANT_BYTES) {
      List<String> actual = with(bytes, plan, answer);
      assertThat(sql.contains("LIMIT") ? actual : Ordering.natural().sortedCopy(actual))
          .isEqualTo(sql.contains("LIMIT") ? expected : Ordering.natural().sortedCopy(expected));
    }
  }

  @Test
  void aSealWhoseHotKeysAreDealtInTurn() throws SQLException {
    Plan plan =
        new Planner()
            .plan(
                "SELECT f.bytes, w.dst_port FROM flows f JOIN firewall w ON f.reply = (w.proto = 6)",
                Instant.EPOCH);
    int spread = Iterables.indexOf(plan.getExchangesList(), Exchange::hasSpreadAgainst);
    List<Bundle> sites = contributions(plan, 4, 5_000);
    Bundle merged = with(AMPLE_BYTES, plan, each -> each.merge(sites, Batches.Inspector.NONE));
    long hottest = merged.getBatches(spread).getHeavyKeys(0).getHash();
    Layout layout =
        Layout.newBuilder()
            .setPartitions(4)
            .addHotKeys(HotKey.newBuilder().setExchange(spread).setHash(hottest))
            .build();

    var _ = agreed(plan, each -> each.split(each.merge(sites, Batches.Inspector.NONE), layout));
  }

  private static List<Bundle> contributions(Plan plan, int sites, int rowsOfEach) {
    RandomExchanges random = new RandomExchanges(rowsOfEach);
    return Stream.generate(() -> RandomExchanges.packed(plan, random.ofASite(plan, _ -> true), 1))
        .limit(sites)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private List<Bundle> agreed(Plan plan, Work<List<Bundle>> step) throws SQLException {
    List<Bundle> expected = with(AMPLE_BYTES, plan, step);
    for (long bytes : SCANT_BYTES) {
      assertThat(RowDigests.areEqual(plan, expected, with(bytes, plan, step)))
          .as("the same rows with %d bytes", bytes)
          .isTrue();
    }
    return expected;
  }

  private <T> T with(long heapBytes, Plan plan, Work<T> work) throws SQLException {
    try (Workspace workspace = new Workspace(folder, MemoryAccount.alone(heapBytes))) {
      return work.by(new Computation(plan, workspace, Spools.TEMPORARY));
    }
  }
}
