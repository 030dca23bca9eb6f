package org.muster.peer.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.peer.api.DescribedApi.Reply;
import org.muster.sql.Cookbook;

/**
 * The HTTP calls, on real processes. Tests share the pact, so each writes flows with an IP protocol
 * number of its own.
 */
class HttpApiIT {
  private static final String FLOWS =
      "ts,duration_ms,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes,tcp_flags\n";
  private static final String ASK = "POST /v1/queries";

  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(5));

  @Test
  void headAndProxiedRequestsAreServedAndAWrongMethodNamesTheRightOnes() throws Exception {
    String script =
        """
        curl -sI "$0/healthz"
        curl -s --request-target "$0/v1/status" --oauth2-bearer "$1" "$0"
        curl -si -X DELETE --oauth2-bearer "$1" "$0/v1/status"
        """;
    String replies =
        Launcher.run(
                Map.of(),
                List.of("sh", "-c", script, pact.site(0).url().toString(), pact.site(0).token()))
            .out();
    assertThat(replies).containsSubsequence("200 OK", "site-0000", "405", "Allow: GET, HEAD");
  }

  @Test
  void theDescriptionNamesJustTheCallsThatAreServed() throws Exception {
    DescribedApi api = api(0);
    Reply nothing = api.call("GET /v1/nothing", "");
    assertThat(nothing.status()).isEqualTo(404);
    assertThat(nothing.json().at("/error/calls").valueStream().map(JsonNode::asText))
        .containsExactlyInAnyOrderElementsOf(api.describedCalls());

    for (String described : api.describedCalls()) {
      String call = described.replaceAll("\\{.*}", "anything");
      assertThat(api.call(call, "", "Authorization", "Bearer " + pact.site(1).token()).status())
          .as(call)
          .isEqualTo(401);
      if (described.startsWith("GET") && call.equals(described)) {
        assertThat(api.call(call, "").status()).as(call).isEqualTo(200);
      }
    }
  }

  /** They begin as UTF-32 does, with an odd byte order, no such character, and half of one. */
  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"\0\0{\0", "\0\0\0{\0\21\0\0", "\0\0\0{\0\0"})
  void aBodyThatCannotBeDecodedIsTheClientsMistake(String body) throws Exception {
    DescribedApi api = api(0);
    Map<String, Integer> statuses = new TreeMap<>();
    for (String call : api.callsThatTakeJson()) {
      statuses.put(call, api.call(call.replaceAll("\\{.*}", "anything"), body).status());
    }
    assertThat(statuses).containsEntry(ASK, 400);
    assertThat(Maps.filterValues(statuses, status -> status / 100 != 4)).isEmpty();
  }

  @Test
  void statusAndMembersDescribeThePact() throws Exception {
    assertThat(api(2).call("POST /v1/recovery/accept", "").text())
        .isEqualTo(api(2).call("GET /v1/status", "").text())
        .contains("\"site\":\"site-0002\",\"ready\":true,\"recovering\":false,\"members\":5");
    assertThat(pact.site(2).client().members())
        .map(member -> member.site() + member.kind() + member.region())
        .isEqualTo(
            pact.sites().stream().map(site -> site.site() + site.kind() + site.region()).toList());
  }

  @Test
  void aTimeBeyondTheCalendarIsTheClientsMistake() throws Exception {
    for (String time : List.of("+999999-01-01T00:00:00Z", "-999999-01-01T00:00:00Z")) {
      assertThat(ask(0, question("SELECT now()").put("as_of", time)).status()).isEqualTo(400);
    }
  }

  @Test
  void anAnswerIsExactAndEveryPeerGivesItsBytesAgain() throws Exception {
    Reply first = api(1).call("POST /v1/tables/flows", FLOWS + flow(1, 100) + flow(1, 20));
    api(3).call("POST /v1/tables/flows", FLOWS + flow(1, 3));

    Reply answer = ask(0, question(totalOf(1)).put("as_of", "2027-01-04T13:00:00Z"));
    assertThat(answer.json().path("rows").toString()).isEqualTo("[[3,123]]");
    assertThat(answer.json().path("as_of").asText()).isEqualTo("2027-01-04T13:00:00.000Z");
    assertThat(answer.json().at("/manifest/covered/1/snapshot"))
        .isEqualTo(first.json().path("snapshot"));
    for (int site = 0; site < 5; site++) {
      assertThat(api(site).call("GET /v1/answers/" + answer.json().path("id").asText(), "").text())
          .isEqualTo(answer.text());
    }
    assertThat(api(0).call("GET /v1/answers/nonsense", "").status()).isEqualTo(404);
    assertThat(api(0).call("GET /v1/answers/" + "0".repeat(40), "").code())
        .isEqualTo("unavailable");
  }

  @Test
  void aSavedQuestionIsAskedListedInTheHistoryAndExported() throws Exception {
    DescribedApi api = api(1);
    api.call("POST /v1/tables/flows", FLOWS + flow(41, 1));
    String path = " /v1/saved-questions/Who%20scans+us";
    ObjectNode question = question("SELECT src_ip, '=1' AS label FROM flows WHERE proto = 41");
    assertThat(api.call("PUT" + path, "{\"question\": {\"sql\": \"\", \"min\": 1}}").code())
        .isEqualTo("invalid_query");
    api.call("PUT" + path, "{\"question\": " + question + "}");
    assertThat(api.call("GET /v1/saved-questions", "").json().findValuesAsText("name"))
        .containsExactly("Who scans+us");

    String saved = api.call("GET" + path, "").json().path("question").toString();
    String id = api.call(ASK, saved).json().path("id").asText();
    assertThat(api.call("GET /v1/answers?contains=PROTO+%3D+41", "").text())
        .contains(id, "\"analyst\":\"operator\"", "\"rows\":1,\"covered\":5,\"members\":5");
    assertThat(api.call("GET /v1/answers?analyst=nobody", "").json().path("answers")).isEmpty();

    String export = "GET /v1/exports/" + id;
    assertThat(api(3).download(export + "?format=blocklist"))
        .contains(id, "5 of 5 sites")
        .endsWith("\n192.0.2.1\n");
    assertThat(api(3).download(export + "?format=stix")).contains(id, "value = '192.0.2.1'");
    assertThat(api(3).download(export + "?format=csv")).contains("\"'=1\"");
    assertThat(api.call(export + "?format=stix&column=label", "").code()).isEqualTo("bad_request");

    String many =
        "SELECT '11.0.0.0'::inet + (1000 * m + n) FROM generate_series(1, 30) a(m), generate_series(1, 1000) b(n)";
    String large = ask(1, question(many)).json().path("id").asText();
    assertThat(api.call("GET /v1/exports/" + large + "?format=stix", "").code())
        .isEqualTo("too_large");

    api.call("DELETE" + path, "");
    assertThat(api.call("GET" + path, "").status()).isEqualTo(404);
  }

  @Test
  void theCookbooksListTakesTenThousandIndicators() throws Exception {
    String last = "2001:db8:ffff:ffff:abcd:ef01:2345:270f";
    api(2).call("POST /v1/tables/flows", FLOWS + flow(99, 1).replace("192.0.2.1", last));
    String list =
        IntStream.range(0, 10_000)
            .mapToObj("('2001:db8:ffff:ffff:abcd:ef01:2345:%x'::inet, 'heron')"::formatted)
            .collect(Collectors.joining(", ", "VALUES ", ")"));
    String recipe = requireNonNull(Cookbook.recipes().get("A list of indicators"));

    JsonNode rows = ask(0, question(recipe.replaceFirst("VALUES .*", list))).json().path("rows");

    assertThat(rows).hasSize(10_000);
    assertThat(rows.path(0).toString()).contains(last + "\",1,");
  }

  @Test
  void aRepeatedKeyStoresNothingEvenAfterACrash() throws Exception {
    String large = FLOWS + flow(2, 1).repeat(50_000);
    Reply first = api(4).call("POST /v1/tables/flows", large, "Idempotency-Key", "once");
    assertThat(first.json().path("rows").asInt()).isEqualTo(50_000);

    pact.site(4).process().kill();
    pact.get().start(List.of(pact.site(4)));
    assertThat(api(4).call("POST /v1/tables/flows", large, "Idempotency-Key", "once"))
        .isEqualTo(first);
    assertThat(ask(4, question(totalOf(2))).json().path("rows").toString())
        .isEqualTo("[[50000,50000]]");
  }

  @Test
  void oneBadRowIsNamedAndNothingIsStored() throws Exception {
    Reply reply =
        api(0)
            .call("POST /v1/tables/flows", FLOWS + flow(3, 1) + flow(3, 1).replace(".1,", ".256,"));
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.text()).contains("line 3");
    assertThat(ask(0, question(totalOf(3))).json().path("rows").toString()).isEqualTo("[[0,null]]");
  }

  @Test
  void badQuestionsSayWhatIsWrong() throws Exception {
    Reply misspelt = ask(0, question("SELECT site,\n  bites FROM flows"));
    assertThat(misspelt.status()).isEqualTo(400);
    assertThat(misspelt.json().at("/error/line").asInt()).isEqualTo(2);
    assertThat(misspelt.json().at("/error/column").asInt()).isEqualTo(3);

    assertThat(api(0).call(ASK, "{\"sql\": ").code()).isEqualTo("invalid_query");
    assertThat(ask(0, question("SELECT 1").put("min_coverage", 90)).text()).contains("0 to 1");
    assertThat(ask(0, question("SELECT 1").put("min_coverge", 1)).text()).contains("min_coverge");

    api(2).call("POST /v1/tables/flows", FLOWS + flow(4, 0));
    Reply division = ask(0, question("SELECT sum(packets / bytes) FROM flows WHERE proto = 4"));
    assertThat(division.status()).isEqualTo(422);
    assertThat(division.code()).isEqualTo("query_failed");
  }

  @Test
  void aSiteThatLeftIsNamedAndCanBeInsistedOn() throws Exception {
    pact.site(3).process().stop();
    String gone = "[{\"site\":\"site-0003\",\"reason\":\"unreachable\"}]";

    Reply answer = ask(0, question(totalOf(5)).put("min_coverage", 0.8));
    assertThat(answer.json().at("/manifest/missing").toString()).isEqualTo(gone);

    ObjectNode insisting = question(totalOf(5)).put("min_coverage", 0.1).put("deadline_ms", 3000);
    insisting.putArray("require_sites").add("site-0003");
    Reply refusal = ask(0, insisting);
    assertThat(refusal.status()).isEqualTo(503);
    assertThat(refusal.json().at("/error/missing").toString()).contains("site-0003");
  }

  @Test
  void aStreamShowsProgressUntilItIsCancelled() throws Exception {
    pact.site(2).process().kill();
    try (Stream<JsonNode> stream = api(0).stream(hopeless())) {
      Iterator<JsonNode> events = stream.iterator();
      String cancel = "DELETE /v1/queries/" + events.next().path("handle").asText();
      JsonNode event = events.next();
      while (event.path("reached").asInt() < 4) {
        event = events.next();
      }
      assertThat(api(0).call(cancel, "").text()).isEqualTo("{\"cancelled\":true}");
      while (events.hasNext()) {
        event = events.next();
      }
      assertThat(event.at("/error/code").asText()).isEqualTo("cancelled");
    }
    awaitNoRoles();
  }

  @Test
  void hangingUpCancelsAcrossThePact() throws Exception {
    pact.site(2).process().kill();
    try (Stream<JsonNode> stream = api(0).stream(hopeless())) {
      assertThat(stream.anyMatch(event -> event.path("reached").asInt() == 4)).isTrue();
      assertThat(RunningPact.total(living(), "roots_held")).isPositive();
    }
    awaitNoRoles();
  }

  /** Returns a question that would wait for ten minutes while a site is down. */
  private static String hopeless() {
    return question(totalOf(6)).put("deadline_ms", 600_000).toString();
  }

  private static void awaitNoRoles() {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                RunningPact.total(living(), "roots_held")
                        + RunningPact.total(living(), "calls_held")
                    == 0);
  }

  private static List<PactSite> living() {
    return pact.sites().stream().filter(site -> site.process().handle().isPresent()).toList();
  }

  private static DescribedApi api(int site) throws Exception {
    return new DescribedApi(pact.site(site));
  }

  private static Reply ask(int site, ObjectNode question) throws Exception {
    return api(site).call(ASK, question.toString());
  }

  private static ObjectNode question(String sql) {
    return JsonNodeFactory.instance.objectNode().put("sql", sql).put("min_coverage", 1);
  }

  private static String totalOf(int protocol) {
    return "SELECT count(*), sum(bytes) FROM flows WHERE proto = " + protocol;
  }

  private static String flow(int protocol, long bytes) {
    return "%s,,192.0.2.1,2001:db8::2,,,%d,1,%d,\n".formatted(Instant.now(), protocol, bytes);
  }
}
