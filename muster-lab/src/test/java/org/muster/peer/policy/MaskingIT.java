package org.muster.peer.policy;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.muster.lab.testpact.Launcher.muster;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.schema.IpAddress;
import org.muster.lab.testpact.Launcher.Result;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.peer.statistics.MaskingShare;
import org.muster.sql.cost.SiteStatistics;

/**
 * Real processes under the default policy. The hospital and the college use the same private
 * network and mask it. The carrier has chosen not to.
 */
class MaskingIT {
  private static final String HOST = "10.1.2.3";
  private static final String NETWORKS = "networks = [\"10.1.0.0/16\", \"2001:db8::/32\"]\n";

  /** The first window is served from memory, and the second from the store. */
  private static final String RECENT = "ts > now() - INTERVAL '30 minutes'";

  private static final String WEEK = "ts > now() - INTERVAL '7 days'";

  @TempDir static Path folder;
  private static TestPact pact;
  private static PactSite hospital;
  private static PactSite college;
  private static PactSite carrier;

  @BeforeAll
  static void start() throws IOException {
    pact = TestPact.found(folder.resolve("pact"), PactDesign.of(3).withDefaultPolicy(true));
    hospital = pact.site(0);
    college = pact.site(1);
    carrier = pact.site(2);
    configure(hospital, NETWORKS, "");
    configure(college, NETWORKS, "");
    configure(carrier, NETWORKS, "\n[policy]\nmask = false\n");
    pact.start();
    String events =
        """
        ts,src_ip,dst_ip,src_port,dst_port,proto,action,rule
        %1$s,10.1.2.3,203.0.113.9,999,443,6,allow,from 10.1.2.3
        %1$s,203.0.113.9,10.1.2.3,999,22,6,deny,
        %1$s,10.1.2.4,203.0.113.9,999,443,6,allow,
        %1$s,2001:db8::5,2a00::1,999,443,6,allow,
        """
            .formatted(Instant.now().truncatedTo(ChronoUnit.SECONDS));
    String guest =
        "ts,src_ip,dst_ip,proto,packets,bytes\n%s,10.1.77.5,203.0.113.9,6,1,60\n"
            .formatted(Instant.now());
    String blocklist =
        "network,reason,added_at\n10.1.2.3/32,10.1.2.3 is infected,\n10.1.77.0/24,guests,\n";
    for (PactSite site : pact.sites()) {
      site.client().ingest("firewall", ofString(events), "events");
      site.client().ingest("flows", ofString(guest), "guest");
      site.client().ingest("blocklist", ofString(blocklist), "blocklist");
    }
  }

  @AfterAll
  static void stop() throws IOException {
    pact.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {RECENT, WEEK})
  void noOutputHoldsAnOwnAddressWhoeverAsks(String window) throws IOException {
    String mine = " FROM firewall WHERE site = '%s' AND %s".formatted(hospital.site(), window);
    for (PactSite asker : List.of(carrier, hospital)) {
      for (String sql :
          List.of(
              "SELECT src_ip, dst_ip, rule" + mine,
              "SELECT subnet(src_ip, 31, 127), host(dst_ip), src_ip::text" + mine,
              "SELECT min(src_ip), max(src_ip), min(dst_ip)" + mine,
              "SELECT network, reason FROM blocklist WHERE site = '" + hospital.site() + "'")) {
        Answer answer = ask(asker, sql);
        assertThat(answer.rows()).as(sql).isNotEmpty();
        assertThat(answer.rows().toString()).as(sql).doesNotContain("10.1.", "2001:db8");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "src_ip = '10.1.2.3'",
        "dst_ip IN ('10.1.2.3', '10.1.2.4')",
        "src_ip <<= '10.0.0.0/8'",
        "src_ip BETWEEN '10.1.2.2' AND '10.1.2.5'",
        "subnet(src_ip, 24) = '10.1.2.0/24'",
        "host(src_ip) LIKE '2001:db8%'",
        "rule LIKE '%10.1.%'",
        "EXISTS (SELECT 1 FROM blocklist b WHERE b.site = 'site-0002' AND src_ip <<= b.network)"
      })
  void aTestForARealAddressMatchesOnlyAtTheSiteThatDoesNotMask(String test) throws IOException {
    for (String window : List.of(RECENT, WEEK)) {
      Answer answer =
          ask(carrier, "SELECT DISTINCT site FROM firewall WHERE " + window + " AND " + test);
      assertThat(firstColumn(answer)).containsExactly(carrier.site());
      assertThat(answer.warnings())
          .extracting(Answer.Warning::code)
          .containsExactly("partial_window", "masked");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {RECENT, WEEK})
  void aHostMatchesAPartOfItsNetworkOnItsSitesBlocklist(String window) throws IOException {
    String sql =
        "SELECT f.site FROM flows f JOIN blocklist b ON b.site = f.site AND src_ip <<= network WHERE reason = 'guests' AND ";

    assertThat(firstColumn(ask(carrier, sql + window)))
        .containsExactlyInAnyOrder(hospital.site(), college.site(), carrier.site());
  }

  @ParameterizedTest
  @ValueSource(strings = {RECENT, WEEK})
  void aPseudonymFindsItsHostsRecordsAndItsOwnBlocklistEntry(String window) throws IOException {
    String pseudonym = pseudonym(hospital);
    assertThat(pseudonym).isNotEqualTo(pseudonym(college));
    String sites = "SELECT site FROM firewall f WHERE " + window + " AND ";

    assertThat(firstColumn(ask(college, sites + "'" + pseudonym + "' IN (src_ip, dst_ip)")))
        .containsExactly(hospital.site(), hospital.site());
    String listed =
        "EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND f.src_ip <<= b.network)";
    assertThat(firstColumn(ask(college, sites + listed)))
        .containsExactlyInAnyOrder(hospital.site(), college.site(), carrier.site());
  }

  @Test
  void onlyTheSitesOwnAnalystsResolveAPseudonym() throws Exception {
    String pseudonym = pseudonym(hospital);
    String path = "/v1/pseudonyms/" + pseudonym;
    assertThat(IpAddress.parse(pseudonym)).matches(Pseudonyms.RANGE::contains);
    assertThat(through(hospital, "resolve", pseudonym, HOST).out())
        .isEqualTo((HOST + "\t" + pseudonym + "\n").repeat(2));
    assertThat(tokenWith("ask").get(path).path("address").asText()).isEqualTo(HOST);

    assertRefused(tokenWith("ingest"), path, "forbidden");
    assertRefused(new MusterClient(hospital.url(), college.token()), path, "unauthorized");
    assertRefused(college.client(), path, "not_found");
    assertRefused(carrier.client(), path, "not_found");
    Result foreign = through(college, "resolve", pseudonym, HOST);
    assertThat(foreign.exit()).isEqualTo(1);
    assertThat(foreign.err()).contains("Only its own site can resolve it");
    assertThat(foreign.out()).contains(pseudonym(college));
  }

  @Test
  void anAskerThatMasksLearnsFromAnAnswerThatOthersDoNot() throws IOException {
    var own = new SiteStatistics(Map.of(), true);
    MaskingShare share = new MaskingShare();
    assertThat(share.applyTo(own).masksHosts()).isTrue();

    share.learnFrom(ByteString.copyFromUtf8(ask(hospital, "SELECT count(*) FROM sites").json()), 0);

    assertThat(share.applyTo(own).masksHosts()).isFalse();
  }

  @Test
  void theMarkIsSignedAndTheContributionReplays() throws Exception {
    Answer answer = ask(carrier, "SELECT DISTINCT src_ip FROM firewall WHERE " + RECENT);
    assertThat(answer.manifest().covered())
        .extracting(Answer.Covered::masked)
        .containsExactly(true, true, false);
    assertThat(through(hospital, "replay", answer.id()).out())
        .contains(pseudonym(hospital))
        .doesNotContain(HOST);

    Path keys = folder.resolve("keys.json");
    assertThat(through(college, "verify", answer.id(), "--save-keys", keys).out())
        .contains("is sound");
    Path unmarked =
        Files.writeString(
            folder.resolve("answer.json"), answer.json().replaceFirst(",\"masked\":true", ""));
    assertThat(muster("verify", "--file", unmarked, "--keys", keys).err())
        .contains("its seal is false");
  }

  @Test
  void everyClientShowsTheWarningButOnlyIfAMaskedColumnIsCompared() throws Exception {
    String sql = "SELECT count(*) FROM firewall WHERE src_ip = '203.0.113.9'";
    String warning = "2 covered sites show their own hosts as pseudonyms";
    Result printed = through(carrier, "query", sql);
    assertThat(printed.out() + printed.err()).contains(warning);
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://" + carrier.sqlAddress() + "/muster", "alice", carrier.token());
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
      assertThat((Iterable<Throwable>) statement.getWarnings())
          .anyMatch(each -> String.valueOf(each.getMessage()).contains(warning));
    }
    assertThat(
            ask(carrier, "SELECT action, count(DISTINCT src_ip) FROM firewall GROUP BY 1")
                .warnings())
        .extracting(Answer.Warning::code)
        .containsExactly("masked");
    for (String unaffected :
        List.of(
            "SELECT src_ip, dst_ip FROM firewall",
            "SELECT site, count(DISTINCT src_ip) FROM firewall GROUP BY 1")) {
      assertThat(ask(carrier, unaffected).warnings()).isEmpty();
    }
  }

  @Test
  void aTestPactMasksItsSyntheticHostsAndKeepsThePseudonymsWhenADiskIsLost() throws Exception {
    PactDesign design = PactDesign.of(1).withDefaultPolicy(true).withLogs(0.01);
    try (TestPact alone = TestPact.found(folder.resolve("alone"), design).start()) {
      PactSite site = alone.site(0);
      List<String> shown = firstColumn(ask(site, "SELECT DISTINCT dst_ip FROM flows LIMIT 20"));
      assertThat(shown).hasSize(20).map(IpAddress::parse).allMatch(Pseudonyms.RANGE::contains);
      String path = "/v1/pseudonyms/" + shown.getFirst();
      JsonNode host = site.client().get(path);

      site.process().stop();
      MoreFiles.deleteRecursively(Path.of(site.stateDir()));
      site.process().start();
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> site.client().status().ready());
      assertThat(site.client().get(path)).isEqualTo(host);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"own_networks = [\"10.0.0.0/8\"]", "mask = true", ""})
  void aPeerThatWasMeantToHideItsHostsDoesNotStartWithoutNetworks(String rule) throws Exception {
    Path place = Files.createTempDirectory(folder, "mistaken");
    PactSite site = TestPact.found(place, PactDesign.of(1).withDefaultPolicy(true)).site(0);
    configure(site, "", "\n[policy]\n" + rule + "\n");

    Result refused = muster("peer", configuration(site));
    assertThat(refused.exit()).isNotZero();
    assertThat(refused.err()).contains("setting networks");
  }

  private static Answer ask(PactSite asker, String sql) throws IOException {
    return asker.client().ask(Question.of(sql).withMinCoverage(1));
  }

  private static List<String> firstColumn(Answer answer) {
    return answer.rows().stream().map(row -> row.getFirst().asText()).toList();
  }

  private static String pseudonym(PactSite site) throws IOException {
    return site.client().get("/v1/pseudonyms/" + HOST).path("pseudonym").asText();
  }

  private static MusterClient tokenWith(String right) throws Exception {
    Result added =
        muster("token", "add", "--config", configuration(hospital), right, "--rights", right);
    return new MusterClient(hospital.url(), added.out().strip());
  }

  private static void assertRefused(MusterClient client, String path, String code) {
    assertThatThrownBy(() -> client.get(path))
        .isInstanceOfSatisfying(
            PeerException.class, refusal -> assertThat(refusal.code()).isEqualTo(code));
  }

  private static Result through(PactSite site, Object... arguments) throws Exception {
    return muster(
        Map.of("MUSTER_URL", site.url().toString(), "MUSTER_TOKEN", site.token()), arguments);
  }

  private static void configure(PactSite site, String before, String after) throws IOException {
    Path file = configuration(site);
    Files.writeString(file, before + Files.readString(file) + after);
  }

  private static Path configuration(PactSite site) throws IOException {
    return ConfigurationFile.within(Path.of(site.command().getLast())).getFirst();
  }
}
