package org.muster.peer.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Addressees;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;
import org.openqa.selenium.StaleElementReferenceException;

/** A follow-up reads the time that its answer states, and goes no further than the form allows. */
class FollowUpsIT {
  private static final String LATELY = "ts >= now() - INTERVAL '15 minutes'";

  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(6));
  @RegisterExtension static final SignedIn console = new SignedIn(pact);

  private final Browser browser = console.browser();

  @Test
  void theMissingSitesAreAskedAboutTheAnswersTimeAndTheNextQuestionAboutNow() throws IOException {
    storeFlow(2, "198.51.100.1", Instant.now());
    String sql = "SELECT count(*) FROM flows WHERE dst_ip = '198.51.100.1' AND " + LATELY;
    pact.site(2).process().pause();
    browser.fill("#deadline", "4");
    browser.fill("#coverage", "50");
    browser.ask(sql);
    browser.see("#verdict", "Covers 5 of 6");
    resume(2);
    storeFlow(2, "198.51.100.1", Instant.now());

    browser.click("#ask-missing");
    browser.see("#verdict", "Covers 1 of 1");
    assertThat(shown().rows()).hasToString("[[1]]");

    browser.click("#whom option[value=all]");
    browser.click("#ask");
    browser.see("#verdict", "Covers 6 of 6");
    assertThat(shown().rows()).hasToString("[[2]]");
  }

  @Test
  void theMissingAreAskedWithTheSameNamedListOrNotAtAll(@TempDir Path folder) throws IOException {
    Path feed = Files.writeString(folder.resolve("feed.txt"), "198.51.100.31\n");
    String list = "/v1/named-lists/intel";
    String source = "{\"file\": \"%s\"}".formatted(feed);
    pact.site(0).client().call("PUT", list, BodyPublishers.ofString(source));
    try {
      pact.site(2).process().pause();
      browser.fill("#deadline", "4");
      browser.fill("#coverage", "50");
      browser.ask("SELECT count(*) FROM flows WHERE dst_ip IN (SELECT ip FROM intel)");
      browser.see("#verdict", "Covers 5 of 6");
      resume(2);
      Files.writeString(feed, "198.51.100.32\n");
      pact.site(0).client().call("PUT", list, BodyPublishers.ofString(source));

      browser.click("#ask-missing");
      browser.see("#verdict", "The list intel has changed");
    } finally {
      pact.site(0).client().call("DELETE", list, BodyPublishers.noBody());
    }
  }

  @Test
  void aPivotCountsNoRecordThatIsLaterThanItsAnswer() throws IOException {
    storeFlow(1, "198.51.100.2", Instant.now());
    browser.ask("SELECT dst_ip FROM flows WHERE dst_ip = '198.51.100.2' AND " + LATELY);
    browser.see("#verdict", "1 row");
    storeFlow(1, "198.51.100.2", Instant.now());

    pivot("198.51.100.2");

    browser.see("#view thead", "first_seen");
    assertThat(shown().rows().getFirst().getLast().asInt()).isEqualTo(1);
  }

  @Test
  void aPivotOfALocalAnswerCountsNoLaterRecordEither() throws IOException {
    storeFlow(0, "198.51.100.3", Instant.now());
    browser.click("#whom option[value=local]");
    browser.ask("SELECT dst_ip FROM flows WHERE dst_ip = '198.51.100.3' AND " + LATELY);
    browser.see("#verdict", "1 row");
    storeFlow(0, "198.51.100.3", Instant.now());

    pivot("198.51.100.3");

    browser.see("#view thead", "first_seen");
    assertThat(browser.text("#view tbody td:last-child")).isEqualTo("1");
  }

  @Test
  void aDragStaysAtHomeOnceOurOwnLogsAreChosen() throws IOException {
    for (int minutes = 1; minutes < 15; minutes++) {
      storeFlow(0, "198.51.100.4", Instant.now().minus(Duration.ofMinutes(minutes)));
    }
    browser.ask(
        "SELECT time_bucket(INTERVAL '1 minute', ts) AS bucket, count(*) AS flows FROM flows WHERE %s GROUP BY 1 ORDER BY 1"
            .formatted(LATELY));
    browser.see("#verdict", "Covers 6 of 6");
    browser.click("#whom option[value=local]");

    browser.drag("#view canvas", 0.4, 0.8);

    browser.see("#verdict", "Our own logs");
  }

  @Test
  void aPivotGoesOnlyToTheSitesThatBothItsAnswerAndTheFormName() throws IOException {
    storeFlow(1, "198.51.100.5", Instant.now());
    browser.click("#whom option[value=some]");
    browser.fill("#site-names", "site-0001, site-0003");
    browser.ask("SELECT dst_ip FROM flows WHERE dst_ip = '198.51.100.5'");
    browser.see("#verdict", "Covers 2 of 2");

    browser.fill("#site-names", "site-0004");
    pivot("198.51.100.5");
    browser.see("#dialog", "no site in common");
    browser.click("#dialog", "Close");

    browser.fill("#site-names", "site-0001, site-0004");
    pivot("198.51.100.5");
    browser.see("#view thead", "first_seen");
    assertThat(shown().manifest().covered())
        .extracting(Answer.Covered::site)
        .containsExactly("site-0001");
  }

  @Test
  void askingAgainKeepsToTheFormsSitesAndLists() throws IOException {
    pact.site(2).process().pause();
    browser.fill("#deadline", "3");
    browser.attach("192.0.2.77");
    browser.see("#verdict", "Refused");
    browser.click("#lists .chip button");
    browser.click("#ask-again");
    browser.see("#dialog", "list indicators has been removed");
    browser.click("#dialog", "Close");
    assertThat(browser.count("#lists .chip")).isZero();

    var firstOffer = browser.find("#ask-again");
    browser.ask("SELECT count(*) FROM firewall");
    // Both refusals read the same, and what is shown between them may pass too quickly to be seen.
    Browser.eventually(
        () ->
            assertThatThrownBy(firstOffer::getText)
                .isInstanceOf(StaleElementReferenceException.class));
    browser.see("#verdict", "Refused");
    resume(2);
    browser.click("#whom option[value=local]");
    browser.click("#ask-again");
    browser.see("#verdict", "Our own logs");
  }

  @Test
  void aListThatWasReplacedIsNotSentWhenTheTimeChanges() {
    browser.click("#whom option[value=local]");
    browser.click("#attach");
    assertThat(browser.find("#dialog input[type=checkbox]").isSelected()).isFalse();
    browser.click("#dialog", "Close");
    browser.attach("10.9.8.7", false);
    browser.see("#lists", "indicators: 1 row");
    browser.ask("SELECT count(*) FROM flows, indicators WHERE " + LATELY);
    browser.see("#verdict", "Our own logs");
    browser.attach("192.0.2.1\n192.0.2.2", false);
    browser.see("#dialog", "is now indicators_2");
    browser.click("#dialog", "Close");
    browser.click("#whom option[value=all]");

    browser.click("#time-range");
    browser.click("#menu", "Last hour");

    browser.see("#dialog", "list indicators has been removed or replaced");
    browser.see("#lists", "indicators: 2 rows");
  }

  @Test
  void aPivotsMenuSaysWhoWillBeAsked() throws IOException {
    storeFlow(1, "198.51.100.6", Instant.now());
    browser.click("#whom option[value=some]");
    browser.fill("#site-names", "site-0001, site-0003");
    browser.ask("SELECT dst_ip FROM flows WHERE dst_ip = '198.51.100.6'");
    browser.see("#verdict", "Covers 2 of 2");
    browser.click("#whom option[value=local]");

    browser.click("#view tbody", "198.51.100.6");
    String menu = browser.text("#menu");
    browser.click("#menu .menu-item");

    browser.see("#verdict", "Our own logs");
    assertThat(menu).as("the menu of a local pivot").doesNotContain("sites that this answer asked");
  }

  @Test
  void aQuestionThatCountsSitesIsNotAskedOfTheMissingAlone() throws IOException {
    storeFlow(1, "198.51.100.7", Instant.now());
    storeFlow(2, "198.51.100.7", Instant.now());
    pact.site(2).process().pause();
    browser.fill("#deadline", "4");
    browser.fill("#coverage", "50");
    browser.ask(
        "SELECT dst_ip FROM flows WHERE dst_ip = '198.51.100.7' GROUP BY 1 HAVING count(DISTINCT site) > 1");
    browser.see("#verdict", "Covers 5 of 6");
    resume(2);

    browser.click("#ask-missing");

    Browser.eventually(
        () -> assertThat(browser.text("#verdict")).containsAnyOf("Covers 1 of 1", "Covers 6 of 6"));
    assertThat(shown().rows()).as("addresses of two sites").hasSize(1);
  }

  @Test
  void onlyAnswersThatAddUpAreAskedOfTheMissingAlone() {
    Object addUp =
        browser.run(
            """
            const { addsUpOverSites } = await import("/console/question/reach.js");
            return [
              "SELECT site, count(*) FROM flows JOIN sites USING (site) GROUP BY 1",
              "SELECT * FROM firewall WHERE src_ip IN (SELECT ip FROM intel) -- no limit",
              "SELECT src_ip FROM flows GROUP BY 1 HAVING sum(bytes) > 9",
              "SELECT * FROM (SELECT src_ip, count(*) AS n FROM flows GROUP BY 1) t WHERE n > 9",
              "SELECT 1 FROM flows f, firewall w WHERE f.src_ip = w.src_ip",
              "SELECT 1 FROM flows WHERE src_ip IN (SELECT network FROM blocklist)",
              "SELECT ip FROM intel LEFT JOIN flows ON ip = src_ip WHERE ts IS NULL",
              "SELECT count(DISTINCT src_ip) FROM flows",
              "SELECT src_ip FROM flows ORDER BY bytes DESC LIMIT 5",
            ].map((sql) => Number(addsUpOverSites(sql))).join("");
            """);

    assertThat(addUp).isEqualTo("110000000");
  }

  @Test
  void aRangeIsReadInItsShortFormsAndNeverInAComment() {
    Object ranges =
        browser.run(
            """
            const { reachOf } = await import("/console/question/reach.js");
            const { readRange, withRange } = await import("/console/question/time-range.js");
            const since = (time) => reachOf(`SELECT 1 FROM flows WHERE ts >= ${time}`, 5_400_000).from;
            const comment = "SELECT 1 FROM flows -- WHERE ts >= now() - INTERVAL '1 day'\\n";
            const both = `${comment}WHERE ts >= now() - INTERVAL '1 hour'`;
            return [
              since("now() - INTERVAL '10 min'"),
              since("date_trunc('hour', now())"),
              readRange(comment),
              readRange(both).last,
              withRange(both, { last: 60_000 }) === both.replace("1 hour", "1 minute"),
            ].join();
            """);

    assertThat(ranges).isEqualTo("4800000,3600000,,3600000,true");
  }

  @Test
  void tenMinutesSinceAFixedTimeAreChartedInShortBuckets() {
    Object minutes =
        browser.run(
            """
            const { rangeToFollow } = await import("/console/answer/pivots.js");
            const { bucketFor } = await import("/console/question/time-range.js");
            const as_of = "2027-01-04T13:10:00.000Z";
            const sql = "SELECT dst_ip FROM flows WHERE ts >= '2027-01-04 13:00:00'";
            return Math.ceil(bucketFor(rangeToFollow({ sql, as_of }, Date.parse(as_of))) / 60000);
            """);

    assertThat(minutes).as("minutes in a bucket").isEqualTo(1L);
  }

  @Test
  void aBucketThatHasNotEndedIsPaleThoughTheRangeCoversIt() {
    Object pale =
        browser.run(
            """
            const { timeSeries } = await import("/console/answer/series.js");
            const answer = {
              sql: `SELECT time_bucket(INTERVAL '1 minute', ts), count(*) FROM flows
                    WHERE ts >= '2027-01-04 13:00:00' AND ts < '2027-01-04 13:02:00' GROUP BY 1`,
              as_of: "2027-01-04T13:01:15.000Z",
              columns: [{ name: "minute", type: "timestamp" }, { name: "flows", type: "bigint" }],
              rows: [["2027-01-04T13:00:00.000Z", 60], ["2027-01-04T13:01:00.000Z", 15]],
            };
            return timeSeries(answer, { time: 0, labels: [] }, [1]).partial;
            """);

    assertThat(pale).as("the pale buckets").isEqualTo(List.of(1L));
  }

  private void pivot(String address) {
    browser.click("#view tbody", address);
    browser.click("#menu .menu-item");
  }

  private Answer shown() throws IOException {
    return pact.site(0).client().fetch(browser.text("#answer-link"));
  }

  private static void resume(int site) throws IOException {
    pact.site(site).process().resume();
    Question probe =
        Question.of("SELECT count(*) FROM flows")
            .addressedTo(Addressees.Sites.named(List.of(pact.site(site).site())));
    Browser.eventually(() -> pact.site(0).client().ask(probe));
  }

  private static void storeFlow(int site, String destination, Instant time) throws IOException {
    String csv =
        "ts,src_ip,dst_ip,proto,packets,bytes\n%s,192.0.2.1,%s,6,1,60\n"
            .formatted(time, destination);
    pact.site(site)
        .client()
        .ingest("flows", BodyPublishers.ofString(csv), UUID.randomUUID().toString());
  }
}
