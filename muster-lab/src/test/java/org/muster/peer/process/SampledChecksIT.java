package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.testkit.synthetic.LogDesign;

/** A large question has a sample of its steps checked, unless it asks for all, on any port. */
class SampledChecksIT {
  private static final LogDesign LOGS = new LogDesign(1, 0.2, System.currentTimeMillis(), 15);
  private static final Instant AS_OF = Instant.ofEpochMilli(LOGS.originMillis());
  private static final String LARGE =
      "SELECT count(*) FROM (SELECT DISTINCT src_ip, src_port FROM flows WHERE ts < now()) t";
  private static final String WARNING = "steps were checked";

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(6).withSitesPerProcess(6).withLogs(LOGS));

  private final PactSite site = pact.site(0);

  @Test
  void overHttp() throws Exception {
    Question large = Question.of(LARGE).withAsOf(AS_OF).withMinCoverage(1);

    Answer sampled = site.client().ask(large);
    Answer whole = site.client().ask(large.withAllChecked(true));
    Answer small = site.client().ask(large.withSql("SELECT count(*) FROM flows"));

    assertThat(sampled.rows()).isEqualTo(whole.rows());
    assertThat(sampled.warnings()).extracting(Answer.Warning::code).contains("sampled");
    assertThat(whole.json()).doesNotContain(WARNING);
    assertThat(small.json()).doesNotContain(WARNING);
    assertThat(muster("verify", sampled.id()).exit()).isZero();
  }

  @Test
  void onTheCommandLine() throws Exception {
    assertThat(muster("query", "--format=json", LARGE).out()).contains(WARNING);
    assertThat(muster("query", "--format=json", "--check-all", LARGE).out())
        .contains("\"checked\"")
        .doesNotContain(WARNING);
  }

  @Test
  void onThePostgresPort() throws Exception {
    try (Connection connection = RunningPact.connect(site, site.token());
        Statement statement = connection.createStatement()) {
      assertThat(noticesOfTheLargeQuestion(statement)).contains(WARNING);
      statement.execute("SET muster.check_all = on");
      assertThat(noticesOfTheLargeQuestion(statement)).isNotEmpty().doesNotContain(WARNING);
    }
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
