package org.muster.peer.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.testkit.synthetic.SyntheticQuestion;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The web console, in Chromium. */
class ConsoleIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @RegisterExtension
  static final RunningPact pact = new RunningPact(PactDesign.of(4).withLogs(0.005));

  @TempDir Path downloads;
  private ChromeDriver browser;

  @BeforeEach
  void openBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary("/usr/bin/chromium")
            .addArguments(
                "--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1300,1000")
            // Nothing but the peers can be reached.
            .addArguments(
                "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
            .setExperimentalOption(
                "prefs", Map.of("download.default_directory", downloads.toString()));
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(new File("/usr/bin/chromedriver"))
                .build(),
            options);
    PactSite site = pact.site(0);
    browser.get(site.url() + "/#token=" + site.token());
    see("#health-button", "site-0000 is ready");
    see("#cookbook option:nth-child(2)", "");
  }

  @AfterEach
  void closeBrowser() {
    browser.quit();
  }

  @Test
  void aSiteThatIsDownIsNamedAndTheLinkOpensAtAnotherPeer() throws Exception {
    String flagship = new SyntheticQuestion.Flagship(900, 2, false, 100).sql();
    ask(flagship);
    see("#verdict", "Covers 4 of 4 sites");

    pact.site(3).process().kill();
    fill("#deadline", "5");
    ask(flagship);
    see("#verdict", "Refused: reached only 3 of 4 sites");
    fill("#deadline", "60");
    find("#ask-again").click();
    see("#verdict", "Covers 3 of 4 sites (75%); 1 missing");
    see("#missing", "site-0003 unreachable university sa");
    assertThat(browser.findElements(By.cssSelector("#map .covered"))).hasSize(3);
    assertThat(find("#view svg").getText()).contains("/24");
    String rows = find("#view table").getText();
    String id = find("#answer-link").getText();

    find("#tab-compare").click();
    find("#compare-id").sendKeys(Keys.ENTER);
    see("#view", "site-0003 MISSING: unreachable batch");

    PactSite other = pact.site(1);
    browser.get(other.url() + "/#answer=" + id);
    see("#sign-in", "Sign in");
    find("#token").sendKeys(other.token(), Keys.ENTER);
    see("#verdict", "Covers 3 of 4 sites");
    see("#missing", "site-0003");
    assertThat(find("#view table").getText()).isEqualTo(rows);
  }

  @Test
  void textStaysTextAndNumbersKeepTheirDigits() throws Exception {
    String markup = "<img src=x onerror=alert(1)>";
    String batch =
        "ts,src_ip,dst_ip,src_port,dst_port,proto,action,rule\n%s,192.0.2.1,192.0.2.2,,,6,deny,%s\n"
            .formatted(Instant.now(), markup);
    pact.site(1).client().ingest("firewall", BodyPublishers.ofString(batch), "markup");

    ask("SELECT rule, 9007199254740993 AS n FROM firewall WHERE rule LIKE '<%'");
    see("#view", markup + " 9007199254740993");
    assertThat(browser.findElements(By.cssSelector("main img"))).isEmpty();

    Path export =
        downloads.resolve("muster-4-of-4-sites-" + find("#answer-link").getText() + ".csv");
    find("#export-csv").click();
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> assertThat(export).hasContent("rule,n\n" + markup + ",9007199254740993"));

    ask("SELECT site FROM sites ORDER BY 1");
    see("#view tbody tr", "site-0000");
    find("#view th button").click();
    find("#view th button").click();
    see("#view tbody tr", "site-0003");

    find("#explain").click();
    see("#plan", "Stage 0, at every site");
    see("#plan", "Estimated wait:");
  }

  private void ask(String sql) {
    fill("#sql", sql);
    find("#sql").sendKeys(Keys.chord(Keys.CONTROL, Keys.ENTER));
  }

  private void fill(String selector, String text) {
    find(selector).clear();
    find(selector).sendKeys(text);
  }

  private void see(String selector, String text) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(find(selector).getText()).contains(text));
  }

  private WebElement find(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }
}
