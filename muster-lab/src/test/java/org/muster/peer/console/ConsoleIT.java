package org.muster.peer.console;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.testkit.synthetic.LogDesign;
import org.openqa.selenium.Keys;

/** The web console in Chromium, on a pact like the demo's: two-way logs and the default policy. */
class ConsoleIT {
  /** The planted worm, which probes port 445 at every site. */
  private static final String WORM = "203.0.113.7";

  private static final String CHART = "Chart.getChart(document.querySelector('#view canvas'))";

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(
          PactDesign.of(4).withLogs(0.005, new LogDesign.TwoWay(0, 0)).withDefaultPolicy(true));

  @TempDir static Path files;

  @SuppressWarnings("NullAway.Init") // JUnit calls openBrowser first.
  private static Browser browser;

  @BeforeAll
  static void openBrowser() {
    browser = new Browser(files);
  }

  @BeforeEach
  void signIn() {
    browser.signIn(pact.site(0));
  }

  @AfterEach
  void nothingWasThrownOrBlocked() {
    assertThat(browser.errors()).isEmpty();
  }

  @AfterAll
  static void closeBrowser() {
    browser.close();
  }

  @Test
  void anInvestigationGoesFromAScanToABlocklistWhileASiteFails() throws Exception {
    findTheScanners();
    pivotToTheSitesThatWereHit();
    loseASite();
    chartItsTraffic();
    searchForIndicators();
    save();
    watch();
    export();
    share();
  }

  private static void findTheScanners() {
    browser.click("#library", "Horizontal scans");
    browser.click("#ask");
    browser.see("#verdict", "Covers 4 of 4 sites");
    browser.see("#view table", WORM);
    assertThat(browser.text("#view table")).doesNotContain("masked host");
    assertThat(browser.run("return " + CHART + ".data.labels")).asInstanceOf(LIST).contains(WORM);
  }

  @Test
  void theFilterFindsAnOwnersName() {
    browser.ask(
        "SELECT n, CASE n WHEN 400 THEN '%s'::inet ELSE '240.0.0.1' END AS ip FROM generate_series(1, 400) AS t(n) ORDER BY n"
            .formatted(WORM));
    browser.see("#verdict", "400 rows");

    browser.fill("#view input", "hazel");

    browser.see("#view", "1 of 400 rows match");
  }

  private static void pivotToTheSitesThatWereHit() throws IOException {
    browser.click("#view", WORM);
    browser.see("#menu", "JP AS64704 Hazel Hosting");
    browser.screenshot("01-scanners");
    browser.click("#menu", "Which sites saw it");
    browser.see("#view table", "site-0003 university sa");
    assertThat(browser.count("#map .named")).isEqualTo(4);
  }

  private static void loseASite() throws IOException {
    pact.site(3).process().kill();
    browser.fill("#deadline", "5");
    browser.click("#ask");
    browser.see("#verdict", "Refused: reached only 3 of 4 sites");
    browser.see("#legend", "3 reached");
    browser.screenshot("02-refused");
    browser.fill("#deadline", "60");
    browser.click("#ask-again");
    browser.see("#verdict", "Covers 3 of 4 sites (75%); 1 missing");
    assertThat(browser.value("#coverage")).as("The next question's coverage").isEqualTo("90");
    browser.fill("#coverage", "75");
    assertThat(browser.count("#map .named")).isEqualTo(3);
    assertThat(browser.text("#view table")).doesNotContain("site-0003");
    browser.screenshot("03-sites");
    browser.click("#missing", "1 unreachable");
    browser.see("#dialog", "site-0003 university sa unreachable");
    browser.click("#dialog", "Close");

    browser.click("#tab-compare");
    browser.find("#compare-id").sendKeys(Keys.ENTER);
    browser.see("#view", "site-0003 MISSING: unreachable batch");

    // The refusal was replaced by its answer, so each step back is to an answer.
    browser.back();
    browser.see("#verdict", "Covers 4 of 4 sites");
    browser.see("#view table", "site-0003");
    browser.back();
    browser.seeInEditor(".cm-content", "tcp_flags & 18 = 2");
    browser.see("#view table", WORM);
  }

  private static void chartItsTraffic() throws IOException {
    browser.click("#view", WORM);
    browser.click("#menu", "Its traffic over time");
    browser.see("#view thead", "bucket");
    browser.click("#time-range");
    browser.screenshot("04-time-picker");
    browser.click("#menu", "Last hour");
    browser.seeInEditor(".cm-content", "time_bucket(INTERVAL '1 minute', ts)");
    browser.see("#verdict", "Covers 3 of 4 sites");

    // The worm is under half an hour old, so the start of each series is a gap.
    String series = "return " + CHART + ".data.datasets.map";
    assertThat(browser.run(series + "(({label}) => label)"))
        .isEqualTo(List.of("hospital", "isp", "university"));
    assertThat(browser.run(series + "(({data}) => data.findIndex(({y}) => y !== null) >= 20)"))
        .isEqualTo(List.of(true, true, true));
    browser.screenshot("05-over-time");

    browser.drag("#view canvas", 0.7, 0.95);
    browser.seeInEditor(".cm-content", "AND ts < '");
    browser.see("#verdict", "Covers 3 of 4 sites");
    assertThat((Long) browser.run("const {min, max} = " + CHART + ".scales.x; return max - min"))
        .isBetween(13 * 60_000L, 18 * 60_000L);
    browser.back();
    browser.see("#time-range", "Last hour");
  }

  private static void searchForIndicators() throws IOException {
    Path feed = files.resolve("feed.txt");
    Files.writeString(
        feed,
        IntStream.range(0, 498)
            .mapToObj(number -> "240.0.%d[.]%d\n".formatted(number / 256, number % 256))
            .collect(joining("", "203.0.113[.]7\n198.51.100.16/28\nheron.example\n", "")));
    browser.click("#attach");
    browser.see("#dialog", "Every member of the pact can see");
    browser.find("#list-file").sendKeys(feed.toString());
    browser.see("#list-preview", "Read 500 rows, and left out 1 line");
    browser.screenshot("06-attach");
    browser.click("#confirm");
    browser.see("#verdict", "It read the list indicators, of 500 rows");
    browser.see("#view table", "AS64704 Hazel Hosting");
    assertThat(browser.count("#view .address")).isEqualTo(3);
  }

  private static void save() {
    browser.click("#save");
    browser.fill("#saved-name", "Heron & co");
    browser.fill("#saved-description", "Sightings of the feed", Keys.ENTER);
    browser.see("#library-items", "Sightings of the feed");

    // A colleague's browser has never seen the list, and starts with a minimum coverage of 90%.
    browser.signIn(pact.site(0));
    browser.click("#tab-saved");
    browser.click("#library", "Heron & co");
    browser.see("#lists", "indicators: 500 rows");
    browser.click("#ask");
    browser.see("#verdict", "Covers 3 of 4 sites");
    browser.see("#view table", WORM);
  }

  private static void watch() throws IOException {
    browser.click("#watch");
    browser.see("#dialog", "This replaces the question");
    browser.see("#dialog", "at least once in the length of its window");
    browser.screenshot("07-watch");
    browser.click("#confirm");
    browser.see("#library-items", "Last news");
    browser.click("#library", "Heron & co");
    browser.see("#dialog article", WORM);
    browser.screenshot("08-reports");
    String asked = browser.text("#answer-link");
    browser.click("#dialog", "Open the answer");
    Browser.eventually(() -> assertThat(browser.text("#answer-link")).isNotIn("", asked));
    browser.see("#view table", WORM);

    browser.click("#library", "Heron & co");
    browser.click("#stop-watching");
    browser.see("#dialog", "its reports are deleted");
    browser.see("#library-items", "Heron & co");
    browser.click("#confirm");
    browser.see("#library-items", "No question is standing");
  }

  private static void export() throws IOException {
    String id = browser.text("#answer-link");
    String name = "muster-3-of-4-sites-" + id;
    browser.click("#tab-history");
    browser.see("#library [aria-current]", "3 rows · 3 of 4 sites");
    browser.click("#export");
    browser.screenshot("09-export");
    browser.click("#menu", "Blocklist of ip");
    String blocklist = browser.downloaded(name + ".txt");
    assertThat(blocklist).contains(id, "3 of 4");
    assertThat(blocklist.lines().filter(line -> !line.startsWith("#")))
        .containsExactlyInAnyOrder(WORM, "198.51.100.20", "198.51.100.30");

    browser.click("#export");
    browser.click("#menu", "STIX 2.1");
    JsonNode bundle = new ObjectMapper().readTree(browser.downloaded(name + ".stix.json"));
    assertThat(bundle.findValuesAsText("pattern")).hasSize(3).anyMatch(text -> text.contains(WORM));
  }

  private static void share() {
    String rows = browser.text("#view table");
    PactSite other = pact.site(1);
    browser.open(other.url() + "/#answer=" + browser.text("#answer-link"));
    browser.see("#sign-in", "Sign in");
    browser.fill("#token", other.token(), Keys.ENTER);
    browser.see("#verdict", "Covers 3 of 4 sites");
    browser.see("#missing", "site-0003");
    Browser.eventually(() -> assertThat(browser.text("#view table")).isEqualTo(rows));
  }

  @Test
  void theWalkThroughsCommandsPrintWhatItShows() throws Exception {
    WalkThrough.follow(pact.site(0), files);
    pact.site(0)
        .client()
        .call("DELETE", "/v1/saved-questions/smb-scanners", BodyPublishers.noBody());
  }

  @Test
  void textStaysTextAndNumbersKeepTheirDigits() throws Exception {
    String markup = "=<img src=x onerror=alert(1)>";
    String batch =
        "ts,src_ip,dst_ip,src_port,dst_port,proto,action,rule\n%s,192.0.2.1,192.0.2.2,,,6,deny,%s\n"
            .formatted(Instant.now(), markup);
    pact.site(1).client().ingest("firewall", BodyPublishers.ofString(batch), "markup");

    browser.ask("SELECT rule, 9007199254740993 AS n FROM firewall WHERE rule LIKE '=<%'");
    browser.see("#view", markup + " 9,007,199,254,740,993");
    assertThat(browser.count("main img")).isZero();

    browser.click("#export");
    browser.click("#menu", "CSV");
    assertThat(browser.downloaded("muster-4-of-4-sites-" + browser.text("#answer-link") + ".csv"))
        .contains("'" + markup, ",9007199254740993");

    browser.ask("SELECT site FROM sites ORDER BY 1");
    browser.see("#view tbody tr", "site-0000");
    browser.click("#view th button");
    browser.click("#view th button");
    browser.see("#view tbody tr", "site-0003");

    browser.ask("SELECT n * INTERVAL '1 day' AS span FROM generate_series(2, 10) n ORDER BY n");
    browser.see("#view tbody tr", "2 days");
    browser.click("#view th button");
    browser.click("#view th button");
    browser.see("#view tbody tr", "10 days");

    browser.ask("SELECT ts, src_ip, dst_ip, dst_port FROM flows WHERE site = 'site-0000'");
    browser.see("#missing", "1 declined by disclosed_rows: site-0000");
    browser.see("#legend", "3 reached");

    browser.click("#explain");
    browser.see("#plan", "Stage 0, at every site");
    browser.see("#plan", "Estimated wait:");
  }

  @Test
  void theEditorCompletesNamesPointsAtMistakesAndKeepsADraft() throws IOException {
    browser.clearEditor();
    browser.type("SELECT rul FROM firewall w WHERE w.ac");
    browser.seeInEditor(".cm-tooltip-autocomplete", "action");
    browser.screenshot("10-completion");
    browser.type(Keys.TAB, " = 'drop'");
    browser.typeWithControl(Keys.ENTER);
    browser.see("#verdict", "did you mean \"rule\"?");
    browser.seeInEditor(".mistake", "rul");

    browser.click("#library", "Beacons");
    browser.seeInEditor(".cm-content", "jitter");
    browser.typeWithControl("z");
    assertThat(browser.question()).isEqualTo("SELECT rul FROM firewall w WHERE w.action = 'drop'");
  }

  @Test
  void aFixedRangeIsChosenAndShownInTheAnalystsZone() {
    browser.click("#zone", "Times in Asia/");
    browser.ask(
        "SELECT TIMESTAMP '2027-01-04 13:00' AS at, count(*) FROM flows WHERE ts >= now() - INTERVAL '1 minute'");
    browser.see("#view tbody", "2027-01-04 18:30:00");
    browser.click("#time-range");
    browser.set("#range-from", "2027-01-04T18:30");
    browser.set("#range-to", "2027-01-04T18:45");
    browser.click("#range-apply");
    browser.see("#time-range", "2027-01-04 18:30:00 to 18:45:00");
    assertThat(browser.question())
        .endsWith("ts >= '2027-01-04 13:00:00' AND ts < '2027-01-04 13:15:00'");
    browser.see("#verdict", "Covers 4 of 4 sites");
    browser.click("#zone", "Times in UTC");
    browser.see("#view tbody", "2027-01-04 13:00:00");
  }

  @Test
  void everyPivotIsAnsweredForAnAddressAndForANetwork() {
    Object failures =
        browser.run(
            """
            const { ask } = await import("/console/api.js");
            const { pivots } = await import("/console/answer/pivots.js");
            const questions = [...arguments].flatMap((address) => Object.values(pivots(address, { last: 900000 })));
            const outcomes = await Promise.allSettled(questions.map((sql) => ask({ sql, min_coverage: 1 })));
            return outcomes.flatMap(({ reason }) => reason?.message ?? []);
            """,
            WORM,
            "2001:db8::/48");

    assertThat(failures).asInstanceOf(LIST).isEmpty();
  }

  @Test
  void rangesAndSeriesAreWorkedOutAsTheirCasesSay() throws IOException {
    assertThat(browser.runResource("cases.js")).asInstanceOf(LIST).isEmpty();
  }

  @Test
  void theMissingAmongThreeThousandSitesAreCountedAndCanBeSearched() throws IOException {
    browser.runResource("large-pact.js");
    browser.fill("#open-id", "large", Keys.ENTER);

    browser.see("#verdict", "Covers 2,850 of 3,000 sites (95%); 150 missing");
    browser.see("#map", "af\n90/150");
    browser.see("#missing", "15 declined by disclosed_rows");
    assertThat(browser.find("#pact").getSize().getHeight()).isLessThan(400);
    browser.screenshot("11-large-pact");
    browser.click("#missing", "105 unreachable");
    browser.fill("#dialog input", "hospital af");
    browser.see("#dialog", "20 of 105 rows match");
    browser.screenshot("12-large-pact-missing");
  }

  @Test
  void onlyTheConsolesOwnFilesAreServedWithoutAToken() throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (String path :
          List.of(
              "/console/../console/main.js", "/console/%2e%2e/api/Pages.class", "/webjars/x.js")) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(pact.site(0).url() + path)).build();
        assertThat(client.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(404);
      }
    }
  }
}
