package org.muster.peer.standing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.Timestamps;
import org.muster.core.testing.ExpectedFailure;
import org.muster.peer.api.Caller;
import org.muster.peer.lists.FileFeeds;
import org.muster.peer.lists.NamedLists;
import org.muster.peer.saved.JsonFiles;
import org.muster.peer.saved.SavedQuestion;
import org.muster.peer.saved.SavedQuestions;
import org.muster.peer.standing.ModelLogs.Flow;
import org.muster.testkit.world.SimulatedDisk;

/**
 * A watch of a random kind, window and interval, against an oracle that knows every record and
 * entry. Each match is reported once, or lies in a span that is reported as skipped.
 */
@SuppressWarnings("NullAway.Init") // Each seed makes its own.
class AlarmsTest {
  private static final long SECOND = 1_000;
  private static final long DAY = 86_400_000;

  @TempDir Path folder;
  private final Random random = new Random(0);
  private final SimulatedDisk standing = new SimulatedDisk(random);
  private final SimulatedDisk listDisk = new SimulatedDisk(random);
  private final SimulatedDisk saved = new SimulatedDisk(random);
  private final ListMultimap<String, String> feeds =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final Set<String> everListed = new HashSet<>();

  private final Map<String, Long> leftAt = new HashMap<>();

  /** The flows that have been stored while their targets were listed, or were dated then. */
  private final Set<Flow> matches = new HashSet<>();

  private final Map<String, JsonNode> events = new LinkedHashMap<>();
  private long now = Instant.parse("2027-01-04T13:00:00.123Z").toEpochMilli();
  private long clockError;
  private long began;
  private long window;
  private LongUnaryOperator windowStart;
  private boolean isLocal;
  private boolean hasToken = true;
  private boolean hasFaults;
  private boolean areFaultsBrief;
  private boolean isAwayAtFirst;

  /** Whether a row takes two flows. The second is at any site, and waits here for a while. */
  private boolean needsPairs;

  private final Deque<Flow> partners = new ArrayDeque<>();
  private boolean isLive = true;
  private int targets = 1;
  private List<String> sites;
  private ModelLogs logs;
  private StandingQuestion.Services services;
  private StandingQuestion question;

  static IntStream seeds() {
    return IntStream.range(
        Integer.getInteger("alarms.first", 0), Integer.getInteger("alarms.seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withoutFaultsEachMatchIsReportedOnceAndNothingElseIsPosted(int seed) throws Exception {
    run(seed);

    assertThat(events.values()).allMatch(event -> event.path("type").asText().equals("rows"));
    assertThat(events.values())
        .flatMap(event -> event.path("warnings").findValuesAsText("code"))
        .isSubsetOf("past_tick");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underFaultsEachMatchIsReportedOnceOrSkipped(int seed) throws Exception {
    hasFaults = true;
    run(seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 6})
  void aSiteThatIsAwayAtFirstIsOwedForAllOfTheFirstWindow(int seed) throws Exception {
    isAwayAtFirst = true;
    run(seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 4, 6, 9})
  void aThresholdIsFoundThoughItsRecordsAreLateAndItsSitesAwayInTurn(int seed) throws Exception {
    needsPairs = true;
    areFaultsBrief = true;
    underFaultsEachMatchIsReportedOnceOrSkipped(seed);
  }

  /** Sites come and go, ticks stall or are refused, and the peer restarts within ten seconds. */
  @ParameterizedTest
  @MethodSource("seeds")
  void underBriefFaultsNothingIsSkipped(int seed) throws Exception {
    areFaultsBrief = true;
    underFaultsEachMatchIsReportedOnceOrSkipped(seed);

    assertThat(events.values()).noneMatch(event -> event.path("code").asText().equals("skipped"));
  }

  /**
   * In these, an entry leaves its list while a record of it is dated ahead, or the clock is behind.
   */
  @ParameterizedTest
  @ValueSource(ints = {16, 42, 48})
  void anEntryThatLeavesIsStillHeldAgainstUnreadRecords(int seed) throws Exception {
    underFaultsEachMatchIsReportedOnceOrSkipped(seed);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 2"})
  void aClockThatIsADayBehindForHoursRepeatsAndLosesNoAlarm(boolean leaves, int corrections)
      throws Exception {
    startLocally();
    feeds.put("one", target(1));
    refresh("one");
    if (!leaves) {
      store("a", now + SECOND, target(1));
    }
    passMinutes(10);
    clockError = -DAY;
    passMinutes(10);
    if (leaves) {
      store("a", now, target(1));
      feeds.remove("one", target(1));
      refresh("one");
    }
    passMinutes(240);
    clockError /= corrections;
    passMinutes(10);
    refresh("one");
    settle(90 * SECOND);

    assertThat(events.values()).allMatch(event -> event.path("type").asText().equals("rows"));
  }

  @Test
  void aClockThatIsFarAheadAndThenFarBehindRepeatsNoAlarm() throws Exception {
    underFaultsEachMatchIsReportedOnceOrSkipped(30);
  }

  @Test
  void aLateRecordRepeatsNoAlarmWhoseKeyIsForgotten() throws Exception {
    startLocally();
    long first = now + SECOND;
    for (int burst = 0; burst < 3; burst++) {
      for (int key = 0; key < 4_000; key++) {
        logs.flows.add(
            new Flow(
                "a",
                "10.%d.%d.%d".formatted(burst + 1, key / 256, key % 256),
                target(0),
                now + SECOND,
                now));
      }
      passMinutes(6);
    }
    store("a", first, target(0));
    store("a", now - 5 * 60 * SECOND, target(9));
    settle(90 * SECOND);

    assertThat(events.values()).noneMatch(event -> event.path("code").asText().equals("skipped"));
  }

  @Test
  void anEntryThatHasLeftMatchesTheLateRecordsOfItsTimeAndNoLaterOnes() throws Exception {
    startLocally();
    feeds.put("one", target(1));
    refresh("one");
    passMinutes(5);
    feeds.remove("one", target(1));
    leftAt.put(target(1), now);
    refresh("one");
    passMinutes(30);
    store("a", now - 31 * 60 * SECOND, target(1));
    store("a", now - 60 * SECOND, target(1));
    settle(90 * SECOND);

    assertThat(events.values().toString()).doesNotContain(logs.flows.getLast().source());
  }

  @Test
  @ExpectedFailure(value = "late-flow-of-an-entry-that-left", showing = "the late match")
  void andThoughTheyAreOverAnHourLate() throws Exception {
    startLocally();
    feeds.put("one", target(1));
    refresh("one");
    passMinutes(5);
    long listedAt = now - 60 * SECOND;
    feeds.remove("one", target(1));
    refresh("one");
    passMinutes(75);
    store("a", listedAt, target(1));
    passMinutes(10);

    assertThat(events.values().toString())
        .as("the late match")
        .contains(logs.flows.getLast().source());
  }

  /** This seed draws a local watch without a threshold. */
  private void startLocally() throws Exception {
    random.setSeed(new Random(30).nextLong());
    var _ = random.nextInt(5);
    isLive = false;
    start(90 * SECOND);
    assertThat(isLocal).isTrue();
  }

  private void passMinutes(int minutes) throws InterruptedException {
    for (int minute = 0; minute < minutes; minute++) {
      pass(60 * SECOND);
      work();
    }
  }

  private void run(int seed) throws Exception {
    random.setSeed(new Random(seed).nextLong());
    long every = SECOND * List.of(2, 5, 10, 30, 90).get(random.nextInt(5));
    start(every);
    for (int step = 0; step < 150; step++) {
      pass(random.nextLong(3 * SECOND));
      if (hasFaults && (!areFaultsBrief || step % 3 == 0)) {
        strike(Math.min(every, window));
      }
      work();
    }
    settle(every);
  }

  private void settle(long every) throws Exception {
    isLive = false;
    while (!partners.isEmpty()) {
      storePartner();
      pass(SECOND);
      work();
    }
    hasToken = true;
    clockError = 0;
    logs.away.clear();
    logs.budgetShare = 0;
    standing.setFull(false);
    for (int step = 0, idle = 0; idle < 3; step++) {
      assertThat(step).as("steps until nothing is owed").isLessThan(5_000);
      now += question.describe(1, false).path("paced_every_ms").asLong();
      work();
      JsonNode state =
          JSON.readTree(standing.read(JsonFiles.fileOf("watch")).orElseThrow().newInput())
              .path("state");
      Account account = JSON.treeToValue(state.path("account"), Account.class);
      idle =
          account.due().isEmpty() && account.skipped.isEmpty() && account.through > now - 2 * every
              ? idle + 1
              : 0;
    }
    judge();
  }

  private void judge() {
    assertThat(events.values())
        .as("events that list only some of their rows")
        .noneMatch(
            event ->
                !isLocal && event.path("appeared_count").asInt() > event.path("appeared").size());
    Multiset<String> reported = HashMultiset.create();
    events
        .values()
        .forEach(event -> event.path("appeared").forEach(row -> reported.add(row.get(0).asText())));
    for (Flow flow : logs.flows) {
      boolean isOwed =
          isLocal ? matches.contains(flow) : flow.millis() >= windowStart.applyAsLong(began);
      assertThat(reported.count(flow.source()))
          .as(
              "reports of %s, in %s",
              flow, events.values().stream().filter(event -> event.has("code")).toList())
          .isBetween(
              isOwed && !isSkipped(flow) ? 1 : 0,
              isLocal && !everListed.contains(flow.target()) ? 0 : 1);
    }
    assertThat(reported).isNotEmpty();
  }

  private boolean isSkipped(Flow flow) {
    return events.values().stream()
        .filter(event -> event.path("code").asText().equals("skipped"))
        .anyMatch(
            event ->
                Timestamps.parse(event.path("from").asText()) - window <= flow.millis()
                    && flow.millis() <= Timestamps.parse(event.path("until").asText()));
  }

  private void start(long every) throws Exception {
    isLocal = random.nextBoolean() && !needsPairs;
    boolean beginsAtAMinute = random.nextInt(needsPairs ? 2 : 5) == 0;
    window =
        beginsAtAMinute ? 60 * SECOND : SECOND * List.of(2, 5, 10, 30, 120).get(random.nextInt(5));
    windowStart = asOf -> beginsAtAMinute ? asOf - asOf % window : asOf - window + 1;
    sites = isLocal ? List.of("a") : List.of("a", "b", "c", "d");
    logs = new ModelLogs(sites, windowStart, this::clock, () -> isLocal ? clock() : now);
    logs.threshold = needsPairs ? 2 : 1;
    logs.whileAsked = () -> pass(hasFaults && isLive && random.nextInt(20) == 0 ? 20 * SECOND : 10);
    String sql =
        "SELECT src_ip, dst_ip FROM flows WHERE %s %s GROUP BY 1, 2 %s"
            .formatted(
                beginsAtAMinute
                    ? "ts >= date_trunc('minute', now())"
                    : "ts > now() - INTERVAL '%d seconds'".formatted(window / SECOND),
                isLocal
                    ? "AND (dst_ip IN (SELECT ip FROM one) OR dst_ip IN (SELECT ip FROM two))"
                    : "",
                needsPairs
                    ? "HAVING count(*) > 1"
                    : random.nextInt(3) == 0 ? "HAVING count(*) > 0" : "");
    new JsonFiles<>(saved, SavedQuestion.class)
        .write(
            "watch",
            new SavedQuestion(
                "watch",
                "",
                "ada",
                "",
                JSON.createObjectNode().put("sql", sql).put("local", isLocal)));
    restart();
    for (String list : isLocal ? List.of("one", "two") : List.<String>of()) {
      feeds.putAll(list, List.of("192.0.2.1", target(0)));
      refresh(list);
    }
    if (isAwayAtFirst && !isLocal) {
      logs.away.add("b");
      logs.flows.add(new Flow("b", "10.9.0.1", target(0), windowStart.applyAsLong(now), now - DAY));
    }
    store(now - DAY);
    Settings settings =
        new Settings("watch", "ada", every, Settings.FOR_EVER, null, List.of(), true, isLocal);
    question = new StandingQuestion(services, new StandingQuestion.Stored(settings, new State()));
    question.renew(settings, true);
    began = now;
    work();
  }

  private void restart() throws IOException {
    NamedLists lists =
        new NamedLists(
            listDisk, folder, (_, _, _) -> () -> {}, () -> Instant.ofEpochMilli(clock()));
    lists.keepDepartedAfter(list -> question == null ? Long.MAX_VALUE : question.readUpTo(list));
    Caller ada = new Caller("ada", Set.of(Caller.Right.ASK, Caller.Right.LOCAL));
    services =
        new StandingQuestion.Services(
            logs,
            new SavedQuestions(saved),
            lists,
            new Permissions(_ -> Optional.of(ada).filter(_ -> hasToken), List.of()),
            new JsonFiles<>(standing, StandingQuestion.Stored.class),
            new Reserves(folder.resolve("reserves")),
            () -> Instant.ofEpochMilli(clock()));
    new JsonFiles<>(standing, JsonNode.class)
        .forEach(file -> question = new StandingQuestion(services, Saving.read(services, file)));
    logs.batches.remove(sites.getFirst());
  }

  private long clock() {
    return now + clockError;
  }

  private void strike(long step) throws IOException {
    String site = sites.get(random.nextInt(sites.size()));
    switch (random.nextInt(areFaultsBrief ? 9 : 60)) {
      case 0, 1, 2 -> {
        long longest = random.nextInt(8) == 0 ? 500 * step : 60 * SECOND;
        pass(random.nextLong(areFaultsBrief ? 10 * SECOND : longest));
        restart();
      }
      case 3, 4, 5, 6, 7, 8 -> {
        logs.batches.remove(site);
        if (!logs.away.remove(site) && !isLocal) {
          logs.away.add(site);
        }
      }
      case 9, 10 -> standing.setFull(random.nextBoolean());
      case 11, 12 -> hasToken = random.nextBoolean();
      case 13, 14 ->
          logs.budgetShare = isLocal || random.nextBoolean() ? 0 : random.nextDouble(0.02);
      case 15, 16 -> {
        // The pact declines a peer whose clock is far off.
        clockError =
            random.nextBoolean()
                ? 0
                : random.nextLong(-1, 2) * (isLocal && random.nextBoolean() ? DAY : 15 * SECOND);
        if (random.nextBoolean()) {
          restart();
        }
      }
      default -> {}
    }
  }

  private void work() throws InterruptedException {
    for (int turn = 0; turn < 40; turn++) {
      question.review();
      for (JsonNode event : question.describe(1, true).path("events")) {
        events.putIfAbsent(event.path("event").asText(), event);
      }
      if (!question.isTickDue(1)) {
        return;
      }
      question.tick();
    }
  }

  /** Meanwhile a site may store a flow, which may be late or dated ahead, and a feed may change. */
  private void pass(long millis) {
    now += millis;
    if (!partners.isEmpty() && random.nextInt(4) == 0) {
      storePartner();
    }
    if (isLive && random.nextInt(3) == 0) {
      long longest = random.nextInt(20) == 0 ? DAY : 100 * SECOND;
      store(
          now
              - (random.nextBoolean()
                  ? random.nextLong(-2 * SECOND, SECOND)
                  : random.nextLong(longest)));
    }
    if (isLive && isLocal && random.nextInt(12) == 0) {
      String list = random.nextBoolean() ? "one" : "two";
      if (random.nextBoolean()) {
        String entry = target(targets++);
        for (String gaining : random.nextBoolean() ? feeds.keySet() : Set.of(list)) {
          feeds.get(gaining).add(entry);
          refresh(gaining);
        }
      } else if (feeds.get(list).size() > 1) {
        leftAt.put(feeds.get(list).remove(random.nextInt(1, feeds.get(list).size())), now);
        refresh(list);
      }
    }
  }

  private void store(long millis) {
    String site = sites.get(random.nextInt(sites.size()));
    store(site, millis, target(logs.flows.isEmpty() ? 0 : random.nextInt(targets + 3)));
  }

  private void store(String site, long millis, String target) {
    int number = logs.flows.size();
    logs.flows.add(
        new Flow(
            site,
            "10.0.%d.%d".formatted(number / 256, number % 256),
            target,
            millis,
            isLocal ? clock() : now));
    if (needsPairs) {
      Flow first = logs.flows.getLast();
      // In a window that slides, only flows of one instant are sure to meet in a tick.
      boolean slides = windowStart.applyAsLong(1) != 0;
      long time = slides ? millis : random.nextLong(windowStart.applyAsLong(millis), millis + 1);
      partners.add(
          new Flow(sites.get(random.nextInt(sites.size())), first.source(), target, time, 0));
    }
    if ((!hasFaults || areFaultsBrief) && millis < leftAt.getOrDefault(target, Long.MIN_VALUE)) {
      matches.add(logs.flows.getLast());
    }
    noteMatches();
  }

  private void storePartner() {
    Flow flow = partners.remove();
    logs.flows.add(new Flow(flow.site(), flow.source(), flow.target(), flow.millis(), now));
  }

  private void refresh(String list) {
    try {
      FileFeeds.put(services.lists(), folder, list, feeds.get(list));
    } catch (Exception trouble) {
      throw new AssertionError(trouble);
    }
    everListed.addAll(feeds.get(list));
    noteMatches();
  }

  private void noteMatches() {
    logs.flows.stream().filter(flow -> feeds.containsValue(flow.target())).forEach(matches::add);
  }

  private static String target(int number) {
    return "198.18.%d.%d".formatted(number / 256, number % 256);
  }
}
