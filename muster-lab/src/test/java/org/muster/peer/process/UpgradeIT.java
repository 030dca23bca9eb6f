package org.muster.peer.process;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;

/** Real processes go from one release to the next, one at a time, and back. */
class UpgradeIT {
  private static final int SITES = 6;
  private static final String FIREWALL =
      """
      ts,src_ip,dst_ip,src_port,dst_port,proto,action,rule
      2027-01-04T13:00:00Z,203.0.113.7,10.0.0.5,1,22,6,deny,2027-01-04 10:00:00.1234567
      """;
  private static final List<String> CHANGED_VALUES =
      List.of("reverse(rule)", "right(rule, -proto)", "rule::timestamp", "initcap(rule)");

  @TempDir Path folder;
  private final List<Answer> answers = new ArrayList<>();
  private final Set<String> upgraded = new HashSet<>();

  @Test
  void everyStepOfARollingUpgradeAnswersExactlyAndEveryIdOutlastsARollback() throws IOException {
    try (TestPact pact = TestPact.up(folder, PactDesign.of(SITES).withOlderEvery(1))) {
      for (PactSite site : pact.sites()) {
        site.client().ingest("firewall", ofString(FIREWALL), "first");
      }
      for (PactSite site : pact.sites()) {
        site.process().stop();
        pact.start(List.of(onThisRelease(site)));
        upgraded.add(site.site());
        askAt(pact, pact.sites().getFirst());
        askAt(pact, pact.sites().getLast());
      }

      for (PactSite site : pact.sites()) {
        site.process().stop();
      }
      pact.start();
      for (int index = 0; index < answers.size(); index++) {
        Answer given = answers.get(index);
        assertThat(pact.site(index % SITES).client().fetch(given.id()).json())
            .isEqualTo(given.json());
      }
    }
  }

  @Test
  void aPeerSaysThatItsFilesAreTooNewAndLeavesThemAlone() throws Exception {
    try (TestPact pact = TestPact.up(folder, PactDesign.of(1))) {
      PactSite site = pact.site(0);
      site.client().ingest("firewall", ofString(FIREWALL), "first");
      site.process().kill();
      Path state = Path.of(site.stateDir());
      assertThat(state.resolve("format")).hasContent(Integer.toString(StateFormat.CURRENT));
      Files.writeString(state.resolve("format"), (StateFormat.CURRENT + 1) + "\n");
      Map<Path, HashCode> before = contents(state);

      Launcher.Result start = Launcher.muster("peer", site.command().getLast());

      assertThat(start.exit()).isNotZero();
      assertThat(start.err()).contains("Nothing in it was changed", "the release that wrote it");
      assertThat(contents(state)).isEqualTo(before);

      // A folder from before the first release has no such file.
      Files.delete(state.resolve("format"));
      Path ofMarks = Path.of(site.pidFile()).resolveSibling(site.site() + ".key.marks/format");
      Files.writeString(ofMarks, "1\n");
      assertThat(Launcher.muster("peer", site.command().getLast()).err())
          .contains(".key.marks has format 1");
      Files.delete(ofMarks);
      pact.start();
      assertThat(site.client().ask(Question.of("SELECT count(*) FROM firewall")).rows())
          .hasToString("[[1]]");
    }
  }

  private void askAt(TestPact pact, PactSite asker) throws IOException {
    Question unchanged = Question.of("SELECT count(*) FILTER (WHERE dst_port = 22) FROM firewall");
    answers.add(asker.client().ask(unchanged.withMinCoverage(1)));
    assertThat(answers.getLast().rows()).hasToString("[[" + SITES + "]]");

    List<Answer.Missing> others =
        pact.sites().stream()
            .filter(site -> upgraded.contains(site.site()) != upgraded.contains(asker.site()))
            .map(site -> new Answer.Missing(site.site(), "outdated"))
            .toList();
    int alike = SITES - others.size();
    for (String value : CHANGED_VALUES) {
      Question changed =
          Question.of("SELECT count(DISTINCT " + value + "), count(*) FROM firewall");
      answers.add(asker.client().ask(changed.withMinCoverage((alike - 0.5) / SITES)));
      assertThat(answers.getLast().manifest().missing()).isEqualTo(others);
      assertThat(answers.getLast().rows()).hasToString("[[1, " + alike + "]]");
    }
    if (!others.isEmpty()) {
      Question ofAll = Question.of("SELECT max(reverse(rule)) FROM firewall").withMinCoverage(1);
      assertThatThrownBy(() -> asker.client().ask(ofAll))
          .isInstanceOfSatisfying(
              PeerException.class, refusal -> assertThat(refusal.json()).contains("outdated"));
    }
  }

  /** Runs the site as {@code muster peer}, which has none of the hooks of {@code test-peer}. */
  private static PactSite onThisRelease(PactSite site) {
    return site.withCommand(
        site.command().stream().map(word -> word.equals("test-peer") ? "peer" : word).toList());
  }

  private static Map<Path, HashCode> contents(Path root) throws IOException {
    Map<Path, HashCode> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, Hashing.sha256().hashBytes(Files.readAllBytes(file)));
      }
    }
    return contents;
  }
}
