package org.muster.peer.process;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.muster.engine.ForgedRows.firstText;
import static org.muster.engine.ForgedRows.lastField;
import static org.muster.engine.ForgedRows.repeatedRow;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.core.execution.Engine;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.engine.ForgedRows;
import org.muster.engine.rows.Rows;
import org.muster.lab.testpact.ForwardingEngine;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.peer.configuration.ConfigurationFile;

/**
 * Four real processes, and a fifth peer that signs rows which no log could have produced. It plays
 * its other roles honestly, and runs in the test's own process.
 */
class LyingSiteIT {
  private static final int SITES = 5;
  private static final String FLOWS =
      """
      ts,src_ip,dst_ip,proto,packets,bytes
      2027-01-04T13:00:00Z,203.0.113.7,10.0.0.5,6,1,40
      """;
  private static final String SPREAD = "SELECT src_ip, count(DISTINCT site) FROM flows GROUP BY 1";

  @TempDir static Path folder;
  private static TestPact pact;
  private static PactSite liar;
  private static PeerProcess lying;
  private static volatile Consumer<Rows> lie = _ -> {};

  @BeforeAll
  static void start() throws IOException {
    pact = TestPact.up(folder.resolve("pact"), PactDesign.of(SITES));
    for (PactSite site : pact.sites()) {
      site.client().ingest("flows", ofString(FLOWS), "first");
    }
    liar = pact.site(SITES - 1);
    liar.process().stop();
    Path configuration = ConfigurationFile.within(Path.of(liar.command().getLast())).getFirst();
    lying =
        PeerProcess.start(
            List.of(ConfigurationFile.read(configuration)),
            new PeerHooks() {
              @Override
              public Engine engine(String site, Engine own) {
                return new LyingEngine(own);
              }
            });
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> ask(pact.site(0), SPREAD).manifest().missing().isEmpty());
  }

  @AfterAll
  static void stop() throws IOException {
    lying.close();
    pact.close();
  }

  @Test
  void itCannotCancelOrInflateWhatTheOthersSaw() throws IOException {
    for (Consumer<Rows> each : List.of(lastField(-1000), lastField(33), repeatedRow())) {
      isLeftOut(each, SPREAD, "[[\"203.0.113.7\", 4]]");
    }
    isLeftOut(lastField(-160), "SELECT sum(bytes) FROM flows", "[[160]]");
  }

  @Test
  void itCannotFailTheQueryByAnOverflow() throws IOException {
    isLeftOut(lastField(Long.MAX_VALUE), "SELECT count(*) FROM flows", "[[4]]");
  }

  @Test
  void itCannotPutRowsInAnotherSitesName() throws IOException {
    isLeftOut(
        firstText(pact.site(0).site()),
        "SELECT site, count(*) FROM flows GROUP BY 1 ORDER BY 1 LIMIT 1",
        "[[\"site-0000\", 1]]");
  }

  @Test
  void itIsCoveredAgainWhenItTellsTheTruth() throws IOException {
    isLeftOut(lastField(0), SPREAD, "[[\"203.0.113.7\", 4]]");
    lie = _ -> {};
    assertThat(ask(pact.site(0), SPREAD).rows().toString()).isEqualTo("[[\"203.0.113.7\", 5]]");
  }

  private static void isLeftOut(Consumer<Rows> edit, String sql, String rows) throws IOException {
    lie = edit;
    for (PactSite asker : pact.sites().subList(0, SITES - 1)) {
      Answer answer = ask(asker, sql);
      assertThat(answer.rows().toString()).isEqualTo(rows);
      assertThat(answer.manifest().missing())
          .containsExactly(new Answer.Missing(liar.site(), "failed"));
    }
  }

  private static Answer ask(PactSite asker, String sql) throws IOException {
    return asker.client().ask(Question.of(sql).withMinCoverage(0.8));
  }

  private static final class LyingEngine extends ForwardingEngine {
    LyingEngine(Engine engine) {
      super(engine);
    }

    @Override
    public Cancellable contribute(
        Query query, long leastSequence, Attempts attempts, Consumer<Contribution> done) {
      return engine.contribute(
          query,
          leastSequence,
          attempts,
          honest -> {
            Contribution.Builder forged = honest.toBuilder();
            if (honest.hasRows()) {
              forged
                  .getRowsBuilder()
                  .setBundle(ForgedRows.edit(query.getPlan(), honest.getRows().getBundle(), lie));
            }
            done.accept(forged.build());
          });
    }
  }
}
