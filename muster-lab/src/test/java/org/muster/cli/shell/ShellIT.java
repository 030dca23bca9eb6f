package org.muster.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;

/** Types into the shell through a real terminal, and reads the screen. */
class ShellIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @RegisterExtension
  static final RunningPact pact = new RunningPact(PactDesign.of(3).withLogs(0.002));

  @TempDir Path home;

  @BeforeEach
  void openTerminal() throws Exception {
    PactSite site = pact.site(0);
    String shell =
        "'%s' shell --url %s --token %s".formatted(Launcher.PATH, site.url(), site.token());
    // The JVM would report these variables on the screen.
    String quiet = "unset JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS _JAVA_OPTIONS; ";
    tmux("new-session", "-d", "-x", "120", "-y", "30", quiet + shell + "; echo left; " + shell);
    see("site-0000>");
  }

  @AfterEach
  void closeTerminal() throws Exception {
    tmux("kill-server");
  }

  @Test
  void aNewUserFindsTheirWay() throws Exception {
    type("\\d flows", "Enter");
    see("duration_ms");

    type("SELECT count(DISTINCT site) AS reporting", "Enter");
    type("FROM flo", "Tab");
    type("WHERE tcp_f", "Tab");
    see("WHERE tcp_flags");
    type(" != -1;", "Enter");
    see("covers 3 of 3 sites (100.0%); 0 missing; answer ");
    assertThat(screen()).containsPattern("reporting\n-+\n +3\n");

    type("\\manifest", "Enter");
    see("site-0002  covered");
    Path iocs = Files.writeString(home.resolve("iocs.txt"), "0.0.0[.]0/0\n::/0\n");
    type("\\attach iocs " + iocs, "Enter");
    see("iocs has 2 rows of (ip inet). Every member that is asked can see them.");
    type("\\context", "Enter");
    type("SELECT DISTINCT ip FROM flows JOIN iocs ON src_ip <<= ip;", "Enter");
    see("This peer has no MMDB files.");
    type("\\detach iocs", "Enter");
    type("SELECT * FROM iocs;", "Enter");
    see("there is no table \"iocs\"");

    type("SELECT bites FROM flows;", "Enter");
    see("  SELECT bites FROM flows\n         ^");
    type("\\format csv", "Enter");
    type("SELECT site, kind FROM sites;", "Enter");
    see("site-0001,hospital");

    type("SELECT bytes, count(*) FROM flows GROUP BY 1 ORDER BY 1 LIMIT 60;", "Enter");
    see("q ends");
    assertThat(screen()).as("the pager's first page").contains("covers 3 of 3 sites");
    tmux("send-keys", "q");
    see("LIMIT 60;\n(60 rows");

    tmux("send-keys", "C-l", "C-d");
    see("left\nThis is site-0000");
    see("LIMIT 5;\nsite-0000>");
    tmux("send-keys", "Up");
    see("LIMIT 60;");
  }

  @Test
  void controlCCancelsAcrossThePactAndTheShellGoesOn() throws Exception {
    pact.site(2).process().kill();
    List<PactSite> living = pact.sites().subList(0, 2);
    type("\\deadline 10m", "Enter");
    type("SELECT count(*) FROM flows;", "Enter");
    see("reached 2 of 3 sites");

    tmux("send-keys", "C-c");
    see("Cancelled.");
    await().atMost(PATIENCE).until(() -> RunningPact.total(living, "roots_held") == 0);

    type("\\coverage 0.6", "Enter");
    type("SELECT count(*) FROM flows;", "Enter");
    see("unreachable: site-0002");
  }

  @Test
  void pipedStatementsAreReadAsUtf8AndFailedOutputIsReported() throws Exception {
    Launcher.Result inAnotherLocale =
        piped(
            "SELECT concat(length($$\\303\\274$$), $$ letter$$);\\nSELECT $$\\374$$;\\nSELECT 1",
            "");
    assertThat(inAnotherLocale.out()).contains("1 letter", "not text in UTF-8", "has no semicolon");
    assertThat(piped("SELECT concat(6 * 7, $$ found$$);", "").out()).contains("42 found");
    assertThat(piped("SELECT 1;\\n", "> /dev/full").exit()).isNotZero();
  }

  @Test
  void nothingIsAskedAfterAScopeThatFailed() throws Exception {
    for (String scope : List.of("local on", "only typo", "locl", "olny site-0001")) {
      assertThat(piped("\\\\" + scope + "\\nSELECT concat(6 * 7, $$ found$$);", "").out())
          .contains("Nothing was asked")
          .doesNotContain("42 found");
    }
  }

  @Test
  void nothingIsAskedAfterAScopeThatWasGivenAsInPsql() throws Exception {
    for (String scope :
        List.of(
            "\\\\x \\\\local",
            "SET muster.local = on;",
            "SETT muster.local = on;",
            "/local;",
            "only hospital;")) {
      assertThat(piped(scope + "\\nSELECT concat(6 * 7, $$ found$$);", "").out())
          .contains("Nothing was asked")
          .doesNotContain("42 found");
    }
  }

  @Test
  void nothingIsAskedAfterACoverageThatFailedUntilItIsGivenAgain() throws Exception {
    String question = "\\nSELECT concat(6 * 7, $$ found$$);";
    for (String coverage :
        List.of("\\\\coverage 95%%", "\\\\covrage 1", "SET muster.min_coverage = 1;")) {
      assertThat(piped(coverage + "\\n\\\\only" + question, "").out())
          .contains("Nothing was asked", "Give \\coverage again")
          .doesNotContain("42 found");
    }
    assertThat(piped("\\\\coverage 2\\n\\\\coverage 1" + question, "").out()).contains("42 found");
  }

  @Test
  void followingTheAdviceAfterAMistypedLocalNeverWidensTheScope() throws Exception {
    assertThat(piped("\\\\local\\n\\\\lcoal\\nSELECT 1;\\n\\\\local\\n", "").out())
        .contains("Give \\local for this site's own logs, or \\only for the pact")
        .doesNotContain("Questions go to every site");
  }

  @Test
  void aScriptFailsIfAnyOfItsStatementsDoes() throws Exception {
    for (String mistake : List.of("SELECT bites FROM flows;", "\\\\fetch abab")) {
      Launcher.Result script = piped(mistake + "\\nSELECT concat(6 * 7, $$ found$$);\\n", "");
      assertThat(script.out()).contains("42 found");
      assertThat(script.exit()).isOne();
    }
    assertThat(piped("SELECT 1;\\n\\\\q\\n", "").exit()).isZero();
  }

  @Test
  void everyPageOfALocalAnswerIsSaved() throws Exception {
    Path file = home.resolve("pages.json");
    String sql = "SELECT n FROM generate_series(1, 500) a (n), generate_series(1, 300) b (m);";
    piped("\\\\local\\n" + sql + "\\n\\\\save " + file + "\\n", "> /dev/null");

    int rows = 0;
    for (String page : Files.readAllLines(file)) {
      rows += Answer.parse(page).rows().size();
    }
    assertThat(rows).isEqualTo(150_000);
  }

  @Test
  void aFailedFetchOrAttachLeavesNoEarlierAnswerOrListInItsPlace() throws Exception {
    Path list = Files.writeString(home.resolve("iocs.txt"), "192.0.2.1\n");
    Path saved = home.resolve("saved.csv");
    String script =
        """
        SELECT 1 FROM sites;
        \\\\fetch abab
        \\\\save %s
        \\\\attach iocs %s
        \\\\attach iocs %<s.new
        SELECT count(*) + 471100 FROM iocs;
        """;
    assertThat(piped(script.formatted(saved, list), "").out())
        .doesNotContain(" 471101")
        .contains("There is no file " + list + ".new");
    assertThat(saved).doesNotExist();
  }

  /** The input is a format for printf. */
  private Launcher.Result piped(String input, String redirection) throws Exception {
    String command =
        "printf '%s' | '%s' shell --url %s --token %s %s"
            .formatted(input, Launcher.PATH, pact.site(0).url(), pact.site(0).token(), redirection);
    return Launcher.run(
        Map.of("XDG_CONFIG_HOME", home.toString(), "LC_ALL", "xx_XX.UTF-8"),
        List.of("sh", "-c", command));
  }

  private void type(String text, String lastKey) throws Exception {
    // tmux would take a last semicolon for the end of its own command.
    tmux("send-keys", "-l", text.replaceAll(";$", "\\\\;"));
    tmux("send-keys", lastKey);
  }

  private void see(String text) {
    await().atMost(PATIENCE).untilAsserted(() -> assertThat(screen()).contains(text));
  }

  private String screen() throws Exception {
    return tmux("capture-pane", "-p");
  }

  private String tmux(String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(List.of("tmux", "-f", "/dev/null", "-S", home.resolve("tmux").toString()));
    command.addAll(List.of(arguments));
    // tmux runs its commands with the user's login shell, and a service account has none.
    Launcher.Result result =
        Launcher.run(Map.of("XDG_CONFIG_HOME", home.toString(), "SHELL", "/bin/sh"), command);
    assertThat(result.exit()).as(result.err()).isZero();
    return result.out();
  }
}
