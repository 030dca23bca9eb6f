package org.muster.peer.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.client.Addressees;
import org.muster.client.Question;
import org.muster.ingest.sources.Download;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;
import org.openqa.selenium.Keys;

/** The console calls things what they are, and does what its controls say. */
class PlainWordsIT {
  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(2));
  @RegisterExtension static final SignedIn console = new SignedIn(pact);

  private final Browser browser = console.browser();

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"SELECT nonsense FROM flows, nonsense", "SELECT ip FROM secret, TLP:RED"})
  void aWatchThatCouldNeverBeAskedIsRefused(String sql, String reason) throws IOException {
    addList("secret", ", 'tlp': 'red'");
    try {
      browser.clearEditor();
      browser.type(sql);
      browser.click("#watch");
      browser.fill("#saved-name", "hopeless");
      browser.click("#confirm");

      browser.see("#dialog [role=alert]", reason);
      assertThat(call("GET", "saved-questions", "") + call("GET", "standing-questions", ""))
          .doesNotContain("hopeless");

      call("PUT", "saved-questions/draft", "{'question': {'sql': '%s'}}".formatted(sql));
      assertThatThrownBy(() -> call("PUT", "standing-questions/draft", "{'every_ms': 60000}"))
          .hasMessageContaining(reason);
      assertThat(call("GET", "standing-questions", "")).doesNotContain("draft");
    } finally {
      call("DELETE", "named-lists/secret", "");
    }
  }

  @Test
  void aWatchKeepsItsNameWhenItsSqlIsChanged() throws IOException {
    call("PUT", "saved-questions/nightly", "{'question': {'sql': 'SELECT 41'}}");
    call("PUT", "standing-questions/nightly", "{'every_ms': 120000}");
    browser.open(pact.site(0).url() + "/#saved=nightly");
    browser.seeInEditor(".cm-content", "SELECT 41");
    browser.type(Keys.END, " + 1");

    browser.click("#watch");

    assertThat(browser.value("#saved-name")).isEqualTo("nightly");
    browser.see("#dialog", "This replaces the question");
    call("DELETE", "saved-questions/nightly", "");
  }

  @Test
  void aMistakeAfterAParameterIsShownWhereItWasTyped() {
    browser.ask("SELECT 1 FROM flows WHERE src_ip = $1 AND nonsense = 1");
    browser.fill("#parameter-1", "2001:db8:1111:2222:3333::1", Keys.ENTER);

    browser.see("#verdict", "line 1, column 43:");
    browser.seeInEditor(".mistake", "nonsense");
  }

  @Test
  void aPivotKeepsARangeThatIsWrittenAsACast() throws IOException {
    String flow = "ts,src_ip,dst_ip,proto,packets,bytes\n%s,203.0.113.5,192.0.2.1,6,1,60\n";
    pact.site(0)
        .client()
        .ingest("flows", BodyPublishers.ofString(flow.formatted(Instant.now())), "flow");
    browser.ask("SELECT src_ip FROM flows WHERE ts >= now() - '10 minutes'::interval");
    browser.click("#view tbody", "203.0.113.5");
    browser.click("#menu", "Its traffic over time");

    browser.seeInEditor(".cm-content", "time_bucket");
    assertThat(browser.question()).contains("now() - INTERVAL '10 minutes'", "'10 seconds'");
  }

  @Test
  void historyBringsBackTheSqlOfTheOpenAnswer() {
    browser.ask("SELECT 2300 + 23 FROM sites");
    browser.see("#view", "2,323");
    browser.clearEditor();
    browser.type("SELECT 4321");

    browser.click("#tab-history");
    browser.click("#library-items", "2300 + 23");

    browser.seeInEditor(".cm-content", "2300 + 23");
    browser.back();
    browser.seeInEditor(".cm-content", "4321");
  }

  @Test
  void theOpenBoxTakesAnIdAsTheCommandLinePrintsIt() throws IOException {
    String id = pact.site(0).client().ask(Question.of("SELECT 'egret' FROM sites")).id();
    browser.fill("#open-id", "answer " + id, Keys.ENTER);
    browser.see("#view", "egret");
  }

  @Test
  void aSiteThatWasNotAskedIsCalledSo() throws IOException {
    String sql = "SELECT site FROM sites";
    var one = new Addressees.Sites(List.of("site-0001"), List.of(), List.of());
    String id = pact.site(0).client().ask(Question.of(sql).addressedTo(one)).id();
    browser.ask(sql);
    browser.click("#tab-compare");
    browser.fill("#compare-id", id, Keys.ENTER);

    browser.see("#view", "not asked");
  }

  @Test
  void aNamedListIsShownWithItsRowsAndIsNotCalledALog() throws IOException {
    Path feed = addList("intel", ", 'refresh_ms': 1000");
    try {
      browser.click("#health-button");
      browser.click("#tab-sources");
      browser.see("#dialog", "list intel 3");

      Files.delete(feed);
      browser.click("#tab-health");
      browser.see("#dialog", "list intel: there is no file");
      assertThat(browser.text("#dialog ul")).doesNotContain("Logs are not", "Exception");
    } finally {
      call("DELETE", "named-lists/intel", "");
    }
  }

  @Test
  void aFrozenPeersSourcesAreNotLeftInViewUnderAFilter() throws IOException {
    browser.click("#health-button");
    browser.click("#tab-sources");
    browser.see("#dialog", "The last hour has");
    browser.run("document.querySelector('#dialog input').value = 'flows'");

    pact.site(0).process().pause();

    browser.see("#dialog", "has not replied in time");
    assertThat(browser.text("#dialog")).doesNotContain("The last hour has");
  }

  @Test
  void aGapWhoseStartIsUnknownIsNotDated() {
    replyTo(
        "/v1/queries",
        """
        `event: answer\\ndata: ${JSON.stringify({ columns: [], rows: [], manifest: { covered: [{ gaps:
          [{ from: "1970-01-01T00:00:00Z", to: "2027-01-04T12:00:00Z", cause: "missed_file" }] }] } })}\\n\\n`""");
    browser.click("#health-button");
    browser.click("#tab-sources");

    browser.see("#dialog", "unknown 2027-01-04");
  }

  @Test
  void theAuditShowsNoCountWhereItHasNone() {
    replyTo(
        "/v1/audit",
        """
        JSON.stringify({ since: "2027-01-04T00:00:00Z", entries: [{ at: "2027-01-04T12:00:00Z",
          asked: { site: "clinic", sql: "SELECT" }, outcome: "declined" }] })""");
    browser.click("#health-button");
    browser.click("#tab-audit");

    Browser.eventually(
        () -> assertThat(browser.text("#dialog tbody")).containsPattern("declined\\s+SELECT"));
  }

  @Test
  void thePageWaitsForAFeedLongerThanThePeerDoes() throws IOException {
    browser.run(
        """
        const [timeout, fetch] = [AbortSignal.timeout, window.fetch];
        AbortSignal.timeout = (millis) => Object.assign(timeout.call(AbortSignal, millis), { millis });
        window.fetch = (path, options) => {
          if (options.method === "PUT") window.patience = options.signal.millis;
          return fetch(path, options);
        }""");
    browser.click("#tab-lists");
    browser.click("#library-items", "Add");
    browser.fill("#named-list-name", "slow");
    browser.fill("#named-list-source", pact.site(0).url() + "/v1/no-feed", Keys.ENTER);

    Browser.eventually(
        () ->
            assertThat((Long) browser.run("return window.patience"))
                .isGreaterThan(Download.PATIENCE.toMillis()));
  }

  @Test
  void aTokenThatIsRefusedAtWorkIsReplacedBySigningIn() throws Exception {
    console.become("leaver", "ask");
    Path settings = RunningPact.configurationOf(pact.site(0));
    assertThat(Launcher.muster("token", "revoke", "--config", settings, "leaver").exit()).isZero();
    Browser.eventually(
        () -> {
          browser.click("#ask");
          assertThat(browser.text("#verdict")).contains("has been revoked, or has expired");
        });
    assertThat(browser.text("#verdict")).doesNotContain("Bearer");

    browser.fill("#token", pact.site(0).token(), Keys.ENTER);

    browser.see("#health-button", "is ready");
    assertThat(browser.find("#sign-in").isDisplayed()).isFalse();
  }

  /** For replies that a real peer gives only after a mishap. The body is JavaScript. */
  private void replyTo(String path, String body) {
    browser.run(
        """
        const fetch = window.fetch;
        window.fetch = async (path, options) => path.startsWith("%s") ? new Response(%s) : fetch(path, options)"""
            .formatted(path, body));
  }

  private Path addList(String name, String settings) throws IOException {
    Path feed = Files.writeString(folder.resolve("feed.txt"), "192.0.2.7\n192.0.2.8\n192.0.2.9\n");
    call("PUT", "named-lists/" + name, "{'file': '%s'%s}".formatted(feed, settings));
    return feed;
  }

  private static String call(String method, String path, String json) throws IOException {
    return pact.site(0)
        .client()
        .call(method, "/v1/" + path, BodyPublishers.ofString(json.replace('\'', '"')))
        .toString();
  }
}
