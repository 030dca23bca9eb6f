package org.muster.peer.standing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.runtime.Disk;
import org.muster.peer.api.Caller;
import org.muster.peer.conversion.FormerWatch;
import org.muster.peer.lists.FileFeeds;
import org.muster.peer.lists.NamedLists;
import org.muster.peer.saved.JsonFiles;
import org.muster.peer.saved.SavedQuestions;
import org.muster.peer.standing.ModelLogs.Flow;
import org.muster.testkit.world.SimulatedDisk;

/**
 * Goes on from files that release 0.4.0 saved. Its two watches read the last 10 s every 2 s. One
 * flow had left their windows, one was in them, one was dated 20 s ahead, and a site was missing.
 */
@SuppressWarnings("NullAway.Init") // Each test resumes its own watch.
class FormerWatchTest {
  private static final long STOPPED = Instant.parse("2027-01-10T15:18:51.103Z").toEpochMilli();
  private static final long TWO_DAYS = 172_800_000;
  private static final String LISTED = "203.0.113.1";

  @TempDir Path folder;
  private long now = STOPPED + 5_000;
  private ModelLogs logs;
  private NamedLists lists;
  private StandingQuestion question;

  @Test
  void aLocalWatchRepeatsNoAlarmAndSweepsOnlyNewEntries() throws Exception {
    resume("own", List.of("site-0000"));
    logs.flows.addFirst(
        new Flow("site-0000", "10.0.0.1", LISTED, STOPPED - TWO_DAYS, STOPPED - 25_000));
    logs.flows.addFirst(
        new Flow("site-0000", "10.0.0.2", "203.0.113.2", STOPPED - TWO_DAYS, STOPPED - 25_000));
    assertThat(alarmsAfter(40))
        .containsExactlyInAnyOrder("10.0.0.1", "10.0.0.3", "10.0.0.4", "10.0.0.5", "10.0.0.6");

    FileFeeds.put(lists, folder, "intel", List.of(LISTED, "203.0.113.2"));
    assertThat(alarmsAfter(4)).hasSize(6).contains("10.0.0.2");
  }

  @Test
  void aWatchOfThePactStillOwesTheTimeOfAMissingSite() throws Exception {
    resume("all", List.of("site-0000", "site-0001", "site-0002"));
    logs.flows.add(new Flow("site-0002", "10.0.0.7", LISTED, STOPPED - 19_000, STOPPED + 4_000));

    assertThat(alarmsAfter(40))
        .containsExactlyInAnyOrder("10.0.0.3", "10.0.0.4", "10.0.0.5", "10.0.0.6", "10.0.0.7");
  }

  @Test
  void ticksThatAnEarlierReleaseWasUnsureOfAreOwed() throws Exception {
    long unsure = STOPPED - 10_000;
    ObjectNode file = new JsonFiles<>(copyOf("standing-questions"), ObjectNode.class).read("own");
    ObjectNode doubting = file.deepCopy();
    doubting.withObject("/state/past").putArray("unsure").add(unsure);

    assertThat(dueOf(file).within(unsure, unsure)).isEmpty();
    assertThat(dueOf(doubting).within(unsure, unsure)).isNotEmpty();
  }

  private static Spans dueOf(ObjectNode file) throws IOException {
    FormerWatch.convert(file, JsonFiles.JSON.missingNode());
    return JsonFiles.JSON.treeToValue(file, StandingQuestion.Stored.class).state().account.due();
  }

  private void resume(String name, List<String> sites) throws Exception {
    logs = new ModelLogs(sites, asOf -> asOf - 9_999, () -> now, () -> now);
    logs.flows.add(new Flow("site-0000", "10.0.0.3", LISTED, STOPPED - 20_590, STOPPED - 20_500));
    logs.flows.add(new Flow("site-0000", "10.0.0.4", LISTED, STOPPED - 2_564, STOPPED - 2_500));
    logs.flows.add(new Flow("site-0000", "10.0.0.5", LISTED, STOPPED + 17_436, STOPPED - 2_500));
    logs.flows.add(new Flow("site-0000", "10.0.0.6", LISTED, STOPPED - 15_000, STOPPED + 4_000));
    Disk standing = copyOf("standing-questions");
    lists =
        new NamedLists(
            copyOf("named-lists"), folder, (_, _, _) -> () -> {}, () -> Instant.ofEpochMilli(now));
    Caller operator = new Caller("operator", Set.of(Caller.Right.values()));
    StandingQuestion.Services services =
        new StandingQuestion.Services(
            logs,
            new SavedQuestions(copyOf("saved-questions")),
            lists,
            new Permissions(_ -> Optional.of(operator), List.of()),
            new JsonFiles<>(standing, StandingQuestion.Stored.class),
            new Reserves(folder.resolve("reserves")),
            () -> Instant.ofEpochMilli(now));
    JsonNode file = new JsonFiles<>(standing, JsonNode.class).read(name);
    question = new StandingQuestion(services, Saving.read(services, file));
  }

  private static Disk copyOf(String name) throws IOException {
    Disk disk = new SimulatedDisk(new Random(0));
    try (Stream<Path> files =
        Files.list(
            Path.of(FormerWatchTest.class.getResource("/watches-0.4.0/" + name).getPath()))) {
      for (Path file : files.toList()) {
        disk.write(file.getFileName().toString(), ByteString.copyFrom(Files.readAllBytes(file)));
      }
    }
    return disk;
  }

  /** Those of the old release too. */
  private List<String> alarmsAfter(int seconds) throws InterruptedException {
    for (int second = 0; second < seconds; second++, now += 1_000) {
      while (question.isTickDue(1)) {
        question.tick();
      }
      question.review();
    }
    JsonNode events = question.describe(1, true).path("events");
    assertThat(events.findValuesAsText("type")).doesNotContain("unanswered");
    List<String> alarms = new ArrayList<>();
    events.forEach(event -> event.path("appeared").forEach(row -> alarms.add(row.get(0).asText())));
    return alarms;
  }
}
