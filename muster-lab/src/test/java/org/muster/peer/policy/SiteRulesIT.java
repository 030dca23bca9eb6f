package org.muster.peer.policy;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.muster.lab.testpact.Launcher.muster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.Launcher.Result;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.peer.configuration.ConfigurationFile;

/** Real processes: one site with no limits, one with the default policy, and a strict hospital. */
class SiteRulesIT {
  private static final String HEADER =
      "ts,duration_ms,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes,tcp_flags\n";
  private static final int FLOWS = 2_500;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir static Path folder;
  private static TestPact pact;
  private static PactSite open;
  private static PactSite usual;
  private static PactSite hospital;

  @BeforeAll
  static void start() throws IOException {
    pact = TestPact.found(folder.resolve("pact"), PactDesign.of(3));
    open = pact.site(0);
    usual = pact.site(1);
    hospital = pact.site(2);
    edit(configuration(usual), "unlimited = true", "");
    edit(
        configuration(hospital),
        "unlimited = true",
        """
        columns = { "flows.src_port" = "never" }
        per_query = { disclosed_bytes = 1000 }
        """);
    pact.start();
    for (PactSite site : pact.sites()) {
      site.client().ingest("flows", ofString(flows(FLOWS)), "first");
    }
  }

  @AfterAll
  static void stop() throws IOException {
    pact.close();
  }

  @Test
  void aSiteThatSaysNoIsMissingAndTheRestIsExact() throws Exception {
    Answer subnets =
        ask("SELECT subnet(dst_ip, 24), count(*) FROM flows WHERE proto = 6 GROUP BY 1");
    assertThat(subnets.manifest().missing()).isEmpty();

    Answer hosts = ask("SELECT count(DISTINCT dst_ip), count(*) FROM flows WHERE proto = 6");
    assertThat(declining(hosts)).isEmpty();
    assertThat(hosts.rows().toString()).isEqualTo("[[10, " + 3 * FLOWS + "]]");
    assertThat(declining(ask("SELECT count(*) FROM flows WHERE src_port = 53")))
        .containsExactly(hospital.site());
    assertThat(declining(ask("SELECT bytes, count(*) FROM flows GROUP BY 1")))
        .containsExactly(hospital.site());

    Answer raw = ask("SELECT DISTINCT ts, src_ip, dst_ip FROM flows WHERE proto = 6");
    assertThat(declining(raw)).containsExactly(usual.site(), hospital.site());
    assertThat(raw.rows()).hasSize(FLOWS);
    try (InputStream page = URI.create(hospital.url() + "/metrics").toURL().openStream()) {
      assertThat(new String(page.readAllBytes(), UTF_8))
          .containsPattern("muster_declined_questions_total.rule=.columns.. [1-9]");
    }

    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(muster("audit", "--config", configuration(hospital)).out())
                    .contains(
                        "operator at " + open.site(),
                        "from [flows.dst_ip]",
                        "declined: flows.src_port may be used never",
                        "disclosed_bytes, and may have 1000",
                        "SELECT DISTINCT ts, src_ip, dst_ip"));
  }

  @Test
  void anAnalystsTokenHasItsOwnRightsUntilItIsRevoked() throws Exception {
    Path site = configuration(open);
    MusterClient alice =
        new MusterClient(
            open.url(), muster("token", "add", "--config", site, "alice").out().strip());

    assertThat(alice.ask(Question.of("SELECT count(*) FROM sites")).rows().toString())
        .isEqualTo("[[3]]");
    assertThatThrownBy(() -> alice.ingest("flows", ofString(HEADER), "k"))
        .hasMessageContaining("no right to ingest");
    assertThatThrownBy(alice::acceptLoss).hasMessageContaining("no right to administer");
    assertThat(muster("token", "list", "--config", site).out()).contains("alice");

    assertThat(muster("token", "revoke", "--config", site, "alice").exit()).isZero();
    assertThatThrownBy(alice::status)
        .isInstanceOfSatisfying(
            PeerException.class, refusal -> assertThat(refusal.code()).isEqualTo("unauthorized"));
  }

  @Test
  void anAnswerVerifiesOnlineAndOfflineUntilItIsTouched() throws Exception {
    Answer answer = ask("SELECT count(*), 'naïve' FROM flows WHERE proto = 6");
    Path keys = folder.resolve("keys.json");
    Path saved = folder.resolve("answer.json");
    assertThat(through(usual, "verify", answer.id(), "--save-keys", keys).out())
        .contains("is sound", "3 covered sites");
    Files.writeString(saved, through(usual, "fetch", answer.id(), "--format", "json").out());

    String sealer =
        new ObjectMapper().readTree(answer.json()).at("/manifest/seals/0/site").asText();
    PactSite aggregator =
        pact.sites().stream().filter(site -> site.site().equals(sealer)).findAny().orElseThrow();
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(
                        muster(
                                "verify",
                                "--file",
                                saved,
                                "--keys",
                                keys,
                                "--config",
                                configuration(aggregator))
                            .out())
                    .containsPattern("holds the signatures of [123] sites"));

    Result other =
        muster(
            "verify",
            "--file",
            saved,
            "--keys",
            keys,
            "--all-members",
            "--sql",
            "SELECT 1",
            "--require-sites",
            "site-9999");
    assertThat(other.err())
        .contains("another question", "does not cover site-9999")
        .doesNotContain("leaves out");

    ObjectNode allLeft = (ObjectNode) new ObjectMapper().readTree(keys.toFile());
    ObjectNode former = allLeft.putObject("former_keys");
    allLeft.remove("keys").forEachEntry((site, key) -> former.putArray(site).add(key));
    Path formerKeys = Files.writeString(folder.resolve("former.json"), allLeft.toString());
    assertThat(muster("verify", "--file", saved, "--keys", formerKeys).out())
        .contains("is sound", "have left or changed their keys");
    assertThat(muster("verify", "--file", saved, "--keys", formerKeys, "--all-members").exit())
        .isOne();

    edit(saved, "[[" + 3 * FLOWS, "[[1");
    edit(saved, "\"sequence\":", "\"sequence\":9");
    Result touched = muster("verify", "--file", saved, "--keys", keys);
    assertThat(touched.exit()).isEqualTo(1);
    assertThat(touched.err())
        .contains(
            "its hash is not its ID", "the rows and the manifest is false", "its seal is false");

    Files.writeString(saved, answer.json());
    assertThat(muster("verify", "--file", saved, "--keys", Files.writeString(keys, "{}")).err())
        .contains("is not known as");
  }

  @Test
  void aSiteReplaysItsContributionFromTheManifestsSnapshot() throws Exception {
    usual
        .client()
        .ingest("blocklist", ofString("network,reason,added_at\n203.0.113.0/24,,\n"), "old");
    Answer answer =
        ask(
            "SELECT count(*) FROM flows f WHERE EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND f.src_ip <<= b.network)");
    usual.client().ingest("flows", ofString(flows(7).replace(",6,", ",17,")), "later");
    usual.client().ingest("blocklist", ofString("network,reason,added_at\n"), "new");

    JsonNode replayed = new ObjectMapper().readTree(through(usual, "replay", answer.id()).out());
    assertThat(replayed.get("snapshot").asText())
        .isEqualTo(answer.manifest().covered().get(1).snapshot());
    assertThat(replayed.at("/outputs/0/rows").toString()).isEqualTo("[[" + FLOWS + "]]");
  }

  @Test
  void theApiLeavesLoopbackOnlyWithTls() throws Exception {
    TestPact alone = TestPact.found(folder.resolve("alone"), PactDesign.of(1));
    PactSite site = alone.site(0);
    Path file = configuration(site);
    edit(file, "allow_plain_text = true", "# tls");
    edit(file, "127.0.0.1:" + site.url().getPort(), "0.0.0.0:" + site.url().getPort());
    assertThat(muster("peer", file).err()).contains("Tokens would reach 0.0.0.0");

    Path key = folder.resolve("api.key");
    Path certificate = folder.resolve("api.pem");
    String request =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout %s -out %s"
            .formatted(key, certificate);
    Launcher.run(Map.of(), List.of("sh", "-c", request));
    edit(
        file,
        "# tls\n",
        "tls_key = \"%s\"\ntls_certificate = \"%s\"\n".formatted(key, certificate));
    String status =
        "curl -s --cacert %s -H 'Authorization: Bearer %s' https://localhost:%d/v1/status"
            .formatted(certificate, site.token(), site.url().getPort());
    try (alone) {
      site.process().start();
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(Launcher.run(Map.of(), List.of("sh", "-c", status)).out())
                      .contains(site.site()));
      assertThatThrownBy(() -> site.client().status()).isInstanceOf(IOException.class);

      Object[] members = {
        "members", "--url", "https://localhost:" + site.url().getPort(), "--token", site.token()
      };
      assertThat(muster(Map.of(), members).err())
          .contains("is not trusted", "SSL_CERT_FILE")
          .doesNotContain("PKIX");
      assertThat(muster(Map.of("SSL_CERT_FILE", certificate.toString()), members).out())
          .contains(site.site());
      assertThat(muster(Map.of("SSL_CERT_FILE", key.toString()), members).err())
          .contains("SSL_CERT_FILE names " + key);
    }
  }

  private static Answer ask(String sql) throws IOException {
    return open.client().ask(Question.of(sql).withMinCoverage(0.3));
  }

  /** The sites that are missing, all of which must have declined. */
  private static List<String> declining(Answer answer) {
    List<Answer.Missing> missing = answer.manifest().missing();
    assertThat(missing).allMatch(site -> site.reason().equals("declined"));
    return missing.stream().map(Answer.Missing::site).toList();
  }

  private static Result through(PactSite site, Object... arguments) throws Exception {
    return muster(
        Map.of("MUSTER_URL", site.url().toString(), "MUSTER_TOKEN", site.token()), arguments);
  }

  /** From outside, to ten of the site's own hosts. */
  private static String flows(int count) {
    Instant start = Instant.now().minusSeconds(60);
    StringBuilder csv = new StringBuilder(HEADER);
    for (int flow = 0; flow < count; flow++) {
      Instant at = Instant.ofEpochMilli(start.toEpochMilli() + flow);
      csv.append("%s,1,203.0.113.9,10.1.2.%d,999,22,6,1,%d,\n".formatted(at, flow % 10, 40 + flow));
    }
    return csv.toString();
  }

  private static Path configuration(PactSite site) throws IOException {
    return ConfigurationFile.within(Path.of(site.command().getLast())).getFirst();
  }

  private static void edit(Path file, String from, String to) throws IOException {
    String text = Files.readString(file);
    assertThat(text).contains(from);
    Files.writeString(file, text.replace(from, to));
  }
}
