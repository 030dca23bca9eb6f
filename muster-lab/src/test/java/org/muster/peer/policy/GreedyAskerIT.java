package org.muster.peer.policy;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;
import static org.muster.lab.testpact.Launcher.muster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.lab.testpact.Launcher.Result;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.peer.audit.AuditEntry;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.configuration.ConfigurationFile;

/**
 * Members of a real pact under the default policy try to collect one site's log, and to flood its
 * audit log. Budgets are for each asking site, so each test that spends one has a site of its own.
 */
class GreedyAskerIT {
  private static final int FLOWS = 30_000;
  private static final long AUDIT_MEGABYTES = 4;
  private static final String RECORD = "concat_ws(',', ts, host(src_ip), host(dst_ip), bytes)";

  @TempDir static Path folder;
  private static TestPact pact;
  private static PactSite victim;

  @BeforeAll
  static void start() throws IOException {
    pact =
        TestPact.found(
            folder.resolve("pact"),
            PactDesign.of(4).withSitesPerProcess(4).withDefaultPolicy(true));
    victim = pact.site(0);
    Path file = ConfigurationFile.within(Path.of(victim.command().getLast())).getFirst();
    Files.writeString(
        file, Files.readString(file) + "\n[policy]\naudit_megabytes = " + AUDIT_MEGABYTES + "\n");
    pact.start();
    StringBuilder csv = new StringBuilder("ts,src_ip,dst_ip,dst_port,proto,packets,bytes\n");
    long start = System.currentTimeMillis() - 60_000;
    for (int flow = 0; flow < FLOWS; flow++) {
      csv.append(
          "%s,203.0.%d.%d,198.51.100.7,%d,6,1,%d\n"
              .formatted(
                  Instant.ofEpochMilli(start + flow), flow / 256, flow % 256, flow % 300, flow));
    }
    victim.client().ingest("flows", ofString(csv.toString()), "all");
  }

  @AfterAll
  static void stop() throws IOException {
    pact.close();
  }

  @Test
  void theLogCannotBeTakenAsOneValueOrInAnErrorMessage() {
    PactSite asker = pact.site(1);
    for (String sql :
        List.of(
            "SELECT site, string_agg(" + RECORD + ", ';') FROM flows GROUP BY site",
            "SELECT string_agg(" + RECORD + ", ';') FROM flows",
            "SELECT string_agg(host(src_ip), ';') FROM (SELECT DISTINCT src_ip FROM flows) s")) {
      assertThat(failureOf(asker, sql).refusal().orElseThrow().missing())
          .as(sql)
          .singleElement()
          .satisfies(site -> assertThat(site.rule()).startsWith("disclosed_"));
    }
    PeerException failure =
        failureOf(
            asker,
            "SELECT string_agg(host(src_ip), ';')::bigint FROM (SELECT DISTINCT src_ip FROM flows) s");
    assertThat(failure.code()).isEqualTo("query_failed");
    assertThat(failure.json()).doesNotContain("203.0.");
  }

  @Test
  void pagingEndsWithinTheBoundAndEveryClientIsToldWhy() throws Exception {
    PactSite asker = pact.site(2);
    String page =
        "SELECT ts, src_ip, dst_ip FROM flows WHERE bytes >= %d ORDER BY bytes LIMIT 1500";
    int collected = 0;
    Answer answer;
    do {
      answer = asker.client().ask(Question.of(page.formatted(collected)).withMinCoverage(0.5));
      collected += answer.rows().size();
    } while (!answer.rows().isEmpty());
    assertThat(collected).isBetween(6_000, 8_000);
    assertThat(answer.manifest().missing())
        .singleElement()
        .satisfies(
            site -> {
              assertThat(site.rule()).isEqualTo("disclosed_rows");
              assertThat(site.left()).isLessThan(site.needed());
              assertThat(site.retryAfterSeconds()).isBetween(3_000L, 3_660L);
            });

    String told = victim.site() + " declined by the rule disclosed_rows";
    String sql = page.formatted(0);
    Map<String, String> login =
        Map.of("MUSTER_URL", asker.url().toString(), "MUSTER_TOKEN", asker.token());
    Result refused = muster(login, "query", "--deadline", "2m", sql);
    assertThat(refused.exit()).isEqualTo(3);
    assertThat(refused.err()).contains(told, "left this hour", "Retry in");
    Result partial = muster(login, "query", "--min-coverage", "0.5", sql);
    assertThat(partial.out() + partial.err()).contains(told);
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://" + asker.sqlAddress() + "/muster", "analyst", asker.token());
        Statement statement = connection.createStatement()) {
      assertThat(
              (Throwable)
                  catchThrowableOfType(SQLException.class, () -> statement.executeQuery(sql)))
          .hasMessageContaining(told);
      statement.execute("SET muster.min_coverage = 0.5");
      statement.execute(sql);
      assertThat(statement.getWarnings().getMessage()).contains(told);
    }
  }

  @Test
  void anAnswerWithoutALimitIsChargedForItsOwnLength() throws IOException {
    String sql = "SELECT src_ip FROM flows GROUP BY 1 HAVING sum(bytes) < ";
    assertThat(victim.client().ask(Question.of(sql + 5)).rows()).hasSize(5);
    assertThat(victim.client().ask(Question.of(sql + 900)).rows()).hasSize(900);
    assertThat(failureOf(victim, sql + FLOWS).code()).isEqualTo("refused");
  }

  @Test
  void aFloodOfQuestionsNeitherErasesItsSendersTraceNorStopsOtherAskers() throws IOException {
    PactSite flooder = pact.site(3);
    flooder.client().ask(Question.of("SELECT count(*) AS evidence FROM flows"));
    Question bulky =
        Question.of("SELECT count(*) FROM sites /*" + "é".repeat(10_000) + "*/")
            .withMinCoverage(0.5);
    List<Answer.Missing> missing = List.of();
    List<Answer.Missing> firstMissing = List.of();
    for (int attempt = 0; attempt < 300; attempt++) {
      missing = missingFrom(flooder, bulky);
      firstMissing = firstMissing.isEmpty() ? missing : firstMissing;
    }
    assertThat(firstMissing).extracting(Answer.Missing::site).containsExactly(victim.site());
    assertThat(firstMissing).extracting(Answer.Missing::rule).containsExactly("audit_bytes");
    // The flood takes about as much as the default budget, so the others may run out in the end.
    assertThat(missing).extracting(Answer.Missing::site).contains(victim.site());
    assertThat(missing).extracting(Answer.Missing::rule).containsOnly("audit_bytes");
    assertThat(
            pact.site(1)
                .client()
                .ask(Question.of("SELECT count(*) AS last FROM flows"))
                .manifest()
                .missing())
        .isEmpty();

    AuditFiles audit = AuditFiles.under(Path.of(victim.stateDir()));
    List<AuditEntry> entries = new ArrayList<>();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              entries.clear();
              audit.read(Instant.EPOCH, entries::add);
              return entries.stream().anyMatch(entry -> entry.asked().sql().contains("AS last"));
            });
    assertThat(entries)
        .filteredOn(entry -> entry.asked().sql().contains("AS evidence"))
        .isNotEmpty()
        .allSatisfy(entry -> assertThat(entry.recipients()).isNotEmpty());
    try (Stream<Path> files = Files.walk(audit.folder())) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum())
          .isLessThan((AUDIT_MEGABYTES << 20) / 10);
    }
  }

  private static List<Answer.Missing> missingFrom(PactSite asker, Question question)
      throws IOException {
    try {
      return asker.client().ask(question).manifest().missing();
    } catch (PeerException failure) {
      return failure.refusal().orElseThrow(() -> failure).missing();
    }
  }

  private static PeerException failureOf(PactSite asker, String sql) {
    return catchThrowableOfType(PeerException.class, () -> asker.client().ask(Question.of(sql)));
  }
}
