package org.muster.peer.lists;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.client.Answer;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.client.lists.IndicatorFile;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.peer.context.SampleDatabases;

/** Six sites under the default policy, in two processes. Only the first site has MMDB files. */
@SuppressWarnings("NullAway.Init")
class ListsIT {
  private static final String BY_LABEL =
      "SELECT label, count(*) AS flows FROM flows JOIN iocs ON src_ip <<= ip GROUP BY 1 ORDER BY 1";

  @TempDir private static Path folder;
  @AutoClose private static TestPact pact;

  @BeforeAll
  static void start() throws IOException {
    pact =
        TestPact.found(
            folder.resolve("pact"),
            PactDesign.of(6).withSitesPerProcess(3).withDefaultPolicy(true));
    Files.writeString(
        Path.of(pact.site(0).command().getLast(), "site-0000.toml"),
        "\n[context]\ndatabases = [\"%s\", \"%s\"]\n"
            .formatted(SampleDatabases.owners(folder), SampleDatabases.countries(folder)),
        APPEND);
    pact.start();
    String flows =
        """
        ts,src_ip,dst_ip,src_port,dst_port,proto,duration_ms,packets,bytes,tcp_flags
        %1$s,89.160.20.112,192.0.2.1,999,22,6,1,1,60,2
        %1$s,1.128.0.1,192.0.2.1,999,22,6,1,1,60,2
        %1$s,1.128.0.2,192.0.2.1,999,22,6,1,1,60,2
        %1$s,2001:218::1,2001:db8::1,999,22,6,1,1,60,2
        """
            .formatted(Instant.ofEpochSecond(Instant.now().getEpochSecond()));
    for (PactSite site : pact.sites()) {
      site.client().ingest("flows", ofString(flows), "flows");
    }
  }

  @Test
  void aLongListTravelsOnceAndAgainToSitesThatHaveLostIt() throws IOException {
    String text =
        "ip,label\n1.128.0.0/16,heron\n2001:218::1,crane\n"
            + IntStream.range(2, 100_000)
                .mapToObj(n -> "45.%d.%d.%d,unseen\n".formatted(n >> 16, n >> 8 & 255, n & 255))
                .collect(Collectors.joining());
    Question question =
        Question.of(BY_LABEL)
            .withMinCoverage(1)
            .withTables(Map.of("iocs", IndicatorFile.parse(text).table()));
    List<Long> before = fetched();
    for (int asker : List.of(0, 0, 4)) {
      assertThat(pact.site(asker).client().ask(question).rows())
          .hasToString("[[\"crane\", 6], [\"heron\", 12]]");
    }
    List<Long> after = fetched();
    assertThat(IntStream.range(0, 6).mapToObj(site -> after.get(site) - before.get(site)))
        .containsExactly(0L, 1L, 1L, 1L, 1L, 1L);

    String id = pact.site(0).client().ask(question).id();
    pact.site(3).process().kill();
    pact.start(pact.sites().subList(3, 6));
    assertThatThrownBy(() -> pact.site(3).client().get("/v1/contributions/" + id))
        .isInstanceOf(PeerException.class);
    Answer again = pact.site(0).client().ask(question);
    assertThat(again.rows()).hasToString("[[\"crane\", 6], [\"heron\", 12]]");
    assertThat(fetched().subList(3, 6)).containsOnly(1L);
    await()
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(pact.site(3).client().get("/v1/contributions/" + again.id()).toString())
                    .contains("heron"));
  }

  @Test
  @SuppressWarnings("InlineFormatString") // Its name tells what the text is.
  void aReplayMakesTheListOfAnEarlierAnswerAgain() throws IOException {
    String ports =
        "SELECT src_ip, array_agg(DISTINCT dst_port) AS ports FROM flows GROUP BY 1 LIMIT 50";
    String over =
        "SELECT count(*) FROM flows JOIN muster_answer('%s') USING (src_ip) WHERE ports[1] = dst_port";
    String first = pact.site(0).client().ask(Question.of(ports)).id();
    String id = pact.site(0).client().ask(Question.of(over.formatted(first))).id();
    pact.site(3).process().kill();
    pact.start(pact.sites().subList(3, 6));

    assertThat(pact.site(3).client().get("/v1/contributions/" + id).path("outputs")).isNotEmpty();
  }

  @Test
  void aPageWithoutAddressesHasTheColumnsOfContextToo() throws Exception {
    assertThat(muster(0, "query", "--context", "--format", "csv", "SELECT NULL::inet AS ip").out())
        .isEqualTo("ip,ip_asn,ip_owner,ip_country\n,,,\n");
  }

  @Test
  void theCommandLineAttachesAFileAndTheStoredAnswerNamesIt() throws Exception {
    Path file =
        Files.writeString(
            folder.resolve("iocs.csv"), "IP,Label\n89.160.20[.]112,heron\nevil.example,crane\n");
    Launcher.Result asked =
        muster(
            0,
            "query",
            "--table",
            "iocs=" + file,
            "--context",
            "--format",
            "csv",
            "SELECT DISTINCT src_ip, label FROM flows JOIN iocs ON src_ip = ip");
    assertThat(asked.out())
        .as(asked.err())
        .isEqualTo(
            "src_ip,label,src_ip_asn,src_ip_owner,src_ip_country\n89.160.20.112,heron,64513,Birch Cloud,SE\n");
    assertThat(asked.err())
        .contains(
            "Every member that is asked can see them",
            "Line 3 has no address",
            "not part of the answer");

    String id = asked.err().replaceFirst("(?s).*answer ([0-9a-f]{40}).*", "$1");
    assertThat(muster(5, "verify", id, "--table", "iocs=" + file).out())
        .contains("is sound", "It read the list iocs, of 1 rows");
    Files.writeString(file, "1.128.0.1,heron\n", APPEND);
    assertThat(muster(5, "verify", id, "--table", "iocs=" + file).err())
        .contains("It did not read");
  }

  @Test
  void theAskersDatabasesDecideWhateverOtherSitesHold() throws IOException {
    Question question =
        Question.of(
                "SELECT owner, country, count(*) FROM flows JOIN as_networks(64512, 64513) ON src_ip <<= network GROUP BY 1, 2 ORDER BY 1")
            .withMinCoverage(1);
    Answer answer = pact.site(0).client().ask(question);
    assertThat(answer.rows())
        .hasToString("[[\"Birch Cloud\", \"SE\", 6], [\"Rowan Telecom\", null, 12]]");
    assertThat(pact.site(2).client().fetch(answer.id()).json())
        .isEqualTo(answer.json())
        .contains("\"name\":\"as_networks(64512, 64513)\"");
    assertThat(
            pact.site(0)
                .client()
                .ask(
                    question.withSql(
                        "SELECT DISTINCT src_ip FROM flows WHERE src_ip <<= ANY (SELECT network FROM country_networks('jp'))"))
                .rows())
        .hasToString("[[\"2001:218::1\"]]");
    assertThatThrownBy(() -> pact.site(1).client().ask(question))
        .hasMessageContaining("no MMDB files");
  }

  @Test
  void aFileThatThePeerHasReadCanBeSentBackAsATable() throws IOException {
    JsonNode list =
        pact.site(1).client().call("POST", "/v1/lists", ofString("ip,label\n1.128.0[.]1,heron\n"));
    String body =
        "{\"sql\": \"%s\", \"tables\": {\"iocs\": {\"rows\": %s, \"columns\": %s}}}"
            .formatted(BY_LABEL, list.path("rows"), list.path("columns"));
    JsonNode answer = pact.site(1).client().call("POST", "/v1/queries", ofString(body));
    assertThat(answer.path("rows")).hasToString("[[\"heron\",6]]");
    assertThat(answer.at("/lists/0/sha256").asText()).hasSize(64);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      l     | inet    | [["1.2.3.4"], ["1.2.3"]] | In row 2 of "l", column "v": '1.2.3' is not a valid inet
      l     | integer | [[1.5]]                  | not a valid integer
      l     | inet    | [["1.2.3.4", 1]]         | one value for each column
      l     | inet    | ["1.2.3.4"]              | Write "tables"
      l     | json    | []                       | cannot have the type "json"
      flows | inet    | []                       | one of the pact's tables
      """)
  void aBadTableIsExplained(String name, String type, String rows, String message) {
    String body =
        "{\"sql\": \"SELECT 1\", \"tables\": {\"%s\": {\"columns\": [{\"name\": \"v\", \"type\": \"%s\"}], \"rows\": %s}}}"
            .formatted(name, type, rows);
    assertThatThrownBy(() -> pact.site(1).client().call("POST", "/v1/queries", ofString(body)))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            PeerException.class, error -> assertThat(error.code()).isEqualTo("invalid_query"));
  }

  private static List<Long> fetched() throws IOException {
    List<Long> counts = new ArrayList<>();
    for (PactSite site : pact.sites()) {
      counts.add(site.client().counters().path("lists_fetched").asLong());
    }
    return counts;
  }

  private static Launcher.Result muster(int site, Object... arguments) throws Exception {
    return Launcher.muster(
        Map.of(
            "MUSTER_URL",
            pact.site(site).url().toString(),
            "MUSTER_TOKEN",
            pact.site(site).token()),
        arguments);
  }
}
