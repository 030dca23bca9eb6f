package org.muster.peer.standing;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Joiner;
import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.query.Terms;
import org.muster.core.schema.Timestamps;
import org.muster.core.testing.ExpectedFailure;
import org.muster.peer.api.Caller;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Verdict;
import org.muster.peer.lists.NamedLists;
import org.muster.peer.saved.JsonFiles;
import org.muster.peer.saved.SavedQuestion;
import org.muster.peer.saved.SavedQuestions;
import org.muster.runtime.files.FileDisk;

/** One standing question, with a scripted pact and clock, and a real disk and webhook. */
class StandingQuestionTest {
  private static final long MINUTE = 60_000;
  private static final String SCAN = "['192.0.2.1', 5, 1]";

  private static final String SQL =
      "SELECT src_ip, count(*), avg(bytes) FROM flows WHERE ts > now() - INTERVAL '15' MINUTE GROUP BY 1 HAVING count(*) > 0";

  @TempDir Path folder;
  private final Map<String, Caller> analysts =
      new HashMap<>(Map.of("alice", new Caller("alice", Set.of(Right.ASK))));
  private final List<JsonNode> posted = new CopyOnWriteArrayList<>();
  private final ScriptedPact pact = new ScriptedPact();
  private volatile int webhookStatus = 204;
  private long now = Instant.parse("2027-01-04T13:00:00Z").toEpochMilli();
  private HttpServer webhook;
  private StandingQuestion.Services services;
  private StandingQuestion question;

  private static final class ScriptedPact implements Pact {
    final List<Long> asOfs = new ArrayList<>();
    final List<Terms> terms = new ArrayList<>();

    /** As in a real pact, a question that is asked again for the same time finds the same rows. */
    final Map<Long, String> rowsAsOf = new HashMap<>();

    final Map<Long, Verdict> failuresAsOf = new HashMap<>();
    final List<Long> pastAsOfs = new ArrayList<>();
    final List<String> warningCodes = new ArrayList<>();
    String rows = "";
    String warnings = "";
    final List<Questions.Tick> ticks = new ArrayList<>();
    final List<Long> lateRecords = new ArrayList<>();

    /** When each site's gap was. Ticks after {@code gapsEnd} have none. */
    final Map<String, Long> gaps = new HashMap<>();

    long gapsEnd = Long.MAX_VALUE;
    String[] missing = {};
    Runnable whileAsked = () -> {};
    @Nullable Verdict failure;
    boolean crashesWhileStoring;
    double budgetShare;
    int stored;

    @Override
    public String site() {
      return "here";
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public Result ask(Question asked, Predicate<ByteString> test) throws InterruptedException {
      asOfs.add(asked.asOfMillis());
      terms.add(asked.terms());
      ticks.add(asked.tick());
      asked.warnings().forEach(warning -> warningCodes.add(warning.getCode()));
      if (!asked.warnings().isEmpty()) {
        pastAsOfs.add(asked.asOfMillis());
      }
      whileAsked.run();
      ArrayNode covered = tellOfLateRecords();
      Verdict failed = failuresAsOf.getOrDefault(asked.asOfMillis(), failure);
      if (failed != null) {
        return new Result(failed, 0, 9);
      } else if (!test.test(answer("draft", covered))) {
        return new Result(new Verdict.Unstored(), budgetShare, 9);
      } else if (crashesWhileStoring) {
        crashesWhileStoring = false;
        throw new InterruptedException();
      }
      stored++;
      return new Result(new Verdict.Answered(answer("answer-" + stored, covered)), budgetShare, 9);
    }

    private ArrayNode tellOfLateRecords() {
      ArrayNode covered = JSON.createArrayNode();
      covered.addObject().put("site", "here");
      if (!List.of(missing).contains("there")) {
        covered.addObject().put("site", "there");
      }
      ArrayNode spans = covered.get(covered.size() - 1).withArrayProperty("late_records");
      if (ticks.getLast().earlierMillis() != 0) {
        lateRecords.forEach(
            time ->
                spans
                    .addObject()
                    .put("from", Timestamps.format(time))
                    .put("to", Timestamps.format(time + 15 * MINUTE)));
        lateRecords.clear();
      }
      for (JsonNode site : asOfs.getLast() <= gapsEnd ? covered : List.<JsonNode>of()) {
        Long time = gaps.get(site.path("site").asText());
        if (time != null) {
          String at = Timestamps.format(time);
          site.withArrayProperty("gaps")
              .addObject()
              .put("from", at)
              .put("to", at)
              .put("cause", "not_listening");
        }
      }
      return covered;
    }

    private ByteString answer(String id, ArrayNode covered) {
      String found = rowsAsOf.getOrDefault(asOfs.getLast(), rows);
      OptionalLong compared = ticks.getLast().comparedMillis();
      if (compared.isPresent()) {
        String earlier = rowsAsOf.getOrDefault(compared.getAsLong(), rows);
        found =
            Joiner.on(',')
                .skipNulls()
                .join(
                    Strings.emptyToNull(earlier.replace("]", ", false]")),
                    Strings.emptyToNull(found.replace("]", ", true]")));
      }
      return ByteString.copyFromUtf8(
          SampleAnswers.json(id, found, missing)
              .replace("precision\"}", compared.isEmpty() ? "precision\"}" : "precision\"}, {}")
              .replace("SELECT now()", SQL)
              .replace("2027-01-04T13:00:00.000Z", Timestamps.format(asOfs.getLast()))
              .replace("\"covered\": []", "\"covered\": " + covered)
              .replaceFirst(
                  "}\\s*$",
                  ", \"warnings\": ["
                      + (covered.findValue("gaps") == null ? warnings : "{\"code\": \"gaps\"}")
                      + "]}"));
    }
  }

  @BeforeEach
  void start() throws IOException {
    webhook = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    webhook.createContext(
        "/",
        call -> {
          byte[] body = call.getRequestBody().readAllBytes();
          String signature = "sha256=" + Hashing.hmacSha256("key".getBytes(UTF_8)).hashBytes(body);
          if (signature.equals(call.getRequestHeaders().getFirst("Muster-Signature"))) {
            posted.add(JSON.readTree(body));
          }
          call.getResponseHeaders().add("Location", "/elsewhere");
          call.sendResponseHeaders(webhookStatus, -1);
          call.close();
        });
    webhook.start();
    String url = "http://127.0.0.1:" + webhook.getAddress().getPort() + "/hook";

    FileDisk savedDisk = new FileDisk(folder.resolve("saved"));
    ObjectNode body = JSON.createObjectNode().put("sql", SQL);
    new JsonFiles<>(savedDisk, SavedQuestion.class)
        .write("scans", new SavedQuestion("scans", "", "alice", "", body));
    services =
        new StandingQuestion.Services(
            pact,
            new SavedQuestions(savedDisk),
            new NamedLists(
                new FileDisk(folder.resolve("lists")),
                folder,
                (_, _, _) -> () -> {},
                () -> Instant.ofEpochMilli(now)),
            new Permissions(name -> Optional.ofNullable(analysts.get(name)), List.of(url)),
            new JsonFiles<>(
                new FileDisk(folder.resolve("standing")), StandingQuestion.Stored.class),
            new Reserves(folder.resolve("reserves")),
            () -> Instant.ofEpochMilli(now));
    Webhook hook = new Webhook(URI.create(url), "key");
    Settings settings =
        new Settings("scans", "alice", MINUTE, 100 * MINUTE, hook, List.of(), false, false);
    question = new StandingQuestion(services, new StandingQuestion.Stored(settings, new State()));
    question.renew(settings, false);
  }

  @AfterEach
  void stop() {
    webhook.stop(0);
  }

  @Test
  void onlyATickWithNewsStoresAnAnswerEvenAcrossARestart() throws Exception {
    pass(2);
    pact.rows = SCAN;
    pass(2);
    restart();
    pass(2);

    assertThat(pact.asOfs).hasSize(6);
    assertThat(pact.stored).isOne();
    assertThat(values("answer")).containsExactly("answer-1");
    assertThat(status().toString()).contains("192.0.2.1").doesNotContain("draft", "/hook\"");
  }

  @Test
  void anEventOutlastsACrashAndAFailingWebhookAndKeepsItsIdentity() throws Exception {
    pact.rows = SCAN;
    question.tick();
    restart();
    webhookStatus = 307;
    pass(2);
    assertThat(status().path("webhook_problem").asText()).contains("307");
    restart();
    webhookStatus = 200;
    pass(3);

    assertThat(posted).hasSize(3).containsOnly(posted.getFirst());
    assertThat(pact.stored).isOne();
  }

  @Test
  void aTickThatCrashedWhileStoringIsRepeatedForItsOwnTime() throws Exception {
    pact.rows = SCAN;
    pact.crashesWhileStoring = true;
    question.renew(question.settings(), true);
    assertThatThrownBy(question::tick).isInstanceOf(InterruptedException.class);
    long crashedAt = now;
    now += 30 * MINUTE;
    restart();
    pass(2);

    assertThat(pact.asOfs).containsExactly(crashedAt, crashedAt, now);
    assertThat(values("answer")).containsExactly("answer-1");
  }

  @Test
  void anOutageIsReportedOnceWithTheLastAnswerAndSoIsItsEnd() throws Exception {
    pact.rows = SCAN;
    pass(1);
    MissingSite.Builder away =
        MissingSite.newBuilder().setSite("x").setReason(MissingSite.Reason.UNREACHABLE);
    pact.failure = new Verdict.Refused(Refusal.newBuilder().setReached(8).addMissing(away).build());
    pass(3);
    pact.failure = null;
    pass(1);

    assertThat(values("type")).containsExactly("rows", "unanswered", "recovered");
    assertThat(posted.get(1).toString()).contains("answer-1", "8 of 9 sites", "unreachable");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void refusedTicksAreAskedAgainOnceOneIsAnswered(int answeredBefore) throws Exception {
    pact.rows = "['192.0.2.9', 5, 1]";
    pass(answeredBefore);
    pact.failure = new Verdict.Refused(Refusal.getDefaultInstance());
    pass(3);
    pact.rowsAsOf.put(now - MINUTE, SCAN + ", " + pact.rows);
    restart();
    pact.failure = null;
    pass(1);
    catchUp();

    assertThat(posted)
        .filteredOn(event -> event.has("appeared"))
        .map(event -> event.path("appeared").toString())
        .containsExactly("[[\"192.0.2.9\",5,1]]", "[[\"192.0.2.1\",5,1]]");
    assertThat(values("code")).containsOnlyOnce("refused").doesNotContain("skipped");
  }

  @Test
  void refusedTicksThatAreTooManyToAskAgainAreReportedAsSkipped() throws Exception {
    pass(1);
    pact.failure = new Verdict.Refused(Refusal.getDefaultInstance());
    question.renew(lasting(), false);
    pass(170);
    pact.failure = null;
    passAndCatchUp(1);

    assertThat(values("code")).containsOnlyOnce("refused", "skipped");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void ticksThatStayRefusedHoldUpNoLateNewsAndEndAsSkipped(int refused) throws Exception {
    pass(1);
    long before = now;
    refuseNextTicks(refused);
    passAndCatchUp(refused + 2);
    restart();
    pact.rowsAsOf.put(now, SCAN);
    pact.lateRecords.add(before);
    passAndCatchUp(1);
    assertThat(values("type")).containsOnlyOnce("rows");

    pact.asOfs.clear();
    passAndCatchUp(5);
    assertThat(pact.asOfs).hasSize(10);
    passAndCatchUp(60);
    assertThat(values("code")).containsOnlyOnce("refused", "skipped");
  }

  @Test
  void aTickThatWasLongRefusedIsAnsweredThoughASiteIsAlwaysLate() throws Exception {
    pass(10);
    long last = now + 3 * MINUTE;
    pact.rowsAsOf.put(last, SCAN);
    refuseNextTicks(3);
    for (int minute = 0; minute < 40; minute++) {
      if (minute == 30) {
        pact.failuresAsOf.remove(last);
      }
      pact.lateRecords.add(now - 5 * MINUTE);
      passAndCatchUp(1);
    }

    assertThat(values("type")).containsOnlyOnce("rows");
  }

  @Test
  void aTickThatIsAnsweredAtLastHidesNoEarlierOne() throws Exception {
    pass(2);
    long before = now;
    refuseNextTicks(2);
    passAndCatchUp(6);
    pact.lateRecords.add(now);
    passAndCatchUp(1);
    pact.lateRecords.add(now);
    pass(1);
    question.tick();
    pact.failuresAsOf.clear();
    pact.rowsAsOf.put(before, SCAN);
    pact.lateRecords.add(before);
    passAndCatchUp(1);

    assertThat(values("type")).containsOnlyOnce("rows");
  }

  @Test
  void aPastTickThatIsRefusedOnceRepeatsNoNews() throws Exception {
    pass(3);
    pact.asOfs.forEach(asOf -> pact.rowsAsOf.put(asOf, SCAN));
    pact.lateRecords.add(pact.asOfs.getFirst());
    pact.failuresAsOf.put(now - MINUTE, new Verdict.Refused(Refusal.getDefaultInstance()));
    passAndCatchUp(1);
    pact.failuresAsOf.clear();
    passAndCatchUp(2);

    assertThat(values("type")).containsExactly("rows");
  }

  @Test
  void aMissedTickThatStaysRefusedDoesNotHoldUpThePresent() throws Exception {
    pass(1);
    pact.rowsAsOf.put(now + MINUTE, "['192.0.2.9', 5, 1]");
    refuseNextTicks(2);
    now += 5 * MINUTE;
    restart();
    pact.rows = SCAN;
    passAndCatchUp(3);
    assertThat(values("type")).containsExactly("unanswered", "recovered", "rows");

    pact.failuresAsOf.clear();
    passAndCatchUp(1);
    assertThat(values("type")).containsExactly("unanswered", "recovered", "rows", "rows");
  }

  @Test
  void aLateRecordOfTheFirstTicksIsReportedThoughTheyWereRefused() throws Exception {
    refuseNextTicks(3);
    pass(3);
    pact.failuresAsOf.clear();
    passAndCatchUp(2);
    pact.rowsAsOf.put(pact.asOfs.getFirst(), SCAN);
    pact.lateRecords.add(pact.asOfs.getFirst());
    passAndCatchUp(1);

    assertThat(values("type")).containsExactly("unanswered", "recovered", "rows");
  }

  private void refuseNextTicks(int count) {
    for (int tick = 1; tick <= count; tick++) {
      pact.failuresAsOf.put(now + tick * MINUTE, new Verdict.Refused(Refusal.getDefaultInstance()));
    }
  }

  private void passAndCatchUp(int minutes) throws InterruptedException {
    for (int minute = 0; minute < minutes; minute++) {
      pass(1);
      catchUp();
    }
  }

  @Test
  void aPastTicksAnswerSaysWhereItsLogsEnd() throws Exception {
    pass(1);
    pact.lateRecords.add(now);
    pass(1);
    assertThat(pact.warningCodes).isEmpty();

    catchUp();
    assertThat(pact.warningCodes).containsExactly("past_tick");
  }

  @Test
  void anAnswerThatIsTooLargeToParseIsReportedAsUnsuitable() throws Exception {
    pact.rows = "['%s', 5, 1]".formatted("x".repeat(9 << 20));
    pass(1);

    assertThat(values("code")).containsExactly("invalid_query");
    assertThat(pact.stored).isZero();
  }

  @Test
  void onlyALastingOverloadIsReported() throws Exception {
    pact.failure = new Verdict.Overloaded("Busy.");
    pass(2);
    assertThat(posted).isEmpty();
    pass(2);
    assertThat(values("code")).containsExactly("overloaded");
  }

  @Test
  void itExpiresUnlessRenewedAndPausesWithoutAToken() throws Exception {
    now += 100 * MINUTE;
    pass(2);
    assertThat(values("type")).containsExactly("expired");
    assertThat(pact.asOfs).isEmpty();

    question.renew(question.settings(), false);
    pass(1);
    analysts.clear();
    pass(2);
    assertThat(pact.asOfs).hasSize(1);
    assertThat(status().path("state").asText()).isEqualTo("paused");
  }

  @Test
  void aFullOutboxPausesTheTicksAndLosesNoEvent() throws Exception {
    for (int tick = 0; tick < 60; tick++, now += MINUTE) {
      pact.rows = "['192.0.2.%d', 1, 1]".formatted(tick);
      if (question.isTickDue(1)) {
        question.tick();
      }
    }
    assertThat(status().path("undelivered").asInt())
        .isEqualTo(pact.stored)
        .isEqualTo(StandingQuestion.MOST_UNDELIVERED);
  }

  @Test
  void aCostlyQuestionIsSlowedToHalfOfTheBudgetAndACheapOneIsNot() throws Exception {
    pact.budgetShare = 0.1;
    pass(60);
    assertThat(pact.asOfs).hasSize(5);

    Pacing.Demand cheap = new Pacing.Demand(MINUTE, MINUTE / 4, 0, 0);
    Pacing.Demand costly = question.demand().orElseThrow();
    double mostLoad = Pacing.mostLoad(List.of(costly, cheap));
    assertThat(cheap.intervalWithin(mostLoad)).isEqualTo(MINUTE);
    assertThat(costly.intervalWithin(mostLoad)).isEqualTo(16 * MINUTE);
  }

  @Test
  void anEventThatTheDiskRefusedIsSavedOnceItHasRoom() throws Exception {
    tickWhileTheDiskRefusesWrites();
    assertThat(status().path("problem").asText()).contains("cannot write to its disk");
    now += 1_000;
    question.review();
    assertThat(status().path("problem").isNull()).isTrue();
    restart();
    pass(1);

    assertThat(values("answer")).containsExactly("answer-1");
  }

  @Test
  void norIsItLostIfThePeerIsKilledBeforeThat() throws Exception {
    tickWhileTheDiskRefusesWrites();
    restart();
    pass(1);

    assertThat(posted).hasSize(1);
  }

  @Test
  void norIsOneThatIsOnlyListed() throws Exception {
    question.renew(
        new Settings("scans", "alice", MINUTE, 100 * MINUTE, null, List.of(), false, false), false);
    Path away = Files.move(folder.resolve("standing"), folder.resolve("away"));
    pact.rows = SCAN;
    pass(1);
    pact.rows = "";
    Files.move(away, folder.resolve("standing"));
    restart();
    pass(1);

    assertThat(status().path("events")).hasSize(1);
  }

  @Test
  void anEventThatWasInTheReserveIsPostedOnlyOnce() throws Exception {
    tickWhileTheDiskRefusesWrites();
    for (int run = 0; run < 3; run++) {
      restart();
      pass(1);
    }

    assertThat(values("answer")).containsExactly("answer-1");
  }

  @Test
  void aReserveThatACrashLeftUnemptiedHidesNoLaterEvent() throws Exception {
    tickWhileTheDiskRefusesWrites();
    StandingQuestion.Stored earlier =
        JSON.treeToValue(services.reserves().read("scans"), StandingQuestion.Stored.class);
    pact.rows = "['192.0.2.2', 5, 1]";
    now += MINUTE;
    question.tick();
    services.reserves().write("scans", earlier);
    restart();
    pass(1);

    assertThat(values("answer")).containsExactly("answer-1", "answer-2");
  }

  @Test
  void aPeerStartsThoughItCannotMakeTheFolderOfReserves() throws Exception {
    Path obstacle = Files.createFile(folder.resolve("no-room"));
    Reserves reserves = new Reserves(obstacle.resolve("reserves"));

    Files.delete(obstacle);
    assertThat(reserves.read("scans")).isEmpty();
    reserves.setAside("scans");
    reserves.write("scans", revision(1));
    assertThat(reserves.read("scans")).isNotEmpty();
  }

  @Test
  void aTornWriteOfTheReserveLeavesTheOneBeforeIt() throws Exception {
    Reserves reserves = services.reserves();
    reserves.write("scans", revision(1));
    reserves.write("scans", revision(2));
    assertThat(reserves.read("scans").at("/state/revision").asInt()).isEqualTo(2);
    FileDisk disk = new FileDisk(folder.resolve("reserves"));
    String file = disk.names().getFirst();
    byte[] torn = disk.read(file).orElseThrow().toByteArray();
    torn[30] ^= 1;
    disk.write(file, ByteString.copyFrom(torn));

    assertThat(reserves.read("scans").at("/state/revision").asInt()).isEqualTo(1);
  }

  @Test
  void norIfTheDiskRefusesToOverwriteTheReserveToo() throws Exception {
    question.renew(question.settings(), true);
    now += 150;
    Path away = Files.move(folder.resolve("reserves"), folder.resolve("reserves-away"));
    tickWhileTheDiskRefusesWrites();
    pact.rowsAsOf.put(pact.asOfs.getLast(), SCAN);
    Files.move(away, folder.resolve("reserves"));
    restart();
    pass(1);

    assertThat(posted).hasSize(1);
  }

  @Test
  void aRepeatedTickWithTooManyRowsDoesNotHoldUpThePresentOnes() throws Exception {
    pass(1);
    now += MINUTE;
    pact.rowsAsOf.put(now, SCAN + ("," + SCAN).repeat(Findings.MOST_ROWS));
    restart();
    pact.rows = SCAN;
    pass(2);

    assertThat(values("answer")).contains("answer-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newsThatCameAndWentWhileThePeerWasDownOrStalledIsReported(boolean wasDown) throws Exception {
    pass(1);
    pact.rowsAsOf.put(now + 7 * MINUTE, SCAN);
    now += 20 * MINUTE;
    if (wasDown) {
      restart();
      question.tick();
      restart();
    }
    catchUp();

    assertThat(values("type")).containsExactly("rows");
    assertThat(pact.asOfs).hasSize(21).isSorted().endsWith(now);
  }

  @ParameterizedTest
  @CsvSource({"45, 0", "90, 0", "400, 250"})
  void eachMissedTickIsMadeUpOrReportedAsSkipped(int minutesDown, int skipped) throws Exception {
    question.renew(lasting(), false);
    pass(1);
    long first = now;
    now += minutesDown * MINUTE;
    restart();
    passAndCatchUp(70);

    assertThat(Set.copyOf(pact.asOfs)).hasSize(71 + minutesDown - skipped);
    assertThat(values("type"))
        .isEqualTo(skipped == 0 ? List.of() : List.of("unanswered", "recovered"));
    assertThat(posted.stream().limit(1))
        .allMatch(event -> event.path("from").asText().equals(Timestamps.format(first + 1)))
        .allMatch(
            event ->
                Timestamps.parse(event.path("until").asText())
                    == first + (skipped + 1) * MINUTE - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"never_matches", "sampled"})
  void theWarningsOfAnAnswerAreShownEvenIfItHasNoNews(String code) throws Exception {
    pact.warnings = "{\"code\": \"%s\", \"message\": \"No.\"}".formatted(code);
    pass(1);
    restart();
    assertThat(status().at("/last_tick/warnings/0/code").asText()).isEqualTo(code);

    pact.rows = SCAN;
    pass(1);
    assertThat(values("type")).containsExactly("warnings", "rows");
    assertThat(posted.getLast().at("/warnings/0/code").asText()).isEqualTo(code);
  }

  @Test
  void theWebhookHearsWhenAWarningBeginsAndEndsThoughThereAreNoRows() throws Exception {
    String gaps = "{\"code\": \"gaps\", \"message\": \"At %d sites.\"}";
    pass(1);
    pact.warnings = gaps.formatted(1);
    pass(2);
    restart();
    pact.warnings = gaps.formatted(2);
    pass(2);
    pact.warnings += ", {\"code\": \"withheld\", \"message\": \"By one.\"}";
    pass(2);
    pact.warnings = "{\"code\": \"past_tick\", \"message\": \"Late.\"}";
    pass(2);

    assertThat(values("type")).containsOnly("warnings");
    assertThat(posted)
        .map(event -> event.findValuesAsText("code"))
        .containsExactly(List.of("gaps"), List.of("gaps", "withheld"), List.of());
    assertThat(pact.stored).isZero();
  }

  @Test
  void theWebhookHearsOfAWarningThatOnlyARepeatedTickHas() throws Exception {
    pass(1);
    pact.lateRecords.add(now);
    pass(1);
    pact.warnings = "{\"code\": \"withheld\", \"message\": \"By one.\"}";
    catchUp();

    assertThat(values("type")).containsExactly("warnings");
  }

  @Test
  void ticksLieOnAGridAndEachEndsAtItsOwnTime() throws Exception {
    pass(1);
    long first = now;
    for (long delay : new long[] {150, 59_000, 1_000, 0}) {
      now += delay;
      passAndCatchUp(1);
    }

    assertThat(pact.asOfs)
        .map(asOf -> asOf - first)
        .containsExactly(0L, MINUTE, 2 * MINUTE, 3 * MINUTE, 4 * MINUTE, 5 * MINUTE);
    assertThat(pact.ticks).allMatch(Questions.Tick::isBounded);
  }

  @Test
  void anIntervalThatIsLongerThanTheWindowIsShortenedToIt() throws Exception {
    question.renew(
        new Settings(
            "scans", "alice", 1440 * MINUTE, Settings.FOR_EVER, null, List.of(), false, false),
        false);
    pass(31);

    assertThat(pact.asOfs).containsExactly(now - 30 * MINUTE, now - 15 * MINUTE, now);
  }

  @Test
  void aQuestionThatLosesItsTokenSaysSoOnceAheadOfTheRowsThatItMayNoLongerPost() throws Exception {
    webhookStatus = 503;
    pact.rows = SCAN;
    pass(1);
    Caller alice = analysts.remove("alice");
    webhookStatus = 200;
    posted.clear();
    pass(2);
    restart();
    pass(2);
    assertThat(values("code")).containsExactly("paused");
    assertThat(question.trouble()).contains("is paused");

    analysts.put("alice", alice);
    passAndCatchUp(2);
    assertThat(values("type")).containsExactly("unanswered", "rows", "recovered");
    assertThat(question.trouble()).isEmpty();
  }

  @Test
  void aGapAtAFurtherSiteIsToldAndAnOldOneIsNotToldAgain() throws Exception {
    pact.gaps.put("here", now);
    pass(3);
    pact.gaps.put("there", now);
    pass(2);
    pact.missing = new String[] {"there"};
    pact.gaps.remove("here");
    pass(1);
    pact.missing = new String[0];
    passAndCatchUp(1);
    assertThat(posted)
        .map(event -> event.at("/new_gaps/0/site").asText())
        .containsExactly("here", "there");

    pact.gapsEnd = now;
    for (int minute = 0; minute < 5; minute++) {
      pact.lateRecords.add(pact.gapsEnd - MINUTE);
      passAndCatchUp(1);
    }
    assertThat(posted).hasSize(3).last().matches(event -> event.path("warnings").isEmpty());
  }

  @Test
  void aChangeIsFoundThoughASiteWithoutSuchRowsLeftAtTheSameTime() throws Exception {
    pact.rows = "['192.0.2.1', 100, 1]";
    pass(1);
    pact.rowsAsOf.put(now, pact.rows);
    pact.rows = "['192.0.2.1', 10, 1]";
    pact.missing = new String[] {"there"};
    passAndCatchUp(1);

    assertThat(posted).map(event -> event.at("/changed/0/1").asInt()).containsExactly(0, 10);
  }

  @Test
  void aFallIsFoundThoughEveryAnswerLacksAnotherSite() throws Exception {
    pact.whileAsked = () -> pact.missing = new String[] {"site-" + pact.asOfs.size()};
    pact.rows = "['192.0.2.1', 100, 1]";
    pass(1);
    pact.rowsAsOf.put(now, pact.rows);
    pact.rows = "['192.0.2.1', 10, 1]";
    passAndCatchUp(3);

    assertThat(posted)
        .as("a report of the fall")
        .anyMatch(event -> event.at("/changed/0/1").asInt() == 10);
  }

  @Test
  @ExpectedFailure(value = "changes-under-churn-are-hidden", showing = "a report of the fall")
  @SuppressWarnings("JUnitMethodInvoked") // It is that very test, with another question.
  void andThoughTheQuestionHasNoNow() throws Exception {
    beginWindowAt("'2027-01-01'");
    aFallIsFoundThoughEveryAnswerLacksAnotherSite();
  }

  @Test
  void andThoughLateRecordsTakeAllTheRoomForPastTicks() throws Exception {
    pact.budgetShare = 0.5 / 60;
    long fall = now + 40 * MINUTE;
    pact.whileAsked = () -> pact.missing = new String[] {"site-" + pact.asOfs.size()};
    LongStream.rangeClosed(0, 40)
        .forEach(ago -> pact.rowsAsOf.put(fall - ago * MINUTE, "['192.0.2.1', 100, 1]"));
    pact.rows = "['192.0.2.1', 10, 1]";
    for (int minute = 0; minute < 70; minute++) {
      pact.lateRecords.add(now - 10 * MINUTE);
      passAndCatchUp(1);
    }

    assertThat(posted).anyMatch(event -> event.at("/changed/0/1").asInt() == 10);
  }

  @Test
  void andThoughItHappenedAtASiteThatWasAway() throws Exception {
    pact.rows = "['192.0.2.1', 100, 1]";
    pass(1);
    long before = now;
    pact.rows = "['192.0.2.1', 10, 1]";
    pact.missing = new String[] {"there"};
    passAndCatchUp(3);
    assertThat(posted).hasSize(1);

    pact.rowsAsOf.put(before, "['192.0.2.1', 100, 1]");
    pact.missing = new String[] {"yonder"};
    passAndCatchUp(3);
    assertThat(posted).map(event -> event.at("/changed/0/1").asInt()).containsExactly(0, 10);
  }

  @Test
  void noChangeIsInventedThoughEveryAnswerLacksAnotherSite() throws Exception {
    pact.whileAsked =
        () -> {
          pact.missing = new String[] {"site-" + pact.asOfs.size()};
          pact.rows = "['192.0.2.1', %d, 1]".formatted(100 - pact.asOfs.size() % 7);
        };
    passAndCatchUp(10);
    assertThat(posted).hasSize(1);

    pact.asOfs.forEach(asOf -> pact.rowsAsOf.put(asOf, "['192.0.2.1', 200, 1]"));
    pact.rowsAsOf.put(now + MINUTE, "['192.0.2.1', 90, 1]");
    passAndCatchUp(4);
    int afterATrueChange = posted.size();
    passAndCatchUp(10);
    assertThat(posted).hasSizeGreaterThan(1).hasSize(afterATrueChange);
  }

  /** The site adds the present length of the window to a late record's time, here 15 minutes. */
  @Test
  void aLateRecordIsOwedUntilAWindowThatBeginsAtTheHourLetsItGo() throws Exception {
    beginWindowAt("date_trunc('hour', now())");
    long hour = now;
    passAndCatchUp(74);
    IntStream.range(45, 60).forEach(minute -> pact.rowsAsOf.put(hour + minute * MINUTE, SCAN));
    pact.lateRecords.add(hour + 5 * MINUTE);
    passAndCatchUp(20);

    assertThat(values("type")).containsExactly("rows");
  }

  @Test
  void aThresholdThatNeedsTwoSitesIsFoundThoughTheyRestartInTurn() throws Exception {
    long attack = now + 2 * MINUTE;
    pact.whileAsked = () -> pact.rowsAsOf.put(attack, pact.missing.length == 0 ? SCAN : "");
    pass(1);
    for (String[] away : new String[][] {{"there"}, {"yonder"}, {}}) {
      pact.missing = away;
      passAndCatchUp(3);
    }

    assertThat(values("type")).containsExactly("rows");
  }

  @Test
  @ExpectedFailure(value = "watch-owed-too-little", showing = "a word of the attack's tick")
  void andThoughTheSecondStaysAwayForOverADay() throws Exception {
    question.renew(lasting(), false);
    long attack = now + 2 * MINUTE;
    pact.whileAsked = () -> pact.rowsAsOf.put(attack, pact.missing.length == 0 ? SCAN : "");
    pass(1);
    pact.missing = new String[] {"there"};
    passAndCatchUp(3);
    pact.missing = new String[] {"yonder"};
    passAndCatchUp(25 * 60);
    pact.missing = new String[0];
    passAndCatchUp(90);

    assertThat(posted)
        .as("a word of the attack's tick")
        .anyMatch(
            event ->
                event.has("appeared")
                    || (event.has("from")
                        && Timestamps.parse(event.path("from").asText()) <= attack));
  }

  @Test
  void rowsThatWerePostedFromAFullDiskAreNotNewsAfterARestart() throws Exception {
    pass(1);
    Path away = Files.move(folder.resolve("standing"), folder.resolve("away"));
    pact.rows = SCAN;
    pass(2);
    Files.move(away, folder.resolve("standing"));
    restart();
    passAndCatchUp(2);

    assertThat(values("type")).containsExactly("rows");
  }

  @Test
  void andIfNothingCouldBeSavedTheyComeAgainUnderTheSameKey() throws Exception {
    pass(1);
    Files.move(folder.resolve("reserves"), folder.resolve("reserves-away"));
    Path away = Files.move(folder.resolve("standing"), folder.resolve("away"));
    pact.rows = SCAN;
    pass(1);
    Files.move(away, folder.resolve("standing"));
    restart();
    passAndCatchUp(2);

    assertThat(values("event")).hasSize(2).containsOnly(values("event").getFirst());
  }

  @Test
  void aKeyThatWasSeenUnderAClockFarAheadIsNewsAgainAfterAnHour() throws Exception {
    question.renew(lasting(), false);
    now += 1440 * MINUTE;
    pact.rowsAsOf.put(now + MINUTE, SCAN);
    pass(1);
    now -= 1440 * MINUTE;
    pass(62);
    pact.rows = SCAN;
    pass(1);

    assertThat(values("type")).containsExactly("rows", "rows");
  }

  @Test
  void andSoItIsInAPauseThatEndsAfterItsWrongDate() throws Exception {
    question.renew(lasting(), false);
    now += 300 * MINUTE;
    long wrongDate = now + MINUTE;
    pact.rowsAsOf.put(wrongDate, SCAN);
    pass(1);
    pact.rowsAsOf.clear();
    now -= 300 * MINUTE;
    pass(220);
    pact.rowsAsOf.put(wrongDate - 30 * MINUTE, SCAN);
    now += 90 * MINUTE;
    passAndCatchUp(40);

    assertThat(values("type")).containsExactly("rows", "rows");
  }

  @Test
  void aDamagedFileIsAProblemUntilTheQuestionIsStartedAgain() throws Exception {
    FileDisk disk = new FileDisk(folder.resolve("standing"));
    disk.write(JsonFiles.fileOf("scans"), ByteString.copyFromUtf8("{\"settings\": {\"na"));
    try (StandingQuestions all =
        new StandingQuestions(
            disk,
            folder.resolve("reserves"),
            pact,
            services.saved(),
            services.lists(),
            services.permissions())) {
      assertThat(all.troubles()).containsExactly("scans cannot be read");
      assertThat(
              all.describe("scans", new Caller("alice", Set.of(Right.ASK))).path("state").asText())
          .isEqualTo("paused");

      all.put(question.settings());
      assertThat(all.find("scans").trouble()).isEmpty();
    }
  }

  @Test
  void aPostHasTheAttachmentThatMattermostNeeds() throws Exception {
    pact.rows = SCAN;
    pass(1);

    assertThat(posted).singleElement().matches(event -> event.path("attachments").size() == 1);
  }

  @Test
  void skippedTicksDoNotHideAFailure() throws Exception {
    pass(1);
    now += 5 * MINUTE;
    restart();
    pact.failure = new Verdict.Failed("Out of range.");
    pass(3);
    catchUp();
    pact.failure = null;
    pact.failuresAsOf.put(now - MINUTE, new Verdict.Failed("Out of range."));
    passAndCatchUp(1);
    pact.failure = new Verdict.Failed("Out of range.");
    pass(1);

    assertThat(values("code")).containsExactly("query_failed", "", "skipped", "query_failed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ticksAreAskedAgainOnceASiteHasStoredTheirRecords(boolean wereMadeUp) throws Exception {

    pass(1);
    long scannedAt = now + 2 * MINUTE;
    if (wereMadeUp) {
      now += 5 * MINUTE;
      restart();
      catchUp();
    } else {
      pass(5);
    }
    assertThat(pact.asOfs).hasSize(6).endsWith(now);

    restart();
    pact.lateRecords.add(scannedAt);
    pact.rowsAsOf.put(scannedAt, SCAN);
    pass(1);
    catchUp();
    assertThat(values("type")).containsExactly("rows");

    pact.asOfs.clear();
    pass(1);
    catchUp();
    assertThat(pact.asOfs).containsExactly(now);
  }

  @Test
  void aValueThatASiteStoredLateIsReportedAsChanged() throws Exception {
    pact.rows = SCAN;

    pass(2);
    pact.rowsAsOf.put(now, "['192.0.2.1', 25, 1]");
    pact.lateRecords.add(now);
    pass(1);
    catchUp();

    assertThat(posted).anyMatch(event -> event.at("/changed/0/1").asInt() == 25);
  }

  /** A site of the last release takes no part in a query with a term that it does not know. */
  @Test
  void ticksAddNothingToTheSavedTerms() throws Exception {
    pass(3);

    assertThat(pact.terms).containsOnly(services.saved().askedBy("alice", "scans", now).terms());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void overloadedTicksAreMadeUp(int overloaded) throws Exception {
    pass(1);
    pact.failure = new Verdict.Overloaded("Busy.");
    pass(overloaded);
    pact.rowsAsOf.put(now, SCAN);
    pact.failure = null;
    pass(1);
    catchUp();

    assertThat(values("type")).containsExactly("rows");
  }

  @Test
  void ticksThatAreAskedAgainRepeatNoNews() throws Exception {
    long first = now + MINUTE;
    pact.rowsAsOf.put(first, SCAN);
    pass(3);
    pact.rows = "['192.0.2.2', 5, 1]";
    pact.lateRecords.add(first);
    pass(1);
    catchUp();
    pass(1);
    catchUp();

    assertThat(pact.asOfs)
        .map(asOf -> (asOf - first) / MINUTE)
        .containsExactly(0L, 1L, 2L, 3L, 0L, 1L, 2L, 4L);
    assertThat(pact.pastAsOfs).hasSize(3);
    assertThat(values("type")).containsExactly("rows", "rows");
  }

  @Test
  void aPastTickThatKeepsThrowingHoldsUpNoOther() throws Exception {
    pass(4);
    long broken = now - 2 * MINUTE;
    pact.whileAsked = () -> checkState(pact.asOfs.getLast() != broken);
    pact.rowsAsOf.put(now, SCAN);
    pact.lateRecords.add(broken);
    passAndCatchUp(4);

    assertThat(values("type")).containsExactly("rows");
  }

  @Test
  void aRowThatGoesAndComesBackAmongMadeUpTicksIsNewsAgain() throws Exception {
    pact.rows = SCAN;
    pass(1);
    pact.rowsAsOf.put(now + 2 * MINUTE, "");
    now += 5 * MINUTE;
    catchUp();

    assertThat(values("type")).containsExactly("rows", "rows");
  }

  @Test
  void aRowThatAPastTickFindsFirstIsNoNewsToTheNextTick() throws Exception {
    pass(2);
    pact.lateRecords.add(now);
    pass(1);
    pact.rows = SCAN;
    catchUp();
    pass(1);

    assertThat(values("type")).containsExactly("rows");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ticksThatLackedASiteAreAskedAgainOnceItIsBack(boolean leftAfterTelling) throws Exception {
    pass(3);
    long scannedAt = leftAfterTelling ? now - MINUTE : now + 2 * MINUTE;
    pact.lateRecords.add(now - MINUTE);
    pass(1);
    pact.missing = new String[] {"there"};
    catchUp();
    pass(3);
    restart();
    pact.missing = new String[0];
    pact.rowsAsOf.put(scannedAt, SCAN);
    pass(2);
    catchUp();

    assertThat(values("type")).containsExactly("rows");
  }

  @Test
  void ticksWhoseKeysAreForgottenAreSkippedEverMoreRarelyAndOlderLogsNever() throws Exception {
    question.renew(lasting(), false);
    long start = now;
    for (int tick = 0; tick < 3; tick++) {
      String network = "['10.%d.".formatted(tick);
      pact.rows =
          IntStream.range(0, 4_000)
              .mapToObj(n -> network + n / 256 + "." + n % 256 + "', 1, 1]")
              .collect(joining(","));
      pass(1);
    }
    pact.rows = "";
    posted.clear();
    pact.lateRecords.add(start - 100 * MINUTE);
    passAndCatchUp(1);
    assertThat(pact.asOfs).hasSize(4);
    assertThat(posted).isEmpty();
    for (int minute = 0; minute < 20; minute++) {
      pact.lateRecords.add(start - 14 * MINUTE);
      passAndCatchUp(1);
    }

    assertThat(values("code")).filteredOn("skipped"::equals).hasSize(5);
    assertThat(values("from")).startsWith(Timestamps.format(start + MINUTE));
  }

  @Test
  void recordsThatAreAlwaysLateAreAllReportedWithinHalfOfTheBudget() throws Exception {
    pact.budgetShare = 0.5 / 60;
    for (int minute = 0; minute < 90; minute++) {
      pact.lateRecords.add(now - 10 * MINUTE);
      if (minute >= 20 && minute < 80 && minute % 10 < 2) {
        pact.rowsAsOf.put(now - 10 * MINUTE, "['192.0.2.%d', 5, 1]".formatted(minute / 10));
      }
      pass(1);
      catchUp();
    }

    assertThat(values("type")).hasSize(6).containsOnly("rows");
    assertThat(pact.asOfs).hasSizeLessThanOrEqualTo(90 + Pacing.MOST_DEBT + 1);
  }

  @ParameterizedTest
  @CsvSource({"true, 2", "false, 1"})
  void aRowThatComesBackLateIsNewsUnlessItWentWithASite(boolean wasAlwaysMissing, int reports)
      throws Exception {
    String[] away = {"there"};
    pact.missing = wasAlwaysMissing ? away : new String[0];
    pact.rowsAsOf.put(now + MINUTE, SCAN);
    pass(1);
    pact.missing = away;
    pass(3);
    pact.rowsAsOf.put(now, SCAN);
    pact.lateRecords.add(now);
    pass(1);
    catchUp();

    assertThat(values("type")).hasSize(reports).containsOnly("rows");
  }

  @Test
  void costlyPastTicksOfACheapQuestionKeepToHalfOfTheBudget() throws Exception {
    pass(10);
    pact.lateRecords.add(now - 5 * MINUTE);
    pact.rowsAsOf.put(now, SCAN);
    pact.whileAsked =
        () ->
            pact.budgetShare = pact.asOfs.getLast() < now || pact.pastAsOfs.contains(now) ? 0.1 : 0;
    pass(1);
    catchUp();
    assertThat(pact.pastAsOfs).hasSize(3);

    restart();
    for (int minute = 0; minute < 36; minute++) {
      pass(1);
      catchUp();
      assertThat(pact.pastAsOfs).hasSizeLessThanOrEqualTo(4 + minute / 12);
    }
    assertThat(pact.asOfs).hasSize(47 + 6);
    assertThat(values("type")).containsExactly("rows");
  }

  @Test
  void askingForATickDuringAnotherSkipsNothing() throws Exception {
    pact.whileAsked =
        () ->
            assertThatCode(() -> question.renew(question.settings(), true))
                .doesNotThrowAnyException();
    pass(2);

    assertThat(posted).isEmpty();
  }

  @Test
  void ticksThatFallDuringAStalledTickAreMadeUp() throws Exception {
    pact.rowsAsOf.put(now + 4 * MINUTE, SCAN);
    pact.whileAsked = () -> now += 10 * MINUTE;
    pass(1);
    pact.whileAsked = () -> {};
    catchUp();

    assertThat(values("type")).containsExactly("rows");
    assertThat(pact.asOfs).hasSize(11).isSorted().endsWith(now);
  }

  @Test
  void aQuestionThatIsNeverFarBehindSkipsNothingHoweverSlowlyItCatchesUp() throws Exception {
    pass(1);
    pact.rowsAsOf.put(now + 32 * MINUTE, SCAN);
    now += 10 * MINUTE;
    pact.whileAsked = () -> now += 50_000;
    catchUp();

    assertThat(values("type")).containsExactly("rows");
  }

  @Test
  void aQuestionThatKeepsFallingBehindSkipsToThePresent() throws Exception {
    pact.whileAsked = () -> now += 2 * MINUTE + 1;
    question.renew(lasting(), false);
    for (int tick = 0; tick < 200; tick++) {
      question.tick();
      question.review();
      assertThat(now - Collections.max(pact.asOfs)).isLessThanOrEqualTo(35 * MINUTE);
    }

    assertThat(status().findValuesAsText("code")).containsOnly("skipped");
  }

  @Test
  void aQuestionThatKeepsFailingSlowlyIsReportedOnce() throws Exception {
    pact.whileAsked = () -> now += 3 * MINUTE;
    pact.failure = new Verdict.Failed("Out of range.");
    pass(5);

    assertThat(values("code")).containsExactly("query_failed");
  }

  private void beginWindowAt(String start) throws IOException {
    ObjectNode body =
        JSON.createObjectNode().put("sql", SQL.replace("now() - INTERVAL '15' MINUTE", start));
    new JsonFiles<>(new FileDisk(folder.resolve("saved")), SavedQuestion.class)
        .write("scans", new SavedQuestion("scans", "", "alice", "", body));
  }

  private void catchUp() throws InterruptedException {
    while (question.isTickDue(1)) {
      question.tick();
    }
    question.review();
    while (question.isDeliveryDue()) {
      question.deliver();
    }
  }

  @Test
  void itPausesWhileNewsCanBeNeitherSavedNorPosted() throws Exception {
    Files.move(folder.resolve("reserves"), folder.resolve("reserves-away"));
    Files.move(folder.resolve("standing"), folder.resolve("away"));
    webhookStatus = 503;
    pact.rows = SCAN;
    pass(3);
    assertThat(pact.asOfs).hasSize(1);
    assertThat(status().path("state").asText()).isEqualTo("paused");

    webhookStatus = 200;
    pass(3);
    long first = pact.asOfs.getFirst();
    assertThat(pact.asOfs).containsExactly(first, first + MINUTE, first + 2 * MINUTE);
  }

  /** Only this one tick finds the row. */
  private void tickWhileTheDiskRefusesWrites() throws Exception {
    Path away = Files.move(folder.resolve("standing"), folder.resolve("away"));
    pact.rows = SCAN;
    question.tick();
    pact.rows = "";
    Files.move(away, folder.resolve("standing"));
  }

  /** Lets minutes pass, and after each does whatever is due. */
  private void pass(int minutes) throws InterruptedException {
    for (int minute = 0; minute < minutes; minute++) {
      now += MINUTE;
      question.review();
      if (question.isTickDue(1)) {
        question.tick();
      }
      while (question.isDeliveryDue()) {
        question.deliver();
      }
    }
  }

  private void restart() throws IOException {
    new JsonFiles<>(new FileDisk(folder.resolve("standing")), JsonNode.class)
        .forEach(file -> question = new StandingQuestion(services, Saving.read(services, file)));
  }

  private StandingQuestion.Stored revision(int number) {
    State state = new State();
    state.revision = number;
    return new StandingQuestion.Stored(question.settings(), state);
  }

  private Settings lasting() {
    Webhook hook = question.settings().webhook();
    return new Settings("scans", "alice", MINUTE, Settings.FOR_EVER, hook, List.of(), false, false);
  }

  private JsonNode status() {
    return question.describe(1, true);
  }

  private List<String> values(String field) {
    return posted.stream().map(event -> event.path(field).asText()).toList();
  }
}
