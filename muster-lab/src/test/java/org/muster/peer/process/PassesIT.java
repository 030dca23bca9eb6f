package org.muster.peer.process;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.core.plan.Plan;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.TestPact;
import org.muster.peer.audit.AuditEntry.Release;
import org.muster.peer.audit.AuditFiles;

/** Questions in two passes, on real processes under the default policy. */
class PassesIT {
  private static final int SITES = 3;

  /** Each has a source of its own. They are so many that a second pass pays. */
  private static final int SMALL_FLOWS = 80_000;

  /** Sent at each site by 198.51.100.n, which therefore leads in the order of n. */
  private static final int LEADERS = 30;

  private static final String RECENT = "ts > now() - INTERVAL '30 minutes'";
  private static final String TOP =
      "SELECT src_ip, sum(bytes) FROM flows WHERE %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2"
          .formatted(RECENT);

  @TempDir static Path folder;
  private static TestPact pact;

  @BeforeAll
  static void start() throws IOException {
    pact = TestPact.up(folder.resolve("pact"), PactDesign.of(SITES).withDefaultPolicy(true));
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    for (int site = 0; site < SITES; site++) {
      StringBuilder flows = new StringBuilder("ts,src_ip,dst_ip,dst_port,proto,packets,bytes\n");
      String row = "%s,%d.%d.%d.%d,192.0.2.%d,%d,6,1,%d\n";
      for (int n = 0; n < SMALL_FLOWS; n++) {
        flows.append(
            row.formatted(
                now.minusMillis(n * 11L),
                20 + site,
                n >> 16,
                n >> 8 & 255,
                n & 255,
                n % 200,
                80,
                60));
      }
      for (int n = 1; n <= LEADERS; n++) {
        flows.append(row.formatted(now, 198, 51, 100, n, 1, 22, 1_000_000 / n));
      }
      pact.site(site).client().ingest("flows", ofString(flows.toString()), "flows");
    }
    // A peer samples its logs in the background, and only then knows how many sources there are.
    Awaitility.await().until(() -> ask("EXPLAIN " + TOP).rows().toString().contains("Two passes"));
  }

  @AfterAll
  static void stop() throws IOException {
    pact.close();
  }

  @Test
  void explainShowsBothPasses() throws IOException {
    assertThat(ask("EXPLAIN " + TOP).rows().toString())
        .contains("Two passes", "Pass 1 finds a hint", "hinted(src_ip)", "Proof:");
  }

  @Test
  void aRankingSendsFewRowsAndItsAnswerIsLikeAnyOther() throws IOException {
    Answer answer = ask(TOP);

    assertThat(text(answer)).isEqualTo("[[198.51.100.1,3000000],[198.51.100.2,1500000]]");
    assertThat(answer.manifest().covered()).hasSize(SITES);
    assertThat(pact.site(2).client().fetch(answer.id()).json()).isEqualTo(answer.json());
    JsonNode replayed = pact.site(1).client().get("/v1/contributions/" + answer.id());
    assertThat(replayed.path("matches").asBoolean()).isTrue();
    List<Release> passes = releases(TOP, 2);
    assertThat(passes).allMatch(release -> release.rows() <= 1_000);
    assertThat(replayed.path("bytes").asLong()).isEqualTo(passes.getLast().bytes());
  }

  @Test
  void theSecondStepSendsOnlyTheLeadersRows() throws IOException {
    String sql =
        "SELECT dst_port, count(*) FROM flows JOIN (%s) leaders USING (src_ip) WHERE %s GROUP BY 1"
            .formatted(TOP, RECENT);

    assertThat(text(ask(sql))).isEqualTo("[[22,6]]");
    assertThat(releases(sql, 2)).allMatch(release -> release.rows() <= 1_000);
  }

  /** The scout cannot see that the HAVING drops every candidate that stands out. */
  @Test
  void aFailedProofLeadsToThePlainPlan() throws IOException {
    String sql = TOP.replace("ORDER BY", "HAVING min(dst_port) = 80 ORDER BY");

    assertThat(text(ask(sql))).isEqualTo("[[20.0.0.0,60],[20.0.0.1,60]]");
    List<Release> passes = releases(sql, 3);
    assertThat(Plan.parseFrom(requireNonNull(passes.get(1).plan())).hasCounterexamples()).isTrue();
    assertThat(passes.getLast().rows()).isEqualTo(SMALL_FLOWS + LEADERS);
  }

  private static Answer ask(String sql) throws IOException {
    return pact.site(0).client().ask(Question.of(sql).withMinCoverage(1));
  }

  private static String text(Answer answer) {
    return answer.rows().toString().replaceAll("[\" ]", "");
  }

  /** What one site sent in each pass of a question, once its audit log has so many. */
  private static List<Release> releases(String sql, int passes) {
    return Awaitility.await()
        .until(
            () -> {
              List<Release> found = new ArrayList<>();
              AuditFiles.under(Path.of(pact.site(1).stateDir()))
                  .read(
                      Instant.EPOCH,
                      entry -> {
                        if (entry.release() != null && entry.asked().sql().equals(sql)) {
                          found.add(entry.release());
                        }
                      });
              return found;
            },
            found -> found.size() == passes);
  }
}
