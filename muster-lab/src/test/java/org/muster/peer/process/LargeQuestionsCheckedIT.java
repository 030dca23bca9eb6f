package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.core.attestation.CheckedSteps;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.protocol.verification.SignedAnswer;
import org.muster.testkit.synthetic.LogDesign;

/** A large question has every step checked, on any port, whether or not it asks for that. */
class LargeQuestionsCheckedIT {
  private static final LogDesign LOGS = new LogDesign(1, 0.2, System.currentTimeMillis(), 15);
  private static final Instant AS_OF = Instant.ofEpochMilli(LOGS.originMillis());
  private static final String LARGE =
      "SELECT count(*) FROM (SELECT DISTINCT src_ip, src_port FROM flows WHERE ts < now()) t";

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(6).withSitesPerProcess(6).withLogs(LOGS));

  private final PactSite site = pact.site(0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overHttp(boolean asksForAll) throws Exception {
    Question large = Question.of(LARGE).withAsOf(AS_OF).withMinCoverage(1);

    Answer answer = site.client().ask(large.withAllChecked(asksForAll));

    assertCheckedWhole(answer.json());
    assertThat(muster("verify", answer.id()).exit()).isZero();
  }

  @Test
  void onTheCommandLine() throws Exception {
    assertCheckedWhole(muster("query", "--format=json", LARGE).out());
    assertCheckedWhole(muster("query", "--format=json", "--check-all", LARGE).out());
  }

  @Test
  void onThePostgresPort() throws Exception {
    try (Connection connection = RunningPact.connect(site, site.token());
        Statement statement = connection.createStatement()) {
      assertThat(noticesOfTheLargeQuestion(statement)).isNotEmpty().doesNotContain("checked");
      statement.execute("SET muster.check_all = on");
      assertThat(noticesOfTheLargeQuestion(statement)).isNotEmpty().doesNotContain("checked");
    }
  }

  private static void assertCheckedWhole(String answer) throws Exception {
    assertThat(answer).doesNotContain("\"sampled\"", "\"unchecked\"");
    CheckedSteps checked =
        SignedAnswer.parse(ByteString.copyFromUtf8(answer)).checked().orElseThrow();
    assertThat(checked.steps()).isEqualTo(checked.of()).isGreaterThan(3);
  }

  private static String noticesOfTheLargeQuestion(Statement statement) throws Exception {
    statement.execute(LARGE);
    StringBuilder notices = new StringBuilder();
    statement.getWarnings().forEach(notice -> notices.append(notice.getMessage()));
    return notices.toString();
  }

  private Launcher.Result muster(String command, Object... words) throws Exception {
    Object[] first = {command, "--url", site.url(), "--token", site.token()};
    return Launcher.muster(ObjectArrays.concat(first, words, Object.class));
  }
}
