package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.client.MusterClient;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.client.lists.ListTable;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.RunningPact;
import org.muster.lab.testpact.Strace;
import org.muster.peer.access.TokenFile;
import org.muster.peer.configuration.ConfigurationFile;

/** What the event loops of a real peer touch, and what the peer does while its disk hangs. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class EventLoopsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String READ_ONLY_CALLS =
      "answers audit batches budgets counters grants health held keys members named-lists networks"
          + " roster saved-questions sources standing-questions status tables";
  private static final Question COUNT =
      Question.of("SELECT count(*) FROM flows").withMinCoverage(0.5);

  private static final Pattern PATH = Pattern.compile("(?:\\d<|\")(/[^>\"]*)");

  /**
   * The kernel's own figures, and the program itself, whose classes are read as they are needed.
   */
  private static final String NO_DISK_OF_THE_SITE =
      "/(proc|sys|dev)/.*|.*\\.jar|%s/.*".formatted(Pattern.quote(System.getProperty("java.home")));

  @RegisterExtension static final RunningPact pact = new RunningPact(PactDesign.of(3));

  private final PactSite site = pact.site(0);

  @TempDir Path folder;

  @Test
  void noLoopTouchesAFile() throws Exception {
    Path configuration = RunningPact.configurationOf(site);
    TokenFile tokens = TokenFile.of(ConfigurationFile.read(configuration));
    MusterClient client =
        new MusterClient(site.url(), tokens.add("analyst", EnumSet.allOf(Caller.Right.class)));

    Strace strace = Strace.recordingFiles(pid(), folder);
    try (strace) {
      upload(client, 10);
      upload(client, 10_000);
      var _ = client.fetch(client.ask(COUNT).id());
      var _ = client.ask(withLongList());
      client.save("count", "", COUNT);
      var _ = client.askSaved("count");
      for (PactSite other : pact.sites()) {
        var _ = other.client().ask(COUNT);
      }
      for (String path : Splitter.on(' ').split(READ_ONLY_CALLS)) {
        var _ = client.get("/v1/" + path);
      }
      var _ = client.metrics();
    }

    List<String> calls = strace.calls();
    assertThat(filesIn(calls, ".*"))
        .contains(site.logFile(), tokens.path().toString())
        .anyMatch(file -> file.contains("/upload-"));
    for (String loop : List.of("loop-", "http-")) {
      assertThat(calls).anyMatch(call -> call.contains("<" + loop));
      assertThat(filesIn(calls, loop + ".*")).allMatch(file -> file.matches(NO_DISK_OF_THE_SITE));
    }
  }

  /** Those that are named, or whose descriptors are used, by threads with such a name. */
  private static List<String> filesIn(List<String> calls, String threads) {
    Pattern ofThreads = Pattern.compile("\\d+<" + threads);
    return calls.stream()
        .filter(ofThreads.asMatchPredicate())
        .flatMap(call -> PATH.matcher(call).results())
        .map(path -> path.group(1))
        .distinct()
        .toList();
  }

  @Test
  void aPeerWhoseDiskHangsSaysSoAndGoesOnAnswering() throws Exception {
    try (Strace _ = Strace.stallingDisk(pid(), folder, Duration.ofMinutes(10))) {
      await().atMost(PATIENCE).until(() -> probe() == 503);

      assertThatThrownBy(() -> upload(site.client(), 10_000))
          .isInstanceOf(PeerException.class)
          .hasMessageContaining("stalled");
      assertThat(site.client().get("/v1/health").findValuesAsText("code")).contains("disk_stalled");
      assertThat(site.client().metrics()).contains("disk_stalled");
      for (PactSite asker : pact.sites()) {
        Answer answer = asker.client().ask(COUNT);
        assertThat(answer.manifest().missing())
            .map(missing -> missing.site() + " " + missing.reason())
            .containsExactly(site.site() + " failed");
        assertThat(site.client().fetch(answer.id()).rows()).isEqualTo(answer.rows());
      }
    }

    await().atMost(PATIENCE).until(() -> probe() == 200);
    upload(site.client(), 10_000);
    assertThat(pact.site(1).client().ask(COUNT.withMinCoverage(1)).manifest().missing()).isEmpty();
  }

  private long pid() {
    return site.process().handle().orElseThrow().pid();
  }

  private int probe() throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request = HttpRequest.newBuilder(site.url().resolve("/healthz")).build();
      return http.send(request, BodyHandlers.discarding()).statusCode();
    }
  }

  private static void upload(MusterClient client, int rows) throws IOException {
    String row = Instant.now() + ",192.0.2.1,192.0.2.2,40000,443,6,3,60\n";
    String csv = "ts,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes\n" + row.repeat(rows);
    var _ = client.ingest("flows", BodyPublishers.ofString(csv), UUID.randomUUID().toString());
  }

  private static Question withLongList() {
    ListTable list =
        new ListTable(
            List.of(new ListTable.Column("n", "integer")),
            IntStream.range(0, 50_000).mapToObj(n -> List.of(Integer.toString(n))).toList());
    return COUNT
        .withSql("SELECT count(*) FROM flows WHERE bytes IN (SELECT n FROM mine)")
        .withTables(Map.of("mine", list));
  }
}
