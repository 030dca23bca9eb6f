package org.muster.core.schema;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.lab.cli.LabMain;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.store.EveryLogTest;

/** Adds the table of {@link Logins} to the finished program, which has never heard of it. */
class FurtherTableIT {
  private static final String JAVA = System.getProperty("java.home") + "/bin/java";
  private static final String RECENT = " WHERE ts > now() - INTERVAL '30 minutes'";

  @TempDir Path folder;

  @BeforeEach
  void packTheDefinition() throws IOException {
    Path services = Files.createDirectories(definition().resolve("META-INF/services"));
    Files.writeString(services.resolve(TrialTable.class.getName()), Logins.class.getName());
    Path classes = Files.createDirectories(definition().resolve("org/muster/core/schema"));
    try (InputStream code = Logins.class.getResourceAsStream("Logins.class")) {
      Files.copy(code, classes.resolve("Logins.class"));
    }
  }

  @Test
  void theStoresCasesPassForIt() throws Exception {
    Launcher.Result result =
        Launcher.run(
            Map.of(),
            List.of(
                JAVA,
                "-cp",
                System.getProperty("java.class.path") + ":" + definition(),
                "org.junit.platform.console.ConsoleLauncher",
                "execute",
                "--disable-ansi-colors",
                "--select-class=" + EveryLogTest.class.getName()));
    assertThat(result.exit()).as(result.out() + result.err()).isZero();
    assertThat(result.out()).contains("TRIAL, compacted: true");
  }

  @Test
  void aRunningPactGainsItOneSiteAtATime() throws Exception {
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    try (TestPact pact =
        TestPact.found(folder.resolve("pact"), PactDesign.of(2).withDefaultPolicy(true))) {
      PactSite first = withDefinition(pact.site(0));
      PactSite second = withDefinition(pact.site(1));
      Path configuration = ConfigurationFile.within(Path.of(second.command().getLast())).getFirst();
      Files.writeString(
          configuration, "networks = [\"10.1.0.0/16\"]\n" + Files.readString(configuration));
      pact.start();
      String flow = "ts,src_ip,dst_ip,proto,packets,bytes\n" + now + ",::1,::2,6,1,40\n";
      String snapshot = first.client().ingest("flows", ofString(flow), "flow").snapshot();

      first.process().kill();
      pact.start(List.of(first));
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(IOException.class)
          .untilAsserted(
              () -> {
                Answer.Manifest manifest =
                    first
                        .client()
                        .ask(Question.of("SELECT count(*) FROM trial").withMinCoverage(0.5))
                        .manifest();
                assertThat(manifest.covered())
                    .extracting(Answer.Covered::snapshot)
                    .containsExactly(snapshot);
                assertThat(manifest.missing())
                    .extracting(Answer.Missing::reason)
                    .containsExactly("outdated");
              });
      second.process().kill();
      pact.start(List.of(second));

      String header = "ts,src_ip,dst_ip,outcome,account\n";
      first
          .client()
          .ingest(
              "trial", ofString(header + now + ",203.0.113.9,192.0.2.1,refused,root\n"), "login");
      assertThatThrownBy(
              () ->
                  first
                      .client()
                      .ingest("trial", ofString(header + now + ",::1,::2,maybe,\n"), "bad"))
          .hasMessageContaining("outcome: 'maybe' is not in [accepted, refused]");
      Path file =
          Files.writeString(
              folder.resolve("logins.csv"),
              header
                  + """
                  %1$s,203.0.113.9,10.1.2.3,Refused,root@10.1.2.3
                  %1$s,198.51.100.7,10.1.2.4,accepted,
                  """
                      .formatted(now));
      muster(second, "import", "--format", "csv", file.toString());
      String sources =
          "SELECT src_ip, outcome, count(DISTINCT site) FROM trial%s GROUP BY 1, 2 ORDER BY 1";
      // The first is served from memory, and the second from the store.
      for (String window : List.of(RECENT, " WHERE ts > now() - INTERVAL '7 days'")) {
        assertThat(ask(first, sources.formatted(window)))
            .isEqualTo("[[\"198.51.100.7\", \"accepted\", 1], [\"203.0.113.9\", \"refused\", 2]]");
        assertThat(ask(first, "SELECT dst_ip, account FROM trial" + window))
            .contains("root@")
            .doesNotContain("10.1.2.");
      }

      muster(second, "erase", "10.1.2.3");
      muster(second, "import", "--format", "csv", file.toString());
      assertThat(ask(first, sources.formatted(RECENT)))
          .isEqualTo("[[\"198.51.100.7\", \"accepted\", 1], [\"203.0.113.9\", \"refused\", 1]]");
      assertThat(ask(first, "SHOW TABLES")).contains("One row for each login");
    }
  }

  private Path definition() {
    return folder.resolve("definition");
  }

  private PactSite withDefinition(PactSite site) {
    List<String> command = new ArrayList<>(site.command());
    int jar = command.indexOf("-jar");
    List<String> program = command.subList(jar, jar + 2);
    String classes = program.getLast() + ":" + definition();
    program.clear();
    program.addAll(
        List.of(
            "--add-opens=java.base/java.nio=ALL-UNNAMED", "-cp", classes, LabMain.class.getName()));
    return site.withCommand(command);
  }

  private static void muster(PactSite site, String... arguments) throws Exception {
    List<String> peer = site.command();
    List<String> command = new ArrayList<>(List.of(JAVA));
    command.addAll(peer.subList(peer.indexOf("-cp"), peer.indexOf("test-peer")));
    command.addAll(List.of(arguments));
    Launcher.Result result =
        Launcher.run(
            Map.of("MUSTER_URL", site.url().toString(), "MUSTER_TOKEN", site.token()), command);
    assertThat(result.exit()).as(result.err()).isZero();
  }

  private static String ask(PactSite asker, String sql) {
    Question question = Question.of(sql).withMinCoverage(1);
    // A site that has just started is not counted at once.
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> asker.client().ask(question).rows().toString(), _ -> true);
  }
}
