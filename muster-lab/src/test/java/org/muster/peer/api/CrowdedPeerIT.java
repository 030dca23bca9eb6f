package org.muster.peer.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.client.Question;
import org.muster.core.memory.PeerMemory;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;

/**
 * Many clients at once send large inputs to a peer with the least memory that the launcher takes.
 */
@EnabledOnOs(OS.LINUX)
class CrowdedPeerIT {
  private static final long HEAP = PeerMemory.heapMegabytes(PeerMemory.LEAST_MEGABYTES);
  private static final String NESTED = "[".repeat(400) + "]".repeat(400);

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(
          PactDesign.of(1)
              .withJavaOptions(
                  List.of("-Xmn" + HEAP / 4 + "m", "-Xms" + HEAP + "m", "-Xmx" + HEAP + "m")));

  @AutoClose
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AfterEach
  void thePeerStillStoresAndAnswers() throws IOException {
    MeasuredPeer peer = new MeasuredPeer(pact);
    peer.store(10);
    assertThat(peer.client().ask(Question.of("SELECT count(*) FROM flows")).rows()).hasSize(1);
  }

  /** The peer lists its own calls, so a new one is tried too. */
  @Test
  void everyCallBearsDeeplyNestedBodies() throws IOException {
    JsonNode calls =
        Replies.JSON
            .readTree(
                http.sendAsync(request("GET /v1/nothing", ""), BodyHandlers.ofString())
                    .join()
                    .body())
            .at("/error/calls");
    assertThat(calls).hasSizeGreaterThan(30);

    for (JsonNode call : calls) {
      String name = call.asText().replaceAll("\\{\\w+}", "unknown");
      boolean hasBody = name.startsWith("P");
      assertThat(atOnce(20, name, hasBody ? nested(300) : "")).as(name).doesNotContain(500);
    }
    for (String name :
        List.of(
            "POST /v1/queries",
            "POST /v1/lists",
            "POST /v1/exports?format=csv",
            "PUT /v1/saved-questions/deep")) {
      assertThat(atOnce(3, name, nested(12_000))).as(name).isSubsetOf(400, 413, 429);
    }
  }

  @Test
  void fetchedAnswersWaitInTheirRoom() throws IOException {
    String id =
        pact.site(0)
            .client()
            .ask(
                Question.of(
                    "SELECT n, repeat(md5(n::text), 5) AS t FROM generate_series(1, 20000) n"))
            .id();
    String question =
        "{\"local\": true, \"sql\": \"SELECT count(*) FROM muster_answer('" + id + "')\"}";

    assertThat(atOnce(100, "POST /v1/queries", question)).contains(200).isSubsetOf(200, 422, 429);
    assertThat(atOnce(60, "GET /v1/exports/" + id + "?format=csv", ""))
        .contains(200)
        .isSubsetOf(200, 429);
    assertThat(atOnce(100, "GET /v1/answers/" + id, "")).contains(200).isSubsetOf(200, 429);
  }

  @Test
  void eachUseOfAListIsCounted() throws IOException {
    new MeasuredPeer(pact).store(100);
    String rows =
        IntStream.range(0, 100_000)
            .mapToObj(
                n ->
                    "[\"20.%d.%d.%d\", %d]".formatted(n >> 14, n >> 7 & 127, n % 128 * 2, n % 1000))
            .collect(joining(","));
    String sql =
        IntStream.range(0, 40)
            .mapToObj(
                "SELECT count(*) FROM flows JOIN iocs ON src_ip = ip WHERE ts > now() - INTERVAL '5 minutes' AND score >= %d"
                    ::formatted)
            .collect(joining(" UNION ALL "));
    String question =
        """
        {"sql": "%s", "deadline_ms": 100000, "tables": {"iocs": {"rows": [%s],
          "columns": [{"name": "ip", "type": "inet"}, {"name": "score", "type": "integer"}]}}}"""
            .formatted(sql, rows);

    assertThat(atOnce(1, "POST /v1/queries", question)).containsExactly(200);
  }

  @ParameterizedTest
  @CsvSource({"150, 200", "1500, 422"})
  void aWideGroupingIsAnsweredOrToldThatItIsTooLarge(int measures, int status) {
    String flows =
        IntStream.range(0, 2_000)
            .mapToObj(
                n ->
                    "%s,198.51.100.1,192.0.2.1,%d,%d,6,1,60\n"
                        .formatted(Instant.now(), 32_768 + 16 * n, n % 1_024))
            .collect(joining("", "ts,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes\n", ""));
    assertThat(atOnce(1, "POST /v1/tables/flows", flows)).containsExactly(200);
    String question =
        IntStream.range(0, measures)
            .mapToObj("sum(bytes::float8) FILTER (WHERE dst_port = %d)"::formatted)
            .collect(
                joining(
                    ", ",
                    "{\"deadline_ms\": 100000, \"sql\": \"SELECT src_port, ",
                    " FROM flows WHERE ts > now() - INTERVAL '15 minutes' GROUP BY 1 ORDER BY 1 LIMIT 1\"}"));

    assertThat(atOnce(1, "POST /v1/queries", question)).containsExactly(status);
  }

  @Test
  void nestedDeviationsAreRejectedBeforeTheyFillTheHeap() {
    String sql = "SELECT bytes AS a, src_ip AS ip FROM flows";
    for (int level = 0; level < 18; level++) {
      sql = "SELECT stddev(a) AS a, ip FROM (" + sql + ") t GROUP BY ip";
    }
    String question = "{\"deadline_ms\": 60000, \"sql\": \"" + sql + "\"}";

    assertThat(atOnce(1, "POST /v1/queries", question)).containsExactly(400);
  }

  private static String nested(int arrays) {
    return "{\"objects\": [{\"value\": [" + (NESTED + ",").repeat(arrays) + "1]}]}";
  }

  private List<Integer> atOnce(int clients, String call, String body) {
    HttpRequest request = request(call, body);
    List<CompletableFuture<HttpResponse<Void>>> replies =
        IntStream.range(0, clients)
            .mapToObj(_ -> http.sendAsync(request, BodyHandlers.discarding()))
            .toList();
    return replies.stream().map(reply -> reply.join().statusCode()).toList();
  }

  private static HttpRequest request(String call, String body) {
    int space = call.indexOf(' ');
    return HttpRequest.newBuilder(URI.create(pact.site(0).url() + call.substring(space + 1)))
        .header("Authorization", "Bearer " + pact.site(0).token())
        .method(call.substring(0, space), BodyPublishers.ofString(body))
        .timeout(Duration.ofMinutes(2))
        .build();
  }
}
