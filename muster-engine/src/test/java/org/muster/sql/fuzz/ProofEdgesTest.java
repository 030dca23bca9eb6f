package org.muster.sql.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Table;
import org.muster.engine.SiteProfile;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.SampleLogs;

/** The narrowest ways for a hint to be wrong, which {@link HintsTest} meets only by chance. */
final class ProofEdgesTest {
  private static final int SITES = 2;
  private static final String TOP =
      "SELECT src_ip, sum(bytes) FROM flows GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT ";

  /** The last byte of a source, and the bytes that it sends at every site. */
  private record Flow(int source, int bytes) {}

  private static final List<Flow> SCOUTED =
      IntStream.rangeClosed(0, 8).mapToObj(n -> new Flow(10 + n, 256 >> n)).toList();

  @Test
  void aNewGroupThatTiesWithTheLastLeaderFailsTheProof() throws IOException {
    assertThat(outcomes(TOP + 1, List.of(new Flow(10, 256), new Flow(1, 256))))
        .containsExactly(QueryException.unproved().getMessage());
  }

  @Test
  void fewerCandidatesThanTheLimitFailTheProof() throws IOException {
    assertThat(outcomes(TOP + 2, List.of(new Flow(10, 2_560), new Flow(1, 1))))
        .containsExactly(QueryException.unproved().getMessage());
  }

  @Test
  void aRangeThatIsOneTooNarrowFailsTheProof() throws IOException {
    String sql = "SELECT count(*) FROM flows WHERE bytes > (SELECT min(bytes) + 3 FROM flows)";
    List<Flow> flows = IntStream.rangeClosed(1, 10).mapToObj(n -> new Flow(n, n)).toList();

    assertThat(outcomes(sql, flows))
        .containsExactlyInAnyOrder(QueryException.unproved().getMessage(), "[[12]]");
  }

  /** What the second pass gives on these flows, for each of many thresholds near the scout's. */
  private static Set<String> outcomes(String sql, List<Flow> flows) throws IOException {
    CostEstimator estimator = new CostEstimator(SiteStatistics.NONE, SITES);
    var scout =
        (Pass.Scout) new Planner().firstPass(sql, SampleLogs.AS_OF, estimator, HintsTest.EAGER);
    Set<String> outcomes = new HashSet<>();
    try (LoadedPact before = new LoadedPact(logs(SCOUTED));
        LoadedPact after = new LoadedPact(logs(flows))) {
      List<Integer> findings = new ArrayList<>(HintsTest.findings(before, scout));
      int found = findings.getLast();
      for (int change = -8; change < 25; change++) {
        findings.set(findings.size() - 1, found + change);
        try {
          outcomes.add(
              after
                  .engines()
                  .run(scout.next().apply(findings).plan(), 1)
                  .replaceAll("[\"\\s]", ""));
        } catch (QueryException failure) {
          outcomes.add(failure.getMessage());
        }
      }
    }
    return outcomes;
  }

  private static SampleLogs logs(List<Flow> flows) {
    StringBuilder text = new StringBuilder("ts,src_ip,dst_ip,proto,packets,bytes\n");
    for (Flow flow : flows) {
      text.append(
          "%s,203.0.113.%d,10.0.0.1,6,1,%d\n".formatted(SampleLogs.AS_OF, flow.source, flow.bytes));
    }
    return new SampleLogs(
        IntStream.range(0, SITES)
            .mapToObj(site -> new SiteProfile("site-%04d".formatted(site), "isp", "eu"))
            .map(site -> new SampleLogs.Site(site, ImmutableMap.of(Table.FLOWS, text.toString())))
            .toList());
  }
}
