package org.muster.peer.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.muster.lab.testpact.Launcher.muster;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Addressees;
import org.muster.client.MusterClient;
import org.muster.client.Question;
import org.muster.client.lists.IndicatorFile;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.peer.access.TokenFile;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.configuration.ConfigurationFile;

/** A site that masks its hosts watches its own logs against a feed, on real processes. */
class OwnWatchIT {
  private static final String WATCH = "/v1/standing-questions/c2";
  private static final String SQL =
      "SELECT DISTINCT src_ip, dst_ip FROM flows JOIN intel ON dst_ip <<= ip WHERE ts > now() - INTERVAL '5 seconds'";

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(2).withDefaultPolicy(true)).owning("10.0.0.0/8");

  /** By their IDs, since one may be posted again. */
  private final Map<String, JsonNode> events = new ConcurrentHashMap<>();

  /** The tests share their logs, so none stores a flow to this first address. */
  private volatile String feed = "192.0.2.255\n";

  private HttpServer server;
  private DescribedApi api;

  @BeforeEach
  void serveAFeedAndAWebhook() throws Exception {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/feed",
        call -> {
          byte[] body = feed.getBytes(UTF_8);
          call.sendResponseHeaders(200, 0);
          call.getResponseBody().write(body);
          call.close();
        });
    server.createContext(
        "/hook",
        call -> {
          JsonNode event = JSON.readTree(call.getRequestBody());
          events.put(event.path("event").asText(), event);
          call.sendResponseHeaders(200, -1);
          call.close();
        });
    server.start();
    api = new DescribedApi(pact.site(0));
    String body = "{\"url\": \"%s/feed?key=secret\", \"refresh_ms\": 1000}".formatted(url());
    assertThat(api.call("PUT /v1/named-lists/intel", body).text())
        .contains("\"rows\":1")
        .doesNotContain("secret");
  }

  @AfterEach
  void stop() throws Exception {
    api.call("DELETE /v1/saved-questions/c2", "");
    api.call("DELETE /v1/named-lists/intel", "");
    server.stop(0);
  }

  @Test
  void itReportsRealAddressesAndSweepsNewIndicatorsWhileThePactIsDown() throws Exception {
    store(
        Duration.ofDays(2), "10.0.0.1,203.0.113.1", "10.0.0.2,203.0.113.2", "10.0.0.9,203.0.113.2");
    api.call("POST /v1/erasures", "{\"address\": \"10.0.0.9\"}");
    feed = "203.0.113.1\n";
    pact.site(1).process().kill();
    command("saved", "add", "c2", "--local", SQL);
    assertThat(command("standing", "start", "c2", "--every=1s", "--webhook", url() + "/hook"))
        .contains("until you stop it");
    awaitAlarms(1);
    store(Duration.ZERO, "10.0.0.3,203.0.113.1");
    awaitAlarms(2);

    feed = "<html>Bad gateway</html>";
    await().until(() -> events.toString().contains("stale_list"));
    assertThat(command("lists", "list")).contains("the last list stays in force");
    assertThat(api.call("GET /v1/health", "").text()).contains("list intel");
    // This one comes after its time has left the window.
    store(Duration.ofSeconds(6), "10.0.0.4,203.0.113.1");
    awaitAlarms(3);

    feed = "203.0.113.1\n203.0.113.2\n";
    awaitAlarms(4);
    awaitTicksFor(Duration.ofSeconds(3));

    assertThat(alarms(event -> event.hasNonNull("sweep")))
        .containsExactlyInAnyOrder("10.0.0.1", "10.0.0.2");
    assertThat(alarms(event -> !event.hasNonNull("sweep")))
        .containsExactlyInAnyOrder("10.0.0.3", "10.0.0.4");
    assertThat(command("standing", "events", "c2")).contains("10.0.0.2");
    pact.get().start(List.of(pact.site(1)));
  }

  @Test
  void eachRowOfEachSweepIsReportedOnceThroughKillsAndARestore(@TempDir Path folder)
      throws Exception {
    List<String> hosts =
        IntStream.range(0, 360).mapToObj(n -> "10.1.%d.%d".formatted(n / 120, n % 120)).toList();
    store(
        Duration.ofDays(1),
        hosts.stream().map(host -> host + ",198.51.100." + host.charAt(5)).toArray(String[]::new));
    watch(pact.site(0).client(), url() + "/hook");
    Random random = new Random(1);
    for (int round = 0; round < 2; round++) {
      feed = feedUpTo(round);
      Thread.sleep(500 + random.nextInt(2_000));
      pact.site(0).process().kill();
      pact.get().start(List.of(pact.site(0)));
    }
    awaitAlarms(240);
    awaitTicksFor(Duration.ZERO);
    Path configuration = RunningPact.configurationOf(pact.site(0));
    String archive = folder.resolve("backup.zip").toString();
    command("backup", configuration.toString(), archive);
    pact.site(0).process().kill();
    MoreFiles.deleteRecursively(Path.of(pact.site(0).stateDir()));
    command("restore", configuration.toString(), archive);
    feed = feedUpTo(2);
    pact.get().start(List.of(pact.site(0)));
    awaitAlarms(hosts.size());
    awaitTicksFor(Duration.ofSeconds(3));

    assertThat(alarms(_ -> true)).containsExactlyInAnyOrderElementsOf(hosts);
  }

  @Test
  void aLaterSweepReportsOnlyWhatItsEntriesGive() throws Exception {
    store(Duration.ofDays(1), "10.2.0.1,198.19.0.1", "10.2.0.2,198.19.0.2", "10.2.0.3,198.19.0.3");
    feed = "198.19.0.1\n";
    command(
        "saved",
        "add",
        "c2",
        "--local",
        "SELECT DISTINCT src_ip FROM flows WHERE ts > now() - INTERVAL '5 seconds'"
            + " AND (dst_ip = '198.19.0.2' OR dst_ip IN (SELECT ip FROM intel))");
    command("standing", "start", "c2", "--every=1s", "--webhook", url() + "/hook");
    awaitAlarms(2);
    feed = "198.19.0.1\n198.19.0.3\n";
    awaitAlarms(3);
    awaitTicksFor(Duration.ofSeconds(2));

    assertThat(alarms(_ -> true)).containsExactlyInAnyOrder("10.2.0.1", "10.2.0.2", "10.2.0.3");
    assertThat(api.call("GET " + WATCH, "").json().at("/sweeps/0/rows").asInt()).isOne();
  }

  /** A sweep may have 5,000 rows, and 10,000 keys are remembered. */
  @Test
  void aLateRecordAmongThousandsOfReportedOnesBringsOnlyItsOwnAlarm() throws Exception {
    store(
        Duration.ofDays(3),
        IntStream.range(0, 12_000)
            .mapToObj(n -> "10.3.%d.%d,198.19.1.%d".formatted(n / 250, n % 250, n / 4_000))
            .toArray(String[]::new));
    watch(pact.site(0).client(), url() + "/hook");
    for (int round = 0; round < 3; round++) {
      String longer = feed + "198.19.1.%d\n".formatted(round);
      feed = longer;
      awaitAlarms(4_000 * (round + 1));
    }
    String around =
        "ts,src_ip,dst_ip,proto,packets,bytes\n%s,10.4.0.1,198.19.1.0,6,1,60\n%s,10.4.0.2,192.0.2.7,6,1,60\n"
            .formatted(
                Instant.now().minus(Duration.ofDays(4)), Instant.now().minus(Duration.ofDays(2)));
    assertThat(api.call("POST /v1/tables/flows", around).status()).isEqualTo(200);
    awaitAlarms(12_001);
    awaitTicksFor(Duration.ofSeconds(2));

    assertThat(alarms(_ -> true)).hasSize(12_001).doesNotHaveDuplicates();
    assertThat(events.values()).noneMatch(event -> event.has("code"));
  }

  @Test
  void onlyATokenThatMayAskLocallyStartsReadsOrKeepsIt() throws Exception {
    PactSite home = pact.site(0);
    TokenFile tokens = TokenFile.of(ConfigurationFile.read(RunningPact.configurationOf(home)));
    MusterClient guest = new MusterClient(home.url(), tokens.add("guest", Set.of(Right.ASK)));
    MusterClient ada =
        new MusterClient(home.url(), tokens.add("ada", Set.of(Right.ASK, Right.LOCAL)));
    watch(ada, "");
    awaitTicksFor(Duration.ZERO);

    assertThatThrownBy(() -> guest.get(WATCH)).hasMessageContaining("no right");
    assertThat(guest.get("/v1/standing-questions").path("standing_questions")).isEmpty();
    assertThatThrownBy(() -> ada.call("PUT", "/v1/named-lists/x", BodyPublishers.ofString("{}")))
        .hasMessageContaining("no right");
    assertThatThrownBy(() -> ada.save("c2", "", Question.of(SQL)))
        .hasMessageContaining("Stop it first");
    tokens.revoke("ada");
    tokens.add("ada", Set.of(Right.ASK));
    awaitStatus(status -> status.path("state").asText().equals("paused"));
  }

  @Test
  void everyPortReadsTheListUntilItIsRestricted() throws Exception {
    PactSite home = pact.site(0);
    store(Duration.ZERO, "198.18.0.1,192.0.2.7");
    feed = "192.0.2.7\n";
    command("lists", "add", "intel", "--feed", url() + "/feed");
    String sql = "SELECT count(*) FROM flows JOIN intel ON dst_ip <<= ip WHERE bytes > ";
    assertThat(home.client().ask(Question.of(sql + 1)).rows()).hasToString("[[1]]");
    try (Connection connection = RunningPact.connect(home, home.token());
        PreparedStatement statement = connection.prepareStatement(sql + "?")) {
      assertThat(statement.getMetaData().getColumnCount()).isOne();
      statement.setInt(1, 1);
      try (ResultSet rows = statement.executeQuery()) {
        assertThat(rows.next() ? rows.getInt(1) : 0).isOne();
      }
    }

    assertThat(command("lists", "add", "intel", "--feed", url() + "/feed", "--tlp", "red"))
        .contains("TLP:RED");
    assertThatThrownBy(() -> home.client().ask(Question.of(sql + "2 -- restricted")))
        .hasMessageContaining("Only a local question");
    assertThat(LocalQuestionsIT.audited(pact.site(1), "-- restricted")).isEmpty();
  }

  @Test
  void anAttachedFileKeepsToItsMarking(@TempDir Path folder) throws Exception {
    PactSite home = pact.site(0);
    Path file = Files.writeString(folder.resolve("iocs"), "# TLP:AMBER\n192.0.2.1\n");
    Question question =
        Question.of("SELECT count(*) FROM iocs")
            .withTables(Map.of("iocs", IndicatorFile.read(file).table()));

    assertThatThrownBy(() -> home.client().ask(question)).hasMessageContaining("TLP:AMBER");
    assertThatThrownBy(() -> home.client().save("c2", "", question))
        .hasMessageContaining("TLP:AMBER");
    command("query", "--table=iocs=" + file, "--sites=site-0001", question.sql());
    command("query", "--table=iocs=" + file, "SELECT 1");
    assertThat(api.call("POST /v1/lists", Files.readString(file)).json().path("tlp").asText())
        .isEqualTo("amber");
  }

  @Test
  void anErasureReachesItsEventsAndTheHistoryAndLastsThroughARestart() throws Exception {
    MusterClient client = pact.site(0).client();
    store(Duration.ofHours(1), "10.0.7.7,203.0.113.77", "10.0.7.70,203.0.113.77");
    feed = "203.0.113.77\n";
    watch(client, "");
    awaitStatus(status -> status.toString().contains("\"10.0.7.7\""));
    client.ask(
        Question.of("SELECT count(*) FROM flows WHERE src_ip = '10.0.7.7'").withMinCoverage(0));

    api.call("POST /v1/erasures", "{\"address\": \"10.0.7.7\"}");
    pact.site(0).process().kill();
    pact.get().start(List.of(pact.site(0)));

    assertThat(api.call("GET " + WATCH, "").text())
        .contains("\"erased\"", "\"10.0.7.70\"")
        .doesNotContain("\"10.0.7.7\"");
    assertThat(api.call("GET /v1/answers", "").text()).contains("src_ip = 'erased'");
  }

  private static String feedUpTo(int last) {
    return IntStream.rangeClosed(0, last)
        .mapToObj(n -> "198.51.100." + n + "\n")
        .collect(joining());
  }

  private static void watch(MusterClient client, String webhook) throws IOException {
    client.save("c2", "", Question.of(SQL).addressedTo(new Addressees.Local()));
    String body =
        JSON.createObjectNode()
            .put("every_ms", 1_000)
            .put("webhook", webhook.isEmpty() ? null : webhook)
            .toString();
    client.call("PUT", WATCH, BodyPublishers.ofString(body));
  }

  private static String command(Object... words) throws Exception {
    PactSite home = pact.site(0);
    var run =
        muster(Map.of("MUSTER_URL", home.url().toString(), "MUSTER_TOKEN", home.token()), words);
    assertThat(run.exit()).as(run.toString()).isZero();
    return run.out();
  }

  private List<String> alarms(Predicate<JsonNode> among) {
    return events.values().stream()
        .filter(among)
        .flatMap(event -> event.path("appeared").valueStream())
        .map(row -> row.get(0).asText())
        .toList();
  }

  private void awaitAlarms(int count) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> alarms(_ -> true), all -> all.size() >= count);
  }

  private void awaitTicksFor(Duration time) {
    Instant end = Instant.now().plus(time);
    awaitStatus(
        status ->
            status.path("undelivered").asInt() == 0
                && status.hasNonNull("last_tick")
                && Instant.parse(status.at("/last_tick/as_of").asText()).isAfter(end));
  }

  private void awaitStatus(Predicate<JsonNode> condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> api.call("GET " + WATCH, "").json(), condition);
  }

  private void store(Duration age, String... ends) throws Exception {
    Instant time = Instant.now().minus(age);
    String batch =
        List.of(ends).stream()
            .map(each -> time + "," + each + ",6,1,60")
            .collect(joining("\n", "ts,src_ip,dst_ip,proto,packets,bytes\n", "\n"));
    assertThat(api.call("POST /v1/tables/flows", batch).status()).isEqualTo(200);
  }

  private String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }
}
