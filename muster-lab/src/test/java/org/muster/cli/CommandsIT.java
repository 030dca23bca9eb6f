package org.muster.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.lab.testpact.Launcher.muster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.Launcher.Result;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.lab.testpact.TestPact;

/** The commands, as a user runs them. */
class CommandsIT {
  private static final String SITES = "SELECT site, kind FROM sites ORDER BY site LIMIT 2";

  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(3));

  @TempDir Path folder;

  @Test
  void everyFormatComesWithItsCoverage() throws Exception {
    String coverage = "covers 3 of 3 sites (100.0%); 0 missing; answer ";
    Result table = query(SITES);
    assertThat(table.exit()).isZero();
    assertThat(table.out()).contains("site-0001  hospital", coverage);

    Result csv = query("--format=csv", SITES);
    assertThat(csv.out()).isEqualTo("site,kind\nsite-0000,university\nsite-0001,hospital\n");
    assertThat(csv.err()).contains(coverage);

    Result json = query("--format=json", SITES);
    PactSite other = pact.site(2);
    String id = Answer.parse(json.out()).id();
    assertThat(muster("fetch", "--url", other.url(), "--token", other.token(), id).out())
        .isEqualTo(json.out());
  }

  @Test
  void aSavedQuestionLeadsToABlocklist() throws Exception {
    Map<String, String> peer =
        Map.of("MUSTER_URL", pact.site(0).url().toString(), "MUSTER_TOKEN", pact.site(0).token());
    String sql = "SELECT DISTINCT '192.0.2.0/24'::cidr AS net FROM sites";
    assertThat(muster(peer, "saved", "add", "bad nets", "--min-coverage=1", sql).exit()).isZero();
    String id = Answer.parse(muster(peer, "saved", "ask", "bad nets", "--format=json").out()).id();

    assertThat(muster(peer, "history", "--limit=1").out()).contains(id, "3/3", sql);
    assertThat(muster(peer, "export", id).out()).contains(id).endsWith("\n192.0.2.0/24\n");
  }

  @Test
  void theExitCodeSaysWhatWentWrong() throws Exception {
    Result invalid = query("SELECT bites FROM flows");
    assertThat(invalid.exit()).isEqualTo(2);
    assertThat(invalid.err()).contains("  SELECT bites FROM flows\n         ^\n");
    assertThat(query("--deadline=soon", SITES).exit()).isEqualTo(2);

    PactSite dead = pact.site(1);
    dead.process().kill();
    Result refused = query("--deadline=2s", SITES);
    assertThat(refused.exit()).isEqualTo(3);
    assertThat(refused.out()).isEmpty();
    assertThat(refused.err()).contains("Refused.", "site-0001");

    assertOneSentence(
        muster("query", "--url", dead.url(), "--token", dead.token(), SITES), "No peer can be");
  }

  @Test
  void aProfileOrTheEnvironmentReplacesTheOptions() throws Exception {
    PactSite site = pact.site(0);
    String url = site.url().toString();
    assertThat(
            muster(Map.of("MUSTER_URL", url, "MUSTER_TOKEN", site.token()), "query", SITES).exit())
        .isZero();

    Map<String, String> home = Map.of("XDG_CONFIG_HOME", folder.toString());
    assertThat(muster(home, "profile", "save", "--url", url, "--token", site.token()).exit())
        .isZero();
    assertThat(muster(home, "query", SITES).exit()).isZero();
    assertThat(muster(home, "query", "--url", url, SITES).err()).contains("Give --token too.");
  }

  @Test
  void aSecondStartIsTurnedAwayAndHarmsNothing() throws Exception {
    PactSite site = pact.site(0);
    String pid = Files.readString(Path.of(site.pidFile()));
    assertOneSentence(Launcher.run(Map.of(), site.command()), site.stateDir());
    assertThat(Path.of(site.pidFile())).hasContent(pid);
    assertThat(site.client().status().ready()).isTrue();
  }

  @Test
  void aPortInUseIsNamed() throws Exception {
    PactSite site = pact.site(2);
    site.process().stop();
    try (ServerSocket taken =
        new ServerSocket(site.url().getPort(), 1, InetAddress.getLoopbackAddress())) {
      assertOneSentence(Launcher.run(Map.of(), site.command()), ":" + taken.getLocalPort());
    }
  }

  @Test
  void aPactGrowsWhileASiteIsDownAndThenStopsWhole() throws Exception {
    try {
      assertThat(
              cluster("up", "--sites=5", "--per-process=2", "--address-per-site", "--empty").exit())
          .isZero();
      TestPact founded = TestPact.open(folder);
      assertThat(founded.sites())
          .map(site -> site.peerAddress().split(":", -1)[0])
          .doesNotHaveDuplicates();
      assertOneSentence(cluster("up", "--sites=1"), "already");

      founded.site(4).process().kill();
      assertThat(cluster("add").out()).contains("site-0005 is ready");
      assertThat(TestPact.open(folder).site(5).client().status().members()).isEqualTo(6);

      founded.site(0).process().pause();
      founded.site(4).process().start();
      assertThat(cluster("down").exit()).isZero();
      assertThat(Launcher.processesNaming(folder.toString())).isEmpty();
    } finally {
      TestPact.open(folder).close();
    }
  }

  private Result cluster(String verb, String... options) throws IOException, InterruptedException {
    return muster(withOptions(List.of("cluster", verb, "--dir=" + folder), options));
  }

  private static Result query(String... options) throws IOException, InterruptedException {
    PactSite site = pact.site(0);
    return muster(
        withOptions(List.of("query", "--url=" + site.url(), "--token=" + site.token()), options));
  }

  private static Object[] withOptions(List<String> words, String... options) {
    return Stream.concat(words.stream(), Stream.of(options)).toArray();
  }

  private static void assertOneSentence(Result result, String about) {
    assertThat(result.exit()).isEqualTo(1);
    assertThat(result.err().lines().filter(line -> !line.endsWith(" s left")))
        .singleElement()
        .asString()
        .contains(about);
  }
}
