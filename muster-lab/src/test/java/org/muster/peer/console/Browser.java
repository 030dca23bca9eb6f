package org.muster.peer.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.SparePorts;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Chromium, with the ways in which an analyst uses the console. Elements are named by CSS. */
final class Browser implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** With {@code -Dconsole.screenshots=FOLDER}, the tests leave pictures there. */
  private static final @Nullable String SCREENSHOTS = System.getProperty("console.screenshots");

  private final ChromeDriver driver;
  private final Path downloads;

  Browser(Path downloads) {
    this.downloads = downloads;
    ChromeOptions options =
        new ChromeOptions()
            .setBinary("/usr/bin/chromium")
            .addArguments(
                "--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1440,1200")
            // Nothing but the peers can be reached.
            .addArguments(
                "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
            .setExperimentalOption(
                "prefs", Map.of("download.default_directory", downloads.toString()));
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(new File("/usr/bin/chromedriver"))
                // Left to itself, Selenium picks among the ports that pacts have leased.
                .usingPort(SparePorts.next())
                .withEnvironment(Map.of("TZ", "Asia/Kolkata"))
                .build(),
            options);
  }

  /** Loads the site's console afresh, and signs in. */
  void signIn(PactSite site) {
    signIn(site, site.token());
  }

  void signIn(PactSite site, String token) {
    open("about:blank");
    open(site.url() + "/#token=" + token);
    see("#health-button", site.site() + " is ready");
  }

  void open(String url) {
    driver.get(url);
  }

  void inAnotherTab(Runnable steps) {
    String first = driver.getWindowHandle();
    driver.switchTo().newWindow(WindowType.TAB);
    try {
      steps.run();
    } finally {
      driver.close();
      driver.switchTo().window(first);
    }
  }

  void resize(int width, int height) {
    driver.manage().window().setSize(new Dimension(width, height));
  }

  void back() {
    driver.navigate().back();
  }

  /** Replaces the question with this one, and asks it. */
  void ask(String sql) {
    clearEditor();
    driver.executeCdpCommand("Input.insertText", Map.of("text", sql));
    typeWithControl(Keys.ENTER);
  }

  void clearEditor() {
    editor().click();
    typeWithControl("a");
    type(Keys.DELETE);
  }

  void type(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  void typeWithControl(CharSequence key) {
    new Actions(driver).keyDown(Keys.CONTROL).sendKeys(key).keyUp(Keys.CONTROL).perform();
  }

  String question() {
    return editor().getText();
  }

  void seeInEditor(String selector, String text) {
    eventually(() -> assertThat(inEditor(selector).getText()).contains(text));
  }

  private WebElement editor() {
    return inEditor(".cm-content");
  }

  private WebElement inEditor(String selector) {
    return find("#editor").getShadowRoot().findElement(By.cssSelector(selector));
  }

  void fill(String selector, CharSequence... keys) {
    eventually(() -> find(selector).clear());
    find(selector).sendKeys(keys);
  }

  /** Sets an input whose keys depend on the locale, such as one for a date. */
  void set(String selector, String value) {
    eventually(() -> run("arguments[0].value = arguments[1]", find(selector), value));
  }

  void click(String selector) {
    eventually(() -> find(selector).click());
  }

  /** Clicks the innermost element in the container that has this text, once there is one. */
  void click(String container, String text) {
    By having = By.xpath(".//*[text()[contains(., \"" + text + "\")]]");
    eventually(() -> find(container).findElement(having).click());
  }

  /** Drags across the middle of an element, between two shares of its width. */
  void drag(String selector, double from, double to) {
    WebElement element = find(selector);
    int width = element.getSize().getWidth();
    new Actions(driver)
        .moveToElement(element, (int) ((from - 0.5) * width), 0)
        .clickAndHold()
        .moveByOffset((int) ((to - from) * width), 0)
        .release()
        .perform();
  }

  void see(String selector, String text) {
    eventually(() -> assertThat(text(selector)).contains(text));
  }

  String text(String selector) {
    return find(selector).getText();
  }

  String value(String selector) {
    return String.valueOf(find(selector).getDomProperty("value"));
  }

  void reload() {
    driver.navigate().refresh();
  }

  /** Attaches the text as the list "indicators", which searches for it unless it is told not to. */
  void attach(String text) {
    click("#attach");
    set("#list-text", text);
    click("#confirm");
  }

  void attach(String text, boolean searches) {
    click("#attach");
    set("#list-text", text);
    if (find("#dialog input[type=checkbox]").isSelected() != searches) {
      click("#dialog input[type=checkbox]");
    }
    click("#confirm");
  }

  int count(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  WebElement find(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /** Waits for a download, and returns its text. */
  String downloaded(String name) throws IOException {
    Path file = downloads.resolve(name);
    eventually(() -> assertThat(file).isNotEmptyFile());
    return Files.readString(file);
  }

  /** Runs the body of a function in the page. If it returns a promise, this waits for it. */
  @Nullable Object run(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  /** Runs a script that lies beside this class, in the same way. */
  @Nullable Object runResource(String name) throws IOException {
    return run(
        Resources.toString(Resources.getResource(Browser.class, name), StandardCharsets.UTF_8));
  }

  /** Takes a picture in each theme, if pictures are wanted. */
  void screenshot(String name) throws IOException {
    if (SCREENSHOTS == null) {
      return;
    }
    Path folder = Files.createDirectories(Path.of(SCREENSHOTS));
    for (String theme : List.of("dark", "light")) {
      driver.executeCdpCommand(
          "Emulation.setEmulatedMedia",
          Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", theme))));
      run("return new Promise((resolve) => setTimeout(resolve, 300))");
      Files.write(
          folder.resolve(name + "-" + theme + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }
  }

  /**
   * Returns the uncaught exceptions and the breaches of the security policy since the last call.
   * Error replies under {@code /v1} are left out, since the console shows those.
   */
  List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .filter(message -> !message.matches("\\S+/v1/\\S+ - Failed to load resource.* 4\\d\\d .*"))
        .toList();
  }

  static void eventually(ThrowingRunnable assertion) {
    await()
        .atMost(PATIENCE)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .ignoreExceptions()
        .untilAsserted(assertion);
  }

  @Override
  public void close() {
    driver.quit();
  }
}
