package org.muster.peer.process;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.muster.lab.testpact.Launcher.muster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Addressees;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.core.execution.Engine;
import org.muster.core.query.Dispute;
import org.muster.core.query.Finding;
import org.muster.lab.simulation.hostile.FalsifyingEngine;
import org.muster.lab.testpact.Launcher.Result;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.peer.verification.Evidence;

/**
 * Five real processes, and a sixth peer that falsifies every step which it holds or checks. That
 * one runs in the test's own process.
 */
class FalsifyingMemberIT {
  private static final int SITES = 6;
  private static final String FLOWS =
      """
      ts,src_ip,dst_ip,proto,packets,bytes
      2027-01-04T13:00:00Z,203.0.113.7,10.0.0.5,6,1,40
      2027-01-04T13:00:00Z,203.0.113.8,10.0.0.5,6,1,50
      """;
  private static final String RANKING =
      "SELECT src_ip, sum(bytes) FROM flows GROUP BY 1 ORDER BY 2 DESC LIMIT 5";

  @TempDir static Path folder;
  private static TestPact pact;
  private static PactSite liar;
  private static List<PactSite> honest;
  private static PeerProcess lying;

  @BeforeAll
  static void start() throws IOException {
    pact = TestPact.up(folder.resolve("pact"), PactDesign.of(SITES));
    for (PactSite site : pact.sites()) {
      site.client().ingest("flows", ofString(FLOWS), "first");
    }
    liar = pact.site(0);
    honest = pact.sites().subList(1, SITES);
    liar.process().stop();
    Path configuration = ConfigurationFile.within(Path.of(liar.command().getLast())).getFirst();
    lying =
        PeerProcess.start(
            List.of(ConfigurationFile.read(configuration)),
            new PeerHooks() {
              @Override
              public Engine engine(String site, Engine own) {
                return new FalsifyingEngine(own);
              }
            });
    await().atMost(Duration.ofMinutes(1)).until(() -> liar.client().status().ready());
  }

  @AfterAll
  static void stop() throws IOException {
    lying.close();
    pact.close();
  }

  @Test
  @Timeout(180)
  void answersAreExactAndTheStewardsGetProof() throws Exception {
    PactSite asker = honest.getFirst();
    Answer answer = ask(asker);
    // A peer that has just started is spared roles for a while.
    for (int asked = 0; asked < 40 || evidenceAt(asker).isEmpty(); asked++) {
      answer = ask(honest.get(asked % honest.size()));
    }

    JsonNode checked = new ObjectMapper().readTree(answer.json()).path("checked");
    assertThat(checked.path("steps").asInt()).isPositive().isEqualTo(checked.path("of").asInt());
    assertThat(through(asker, "verify", answer.id()).out()).contains("steps again, and confirmed");
    assertThat(asker.client().get("/v1/health").path("problems").toString())
        .contains("step_falsified", "seven days: " + liar.site() + ".");
    for (PactSite site : honest) {
      assertThat(evidenceAt(site))
          .hasSizeLessThanOrEqualTo(4)
          .allMatch(file -> file.getFileName().toString().startsWith(liar.site()));
    }

    Path proof = evidenceAt(asker).getFirst();
    assertThat(through(asker, "verify", "--evidence", proof).out())
        .contains("At fault: " + liar.site() + ".");
    Dispute.Builder framed = Evidence.parse(Files.readString(proof)).dispute().toBuilder();
    framed
        .getVerdictsBuilderList()
        .forEach(
            verdict ->
                verdict.setFinding(
                    verdict.getFinding() == Finding.WRONG ? Finding.CONFIRMED : Finding.WRONG));
    Path forged = folder.resolve("forged.json");
    Files.writeString(
        forged,
        new ObjectMapper()
            .createObjectNode()
            .put("signed", framed.build().toByteArray())
            .toString());
    assertThat(through(asker, "verify", "--evidence", forged).err())
        .contains("signature that is false");
  }

  /** Only the asker can check the liar then. */
  @Test
  void noAnswerIsFalseInAScopeOfTheAskerAndTheLiar() {
    for (PactSite asker : honest.subList(1, 3)) {
      Question question =
          Question.of(RANKING)
              .withMinCoverage(1)
              .withDeadline(Duration.ofSeconds(3))
              .addressedTo(Addressees.Sites.named(List.of(asker.site(), liar.site())));
      assertThatThrownBy(() -> asker.client().ask(question)).hasMessageContaining("deadline");
    }
  }

  private static Answer ask(PactSite asker) throws IOException {
    Answer answer = asker.client().ask(Question.of(RANKING).withMinCoverage(0.6));
    int sites = answer.manifest().covered().size();
    assertThat(answer.rows().toString())
        .isEqualTo("[[\"203.0.113.8\", %d], [\"203.0.113.7\", %d]]", 50 * sites, 40 * sites);
    return answer;
  }

  /** The files that name a culprit. A checker's own finding may be waiting to be settled. */
  private static List<Path> evidenceAt(PactSite site) throws IOException {
    List<Path> settled = new ArrayList<>();
    for (File file :
        requireNonNullElse(
            Path.of(site.stateDir(), "disputes").toFile().listFiles(), new File[0])) {
      if (file.getName().endsWith(".json")
          && !Evidence.parse(Files.readString(file.toPath())).culprits().isEmpty()) {
        settled.add(file.toPath());
      }
    }
    return settled;
  }

  private static Result through(PactSite site, Object... arguments) throws Exception {
    return muster(
        Map.of("MUSTER_URL", site.url().toString(), "MUSTER_TOKEN", site.token()), arguments);
  }
}
