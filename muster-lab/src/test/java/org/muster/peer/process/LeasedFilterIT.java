package org.muster.peer.process;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.peer.audit.AuditFiles;

/** A leased filter on real processes under the default policy, from its builds to a replay. */
class LeasedFilterIT {
  private static final int SITES = 24;
  private static final int RARE_SOURCES = 6_000;
  private static final String SCANNER = "198.51.100.1";
  private static final String BOT = "198.51.100.2";
  private static final String SQL =
      "SELECT src_ip, count(DISTINCT site), sum(bytes) FROM flows"
          + " WHERE ts > now() - INTERVAL '15 minutes' GROUP BY 1"
          + " HAVING count(DISTINCT site) > 20 ORDER BY 1 LIMIT 10";

  @TempDir Path folder;
  private int asked;

  @Test
  void sitesKeepRareSourcesAtHomeAndAnswersStayExact() throws IOException {
    PactDesign design = PactDesign.of(SITES).withSitesPerProcess(12).withDefaultPolicy(true);
    try (TestPact pact = TestPact.up(folder.resolve("pact"), design)) {
      for (int site = 0; site < SITES; site++) {
        int first = 20 + site;
        Stream<String> rare =
            IntStream.range(0, RARE_SOURCES)
                .mapToObj(n -> "%d.0.%d.%d".formatted(first, n >> 8, n & 255));
        log(
            pact.site(site),
            Stream.concat(rare, site < 3 ? Stream.of(SCANNER, BOT) : Stream.of(SCANNER)));
      }
      PactSite watched = pact.site(1);

      // Frequent questions have two filters built, which takes two turns or more.
      Awaitility.await()
          .atMost(Duration.ofMinutes(3))
          .pollInterval(Duration.ofSeconds(1))
          .untilAsserted(
              () -> {
                ask(pact);
                assertThat(rowsSent(watched)).endsWith(1L);
              });
      assertThat(text(ask(pact))).isEqualTo("[[198.51.100.1,24,1440]]");

      for (PactSite site : pact.sites().subList(3, 22)) {
        log(site, Stream.of(BOT));
      }
      Answer amended = ask(pact);
      assertThat(text(amended)).isEqualTo("[[198.51.100.1,24,1440],[198.51.100.2,22,1320]]");
      Awaitility.await().untilAsserted(() -> assertThat(rowsSent(watched)).endsWith(1L, 2L));

      watched.process().kill();
      pact.start(List.of(watched));
      JsonNode replayed =
          Awaitility.await()
              .ignoreExceptions()
              .until(() -> watched.client().get("/v1/contributions/" + amended.id()), _ -> true);
      assertThat(replayed.path("includes_rows_kept_home").asBoolean()).isTrue();
      assertThat(replayed.has("rows_digest")).isFalse();
      assertThat(replayed.path("outputs").path(0).path("rows"))
          .hasSize(RARE_SOURCES + 2)
          .anyMatch(row -> row.path(0).asText().equals(BOT));

      // Half of the sites have now lost their leases, and the others have not.
      assertThat(text(ask(pact))).isEqualTo(text(amended));
    }
  }

  private static void log(PactSite site, Stream<String> sources) throws IOException {
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    StringBuilder flows = new StringBuilder("ts,src_ip,dst_ip,proto,packets,bytes\n");
    // Many sources with one target would look like a flood, which estimates leave out.
    sources.forEach(
        source ->
            flows.append(
                "%s,%s,192.0.2.%d,6,1,60\n".formatted(now, source, source.hashCode() & 127)));
    site.client().ingest("flows", ofString(flows.toString()), "flows-" + flows.length());
  }

  /** The sites of the second process take turns, so that none runs out of its budget. */
  private Answer ask(TestPact pact) throws IOException {
    return pact.site(12 + asked++ % 12).client().ask(Question.of(SQL).withMinCoverage(1));
  }

  private static String text(Answer answer) {
    return answer.rows().toString().replaceAll("[\" ]", "");
  }

  /** How many rows the site has sent in each pass of the question, by its audit log. */
  private static List<Long> rowsSent(PactSite site) throws IOException {
    List<Long> rows = new ArrayList<>();
    AuditFiles.under(Path.of(site.stateDir()))
        .read(
            Instant.EPOCH,
            entry -> {
              if (entry.release() != null && entry.asked().sql().equals(SQL)) {
                rows.add(entry.release().rows());
              }
            });
    return rows;
  }
}
