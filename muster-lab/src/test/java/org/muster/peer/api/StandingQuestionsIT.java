package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.muster.lab.testpact.Launcher.muster;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;

/** A standing question on real processes. checks/standing runs one for longer, under churn. */
class StandingQuestionsIT {
  private static final String STANDING = " /v1/standing-questions/scans";

  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(3));

  private final List<JsonNode> received = new CopyOnWriteArrayList<>();
  private final List<JsonNode> warned = new CopyOnWriteArrayList<>();
  private volatile boolean isWebhookUp = true;
  private volatile boolean isSigned;
  private HttpServer webhook;

  @BeforeEach
  void listen() throws IOException {
    webhook = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    webhook.createContext(
        "/",
        call -> {
          boolean accepts = isWebhookUp;
          JsonNode event = JSON.readTree(call.getRequestBody());
          if (accepts) {
            isSigned = call.getRequestHeaders().containsKey("Muster-Signature");
            (event.path("type").asText().equals("warnings") ? warned : received).add(event);
          }
          call.sendResponseHeaders(accepts ? 200 : 503, -1);
          call.close();
        });
    webhook.start();
  }

  @AfterEach
  void stopListening() {
    webhook.stop(0);
  }

  @Test
  void itReportsScansThroughTheLossOfASiteAndACrashOfItsPeer() throws Exception {
    PactSite home = pact.site(0);
    DescribedApi api = new DescribedApi(home);
    long earlier = RunningPact.total(List.of(home), "answer_copies");
    api.call(
        "PUT /v1/saved-questions/scans",
        """
        {"question": {"sql": "SELECT src_ip, count(*) FROM flows JOIN iocs ON src_ip <<= ip GROUP BY 1",
                      "tables": {"iocs": {"columns": [{"name": "ip", "type": "cidr"}], "rows": [["192.0.2.0/24"]]}},
                      "min_coverage": 0.6, "deadline_ms": 5000}}""");
    Map<String, String> peer =
        Map.of("MUSTER_URL", home.url().toString(), "MUSTER_TOKEN", home.token());
    String url = "http://127.0.0.1:" + webhook.getAddress().getPort();
    assertThat(muster(peer, "standing", "start", "scans", "--every=1s", "--webhook", url).exit())
        .isZero();

    // Starting it again must keep its webhook, and may give it a secret.
    Map<String, String> withSecret = new HashMap<>(peer);
    withSecret.put("MUSTER_WEBHOOK_SECRET", "key");
    assertThat(muster(withSecret, "standing", "start", "scans", "--every=1s").exit()).isZero();

    plantScan(2, "198.51.100.1");
    plantScan(2, "192.0.2.1");
    await().atMost(Duration.ofMinutes(1)).until(() -> !received.isEmpty());
    assertThat(received).allMatch(event -> event.has("appeared"));
    assertThat(isSigned).isTrue();
    long copies = RunningPact.total(List.of(home), "answer_copies");
    pact.site(2).process().kill();
    awaitStatus(api, status -> status.at("/last_tick/covered").asInt() == 2);
    assertThat(RunningPact.total(List.of(home), "answer_copies"))
        .isEqualTo(copies)
        .isEqualTo(earlier + 1);

    isWebhookUp = false;
    plantScan(1, "192.0.2.2");
    awaitStatus(api, status -> status.path("undelivered").asInt() == 1);
    home.process().kill();
    isWebhookUp = true;
    pact.get().start(List.of(home, pact.site(2)));
    awaitStatus(
        api,
        status ->
            status.at("/last_tick/covered").asInt() == 3
                && status.path("undelivered").asInt() == 0);

    assertThat(received)
        .map(event -> event.path("appeared").toString())
        .containsExactly("[[\"192.0.2.1\",1]]", "[[\"192.0.2.2\",1]]");
    for (JsonNode event : received) {
      String id = event.path("answer").asText();
      assertThat(JSON.readTree(pact.site(2).client().fetch(id).json()).path("rows"))
          .contains(event.at("/appeared/0"));
    }
    api.call("DELETE /v1/saved-questions/scans", "");
    assertThat(api.call("GET" + STANDING, "").status()).isEqualTo(404);
  }

  @Test
  void aWarningIsPostedThoughThereAreNoRows() throws Exception {
    DescribedApi api = new DescribedApi(pact.site(0));
    api.call(
        "PUT /v1/saved-questions/scans",
        "{\"question\": {\"sql\": \"SELECT src_ip FROM firewall WHERE action = 'blocked'\"}}");
    api.call(
        "PUT" + STANDING,
        "{\"every_ms\": 1000, \"webhook\": \"http://127.0.0.1:%d\"}"
            .formatted(webhook.getAddress().getPort()));
    await().atMost(Duration.ofMinutes(1)).until(() -> !warned.isEmpty());
    awaitTickAfter(api, Instant.now().plusSeconds(3));
    api.call("DELETE /v1/saved-questions/scans", "");

    assertThat(warned).singleElement().asString().contains("never_matches");
    assertThat(received).isEmpty();
  }

  @Test
  void itReportsARecordThatIsStoredAfterItsTimeHasLeftTheWindow() throws Exception {
    assertReportsALateRecord("203.0.113", "AND ts BETWEEN now() - INTERVAL '4 seconds' AND now()");
  }

  @Test
  void itDoesSoIfTheWindowIsOnlyInHaving() throws Exception {
    assertReportsALateRecord(
        "198.19.0", "GROUP BY 1 HAVING min(ts) > now() - INTERVAL '4 seconds'");
  }

  private void assertReportsALateRecord(String network, String window) throws Exception {
    DescribedApi api = new DescribedApi(pact.site(0));
    api.call(
        "PUT /v1/saved-questions/scans",
        """
        {"question": {"sql": "SELECT DISTINCT src_ip FROM flows WHERE src_ip <<= '%s.0/24' %s"}}"""
            .formatted(network, window));
    api.call(
        "PUT" + STANDING,
        "{\"every_ms\": 1000, \"webhook\": \"http://127.0.0.1:%d\"}"
            .formatted(webhook.getAddress().getPort()));
    awaitTickAfter(api, Instant.now());
    Instant scanned = Instant.now();
    plantScan(1, network + ".1", scanned);
    awaitTickAfter(api, scanned.plusSeconds(8));
    plantScan(2, network + ".2", scanned);
    Instant overdue = Instant.now().plusSeconds(20);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> received.size() > 1 || Instant.now().isAfter(overdue));
    awaitTickAfter(api, Instant.now().plusSeconds(3));
    api.call("DELETE /v1/saved-questions/scans", "");

    assertThat(received)
        .map(event -> event.path("appeared").toString())
        .containsExactly("[[\"" + network + ".1\"]]", "[[\"" + network + ".2\"]]");
  }

  @Test
  void aPastTickSeesNoLaterRecord() throws Exception {
    DescribedApi api = new DescribedApi(pact.site(0));
    api.call(
        "PUT /v1/saved-questions/scans",
        """
        {"question": {"sql": "SELECT src_ip FROM flows WHERE src_ip <<= '198.18.0.0/24' \
        AND ts > now() - INTERVAL '5 seconds' GROUP BY 1 HAVING count(DISTINCT site) > 1"}}""");
    api.call(
        "PUT" + STANDING,
        "{\"every_ms\": 1000, \"webhook\": \"http://127.0.0.1:%d\"}"
            .formatted(webhook.getAddress().getPort()));
    awaitTickAfter(api, Instant.now());
    Instant first = Instant.now();
    Instant second = first.plusSeconds(6);
    awaitTickAfter(api, second.plusSeconds(6));
    plantScan(2, "198.18.0.1", second);
    plantScan(1, "198.18.0.1", first);
    plantScan(1, "198.18.0.2", second);
    plantScan(2, "198.18.0.2", second);
    await().atMost(Duration.ofMinutes(1)).until(() -> !received.isEmpty());
    awaitTickAfter(api, Instant.now().plusSeconds(3));
    api.call("DELETE /v1/saved-questions/scans", "");

    assertThat(received)
        .map(event -> event.path("appeared").toString())
        .containsExactly("[[\"198.18.0.2\"]]");
  }

  @Test
  void aCountLeavesOutARecordDatedAheadInPresentAndPastTicksAlike() throws Exception {
    DescribedApi api = new DescribedApi(pact.site(0));
    plantScan(1, "198.18.1.1");
    plantScan(1, "198.18.1.1", Instant.now().plusSeconds(300));
    api.call(
        "PUT /v1/saved-questions/scans",
        """
        {"question": {"sql": "SELECT src_ip, count(*) FROM flows WHERE src_ip <<= '198.18.1.0/24' \
        AND ts > now() - INTERVAL '15 minutes' GROUP BY 1 HAVING count(*) > 0"}}""");
    api.call(
        "PUT" + STANDING,
        "{\"every_ms\": 1000, \"webhook\": \"http://127.0.0.1:%d\"}"
            .formatted(webhook.getAddress().getPort()));
    awaitTickAfter(api, Instant.now().plusSeconds(3));
    plantScan(2, "198.18.1.2", Instant.now().minusSeconds(2));
    awaitTickAfter(api, Instant.now().plusSeconds(4));
    api.call("DELETE /v1/saved-questions/scans", "");

    assertThat(received)
        .map(event -> event.path("appeared") + " " + event.path("changed"))
        .containsExactly("[[\"198.18.1.1\",1]] []", "[[\"198.18.1.2\",1]] []");
  }

  /** Each PUT asks for one tick. The rise is too small to be news by itself. */
  @Test
  void twoTicksOverOtherSitesAreComparedInOneQuestion() throws Exception {
    DescribedApi api = new DescribedApi(pact.site(0));
    for (int flow = 0; flow < 5; flow++) {
      plantScan(1, "198.18.2.1");
      plantScan(flow % 2 + 1, "198.18.2.2");
    }
    api.call(
        "PUT /v1/saved-questions/scans",
        """
        {"question": {"min_coverage": 0.6, "sql": "SELECT src_ip, count(*), avg(bytes), max(ts) - min(ts) \
        FROM flows WHERE src_ip <<= '198.18.2.0/24' AND ts > now() - INTERVAL '15 minutes' \
        GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC, 1 LIMIT 10"}}""");
    String start =
        "{\"every_ms\": 600000, \"webhook\": \"http://127.0.0.1:%d\"}"
            .formatted(webhook.getAddress().getPort());
    api.call("PUT" + STANDING, start);
    await().atMost(Duration.ofMinutes(1)).until(() -> !received.isEmpty());
    pact.site(2).process().kill();
    try {
      plantScan(1, "198.18.2.1");
      api.call("PUT" + STANDING, start);
      await().atMost(Duration.ofMinutes(1)).until(() -> received.size() > 1);
    } finally {
      api.call("DELETE /v1/saved-questions/scans", "");
      pact.get().start(List.of(pact.site(2)));
    }

    assertThat(received.get(1).path("changed"))
        .map(row -> row.get(0).asText() + " " + row.get(1))
        .containsExactly("198.18.2.1 6");
  }

  @Test
  void aQuestionThatNeedsAbsentNetworkFilesIsNotSavedOverIt() throws Exception {
    DescribedApi api = new DescribedApi(pact.site(0));
    String body =
        "{\"question\": {\"sql\": \"SELECT DISTINCT src_ip FROM flows JOINED WHERE dst_port = 1\"}}";
    String join = "JOIN as_networks(13335) n ON src_ip <<= n.network";
    api.call("PUT /v1/saved-questions/scans", body.replace("JOINED", ""));
    api.call("PUT" + STANDING, "{\"every_ms\": 1000}");
    awaitTickAfter(api, Instant.now());
    var reply = api.call("PUT /v1/saved-questions/scans", body.replace("JOINED", join));
    api.call("DELETE /v1/saved-questions/scans", "");

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.json().toString()).contains("no MMDB files");
  }

  private static void awaitTickAfter(DescribedApi api, Instant time) {
    awaitStatus(
        api,
        status ->
            status.at("/last_tick/covered").asInt() == 3
                && Instant.parse(status.at("/last_tick/as_of").asText()).isAfter(time));
  }

  private static void awaitStatus(DescribedApi api, Predicate<JsonNode> condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> api.call("GET" + STANDING, "").json(), condition);
  }

  private static void plantScan(int site, String source) throws Exception {
    plantScan(site, source, Instant.now());
  }

  private static void plantScan(int site, String source, Instant time) throws Exception {
    String batch =
        "ts,duration_ms,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes,tcp_flags\n"
            + "%s,,%s,10.0.0.1,,22,6,1,60,2\n".formatted(time, source);
    assertThat(new DescribedApi(pact.site(site)).call("POST /v1/tables/flows", batch).status())
        .isEqualTo(200);
  }
}
