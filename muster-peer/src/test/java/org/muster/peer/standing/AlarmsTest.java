package org.muster.peer.standing;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.Caller;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Verdict;
import org.muster.peer.lists.NamedLists;
import org.muster.peer.saved.JsonFiles;
import org.muster.peer.saved.SavedQuestion;
import org.muster.peer.saved.SavedQuestions;
import org.muster.testkit.world.SimulatedDisk;

/**
 * Each alarm is reported exactly once, while sites come and go, records arrive late or are dated
 * ahead, ticks stall or are refused, and the peer restarts. No record leaves the question's window.
 */
class AlarmsTest implements Pact {
  private static final long EVERY = 2_000;
  private static final int SITES = 4;

  private record Alarm(String address, String site, long millis, long storedMillis) {}

  @TempDir Path folder;
  private final List<Alarm> alarms = new ArrayList<>();
  private final Set<String> away = new TreeSet<>();
  private final List<String> reported = new ArrayList<>();
  private long now = Instant.parse("2027-01-04T13:00:00Z").toEpochMilli();
  private final Random random = new Random(0);
  private boolean isTroubled = true;
  private long aheadMillis;
  private StandingQuestion.Services services;
  private StandingQuestion question;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("alarms.seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachAlarmIsReportedOnce(int seed) throws Exception {
    random.setSeed(seed);
    for (int step = 0; step < 60; step++) {
      pass(1_000);
      if (random.nextInt(20) == 0) {
        now += random.nextInt(10_000);
        services.records().forEach(stored -> question = StandingQuestion.resume(services, stored));
      }
      work();
    }
    isTroubled = false;
    away.clear();
    for (int step = 0; step < 150; step++) {
      now += 1_000;
      work();
    }

    assertThat(reported)
        .containsExactlyInAnyOrderElementsOf(alarms.stream().map(Alarm::address).toList());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anAlarmThatIsDatedAheadIsReportedOnce(int seed) throws Exception {
    aheadMillis = seed % 2 == 0 ? 30_000 : Duration.ofDays(365).toMillis();
    eachAlarmIsReportedOnce(seed);
  }

  @BeforeEach
  void start() throws IOException {
    SimulatedDisk saved = new SimulatedDisk(random);
    new JsonFiles<>(saved, SavedQuestion.class)
        .write(
            "scans",
            new SavedQuestion(
                "scans", "", "alice", "", JSON.createObjectNode().put("sql", "SELECT now()")));
    services =
        new StandingQuestion.Services(
            this,
            new SavedQuestions(saved),
            new NamedLists(
                new SimulatedDisk(new Random(0)),
                folder,
                (_, _, _) -> () -> {},
                () -> Instant.ofEpochMilli(now)),
            new Permissions(
                name -> Optional.of(new Caller(name, Set.of(Caller.Right.ASK))), List.of()),
            new JsonFiles<>(new SimulatedDisk(random), StandingQuestion.Stored.class),
            new Reserves(folder),
            () -> Instant.ofEpochMilli(now));
    Settings settings =
        new Settings("scans", "alice", EVERY, 1L << 30, null, List.of(), true, false);
    question = new StandingQuestion(services, new StandingQuestion.Stored(settings, new State()));
    question.renew(settings);
  }

  private void work() throws InterruptedException {
    for (int ticks = 0; ticks < 4 && question.isTickDue(1); ticks++) {
      question.tick();
      while (question.isDeliveryDue()) {
        question.deliver();
        JsonNode events = question.describe(1, true).path("events");
        JsonNode delivered = events.get(question.describe(1, false).path("undelivered").asInt());
        delivered.path("appeared").forEach(row -> reported.add(row.get(0).asText()));
      }
    }
  }

  /** Meanwhile a site may leave or return, and one may store an alarm. */
  private void pass(long millis) {
    now += millis;
    String site = "site-" + random.nextInt(SITES);
    if (isTroubled && random.nextInt(4) == 0 && !away.remove(site)) {
      away.add(site);
    }
    if (isTroubled && random.nextInt(8) == 0) {
      long lag = random.nextBoolean() ? -aheadMillis : random.nextInt(20_000);
      alarms.add(new Alarm("192.0.2." + alarms.size(), site, now - lag, now));
    }
  }

  @Override
  public Result ask(Question asked, Predicate<ByteString> isWorthStoring) {
    pass(isTroubled && random.nextInt(10) == 0 ? 3 * EVERY : 10);
    if (away.size() > SITES / 2) {
      return new Result(new Verdict.Refused(Refusal.getDefaultInstance()), 0, SITES);
    }
    long until = asked.tick().isPast() ? asked.asOfMillis() : Long.MAX_VALUE;
    String rows =
        alarms.stream()
            .filter(alarm -> !away.contains(alarm.site()) && alarm.millis() <= until)
            .map(alarm -> "['%s', 1, 1]".formatted(alarm.address()))
            .collect(joining(", "));
    ByteString answer =
        ByteString.copyFromUtf8(
            SampleAnswers.json("id", rows, away.toArray(String[]::new))
                .replace("\"covered\": []", "\"covered\": " + lateRecordsFor(asked)));
    return new Result(
        isWorthStoring.test(answer) ? new Verdict.Answered(answer) : new Verdict.Unstored(),
        0,
        SITES);
  }

  private ArrayNode lateRecordsFor(Question asked) {
    ArrayNode covered = JSON.createArrayNode();
    ArrayNode spans = covered.addObject().put("site", "any").putArray("late_records");
    long earlier = asked.tick().earlierMillis();
    for (Alarm alarm : alarms) {
      if (earlier != 0 && alarm.storedMillis() > earlier && !away.contains(alarm.site())) {
        String time = Timestamps.format(alarm.millis());
        spans.addObject().put("from", time).put("to", time);
      }
    }
    return covered;
  }

  @Override
  public String site() {
    return "here";
  }

  @Override
  public boolean isReady() {
    return true;
  }
}
