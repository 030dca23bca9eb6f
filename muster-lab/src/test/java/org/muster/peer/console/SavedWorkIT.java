package org.muster.peer.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;
import org.openqa.selenium.Keys;

/** The console loses no saved work, and carries no terms over to another question. */
class SavedWorkIT {
  @RegisterExtension
  static final RunningPact pact = new RunningPact(PactDesign.of(2).withDefaultPolicy(true));

  @RegisterExtension static final SignedIn console = new SignedIn(pact);

  private final Browser browser = console.browser();

  @AfterEach
  void deleteTheQuestion() throws IOException {
    call("DELETE", "saved", "");
  }

  @Test
  void watchingAgainKeepsTheSettings() throws IOException {
    call("PUT", "saved", "{'question': {'sql': 'SELECT site FROM sites WHERE false'}}");
    String webhook = pact.site(0).url() + "/hook";
    JsonNode before =
        call(
            "PUT",
            "standing",
            "{'every_ms': 120000, 'expires_in_ms': 2592000000, 'key_columns': ['site'], 'webhook': '%s'}"
                .formatted(webhook));
    open("WHERE false");
    browser.click("#watch");
    browser.see("#dialog", "keep the webhook");
    assertThat(browser.value("#watch-every")).isEqualTo("120000");
    confirm();

    JsonNode after = call("GET", "standing", "");
    assertThat(after.get("expires_at")).isNotEqualTo(before.get("expires_at"));
    for (String field :
        List.of("every_ms", "expires_in_ms", "key_columns", "webhook", "only_new")) {
      assertThat(after.required(field)).isEqualTo(before.get(field));
    }
  }

  @Test
  void aWatchThatIsRefusedChangesNothing() throws IOException {
    JsonNode before = call("PUT", "saved", "{'question': {'sql': 'SELECT 1'}}");
    browser.click("#watch");
    browser.fill("#saved-name", "kept");
    browser.fill("#watch-webhook", "ftp://hooks.example/");
    browser.click("#confirm");

    browser.see("#dialog", "webhook must be");
    assertThat(call("GET", "saved", "")).isEqualTo(before);
  }

  @Test
  void aSavedListOutlastsAReloadAndDisplacesNoOther() throws IOException {
    call(
        "PUT",
        "saved",
        """
        {'question': {'sql': 'SELECT ip FROM indicators', 'require_sites': ['site-0001'],
          'tables': {'indicators': {'columns': [{'name': 'ip', 'type': 'inet'}], 'rows': [['192.0.2.9']]}}}}""");
    browser.attach("192.0.2.1\n192.0.2.2");
    browser.see("#verdict", "It read the list");
    open("FROM indicators");
    browser.see("#dialog", "is now indicators_2");
    browser.click("#dialog", "Close");
    browser.see("#lists", "indicators_2: 2 rows");

    browser.click("#ask");
    browser.see("#view", "192.0.2.9");
    browser.reload();
    browser.see("#view", "192.0.2.9");
    browser.click("#save");
    browser.fill("#saved-name", "kept");
    browser.fill("#saved-description", "Saved again");
    confirm();
    assertThat(call("GET", "saved", "").toString())
        .contains("Saved again", "192.0.2.9", "require_sites");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'sites': {'names': ['site-0000']}", "'local': true"})
  void otherSqlUnderTheSameNameKeepsTheAddresseesWithTheList(String addressees) throws IOException {
    JsonNode before = saveWithAList(addressees);
    browser.clearEditor();
    browser.type("SELECT count(*) FROM indicators");
    browser.click("#save");
    browser.fill("#saved-name", "kept");
    browser.see("#dialog", "It keeps that one's");
    confirm();

    JsonNode after = call("GET", "saved", "").get("question");
    assertThat(after.get("sql").asText()).contains("count");
    for (String field : List.of("sites", "local", "tables")) {
      assertThat(after.get(field)).isEqualTo(before.get(field));
    }
  }

  @Test
  void anUnseenListGoesToNoSiteThatItWasNotSavedFor() throws IOException {
    JsonNode before = saveWithAList("'sites': {'names': ['site-0000']}");
    browser.clearEditor();
    browser.type("SELECT count(*) FROM indicators");
    browser.click("#whom option[value=some]");
    browser.fill("#site-names", "site-0000, site-0001");
    browser.click("#save");
    browser.fill("#saved-name", "kept");
    confirm();

    assertThat(call("GET", "saved", "").at("/question/sites")).isEqualTo(before.get("sites"));
  }

  @Test
  void aWatchStillReadsItsFeedThoughAListOfThatNameIsAttached(@TempDir Path folder)
      throws IOException {
    Path feed = Files.writeString(folder.resolve("feed.txt"), "192.0.2.9\n");
    String list = "/v1/named-lists/indicators";
    pact.site(0)
        .client()
        .call("PUT", list, BodyPublishers.ofString("{\"file\": \"%s\"}".formatted(feed)));
    try {
      call("PUT", "saved", "{'question': {'sql': 'SELECT ip FROM indicators'}}");
      call("PUT", "standing", "{'every_ms': 120000}");
      browser.attach("192.0.2.1\n192.0.2.2", false);
      browser.see("#lists", "indicators: 2 rows");
      open("FROM indicators");
      browser.see("#dialog", "is now indicators_2");
      browser.click("#dialog", "Close");
      browser.click("#watch");
      browser.click("#watch-every option[value='300000']");
      confirm();

      assertThat(call("GET", "saved", "").at("/question/tables")).as("its own lists").isEmpty();
    } finally {
      call("DELETE", "standing", "");
      pact.site(0).client().call("DELETE", list, BodyPublishers.noBody());
    }
  }

  private JsonNode saveWithAList(String addressees) throws IOException {
    call(
        "PUT",
        "saved",
        """
        {'question': {'sql': 'SELECT ip FROM indicators', %s,
          'tables': {'indicators': {'columns': [{'name': 'ip', 'type': 'inet'}], 'rows': [['192.0.2.9']]}}}}"""
            .formatted(addressees));
    return call("GET", "saved", "").get("question");
  }

  @Test
  void aWatchShowsItsWarnings() {
    browser.clearEditor();
    browser.type("SELECT count(*) FROM firewall WHERE action = 'blocked'");
    browser.click("#watch");
    browser.fill("#saved-name", "kept");
    confirm();

    Browser.eventually(
        () -> {
          browser.click("#tab-standing");
          assertThat(browser.text("#library-items .state.warned")).contains("warning");
        });
    browser.click("#library-items", "kept");
    browser.see("#dialog .warning", "Warning:");
    assertThat(browser.text("#dialog article")).contains("'blocked'");
    assertThat(browser.text("#dialog")).containsSubsequence("'blocked'", "Reports, newest first");
  }

  @Test
  void aSavedCoverageAndDeadlineOutlastAReload() throws IOException {
    JsonNode before =
        call(
            "PUT",
            "saved",
            "{'question': {'sql': 'SELECT 4711', 'min_coverage': 0.97, 'deadline_ms': 45000}}");
    open("SELECT 4711");
    browser.click("#ask");
    browser.see("#view", "711");
    browser.reload();
    browser.see("#view", "711");
    assertThat(browser.value("#coverage")).isEqualTo("97");

    browser.click("#save");
    confirm();
    assertThat(call("GET", "saved", "").get("question")).isEqualTo(before.get("question"));
  }

  @Test
  void aRecipeStartsFromTheDefaultTermsAndWithoutTheLastAnswer() throws IOException {
    call(
        "PUT",
        "saved",
        "{'question': {'sql': 'SELECT now()', 'min_coverage': 0.1, 'as_of': '2020-01-01T00:00:00Z'}}");
    open("SELECT now()");
    browser.click("#ask");
    browser.see("#view", "2020-01-01");
    assertThat(browser.value("#coverage")).isEqualTo("10");

    browser.click("#tab-recipes");
    browser.click("#library", "Beacons");
    assertThat(browser.value("#coverage")).isEqualTo("90");
    assertThat(browser.text("#other-terms")).isEmpty();
    assertThat(browser.find("#export").isDisplayed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"local", "some"})
  void aRecipeGoesToThoseWhomTheAnalystHasChosen(String whom) throws IOException {
    call("PUT", "saved", "{'question': {'sql': 'SELECT 1'}}");
    browser.click("#whom option[value=" + whom + "]");
    browser.click("#tab-recipes");
    browser.click("#library", "Beacons");

    assertThat(browser.value("#whom")).isEqualTo(whom);
  }

  @Test
  void invalidSqlIsNotSavedOverAWatchedQuestion() throws IOException {
    JsonNode before = call("PUT", "saved", "{'question': {'sql': 'SELECT 1'}}");
    call("PUT", "standing", "{'every_ms': 60000}");
    open("SELECT 1");
    browser.type(Keys.END, " FROM flws");
    browser.click("#save");
    browser.fill("#saved-name", "kept");
    browser.click("#confirm");

    browser.see("#dialog", "flws");
    assertThat(call("GET", "saved", "")).isEqualTo(before);
  }

  @Test
  void anEmptyCoverageIsNeverTakenForNone() throws IOException {
    call("PUT", "saved", "{'question': {'sql': 'SELECT 17', 'min_coverage': null}}");
    browser.fill("#coverage", "");
    browser.click("#save");
    assertThat(browser.find("#dialog").isDisplayed()).isFalse();

    open("SELECT 17");
    assertThat(browser.value("#coverage")).isEqualTo("90");
  }

  @Test
  void anEditKeepsTheTermsAndTheValuesThroughAReload() throws IOException {
    call(
        "PUT",
        "saved",
        "{'question': {'sql': 'SELECT $1', 'parameters': [7], 'min_coverage': 0.5, 'max_lag_ms': 600000}}");
    open("SELECT $1");
    browser.clearEditor();
    browser.type("SELECT $1 + 1");
    browser.reload();
    browser.seeInEditor(".cm-content", "+ 1");
    browser.click("#watch");
    assertThat(browser.value("#parameter-1")).isEqualTo("7");
    browser.click("#confirm");
    browser.see("#dialog", "Watch this question");
    browser.fill("#saved-name", "kept");
    confirm();

    assertThat(call("GET", "saved", "").toString()).contains("+ 1", ":[7]", ":0.5", ":600000");
  }

  @Test
  void aLocalQuestionIsNotSavedOverAWatchedOne() throws IOException {
    JsonNode before = call("PUT", "saved", "{'question': {'sql': 'SELECT 1'}}");
    call("PUT", "standing", "{'every_ms': 60000}");
    open("SELECT 1");
    browser.click("#whom option[value=local]");
    browser.click("#watch");
    browser.click("#confirm");

    browser.see("#dialog", "Stop it first");
    assertThat(call("GET", "saved", "")).isEqualTo(before);
  }

  @Test
  void aRestrictedListThatIsAttachedIsNotSentToThePact() throws IOException {
    call("PUT", "saved", "{'question': {'sql': 'SELECT 1'}}");
    browser.click("#attach");
    browser.fill("#list-text", "# TLP:RED\n203.0.113.77\n");
    browser.click("#confirm");

    browser.see("#work", "Only a local question can read it");
  }

  @Test
  void ourOwnLogsAreWatchedAgainstANamedList(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(folder.resolve("intel.txt"), "# TLP:RED\n203.0.113.77\n<b>x</b>\n");
    String flow = Instant.now().minusSeconds(7_200) + ",10.0.9.1,203.0.113.77,6,1,60\n";
    pact.site(0)
        .client()
        .ingest(
            "flows",
            BodyPublishers.ofString("ts,src_ip,dst_ip,proto,packets,bytes\n" + flow),
            "old");
    browser.click("#tab-lists");
    browser.click("#library-items", "Add a list");
    browser.fill("#named-list-name", "intel");
    browser.fill("#named-list-source", file.toString());
    confirm();
    browser.see("#library-items", "1 row of (ip) · TLP:RED");
    browser.see("#library-items", "<b>x</b>");

    call(
        "PUT",
        "saved",
        "{'question': {'local': true, 'sql': 'SELECT src_ip FROM flows JOIN intel ON dst_ip <<= ip"
            + " WHERE ts > now() - INTERVAL \\u00271 hour\\u0027'}}");
    open("JOIN intel");
    browser.click("#watch");
    confirm();
    browser.click("#library-items", "kept");
    browser.see("#dialog", "It does not expire");
    browser.see("#dialog", "10.0.9.1");
    browser.see("#dialog", "swept for 1 new row of intel");
  }

  @Test
  void anAdministratorsEditLeavesAQuestionWithItsOwner() throws Exception {
    String token =
        Launcher.muster(
                "token", "add", "--config", RunningPact.configurationOf(pact.site(0)), "alice")
            .out()
            .strip();
    for (String each : List.of(token, pact.site(0).token())) {
      browser.run(
          "for (const key of ['token', 'owner']) sessionStorage.setItem(key, arguments[0])", each);
      Browser.eventually(
          () -> browser.run("await (await import('/console/api.js')).get('/v1/status')"));
      browser.click("#watch");
      browser.fill("#saved-name", "kept");
      confirm();
    }

    assertThat(call("GET", "saved", "").path("saved_by").asText()).isEqualTo("alice");
    assertThat(call("GET", "standing", "").path("analyst").asText()).isEqualTo("alice");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'sql': 'SELECT $1', 'local': true", "'sql': 'SELECT $1'"})
  void whatNoTickCouldAskIsNeitherWatchedNorSavedOverAWatch(String fields) throws IOException {
    String unfit = "{'question': {%s}}".formatted(fields);
    call("PUT", "saved", unfit);
    assertThatThrownBy(() -> call("PUT", "standing", "{'every_ms': 60000}"))
        .hasMessageContaining("standing");

    JsonNode before =
        call("PUT", "saved", "{'question': {'sql': 'SELECT $1', 'parameters': ['$2']}}");
    call("PUT", "standing", "{'every_ms': 60000}");

    assertThatThrownBy(() -> call("PUT", "saved", unfit)).hasMessageContaining("standing");
    assertThat(call("GET", "saved", "")).isEqualTo(before);
  }

  @Test
  void aSilentPeersWatchIsNotShownAsAnswering() throws IOException {
    call("PUT", "saved", "{'question': {'sql': 'SELECT 1'}}");
    call("PUT", "standing", "{'every_ms': 60000}");
    browser.click("#tab-standing");
    browser.see("#library-items", "answering");
    browser.click("#library-items", "kept");
    browser.see("#dialog", "Asked for");
    pact.site(0).process().pause();
    try {
      browser.see("#library-items", "has not replied");
      browser.see("#dialog", "has not replied in time");
    } finally {
      pact.site(0).process().resume();
    }
  }

  @Test
  void aWatchThatExpiresIsShownSo() throws IOException {
    call("PUT", "saved", "{'question': {'sql': 'SELECT 1'}}");
    call("PUT", "standing", "{'every_ms': 1000, 'expires_in_ms': 2000}");
    browser.click("#tab-standing");

    browser.see("#library-items .state", "expired");
  }

  @Test
  void aBlankParameterIsNotWatched() throws IOException {
    call("PUT", "saved", "{'question': {'sql': 'SELECT $1'}}");
    open("SELECT $1");
    browser.click("#watch");
    browser.click("#confirm");

    assertThat(browser.count("#parameter-1:invalid")).isOne();
  }

  @Test
  void aCopyHasItsListAfterAReloadButNeitherItsDescriptionNorItsWatch() throws IOException {
    call(
        "PUT",
        "saved",
        """
        {'description': 'theirs', 'question': {'sql': 'SELECT ip FROM iocs', 'tables': {'iocs':
          {'columns': [{'name': 'ip', 'type': 'inet'}], 'rows': [['192.0.2.99']]}}}}
        """);
    call("PUT", "standing", "{'every_ms': 60000}");
    open("FROM iocs");
    browser.reload();
    browser.see("#lists", "iocs: 1 row");
    browser.click("#watch");
    browser.fill("#saved-name", "kept too");
    browser.see("#dialog", "This is a second watch");
    confirm();

    String copy = "/v1/saved-questions/kept%20too";
    String saved = pact.site(0).client().get(copy).toString();
    pact.site(0).client().call("DELETE", copy, BodyPublishers.noBody());
    assertThat(saved).contains("192.0.2.99").doesNotContain("theirs");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/moved"})
  void aWebhookThatIsTypedAgainIsStillSigned(String change) throws IOException {
    List<Boolean> signed = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          if (new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("987654321")) {
            signed.add(exchange.getRequestHeaders().containsKey("Muster-Signature"));
          }
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/hook";
      call("PUT", "saved", "{'question': {'sql': 'SELECT 1'}}");
      call(
          "PUT",
          "standing",
          "{'every_ms': 60000, 'webhook': '%s', 'webhook_secret': 's'}".formatted(url));
      browser.clearEditor();
      browser.type("SELECT '987654321'");
      browser.click("#watch");
      browser.fill("#saved-name", "kept");
      browser.fill("#watch-webhook", url + change);
      confirm();

      Browser.eventually(() -> assertThat(signed).containsOnly(true));
    } finally {
      server.stop(0);
    }
  }

  private void open(String itsText) {
    browser.click("#tab-saved");
    browser.click("#library-items", "kept");
    browser.seeInEditor(".cm-content", itsText);
  }

  private void confirm() {
    browser.click("#confirm");
    Browser.eventually(() -> assertThat(browser.find("#dialog").isDisplayed()).isFalse());
  }

  private static JsonNode call(String method, String kind, String json) throws IOException {
    return new ObjectMapper()
        .readTree(
            pact.site(0)
                .client()
                .call(
                    method,
                    "/v1/" + kind + "-questions/kept",
                    BodyPublishers.ofString(json.replace('\'', '"')))
                .toString());
  }
}
