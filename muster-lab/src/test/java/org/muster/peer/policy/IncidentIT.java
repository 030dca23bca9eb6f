package org.muster.peer.policy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.Question;
import org.muster.core.schema.IpAddress;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;
import org.muster.sql.Cookbook;

/**
 * The default policy during a flood of site-0000. Budgets are for each asking site, so each test
 * has its own.
 */
class IncidentIT {
  private static final int SOURCES = 20_000;
  private static final String LIST = "SELECT DISTINCT src_ip FROM flows WHERE src_port = 11211";

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(4).withSitesPerProcess(4).withDefaultPolicy(true));

  /** Each source sends to one port, and the first twenty also to 50 others. */
  @BeforeAll
  static void flood() throws IOException {
    String flow = Instant.now() + ",198.18.%d.%d,192.0.2.1,11211,%d,17,1,1400\n";
    StringBuilder flows =
        new StringBuilder("ts,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes\n");
    for (int source = 0; source < SOURCES; source++) {
      for (int port = 0; port <= (source < 20 ? 50 : 0); port++) {
        flows.append(flow.formatted(source / 256, source % 256, 1000 + port));
      }
    }
    pact.site(0).client().ingest("flows", BodyPublishers.ofString(flows.toString()), "flood");
  }

  @Test
  void theSourcesAreListedOnceAndAgainOnlyUnderAGrantThatOutlastsARestart() throws Exception {
    MusterClient hospital = pact.site(1).client();
    assertThat(hospital.ask(Question.of(LIST)).rows()).hasSize(SOURCES);
    assertThatThrownBy(() -> hospital.ask(Question.of(LIST))).hasMessageContaining("Retry in");
    assertThat(muster(1, "budget", "site-0000")).contains("990 of 21,000");

    String id = muster(0, "grant", "add", "--kinds=hospital", "--times=3", "--for=8h").strip();
    pact.site(0).process().kill();
    pact.get().start(pact.sites());
    assertThat(hospital.ask(Question.of(LIST)).rows()).hasSize(SOURCES);
    assertThat(rowsPerHourOf(2)).isEqualTo(12_000);
    muster(0, "grant", "revoke", id);
    assertThatThrownBy(() -> hospital.ask(Question.of(LIST))).hasMessageContaining("Retry in");
  }

  @Test
  void aThousandWholeFirewallRowsAreReleasedUnlessTheirRulesNameAddresses() throws IOException {
    Random random = new Random(1);
    StringBuilder log = new StringBuilder("ts,action,src_ip,dst_ip,src_port,dst_port,proto,rule\n");
    for (int row = 0; row < 2_000; row++) {
      IpAddress source = IpAddress.ipv4(random.nextInt());
      log.append(
          "%s,deny,%s,%s,%d,%d,%s\n"
              .formatted(
                  Instant.now().minusMillis(random.nextInt(3_600_000)),
                  source,
                  IpAddress.ipv4(random.nextInt()),
                  random.nextInt(65_536),
                  random.nextInt(65_536),
                  row < 1_000 ? "6,rule " + random.nextInt(30) : "17,from " + source));
    }
    MusterClient client = pact.site(0).client();
    client.ingest("firewall", BodyPublishers.ofString(log.toString()), "denials");

    String rows = "SELECT * FROM firewall WHERE proto = %d ORDER BY ts DESC LIMIT 1000";
    assertThat(client.ask(Question.of(rows.formatted(6))).rows()).hasSize(1_000);
    assertThatThrownBy(() -> client.ask(Question.of(rows.formatted(17))))
        .hasMessageContaining("disclosed_rows");
  }

  @Test
  void theSqlPortShowsTheBudgets() throws SQLException {
    try (Connection connection = RunningPact.connect(pact.site(2), pact.site(2).token());
        PreparedStatement budgets =
            connection.prepareStatement("SELECT * FROM muster_budgets(?)")) {
      budgets.setString(1, "site-0003");
      List<String> found = new ArrayList<>();
      for (ResultSet rows = budgets.executeQuery(); rows.next(); ) {
        assertThat(rows.getLong("remaining")).isBetween(1L, rows.getLong("per_hour"));
        found.add(rows.getString("site") + " " + rows.getString("rule") + " " + rows.getLong(5));
      }
      assertThat(found)
          .hasSize(5)
          .contains("site-0003 disclosed_rows 12000", "site-0003 widespread_bytes 300000");

      budgets.setString(1, "site-9");
      assertThatThrownBy(budgets::executeQuery).hasMessageContaining("names of up to 64 members");
    }
  }

  @Test
  void theRecipeForTransfersFindsOneThatBeganHoursAgo() throws IOException {
    Instant now = Instant.now();
    String flows =
        "ts,duration_ms,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes\n"
            + (now + ",5,192.0.2.8,203.0.113.1,50000,443,6,1,900\n").repeat(20)
            + now.minus(Duration.ofMinutes(241))
            + ",14400000,192.0.2.9,203.0.113.66,50000,443,6,30000000,40000000000\n";
    MusterClient client = pact.site(3).client();
    client.ingest("flows", BodyPublishers.ofString(flows), "upload");

    String recipe =
        requireNonNull(Cookbook.recipes().get("Transfers far above a site's usual size"));

    assertThat(client.ask(Question.of(recipe)).rows())
        .singleElement()
        .asString()
        .contains("203.0.113.66");
  }

  @Test
  void aGrantExpiresAndMustNameItsSites() throws IOException {
    assertThatThrownBy(() -> grant("[]")).hasMessageContaining("Name the sites");
    assertThatThrownBy(() -> grant("[\"site-9\"]")).hasMessageContaining("No member");
    assertThatThrownBy(() -> grant("[], \"kinds\": [\"university\"]"))
        .hasMessageContaining("An empty list");
    grant("[\"site-0000\"]");
    assertThat(rowsPerHourOf(0)).isEqualTo(24_000);
    Awaitility.await().until(() -> rowsPerHourOf(0) == 12_000);
  }

  @Test
  void aRankingWithListsIsChargedForItsOwnLength() throws IOException {
    Answer answer =
        pact.site(2)
            .client()
            .ask(
                Question.of(
                    "SELECT src_ip, array_agg(DISTINCT dst_port), count(*) n FROM flows GROUP BY 1 ORDER BY n DESC LIMIT 20"));
    assertThat(answer.rows()).hasSize(20).allMatch(row -> row.get(1).size() == 51);
    JsonNode newest =
        pact.site(0)
            .client()
            .get("/v1/audit?site=site-0002")
            .path("entries")
            .valueStream()
            .filter(entry -> entry.has("release"))
            .findFirst()
            .orElseThrow();
    assertThat(newest.at("/charged/disclosed_rows").asInt()).isBetween(400, 1_700);
  }

  @Test
  void explainForeseesADeclineAndItsLimitWorks() throws IOException {
    MusterClient client = pact.site(3).client();
    String sql = "SELECT ts, src_ip, dst_ip FROM flows";
    assertThatThrownBy(() -> client.ask(Question.of(sql))).hasMessageContaining("EXPLAIN says");
    String warning = client.ask(Question.of("EXPLAIN " + sql)).warnings().getFirst().message();
    assertThat(warning).contains("would decline");
    String limited = sql + warning.replaceAll(".*( LIMIT \\d+),.*", "$1");
    assertThat(client.ask(Question.of("EXPLAIN " + limited)).warnings()).isEmpty();
    assertThat(client.ask(Question.of(limited)).rows().size()).isBetween(1_900, 2_000);
  }

  private static void grant(String names) throws IOException {
    pact.site(0)
        .client()
        .call(
            "POST",
            "/v1/grants",
            BodyPublishers.ofString(
                "{\"names\": " + names + ", \"times\": 2, \"expires_in_ms\": 3000}"));
  }

  private static long rowsPerHourOf(int asker) throws IOException {
    return pact.site(asker)
        .client()
        .get("/v1/budgets")
        .at("/sites/0/budgets/disclosed_rows/per_hour")
        .asLong();
  }

  private static String muster(int site, Object... arguments) throws Exception {
    Launcher.Result result =
        Launcher.muster(
            Map.of(
                "MUSTER_URL",
                pact.site(site).url().toString(),
                "MUSTER_TOKEN",
                pact.site(site).token()),
            arguments);
    assertThat(result.exit()).as(result.err()).isZero();
    return result.out();
  }
}
