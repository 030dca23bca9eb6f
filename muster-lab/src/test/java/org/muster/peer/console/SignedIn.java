package org.muster.peer.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.muster.client.MusterClient;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;

/** A browser that is signed in afresh for each test, and in which nothing may be thrown. */
final class SignedIn implements BeforeEachCallback, AfterEachCallback, AfterAllCallback {
  private final RunningPact pact;
  private final Supplier<Browser> browser;

  SignedIn(RunningPact pact) {
    this.pact = pact;
    browser = Suppliers.memoize(() -> new Browser(Path.of(System.getProperty("java.io.tmpdir"))));
  }

  Browser browser() {
    return browser.get();
  }

  /** Signs in with a new token. */
  void become(String analyst, String rights) throws IOException, InterruptedException {
    PactSite site = pact.site(0);
    String token =
        Launcher.muster(
                "token",
                "add",
                "--config",
                RunningPact.configurationOf(site),
                "--rights",
                rights,
                analyst)
            .out()
            .strip();
    Browser.eventually(() -> new MusterClient(site.url(), token).get("/v1/status"));
    browser().signIn(site, token);
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    browser().signIn(pact.site(0));
  }

  @Override
  public void afterEach(ExtensionContext context) {
    assertThat(browser().errors()).isEmpty();
  }

  @Override
  public void afterAll(ExtensionContext context) {
    browser().close();
  }
}
