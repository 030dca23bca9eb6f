package org.muster.peer.statistics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;
import static org.muster.lab.testpact.Launcher.muster;

import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.lab.testpact.Launcher.Result;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;

/** What each kind of client is told of a question's cost, on a running pact. */
final class TooExpensiveIT {
  private static final String TRIPLES =
      "SELECT count(*) FROM flows a, flows b, flows c WHERE a.ts - b.ts <> c.ts - a.ts";

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(4).withSitesPerProcess(4).withLogs(0.05));

  @Test
  void everyClientIsTurnedAwayAtOnceWithAdvice() throws Exception {
    PactSite site = pact.site(0);
    // The site samples its logs in the background, and until then turns nothing away.
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> failureOf(site, Duration.ofMillis(500)).code().equals("too_expensive"));

    long start = System.nanoTime();
    PeerException failure = failureOf(site, Duration.ofSeconds(20));
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(2));
    assertThat(failure.code()).isEqualTo("too_expensive");
    assertThat(failure.json()).contains("\"advice\"", "group each side");

    Result printed = muster("query", "--url", site.url(), "--token", site.token(), TRIPLES);
    assertThat(printed.exit()).isEqualTo(2);
    assertThat(printed.err()).contains("would take 4 sites", "group each side");

    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://" + site.sqlAddress() + "/muster", "analyst", site.token());
        Statement statement = connection.createStatement()) {
      SQLException error =
          catchThrowableOfType(SQLException.class, () -> statement.executeQuery(TRIPLES));
      assertThat(error.getSQLState()).isEqualTo("MU003");
      assertThat(error.getMessage()).contains("Hint:", "group each side");
    }
  }

  @Test
  void explainGivesTheEstimatesAndEnginesOfAnyQuestion() throws IOException {
    List<String> lines =
        pact.site(1).client().ask(Question.of("EXPLAIN " + TRIPLES)).rows().stream()
            .map(row -> row.getFirst().asText())
            .toList();
    assertThat(lines)
        .anyMatch(line -> line.startsWith("  Estimated: the mean site sends"))
        .anyMatch(line -> line.startsWith("  Computed "));
    assertThat(lines.getLast()).startsWith("Estimated wait:").contains("4 sites");
  }

  private static PeerException failureOf(PactSite site, Duration deadline) {
    return catchThrowableOfType(
        PeerException.class, () -> site.client().ask(Question.of(TRIPLES).withDeadline(deadline)));
  }
}
