package org.muster.peer.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.client.Addressees;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.Question;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.peer.access.TokenFile;
import org.muster.peer.audit.AuditEntry;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.configuration.ConfigurationFile;

/** A site under the default policy reads its own logs, through each interface. */
class LocalQuestionsIT {
  private static final int FLOWS = 200_001;
  private static final String ONE_HOST =
      "SELECT count(*) FROM flows WHERE ts > now() - INTERVAL '1 hour' AND src_ip = '10.0.9.1'";
  private static final String ALL = "SELECT bytes, src_ip FROM flows ORDER BY bytes";

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(2).withDefaultPolicy(true)).owning("10.0.0.0/8");

  @BeforeAll
  static void storeFlows() throws IOException {
    String flow = Instant.now() + ",10.0.9.1,203.0.113.9,6,1,";
    String flows =
        IntStream.range(0, FLOWS)
            .mapToObj(bytes -> flow + bytes)
            .collect(joining("\n", "ts,src_ip,dst_ip,proto,packets,bytes\n", "\n"));
    pact.site(0).client().ingest("flows", BodyPublishers.ofString(flows), "flows");
  }

  @Test
  void findsARealAddressWhileCutOffAndLeavesOtherAnswersMasked() throws IOException {
    pact.site(1).process().pause();
    Answer own = askLocally(pact.site(0).client(), ONE_HOST + " -- ours");
    pact.site(1).process().resume();
    assertThat(own.rows()).hasToString("[[" + FLOWS + "]]");
    assertThat(own.json()).doesNotContain("\"id\"", "next_page");
    assertThat(pact.site(0).client().ask(Question.of(ONE_HOST)).rows()).hasToString("[[0]]");
    assertThat(audited(pact.site(0), "-- ours")).containsExactly(AuditEntry.Outcome.LOCAL);
    assertThat(audited(pact.site(1), "-- ours")).isEmpty();
  }

  @Test
  void pagesHoldEachRowOfOneSnapshotOnce() throws IOException {
    MusterClient client = pact.site(0).client();
    Answer first = askLocally(client, ALL);
    assertThat(first.totalRows()).isEqualTo(FLOWS);
    List<Integer> sizes = new ArrayList<>();
    for (var page = Optional.of(first); page.isPresent(); page = client.pageAfter(page.get())) {
      page.get().rows().forEach(row -> sizes.add(row.getFirst().asInt()));
    }
    assertThat(sizes).isEqualTo(IntStream.range(0, FLOWS).boxed().toList());
    assertThatThrownBy(() -> client.get("/v1/pages/" + first.nextPage() + "0"))
        .hasMessageContaining("no such page");
  }

  @Test
  void theCommandPrintsEveryRowUnderOneHeader() throws Exception {
    PactSite site = pact.site(0);
    Launcher.Result result =
        Launcher.muster(
            "query",
            "--url",
            site.url(),
            "--token",
            site.token(),
            "--local",
            "--format",
            "csv",
            ALL);
    assertThat(result.out().lines().count()).isEqualTo(FLOWS + 1);
    assertThat(result.out()).endsWith("\n200000,10.0.9.1\n");
    // Progress is reported once for each second of waiting.
    assertThat(result.err().replaceFirst("^(asking; \\d+ s left\n)*", ""))
        .startsWith("local: the logs of site-0000");
  }

  @Test
  void theSqlPortGivesEveryRowAndDoesNotAskThePactAfterARollback() throws SQLException {
    try (Connection connection = connect(pact.site(0).token());
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("SET muster.local = on");
      connection.rollback();
      assertThatThrownBy(() -> statement.executeQuery(ALL)).hasMessageContaining("muster.local");
      statement.execute("SET muster.local = on");
      ResultSet rows = statement.executeQuery(ALL);
      int inOrder = 0;
      while (rows.next() && rows.getInt(1) == inOrder) {
        inOrder++;
      }
      assertThat(inOrder).isEqualTo(FLOWS);
      assertThat(statement.getWarnings().getMessage()).startsWith("local: the logs of site-0000");
    }
  }

  @Test
  void untilAsOfLeavesOutLaterRecordsOnEveryPortAndAsOfAloneDoesNot() throws Exception {
    String sql = "SELECT count(*) FROM flows WHERE bytes = 7";
    Instant before = Instant.now().minus(Duration.ofDays(1));
    PactSite site = pact.site(0);
    for (Addressees whom : List.of(new Addressees.All(), new Addressees.Local())) {
      Question question = Question.of(sql).withAsOf(before).addressedTo(whom);
      assertThat(site.client().ask(question).rows()).hasToString("[[1]]");
      Answer bounded = site.client().ask(question.withUntilAsOf(true));
      assertThat(bounded.rows()).hasToString("[[0]]");
      assertThat(bounded.warnings()).extracting(Answer.Warning::code).contains("until_as_of");
    }
    assertThat(muster("query", "--format=csv", "--as-of=" + before, "--until-as-of", sql).out())
        .endsWith("\n0\n");
    try (Connection connection = connect(site.token());
        Statement statement = connection.createStatement()) {
      statement.execute("SET muster.as_of = '" + before + "'");
      for (int expected : List.of(1, 0)) {
        ResultSet rows = statement.executeQuery(sql);
        assertThat(rows.next()).isTrue();
        assertThat(rows.getInt(1)).isEqualTo(expected);
        statement.execute("SET muster.until_as_of = on");
      }
    }
  }

  @Test
  void noWayOfExportingListsTheSitesOwnHosts() throws Exception {
    MusterClient client = pact.site(0).client();
    String sql = "SELECT '10.0.9.1'::inet AS ip UNION ALL SELECT '203.0.113.9'::inet";
    String id = client.ask(Question.of(sql)).id();
    String local = askLocally(client, sql).json();

    assertThat(
            List.of(
                muster("export", id).out(),
                muster("export", "--format=stix", id).out(),
                client.get("/v1/exports/" + id + "?format=stix").toString(),
                client
                    .call("POST", "/v1/exports?format=stix", BodyPublishers.ofString(local))
                    .toString()))
        .allSatisfy(
            file ->
                assertThat(file)
                    .contains("203.0.113.9", "own networks left out: 1")
                    .doesNotContain("'10.0.9.1'\"", "\n10.0.9.1\n", "= '10.0.9.1'"));
  }

  private static Launcher.Result muster(String... words) throws Exception {
    List<Object> all = new ArrayList<>(List.of(words));
    all.addAll(1, List.of("--url", pact.site(0).url(), "--token", pact.site(0).token()));
    return Launcher.muster(all.toArray());
  }

  @Test
  void aTokenNeedsTheRight() throws Exception {
    Path configuration = RunningPact.configurationOf(pact.site(0));
    TokenFile tokens = TokenFile.of(ConfigurationFile.read(configuration));
    String trusted = tokens.add("trusted", Set.of(Caller.Right.ASK, Caller.Right.LOCAL));
    assertThat(askLocally(new MusterClient(pact.site(0).url(), trusted), ONE_HOST).local())
        .isTrue();
    String guest = tokens.add("guest", Set.of(Caller.Right.ASK));
    MusterClient client = new MusterClient(pact.site(0).url(), guest);
    assertThatThrownBy(() -> askLocally(client, ONE_HOST)).hasMessageContaining("no right");
    try (Connection connection = connect(guest);
        Statement statement = connection.createStatement()) {
      statement.execute("SET muster.local = on");
      assertThatThrownBy(() -> statement.execute(ONE_HOST)).hasMessageContaining("no right");
    }
    client.save("ours", "", Question.of(ONE_HOST).addressedTo(new Addressees.Local()));
    assertThatThrownBy(() -> client.askSaved("ours")).hasMessageContaining("no right");
    assertThatThrownBy(
            () ->
                client.call(
                    "PUT",
                    "/v1/standing-questions/ours",
                    BodyPublishers.ofString("{\"every_ms\": 60000}")))
        .hasMessageContaining("no right");
  }

  private static Answer askLocally(MusterClient client, String sql) throws IOException {
    return client.ask(Question.of(sql).addressedTo(new Addressees.Local()));
  }

  private static Connection connect(String token) throws SQLException {
    return RunningPact.connect(pact.site(0), token);
  }

  /** What the site's audit log says of the questions that hold this text. */
  static List<AuditEntry.Outcome> audited(PactSite site, String text) throws IOException {
    List<AuditEntry> entries = new ArrayList<>();
    AuditFiles.under(Path.of(site.stateDir())).read(Instant.EPOCH, entries::add);
    return entries.stream()
        .filter(entry -> AuditFiles.format(entry).contains(text))
        .map(AuditEntry::outcome)
        .toList();
  }
}
