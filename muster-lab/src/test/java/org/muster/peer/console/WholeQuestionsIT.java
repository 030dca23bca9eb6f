package org.muster.peer.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.client.Addressees;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.openqa.selenium.Keys;

/**
 * A question's SQL, parameters, lists, scope, terms and time stay together, whatever is pressed.
 */
class WholeQuestionsIT {
  private static final String CALLED = "198.51.100.7";
  private static final String DROPPED = "203.0.113.9";
  private static final String PRIVATE = "SELECT dst_ip FROM flows WHERE src_ip = '10.0.0.1'";

  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(6));
  @RegisterExtension static final SignedIn console = new SignedIn(pact);

  private final Browser browser = console.browser();

  /** Each site has a flow of now, one that began three hours ago, and a drop. */
  @BeforeAll
  static void storeLogs() throws IOException {
    Instant now = Instant.now();
    String flows =
        "ts,src_ip,dst_ip,proto,packets,bytes\n%s,10.0.0.1,%s,6,1,60\n%s,10.0.0.2,192.0.2.3,6,1,7000\n"
            .formatted(now, CALLED, now.minus(Duration.ofHours(3)));
    String drops = "ts,src_ip,dst_ip,proto,action\n%s,%s,10.0.0.1,6,drop\n".formatted(now, DROPPED);
    for (PactSite site : pact.sites()) {
      site.client().ingest("flows", BodyPublishers.ofString(flows), "flows");
      site.client().ingest("firewall", BodyPublishers.ofString(drops), "drops");
    }
  }

  @Test
  void aPrivateDraftComesBackPrivate() throws IOException {
    pact.site(0).client().ask(Question.of("SELECT 4711"));
    browser.clearEditor();
    browser.type(PRIVATE);
    browser.click("#whom option[value=local]");
    browser.click("#tab-history");
    browser.click("#library-items", "SELECT 4711");
    browser.see("#verdict", "Covers");
    browser.back();
    seePrivateDraft();

    browser.click("#tab-recipes");
    browser.click("#library", "Beacons");
    assertThat(browser.value("#whom")).isEqualTo("local");
    browser.click("#whom option[value=all]");
    browser.typeWithControl("z");
    seePrivateDraft();
  }

  private void seePrivateDraft() {
    browser.seeInEditor(".cm-content", PRIVATE);
    assertThat(browser.value("#whom")).isEqualTo("local");
  }

  @Test
  void theHeaderAsksForALookWhileMostOfThePactIsSilent() throws IOException {
    // With no link left, the problem would be another.
    String spared =
        pact.site(0)
            .client()
            .get("/v1/roster")
            .path("members")
            .valueStream()
            .filter(member -> member.path("link").asText().equals("up"))
            .findFirst()
            .orElseThrow()
            .path("site")
            .asText();
    for (PactSite site : pact.sites().subList(1, 6)) {
      if (!site.site().equals(spared)) {
        site.process().pause();
      }
    }

    browser.click("#health-button");

    browser.see("#dialog", "% of the members are silent");
    assertThat(pact.site(0).client().get("/v1/health").toString()).contains("no_majority");
    browser.see("#health-button", "to look at");
  }

  @Test
  void acceptingARefusalKeepsTheSitesTheTimeAndTheParameters() throws IOException {
    pact.site(2).process().pause();
    pact.site(3).process().pause();
    browser.fill("#deadline", "4");
    browser.ask("SELECT site, $1 AS word FROM firewall");
    browser.fill("#parameter-1", "heron", Keys.ENTER);
    browser.click("#ask-again");
    browser.see("#verdict", "Covers 4 of 6");
    String first = browser.text("#answer-link");
    pact.site(2).process().resume();
    Question probe =
        Question.of("SELECT count(*) FROM flows")
            .addressedTo(Addressees.Sites.named(List.of("site-0002")));
    Browser.eventually(() -> pact.site(0).client().ask(probe));

    browser.click("#ask-missing");
    browser.click("#verdict", "accept 50%");

    browser.see("#verdict", "Covers 1 of 2");
    assertThat(browser.text("#view tbody")).isEqualTo("site-0002 heron");
    assertThat(pact.site(0).client().fetch(browser.text("#answer-link")).asOf())
        .isEqualTo(pact.site(0).client().fetch(first).asOf());
    assertThat(browser.value("#site-names")).isEqualTo("site-0002, site-0003");
  }

  @Test
  void theScopeOfAnAnswerIsInItsHistoryAndItsPivots() throws IOException {
    pact.site(0)
        .client()
        .ask(
            Question.of(PRIVATE)
                .addressedTo(Addressees.Sites.named(List.of("site-0001", "site-0004"))));
    browser.click("#tab-history");
    browser.click("#library-items", "Only the names site-0001, site-0004");
    browser.see("#verdict", "Covers 2 of 2");
    browser.click("#whom option[value=all]");
    pivot(CALLED);

    browser.see("#view thead", "first_seen");
    browser.see("#verdict", "Covers 2 of 2");
    assertThat(browser.value("#site-names")).isEqualTo("site-0001, site-0004");
  }

  @Test
  void theMenuOfALocalAnswerDoesNotSpeakOfOtherSites() {
    browser.click("#whom option[value=local]");
    browser.ask(PRIVATE);
    browser.click("#view tbody", CALLED);
    assertThat(browser.text("#menu"))
        .contains("in our own logs")
        .doesNotContainIgnoringCase("sites");

    browser.click("#menu", "Our blocklist");
    browser.see("#verdict", "0 rows");
  }

  @Test
  void aSearchReachesAsFarBackAsTheQuestionBeforeIt() {
    browser.ask(PRIVATE + " AND ts >= '2020-01-01T00:00:00Z'");
    browser.see("#verdict", "6 rows");
    browser.attach("192.0.2.3");
    browser.see("#view tbody", "192.0.2.3");
  }

  @Test
  void anAnswerIsFollowedUpWithItsOwnListOrNotAtAll() {
    browser.attach(CALLED);
    browser.see("#view tbody", CALLED);
    String id = browser.text("#answer-link");
    browser.click("#sign-out");
    browser.signIn(pact.site(0));
    browser.attach("192.0.2.200");
    browser.see("#verdict", "0 rows");
    browser.fill("#open-id", id, Keys.ENTER);
    browser.see("#dialog", "is now indicators_2");
    browser.click("#dialog", "Close");

    browser.click("#time-range");
    browser.click("#menu", "Last day");
    browser.see("#dialog", "lacks the list indicators");
    browser.click("#dialog", "Close");

    attachWithoutSearching(CALLED);
    browser.click("#time-range");
    browser.click("#menu", "Last day");
    browser.see("#verdict", "1 row in");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "true",
        "ts >= now() - INTERVAL '1 week'",
        "ts BETWEEN now() - INTERVAL '4 hours' AND now() - INTERVAL '2 hours'",
        "ts >= '2020-01-01T00:00:00Z'",
        "ts >= now() - INTERVAL '1 day' AND ts + INTERVAL '3 hours' >= now() - INTERVAL '1 hour'"
      })
  void aPivotReachesAsFarBackAsItsAnswer(String time) {
    browser.ask("SELECT DISTINCT dst_ip FROM flows WHERE bytes = 7000 AND " + time);
    pivot("192.0.2.3");
    browser.see("#verdict", "6 rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " UNION SELECT src_ip FROM flows"})
  void aPivotSearchesTheLogsThatItsAnswerRead(String more) {
    browser.ask("SELECT DISTINCT src_ip FROM firewall" + more);
    pivot(DROPPED);
    browser.see("#verdict", "6 rows");
  }

  @Test
  void aPivotGoesWhereItsAnswerWentAndASearchOfThePactToThePact() {
    browser.click("#whom option[value=local]");
    browser.ask(PRIVATE);
    browser.see("#verdict", "Our own logs");
    browser.click("#whom option[value=all]");
    pivot(CALLED);
    browser.see("#view thead", "first_seen");
    browser.see("#verdict", "Our own logs");

    browser.attach(CALLED, true);
    browser.see("#verdict", "Covers 6 of 6");
    browser.back();
    browser.back();
    seePrivateDraft();
  }

  @Test
  void examplesNeverHideAnAttachedList() {
    browser.click("#library", "A list of indicators");
    attachWithoutSearching(CALLED);
    browser.click("#ask");
    browser.see("#view tbody", CALLED);

    browser.ask("with indicators as (select 1 as n) select n from indicators");
    browser.see("#verdict", "hides the attached list indicators");
  }

  @Test
  void aReloadKeepsADraftsListsAndTerms() {
    attachWithoutSearching(CALLED);
    browser.fill("#coverage", "55");
    browser.reload();
    browser.see("#lists", "indicators: 1 row");
    assertThat(browser.value("#coverage")).isEqualTo("55");

    browser.attach(DROPPED);
    browser.see("#dialog", "is now indicators_2");
  }

  @Test
  void anUnfinishedFormAsksNothing() {
    browser.ask(PRIVATE);
    browser.see("#verdict", "6 rows");
    browser.fill("#coverage", "");
    pivot(CALLED);
    assertThat(browser.question()).isEqualTo(PRIVATE);

    browser.fill("#coverage", "90");
    browser.click("#whom option[value=some]");
    browser.click("#ask");
    browser.see("#verdict", "Say which sites to ask");
  }

  private void pivot(String address) {
    browser.click("#view tbody", address);
    browser.click("#menu .menu-item");
  }

  private void attachWithoutSearching(String text) {
    browser.attach(text, false);
    browser.see("#lists", "indicators: 1 row");
  }
}
