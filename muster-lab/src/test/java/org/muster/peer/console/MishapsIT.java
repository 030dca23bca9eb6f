package org.muster.peer.console;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.client.MusterClient;
import org.muster.client.Question;
import org.muster.core.plan.ListEncoding;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;
import org.openqa.selenium.Keys;

/** The console says what has gone wrong, keeps what was typed, and shows the answer. */
class MishapsIT {
  private static final String NUMBERS = "SELECT n FROM generate_series(101, 130) AS t(n)";

  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(2));
  @RegisterExtension static final SignedIn console = new SignedIn(pact);

  private final Browser browser = console.browser();

  @BeforeAll
  static void storeOneFlow() throws IOException {
    String flow =
        "ts,src_ip,dst_ip,proto,packets,bytes\n"
            + Instant.now().minusSeconds(120)
            + ",203.0.113.5,192.0.2.1,6,1,6000\n";
    pact.site(0).client().ingest("flows", BodyPublishers.ofString(flow), "flow");
  }

  @Test
  void theHeaderShowsThatLogsHaveStoppedBeforeThatIsAProblem() {
    assertThat(browser.text("#health-button")).containsPattern("newest record [0-9]+ minutes old");
  }

  @Test
  void aFrozenPeerIsNoticedSoonAfterTheDeadline() throws IOException {
    browser.fill("#deadline", "0.5");
    pact.site(0).process().pause();

    browser.ask(NUMBERS);

    browser.see("#verdict", "own peer has not replied by the deadline");
    browser.see("#health-button", "This peer cannot be reached");
  }

  @Test
  void textThatIsTypedOverAnAnswerOutlastsAReload() {
    browser.ask(NUMBERS);
    browser.see("#verdict", "30 rows");
    browser.clearEditor();
    browser.type("SELECT 4321");

    browser.reload();

    browser.see("#verdict", "30 rows");
    browser.seeInEditor(".cm-content", "SELECT 4321");
  }

  @Test
  void closingTheDialogCancelsAnAttachment() throws IOException {
    pact.site(0).process().pause();
    browser.attach("203.0.113.5");
    browser.click("#dialog", "Close");
    pact.site(0).process().resume();

    Browser.eventually(() -> assertThat(browser.find("#confirm").isEnabled()).isTrue());
    assertThat(browser.text("#lists")).isEmpty();
    assertThat(browser.find("#outcome").isDisplayed()).isFalse();
  }

  @Test
  void aPivotWithOneRowChartsOneMeasure() {
    browser.ask("SELECT src_ip FROM flows");
    browser.click("#view tbody", "203.0.113.5");
    browser.click("#menu", "Its traffic over time");

    browser.see("#view tbody", "6,000");
    assertThat(browser.text("#chart-measure option:checked")).isEqualTo("flows");
  }

  @Test
  void aColleagueWhoFollowsALinkIsHelpedToSignIn() throws IOException {
    String link =
        pact.site(1).url() + "/#answer=" + pact.site(0).client().ask(Question.of(NUMBERS)).id();
    browser.open(link);
    browser.see("#sign-in", "paste this link into your own console");

    browser.fill("#token", "“wrong”\n");
    browser.see("#sign-in-error", "That is not one of this site's tokens.");
    browser.fill("#token", "“" + pact.site(1).token() + "” \n");
    browser.see("#verdict", "30 rows");
  }

  @Test
  void aLinkWithATokenSignsAnOpenTabInUntilThatIsRevoked() throws Exception {
    Path settings = RunningPact.configurationOf(pact.site(0));
    String token = Launcher.muster("token", "add", "--config", settings, "guest").out().strip();
    browser.click("#sign-out");
    browser.see("#sign-in", "Use a token");

    browser.open(pact.site(0).url() + "/#token=" + token);
    browser.see("#health-button", "is ready");

    assertThat(Launcher.muster("token", "revoke", "--config", settings, "guest").exit()).isZero();
    browser.see("#health-button", "This token has been revoked");
  }

  @ParameterizedTest
  @CsvSource({"1200, 700", "390, 800"})
  void aSmallScreenScrollsToTheRows(int width, int height) {
    browser.resize(width, height);
    try {
      browser.ask(NUMBERS);
      browser.see("#verdict", "30 rows");

      String isInView =
          "const { top, bottom } = arguments[0].getBoundingClientRect(); return top >= 0 && bottom <= innerHeight";
      assertThat(browser.run(isInView, browser.find("#verdict"))).isEqualTo(true);
      assertThat(browser.run(isInView, browser.find("#view tbody tr"))).isEqualTo(true);
    } finally {
      browser.resize(1440, 1200);
    }
  }

  @Test
  void theFilterOutlastsAChangeOfTheme() {
    browser.ask(NUMBERS);
    browser.see("#verdict", "30 rows");
    browser.fill("#view input", "117");

    browser.click("#theme");

    browser.see("#view", "1 of 30 rows match");
  }

  @Test
  void aRefusalSpeaksInTheFormsWords() throws IOException {
    pact.site(1).process().pause();
    browser.fill("#deadline", "1");

    browser.ask("SELECT count(*) FROM flows");

    browser.see("#verdict", "Refused");
    assertThat(browser.text("#verdict")).contains("90%").doesNotContain("min_coverage");
  }

  @Test
  void watchingOffersTheNameThatWasJustSaved() {
    browser.click("#save");
    browser.fill("#saved-name", "morning");
    browser.click("#confirm");
    browser.see("#library", "morning");

    browser.click("#watch");

    assertThat(browser.value("#saved-name")).isEqualTo("morning");
  }

  @Test
  void explainPointsAtTheColumnThatWasTyped() {
    browser.ask("SELECT nothing FROM flows");
    browser.see("#verdict", "line 1, column 8");

    browser.click("#explain");

    browser.see("#plan", "line 1, column 8");
  }

  @Test
  void signingOutLeavesNoQuestionBehind() {
    browser.click("#whom option[value=local]");
    browser.ask(NUMBERS);
    browser.see("#verdict", "30 rows");
    browser.click("#library", "Beacons");
    browser.click("#sign-out");
    browser.see("#sign-in", "Use a token");
    browser.back();
    browser.see("#sign-in", "Use a token");
    browser.fill("#token", pact.site(0).token());
    browser.run("arguments[0].click(); arguments[0].click()", browser.find("#sign-in button"));

    browser.see("#health-button", "is ready");
    assertThat(browser.question()).doesNotContain(NUMBERS);
  }

  @Test
  void onePageIsNotSortedFilteredOrExportedAsIfItWereAll() {
    browser.click("#whom option[value=local]");
    browser.ask("SELECT a FROM generate_series(1, 400) a, generate_series(1, 400) b LIMIT 120000");
    browser.see("#verdict", "LIMIT of 120,000 was reached");
    assertThat(browser.count("#view th button")).isZero();
    assertThat(browser.find("#view input").isDisplayed()).isFalse();
    assertThat(browser.count("#view figure, #tab-compare")).isZero();
    browser.click("#export");
    browser.see("#menu", "cannot export several pages");
  }

  @Test
  void signingOutClearsTheOtherTabs() {
    browser.click("#whom option[value=local]");
    browser.ask(NUMBERS);
    browser.see("#verdict", "30 rows");
    assertThat(browser.run("return document.title")).isEqualTo("Our own logs · Muster");
    browser.inAnotherTab(
        () -> {
          browser.signIn(pact.site(0));
          browser.click("#sign-out");
          browser.see("#sign-in", "Use a token");
        });

    browser.see("#sign-in", "Use a token");
    assertThat(browser.count("#view td")).isZero();
    assertThat(browser.run("return sessionStorage.length")).isEqualTo(0L);
  }

  @Test
  void signingOutClearsATabThatWasAtAnotherPage() {
    browser.click("#whom option[value=local]");
    browser.ask(NUMBERS);
    browser.see("#verdict", "30 rows");
    browser.open("about:blank");
    browser.inAnotherTab(
        () -> {
          browser.signIn(pact.site(0));
          browser.click("#sign-out");
          browser.see("#sign-in", "Use a token");
        });

    browser.back();

    browser.see("#sign-in", "Use a token");
    assertThat(browser.run("return sessionStorage.length")).isEqualTo(0L);
  }

  @Test
  void aStandingEventsLinkOpensItsAnswer() throws IOException {
    String id = pact.site(0).client().ask(Question.of("SELECT 'heron'").withMinCoverage(0)).id();
    browser.fill("#open-id", "https://other.example/#answer=" + id + "&saved=scans", Keys.ENTER);
    browser.see("#view", "heron");
  }

  @Test
  void theOrderOfRowsOutlastsAChangeOfTheme() {
    browser.click("#whom option[value=local]");
    browser.ask("SELECT * FROM (VALUES ('b'), ('c'), ('a')) letters(letter)");
    browser.click("#view thead", "letter");
    browser.click("#view thead", "letter");
    browser.click("#theme");
    assertThat(browser.text("#view tbody")).isEqualTo("c\nb\na");
    browser.click("#export");
    browser.see("#menu", "the answer's own order");
  }

  @Test
  void anotherTokenFindsNoneOfTheFormersWork() throws Exception {
    browser.click("#whom option[value=local]");
    browser.ask(NUMBERS);
    browser.see("#verdict", "30 rows");

    console.become("next", "ask");

    assertThat(String.valueOf(browser.run("return JSON.stringify(sessionStorage)")))
        .doesNotContain(NUMBERS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevokedTokensTabIsEmptiedWhenAnotherSignsIn(boolean isAtAnotherPage) throws Exception {
    Path settings = RunningPact.configurationOf(pact.site(0));
    String name = "leaver-" + isAtAnotherPage;
    String token =
        Launcher.muster("token", "add", "--config", settings, "--rights", "ask,local", name)
            .out()
            .strip();
    Browser.eventually(() -> new MusterClient(pact.site(0).url(), token).get("/v1/status"));
    browser.click("#sign-out");
    signInToBeRemembered(token);
    browser.click("#whom option[value=local]");
    browser.ask(NUMBERS);
    browser.see("#verdict", "30 rows");
    assertThat(Launcher.muster("token", "revoke", "--config", settings, name).exit()).isZero();
    Browser.eventually(
        () ->
            assertThatThrownBy(
                () -> new MusterClient(pact.site(0).url(), token).get("/v1/status")));
    if (isAtAnotherPage) {
      browser.open("about:blank");
    }

    browser.inAnotherTab(
        () -> {
          browser.open(pact.site(0).url() + "/");
          signInToBeRemembered(pact.site(0).token());
        });
    if (isAtAnotherPage) {
      browser.back();
    }

    try {
      Browser.eventually(
          () ->
              assertThat(String.valueOf(browser.run("return JSON.stringify(sessionStorage)")))
                  .doesNotContain(NUMBERS));
      assertThat(browser.count("#view td")).isZero();
    } finally {
      var _ = browser.run("localStorage.removeItem('token')");
    }
  }

  @Test
  void aLinkWithAnOldTokenLeavesTheOtherTabsAlone() {
    browser.click("#sign-out");
    signInToBeRemembered(pact.site(0).token());
    try {
      browser.ask(NUMBERS);
      browser.see("#verdict", "30 rows");

      browser.inAnotherTab(
          () -> {
            browser.open(pact.site(0).url() + "/#token=expired");
            browser.see("#sign-in-error", "not one of this site's tokens");
          });

      assertThat(browser.run("return localStorage.getItem('token')"))
          .as("the remembered token")
          .isEqualTo(pact.site(0).token());
      browser.see("#verdict", "30 rows");
    } finally {
      var _ = browser.run("localStorage.removeItem('token')");
    }
  }

  private void signInToBeRemembered(String token) {
    browser.see("#sign-in", "Use a token");
    browser.click("#remember");
    browser.fill("#token", token + "\n");
    browser.see("#health-button", "is ready");
  }

  @Test
  void cancellingALocalQuestionDoesNotSpeakOfThePact() throws IOException {
    browser.click("#whom option[value=local]");
    pact.site(0).process().pause();
    browser.ask(NUMBERS);
    browser.click("#cancel");

    assertThat(browser.text("#verdict")).isEqualTo("Cancelled");
  }

  @Test
  void aListOfTheMostRowsOutlastsAReloadAndItsSightingsBecomeStix() throws IOException {
    browser.attach(
        IntStream.range(1, ListEncoding.MOST_ROWS)
            .mapToObj(n -> "11.%d.%d.%d\n".formatted(n >> 16, (n >> 8) & 255, n & 255))
            .collect(joining("", "203.0.113.5\n", "")));
    browser.see("#verdict", "1 row in");
    browser.reload();
    browser.see("#verdict", "1 row, exact");
    browser.click("#ask");
    browser.see("#verdict", "1 row in");
    browser.click("#export");
    browser.click("#menu", "STIX");

    assertThat(
            browser.downloaded(
                "muster-2-of-2-sites-" + browser.text("#answer-link") + ".stix.json"))
        .contains("203.0.113.5");
  }

  @Test
  void anEmojiDoesNotShiftTheUnderline() {
    browser.ask("SELECT '😀😀😀😀😀😀', nonesuch FROM flows");
    browser.seeInEditor(".mistake", "nonesuch");
  }

  @Test
  void aBlocklistIsNotOfferedOfColumnsThatShareAName() {
    browser.ask("SELECT src_ip AS ip, dst_ip AS ip FROM flows");
    browser.click("#export");
    browser.see("#menu", "Rename one with AS");
    assertThat(browser.text("#menu")).doesNotContain("Blocklist of");
  }

  @Test
  void anOpenHealthNoticesThatItsPeerIsGone() {
    browser.click("#health-button");
    browser.see("#dialog", "is ready");
    browser.run("window.fetch = () => Promise.reject(new TypeError('Failed to fetch'))");
    browser.see("#dialog", "cannot be reached");
    assertThat(browser.text("#dialog")).doesNotContain("is ready");
  }

  @Test
  void savingWhileThePeerIsDownSaysSo() {
    browser.run("window.fetch = () => Promise.reject(new TypeError('Failed to fetch'))");
    browser.click("#save");
    browser.fill("#saved-name", "lost");
    browser.click("#confirm");

    browser.see("#dialog", "The peer cannot be reached");
  }
}
