package org.muster.peer.console;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;

/** The console gives no false all-clear, and says when it shows only a part. */
class SightingsIT {
  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(2).withDefaultPolicy(true)).owning("10.0.0.0/8");

  @RegisterExtension static final SignedIn console = new SignedIn(pact);

  private final Browser browser = console.browser();

  /** Two unanswered flows go to one address, and one flow comes from each of 250 others. */
  @BeforeAll
  static void storeFlows() throws IOException {
    String now = Instant.now().toString();
    String flows =
        "ts,src_ip,dst_ip,proto,packets,bytes\n"
            + (now + ",192.0.2.1,198.51.100.40,6,1,6000\n").repeat(2)
            + sources(now + ",203.0.113.%d,192.0.2.1,6,1,60\n");
    pact.site(1).client().ingest("flows", BodyPublishers.ofString(flows), "flows");
  }

  private static String sources(String line) {
    return IntStream.rangeClosed(1, 250).mapToObj(line::formatted).collect(joining());
  }

  @Test
  void anAddressThatWasOnlyCalledIsFoundBySearchesAndPivots() {
    browser.attach("198.51.100.40");
    browser.see("#view tbody", "198.51.100.40");
    assertThat(browser.text("#view tbody td:nth-child(3)")).isEqualTo("2");

    for (String pivot : List.of("Which sites saw it", "Its traffic over time")) {
      browser.click("#view tbody", "198.51.100.40");
      browser.click("#menu", pivot);
      browser.see("#view tbody", "12,000");
      browser.back();
    }
    browser.click("#view tbody", "198.51.100.40");
    browser.click("#menu", "Its neighbours");
    Browser.eventually(() -> assertThat(browser.count("#view th")).isEqualTo(3));
    browser.see("#view tbody", "198.51.100.40");
  }

  @Test
  void theRecipeForIndicatorsFindsAnAttachedNetwork() {
    browser.attach("198.51.100.0/24");
    browser.see("#verdict", "It read the list");
    browser.click("#library", "A list of indicators");
    browser.click("#ask");

    browser.see("#view tbody", "198.51.100.0/24");
    assertThat(browser.text("#view tbody td:nth-child(2)")).isEqualTo("1");
  }

  @Test
  void aSearchGivesEveryAddressAndAnExportSaysThatItIgnoresTheFilter() {
    browser.attach(sources("203.0.113.%d\n"));
    browser.see("#verdict", "250 rows in");

    browser.fill("#view input", "203.0.113.25");
    browser.click("#export");
    browser.see("#menu", "An export has all 250 rows");
  }

  @Test
  void oneClickLeadsFromAnOwnPseudonymToItsRecords() throws IOException {
    String flow =
        "ts,src_ip,dst_ip,proto,packets,bytes\n"
            + Instant.now()
            + ",10.0.9.1,192.0.2.77,47,1,4321\n";
    pact.site(0).client().ingest("flows", BodyPublishers.ofString(flow), "own");
    browser.ask("SELECT src_ip FROM flows WHERE proto = 47");
    browser.see("#verdict", "1 row in");
    browser.click("#view tbody .address");
    browser.click("#menu", "Its records in our own logs");
    browser.see("#verdict", "Our own logs, unmasked");
    browser.see("#view tbody", "10.0.9.1");
    browser.screenshot("local");
    browser.click("#export");
    browser.click("#menu", "Blocklist of dst_ip");
    assertThat(browser.downloaded("muster-local.txt")).contains("\n192.0.2.77\n");
  }

  @Test
  void aQuestionForSomeSitesStaysSoAfterAReload() throws IOException {
    browser.click("#whom option[value=some]");
    browser.fill("#site-kinds", "hospital");
    browser.ask("SELECT site FROM sites");
    browser.see("#verdict", "Only the kinds hospital");
    browser.reload();
    browser.see("#verdict", "Covers 1 of 1");
    assertThat(browser.value("#site-kinds")).isEqualTo("hospital");
    browser.screenshot("some-sites");
  }

  @Test
  void theAdministratorSeesWhoAskedAndGrantsMore() throws IOException {
    pact.site(1).client().ask(Question.of("SELECT count(*) AS \"<b>curious\" FROM flows"));
    browser.click("#health-button");
    browser.click("#tab-audit");
    browser.see("#dialog tbody", "<b>curious");
    browser.screenshot("audit");
    browser.click("#audit-site option[value=site-0000]");
    browser.see("#dialog", "Since ");
    assertThat(browser.text("#dialog")).doesNotContain("<b>curious");
    browser.click("#tab-sources");
    browser.see("#dialog", "Records held in doubt: 0. The last hour has no gap.");
    browser.screenshot("sources");
    browser.click("#tab-grants");
    browser.see("#dialog", "Times the usual limits");
    browser.fill("#grant-names", "site-0000");
    browser.run("arguments[0].click(); arguments[0].click()", browser.find("#grant"));
    browser.see("#grants", "10 times the limits for site-0000");
    browser.screenshot("grants");
    browser.click("#tab-budgets");
    browser.see("#dialog tbody", "of 120,000");
    assertThat(pact.site(0).client().get("/v1/grants").path("grants").size()).isOne();
  }

  @Test
  void aParameterIsAskedForAndTheFilterFindsANumberAsItIsShown() {
    browser.ask("SELECT n * $1 AS total FROM generate_series(1, 20) AS t(n)");
    browser.fill("#parameter-1", "1001");
    browser.click("#confirm");
    browser.see("#view tbody", "20,020");
    browser.fill("#view input", "13,013");
    browser.see("#view", "1 of 20 rows match");
  }

  @Test
  void anAnswerThatReachesItsLimitSaysSo() {
    browser.ask("SELECT DISTINCT src_ip FROM flows ORDER BY 1 LIMIT 100");
    browser.see("#verdict", "LIMIT of 100 was reached");
    browser.click("#export");
    browser.see("#menu", "LIMIT of 100 was reached");
  }
}
