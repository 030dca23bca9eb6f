package org.muster.peer.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.client.Addressees;
import org.muster.client.MusterClient;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;

/** The views of a site never say that all is well when it is not. */
class SiteViewsIT {
  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(3));
  @RegisterExtension static final SignedIn console = new SignedIn(pact);

  private final Browser browser = console.browser();
  private final MusterClient client = pact.site(0).client();

  @Test
  void healthNoticesSilentMembers() throws IOException {
    browser.click("#health-button");
    browser.see("#dialog", "is ready");
    pact.site(2).process().pause();

    browser.see("#dialog", "hears nothing from 1 member: site-0002");
  }

  @Test
  void anAdministratorWithoutOtherRightsSeesMalformedLines() throws Exception {
    String line =
        "{'ts': '%s', 'src_ip': '192.0.2.1', 'dst_ip': '192.0.2.2', 'proto': 6, 'packets': 1, 'bytes': 60}\n";
    String lines = line.formatted(Instant.now()).repeat(100) + line.formatted("never").repeat(60);
    client.call("POST", "/v1/logs/jsonl", BodyPublishers.ofString(lines.replace('\'', '"')));
    console.become("dana", "ask,administer");
    browser.click("#health-button");
    browser.click("#tab-sources");

    browser.see("#dialog", "100 0 60");
  }

  @Test
  void aPartOfTheAuditIsNotFilteredAsIfItWereAll() throws IOException {
    Browser.eventually(
        () -> pact.site(1).client().ask(Question.of("SELECT count(*) AS early FROM flows")));
    for (int i = 0; i < 500; i++) {
      client.ask(
          Question.of("SELECT count(*) + " + i + " FROM flows")
              .addressedTo(new Addressees.Local()));
    }
    browser.click("#health-button");
    browser.click("#tab-audit");
    browser.see("#dialog .notice", "only the newest 500");
    assertThat(browser.find("#dialog input").isDisplayed()).isFalse();

    browser.click("#audit-site option[value=site-0001]");
    browser.see("#dialog tbody", "early");
  }

  @Test
  void aDoubleClickRevokesOneGrantWhichCanBeMadeAgain() {
    browser.click("#health-button");
    browser.click("#tab-grants");
    for (String kind : List.of("isp", "university")) {
      browser.fill("#grant-kinds", kind);
      browser.click("#grant");
      browser.see("#grants", kind);
    }
    browser.click("#grants button");
    Browser.eventually(() -> assertThat(browser.count("#grants li")).isOne());
    browser.run(
        "document.querySelector('#grants button').dispatchEvent(new MouseEvent('click', {detail: 2}))");

    Browser.eventually(() -> assertThat(browser.find("#grant").isEnabled()).isTrue());
    browser.click("#grant");
    for (int left = 2; left > 0; left--) {
      int expected = left;
      Browser.eventually(() -> assertThat(browser.count("#grants li")).isEqualTo(expected));
      browser.run("document.querySelector('#grants button').click()");
    }
    Browser.eventually(() -> assertThat(browser.count("#grants li")).isZero());
  }

  @Test
  void aGrantLeavesTheListWhenItExpires() throws IOException {
    browser.click("#health-button");
    browser.click("#tab-grants");
    browser.see("#dialog", "Times the usual limits");
    String grant =
        "{'names': ['site-0001'], 'kinds': ['hospital'], 'times': 2, 'expires_in_ms': 15000}";
    client.call("POST", "/v1/grants", BodyPublishers.ofString(grant.replace('\'', '"')));

    browser.see("#grants", "site-0001, if also hospital");
    Browser.eventually(() -> assertThat(browser.count("#grants li")).isZero());
  }
}
