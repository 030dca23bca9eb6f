package org.muster.peer.policy;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.files.Commit;
import org.muster.core.files.Committer;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.query.Contribution;
import org.muster.core.query.Decline;
import org.muster.core.query.Decline.Rule;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Query;
import org.muster.core.query.Receipt;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.core.testing.ExpectedFailure;
import org.muster.peer.audit.AuditEntry;
import org.muster.peer.audit.AuditEntry.Outcome;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.audit.PackedSql;
import org.muster.peer.policy.Policy.Allowance;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** Budgets, replays and the audit log, in simulated time and with a scan that only pretends. */
class AuditedPolicyTest {
  private static final int AUDIT_BYTES = 8 << 20;

  @TempDir Path state;
  private final World world = new World(1);
  private final Host host = world.addHost("hospital");
  private Policy policy = Policy.STANDARD;
  private PolicyLedger ledger;
  private Contribution scanned = rows(1_500);
  private long queueMillis;
  private long scanMillis = 5;
  private long lastKey;
  private int scans;
  private int commits;
  private long diskMillis = 1;
  private final Map<Query, SitePolicy.Permit> permits = new HashMap<>();
  private final Map<String, String> checkers = new HashMap<>();

  /** Unless a test says otherwise, each copy is for another run of a root. */
  private IntSupplier runs = new AtomicInteger()::incrementAndGet;

  /** Kills the process if it is running, and starts it. */
  @BeforeEach
  void start() throws IOException {
    if (ledger != null) {
      host.crash();
      host.restart();
    }
    ledger =
        new PolicyLedger(
            host.loop(),
            committer(),
            diskTasks(),
            host.disk(),
            AuditFiles.under(state),
            AUDIT_BYTES,
            policy);
  }

  @Test
  void rawLogsCannotBePagedOutNotEvenAcrossARestart() throws IOException {
    for (int page = 0; page < 5; page++) {
      assertThat(ask(question("isp"))).isEqualTo(scanned);
    }
    assertThat(rule(ask(question("isp")))).isEqualTo(Rule.DISCLOSED_ROWS);
    assertThat(ask(question("university"))).isEqualTo(scanned);

    restart();
    world.runFor(MINUTES.toMillis(50));
    assertThat(rule(ask(question("isp")))).isEqualTo(Rule.DISCLOSED_ROWS);
    world.runFor(MINUTES.toMillis(11));
    assertThat(ask(question("isp"))).isEqualTo(scanned);

    scanned = rows(2_001);
    assertThat(rule(ask(question("isp")))).isEqualTo(Rule.DISCLOSED_ROWS);
  }

  @Test
  void aDeclineIsForeseenForFreeTextOnlyIfTheAnswerIsLikelyToBeLong() {
    assertThat(isForeseen("SELECT rule, count(*) FROM firewall GROUP BY 1 ORDER BY 2 LIMIT 10"))
        .isFalse();
    assertThat(isForeseen("SELECT * FROM firewall ORDER BY ts LIMIT 1000")).isFalse();
    assertThat(isForeseen("SELECT * FROM firewall ORDER BY ts LIMIT 5000")).isTrue();
    assertThat(isForeseen("SELECT string_agg(rule, ',') FROM firewall")).isTrue();
  }

  @Test
  void whatRolesMayPassOnRisesWithTheLimitOnTransitButNeverFalls() {
    ledger.enforce(Policy.STANDARD.with(Resource.TRANSIT_BYTES, new Policy.Allowance(1, 1)));
    assertThat(site().pooledBytes("isp")).isEqualTo(4L << 30);
    ledger.enforce(Policy.STANDARD.with(Resource.TRANSIT_BYTES, new Policy.Allowance(1, 3L << 30)));
    assertThat(site().pooledBytes("isp")).isEqualTo(12L << 30);
    ledger.budgets().raiseBy(asker -> asker.equals("isp") ? 10 : 1);
    assertThat(site().pooledBytes("isp")).isEqualTo(120L << 30);
    ledger.enforce(Policy.UNLIMITED);
    assertThat(site().pooledBytes("isp")).isEqualTo(Long.MAX_VALUE);
  }

  private boolean isForeseen(String sql) {
    Query query = Query.newBuilder().setPlan(SampleQuestions.plan(sql)).build();
    return new DeclineForecast("isp", ledger).of(query).isPresent();
  }

  @Test
  void norByRestartsUnderAFastClock() throws IOException {
    for (int page = 0; page < 5; page++) {
      ask(question("isp"));
    }
    host.setClockError(HOURS.toMillis(2));
    for (int run = 0; run < 2; run++) {
      restart();
      ledger.checkClockAgainst(() -> World.EPOCH_MILLIS + world.now());
      assertThat(rule(ask(question("isp")))).isEqualTo(Rule.DISCLOSED_ROWS);
      world.runFor(MINUTES.toMillis(15));
    }
    world.runFor(MINUTES.toMillis(62));
    assertThat(ask(question("isp"))).isEqualTo(scanned);
  }

  @Test
  void aDeclineSaysWhatIsLeftAndWhenToRetry() {
    for (int page = 0; page < 5; page++) {
      ask(question("isp"));
      world.runFor(MINUTES.toMillis(5));
    }
    Decline decline = ask(question("isp")).getDecline();
    assertThat(decline.getNeeded()).isEqualTo(2_300);
    assertThat(decline.getLeft()).isEqualTo(730);
    assertThat(decline.hasPerQuery()).isFalse();

    world.runFor(SECONDS.toMillis(decline.getRetryAfterSeconds() - 2));
    assertThat(rule(ask(question("isp")))).isEqualTo(Rule.DISCLOSED_ROWS);
    world.runFor(SECONDS.toMillis(2));
    assertThat(ask(question("isp"))).isEqualTo(scanned);

    scanned = rows(54_321);
    decline = ask(question("university")).getDecline();
    assertThat(decline.getPerQuery()).isEqualTo(3_000);
    assertThat(decline.hasRetryAfterSeconds()).isFalse();
  }

  /** Each decline after a scan tells a few bits, so a site scans only while they are paid for. */
  @Test
  void declinesCannotBeUsedToReadTheLogsForNothing() throws IOException {
    policy = policy.with(Resource.DISCLOSED_ROWS, new Allowance(10, 20));
    start();
    for (int attempt = 0; attempt < 100; attempt++) {
      assertThat(rule(ask(question("isp")))).isEqualTo(Rule.DISCLOSED_ROWS);
    }
    assertThat(scans).isEqualTo(10);
  }

  /** Whoever also gets an answer without this site can subtract the two. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 3_000, 20_000})
  void fewOfASitesOwnTotalsLeaveAmongThoseForWidespreadAddresses(int page) {
    Plan totals =
        SampleQuestions.plan(
            "SELECT src_ip, sum(bytes) FROM flows GROUP BY 1 HAVING count(DISTINCT site) >= 10 LIMIT "
                + page);
    scanned = rows(20_000);
    long learned = page * answered(totals, 100);

    assertThat(learned).isLessThanOrEqualTo(page > 3_000 ? 0 : 25_000);
  }

  /** An analyst in an attack asks 320 questions an hour, of which up to 128 are flagships. */
  @Test
  void aBusyHoursTotalsForWidespreadAddressesLeaveRoomForItsRankings() {
    String top =
        "SELECT src_ip, count(*), sum(bytes) FROM flows GROUP BY 1 %s ORDER BY 3 DESC LIMIT %d";
    Plan totals = SampleQuestions.plan(top.formatted("HAVING count(DISTINCT site) >= 10", 100));
    scanned = rows(20_000);

    assertThat(answered(totals, 128)).isEqualTo(128);
    assertThat(answered(SampleQuestions.plan(top.formatted("", 20)), 192)).isEqualTo(192);
  }

  private long answered(Plan plan, int times) {
    return Stream.generate(() -> ask(question("isp").toBuilder().setPlan(plan).build()))
        .limit(times)
        .filter(Contribution::hasRows)
        .count();
  }

  @Test
  void thePlanThatRanIsLoggedSinceItsSqlNeedNotGiveItAgain() {
    Query query = question("isp");
    ask(query);

    assertThat(audit().stream().flatMap(entry -> Stream.ofNullable(entry.release())))
        .singleElement()
        .satisfies(release -> assertThat(release.plan()).isEqualTo(query.getPlan().toByteArray()));
  }

  @Test
  void everyAttemptAtAJobIsChargedButNotTheWaitsBetweenThem() {
    SitePolicy.Check check = site().check(question("isp"), () -> {}, _ -> {});
    check.begin();
    for (long millis : List.of(200L, 2_000L, 10L)) {
      world.runFor(1_000);
      check.attempts().started();
      world.runFor(millis);
      check.attempts().stopped();
    }
    check.cancel();

    assertThat(audit().getLast().charged()).containsEntry("work_millis", 2_210L);
  }

  @Test
  void aFloodOfQuestionsFromOneSiteStopsNoOtherSite() {
    RecentQuestions recent = new RecentQuestions(host.loop(), Floors.getDefaultInstance());
    assertThatThrownBy(
            () -> {
              for (int key = 0; key < 300_000; key++) {
                recent.admit("flooder", key, World.EPOCH_MILLIS, 1);
              }
            })
        .hasMessageContaining("too many questions");
    assertThatCode(() -> recent.admit("isp", 1, World.EPOCH_MILLIS, 1)).doesNotThrowAnyException();
  }

  @Test
  void aFloodOfQuestionsIsTurnedAwayAlmostUnlogged() throws IOException {
    policy = policy.with(Resource.AUDIT_BYTES, new Allowance(Long.MAX_VALUE, 100_000));
    start();
    scanned = rows(0);
    int served = 0;
    for (int attempt = 0; attempt < 2_000; attempt++) {
      Query bulky = question("flooder").toBuilder().setSql("\0".repeat(10_000)).build();
      served += ask(bulky).hasRows() ? 1 : 0;
    }
    assertThat(served).isEqualTo(8);
    assertThat(audit()).hasSize(served + 1);
    assertThat(ask(question("isp"))).isEqualTo(scanned);
  }

  @Test
  void longSqlIsLoggedWhole() throws IOException {
    policy = policy.with(Resource.AUDIT_BYTES, new Allowance(Long.MAX_VALUE, 100_000));
    start();
    scanned = rows(0);
    String sql = " ".repeat(10_000) + "SELECT 1";
    ask(question("isp").toBuilder().setSql(sql).build());
    assertThat(onDisk()).filteredOn(entry -> entry.asked().sql().equals(sql)).hasSize(1);
  }

  @Test
  void sqlThatNoEntryCanHoldIsKeptOnceAndPaidFor() throws IOException {
    policy = policy.with(Resource.AUDIT_BYTES, new Allowance(Long.MAX_VALUE, 45_000));
    start();
    scanned = rows(0);
    String sql = LoggedSqlTest.lookUp(5_000);
    ask(question("isp").toBuilder().setSql(sql).build());
    ask(question("isp").toBuilder().setSql(sql).build());

    List<AuditEntry> entries = audit();
    assertThat(entries)
        .extracting(AuditEntry::outcome)
        .containsExactly(AuditEntry.Outcome.RELEASED, AuditEntry.Outcome.DECLINED);
    assertThat(entries.getFirst().sql()).isEqualTo(sql);
  }

  @Test
  void everyCopyOfTheRowsIsLoggedWithItsRecipientAndCharged() throws IOException {
    policy = policy.with(Resource.TRANSIT_BYTES, new Allowance(2_000, 5_000));
    start();
    scanned = rows(1, 990);
    Query query = question("isp");
    contribute(query, List.of("aggregator"), _ -> sendCopy(query, "aggregator", _ -> {}));
    world.runFor(100);
    assertThat(sendCopy(query, "successor")).isTrue();
    assertThat(sendCopy(query, "one too many")).isFalse();

    assertThat(audit())
        .flatExtracting(AuditEntry::recipients)
        .containsExactly("aggregator", "successor");
  }

  @Test
  void anAggregatorsCheckerIsLoggedAndChargedAsOneMoreReader() throws IOException {
    policy = policy.with(Resource.TRANSIT_BYTES, new Allowance(2_000, 4_500));
    start();
    scanned = rows(1, 990);
    Query query = question("isp");
    checkers.put("aggregator", "checker");
    contribute(query, List.of("aggregator"), _ -> sendCopy(query, "aggregator", _ -> {}));
    world.runFor(100);
    checkers.put("successor", "its checker");
    assertThat(sendCopy(query, "successor")).isTrue();
    assertThat(sendCopy(query, "one too many")).isFalse();

    assertThat(audit())
        .flatExtracting(AuditEntry::recipients)
        .containsExactly("aggregator", "checker", "successor", "its checker");
  }

  /** The asker can take one query to many roots, and steer each to other rows with its own. */
  @Test
  void everyCopyThatCanGiveAnotherAnswerIsChargedForIt() throws IOException {
    scanned = rows(100_000);
    Query query = limited(question("isp"), 1_500);
    ask(query);
    assertThat(copiesSent(query)).isEqualTo(5);

    restart();
    assertThat(rule(ask(limited(question("isp"), 1_500)))).isEqualTo(Rule.DISCLOSED_ROWS);
  }

  @Test
  void theBackupsOfOneRootShareTheChargeForItsResult() {
    scanned = rows(100_000);
    runs = () -> 7;
    Query query = limited(question("isp"), 1_500);
    ask(query);
    assertThat(copiesSent(query)).isEqualTo(100);

    assertThat(ledger.disclosureLeft("isp")).isGreaterThan(0.8);
  }

  @Test
  @ExpectedFailure(value = "backups-copies-used-up-the-hour", showing = "the share that is left")
  void soDoesABackupForWhichTheRowsAreComputedAgain() {
    scanned = rows(100_000);
    runs = () -> 7;
    Query query = limited(question("isp"), 1_500);
    for (String aggregator : List.of("first", "backup")) {
      contribute(query, List.of(aggregator), _ -> sendCopy(query, aggregator, _ -> {}));
      world.runFor(9_000);
    }

    assertThat(ledger.disclosureLeft("isp")).as("the share that is left").isGreaterThan(0.8);
  }

  @Test
  void rowsThatWereChargedInFullDiscloseNothingMoreWhenCopied() {
    Query query = question("isp");
    ask(query);
    assertThat(copiesSent(query)).isEqualTo(100);
  }

  @Test
  void anAskerThatReceivesTheRowsItselfIsChargedForAllOfThem() {
    scanned = rows(100_000);
    Query query = limited(question("isp"), 1);
    ask(query);
    assertThat(sendCopy(query, "isp")).isFalse();
    assertThat(sendCopy(query, "aggregator")).isTrue();

    scanned = rows(1_500);
    query = limited(question("isp"), 1);
    ask(query);
    assertThat(sendCopy(query, "isp")).isTrue();
    assertThat(IntStream.range(0, 9).filter(_ -> ask(question("isp")).hasRows()).count())
        .isEqualTo(4);
  }

  @Test
  void aQuestionIsServedAgainUntilItsDeadlineAndNeverAfter() throws IOException {
    Query query = question("isp");
    assertThat(ask(query)).isEqualTo(scanned);
    world.runFor(15_000);
    assertThat(ask(query)).isEqualTo(scanned);

    for (long minutes : new long[] {1, 30, 45, 600}) {
      world.runFor(MINUTES.toMillis(minutes));
      assertThat(rule(ask(query))).isEqualTo(Rule.REPLAY);
      restart();
      assertThat(rule(ask(query))).isEqualTo(Rule.REPLAY);
      assertThat(ask(question("isp"))).isEqualTo(scanned);
    }
  }

  @Test
  void wrongClocksStopNoFreshQuestion() {
    scanned = rows(1);
    host.setClockError(MINUTES.toMillis(10));
    for (int round = 0; round < 4; round++) {
      for (long minutesOff : new long[] {10, -10, 0}) {
        assertThat(ask(question("drifting", MINUTES.toMillis(minutesOff)))).isEqualTo(scanned);
      }
      assertThat(ask(question("a day behind", -HOURS.toMillis(24)))).isEqualTo(scanned);
      assertThat(ask(question("years ahead", HOURS.toMillis(50_000)))).isEqualTo(scanned);
      world.runFor(MINUTES.toMillis(45));
    }
  }

  @Test
  void aSiteWhoseFastClockWasPutRightIsNotTakenForAReplayer() {
    scanned = rows(1);
    // The question is then forgotten when the next one comes, and not by the periodic tidying.
    world.runFor(MINUTES.toMillis(5));
    ask(question("isp", HOURS.toMillis(3)));
    world.runFor(MINUTES.toMillis(61));
    assertThat(ask(question("isp", -1_000))).isEqualTo(scanned);
  }

  @Test
  void aQuestionThatIsDatedAsTheLedgerSaysIsServedAfterTheClockWentBack() {
    scanned = rows(1);
    ask(question("hospital"));
    world.runFor(HOURS.toMillis(2));
    ask(question("hospital"));
    host.setClockError(-HOURS.toMillis(3));
    Query.Builder late = question("hospital", -HOURS.toMillis(3)).toBuilder();
    assertThat(rule(ask(late.build()))).isEqualTo(Rule.REPLAY);
    late.setIssuedAtMillis(ledger.earliestIssueTime("hospital"));
    assertThat(ask(late.build())).isEqualTo(scanned);
  }

  @Test
  void theLatestDateIsKnownThoughItLiesAheadAndHasBeenForgotten() {
    scanned = rows(1);
    Query ahead = question("hospital", HOURS.toMillis(5));
    ask(ahead);
    world.runFor(HOURS.toMillis(2));
    ask(question("hospital"));
    assertThat(ledger.latestIssueTime("hospital")).isEqualTo(ahead.getIssuedAtMillis());
  }

  @Test
  void workIsLimitedAndChargedEvenWhenCancelledButWaitingIsNot() throws IOException {
    policy = policy.with(Resource.WORK_MILLIS, new Allowance(1_000, 2_500));
    start();
    scanned = rows(1);
    queueMillis = 5_000;
    scanMillis = 900;
    assertThat(ask(question("isp"))).isEqualTo(scanned);

    queueMillis = 0;
    scanMillis = 60_000;
    assertThat(rule(ask(question("isp")))).isEqualTo(Rule.WORK_MILLIS);
    Cancellable abandoned = contribute(question("isp"), List.of(), _ -> {});
    world.runFor(500);
    abandoned.cancel();

    scanMillis = 200;
    assertThat(rule(ask(question("isp")))).isEqualTo(Rule.WORK_MILLIS);
    assertThat(audit())
        .extracting(AuditEntry::outcome)
        .containsExactly(Outcome.RELEASED, Outcome.DECLINED, Outcome.CANCELLED, Outcome.DECLINED);
  }

  @Test
  void anErrorMessageCarriesNoValueOut() throws IOException {
    scanned = Contribution.newBuilder().setFailure("invalid integer: \"10.1.2.3\"").build();

    assertThat(ask(question("isp")).getFailure()).isNotEmpty().doesNotContain("10.1.2.3");
    assertThat(audit().getFirst().reason()).contains("10.1.2.3");
  }

  @Test
  void theLogSaysWhoAskedWhatAndWhatLeft() throws IOException {
    ask(question("isp"));

    AuditEntry entry = audit().getFirst();
    assertThat(List.of(entry.asked().site(), entry.asked().analyst(), entry.asked().sql()))
        .containsExactly("isp", "alice", "SELECT 1 -- or so she says");
    assertThat(entry.release())
        .extracting("rows", "columns")
        .containsExactly(1_500L, List.of("flows.ts", "flows.src_ip", "flows.dst_ip"));
  }

  @Test
  void aSiteThatCannotRecordDeclinesUntilItCan() throws IOException {
    Path blocked = Files.writeString(state.resolve("audit"), "a file in the folder's place");
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(ask(question("isp")).getAbsent()).isEqualTo(Reason.DECLINED);
    }
    assertThat(scans).isZero();

    Files.delete(blocked);
    world.runFor(2_000);
    assertThat(ask(question("isp"))).isEqualTo(scanned);
  }

  @Test
  void rowsAreOnTheDiskWithTheirRecipientBeforeTheyMayLeave() {
    Query query = question("isp");
    List<AuditEntry> first =
        world.await(
            1_000,
            done ->
                contribute(
                    query,
                    List.of("first"),
                    _ -> sendCopy(query, "first", _ -> done.accept(onDisk()))));
    List<AuditEntry> second =
        world.await(1_000, done -> sendCopy(query, "second", _ -> done.accept(onDisk())));

    assertThat(first).flatExtracting(AuditEntry::recipients).containsExactly("first");
    assertThat(second).flatExtracting(AuditEntry::recipients).containsExactly("first", "second");
  }

  @Test
  void theReleaseNamesOneRecipientAndNeverAnAskerThatMustPayForTheRows() {
    scanned = rows(100_000);
    Query query = limited(question("isp"), 1);
    world.<Contribution>await(
        1_000, done -> contribute(query, List.of("isp", "first", "second"), done));

    assertThat(Stream.of("isp", "second", "first").map(each -> sendCopy(query, each)))
        .containsExactly(false, true, true);
    assertThat(audit())
        .extracting("outcome", "recipients")
        .containsExactly(
            tuple(Outcome.RELEASED, List.of("first")), tuple(Outcome.COPIED, List.of("second")));
  }

  @Test
  void rowsStayIfTheLogFailsWhileTheyAreComputed() throws IOException {
    Query query = question("isp");
    List<Boolean> allowed = new ArrayList<>();
    scanMillis = 1_000;
    contribute(query, List.of("aggregator"), _ -> sendCopy(query, "aggregator", allowed::add));
    world.runFor(500);
    Files.move(state.resolve("audit"), state.resolve("elsewhere"));
    Files.writeString(state.resolve("audit"), "a file in the folder's place");
    world.runFor(1_000);

    assertThat(allowed).containsExactly(false);
  }

  @Test
  void aLocalQuestionIsOnTheDiskWholeBeforeItRuns() {
    String sql = "SELECT 1 WHERE 1 NOT IN (" + "0, ".repeat(9_000) + "2) AND 'the end' <> ''";
    Query query = question("hospital").toBuilder().setSql(sql).build();

    List<AuditEntry> logged =
        world.await(1_000, done -> ledger.recordLocal(query, _ -> done.accept(onDisk())));

    assertThat(logged).extracting(AuditEntry::packedSql).containsExactly(PackedSql.pack(sql));
  }

  @Test
  void whileTheLogFailsNoLocalQuestionRuns() throws IOException {
    world.runFor(500);
    Path away = Files.move(state.resolve("audit"), state.resolve("elsewhere"));
    Path obstacle = Files.writeString(state.resolve("audit"), "a file in the folder's place");
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(mayRunLocally()).isFalse();
    }
    Files.delete(obstacle);
    Files.move(away, obstacle);
    world.runFor(2_000);

    assertThat(mayRunLocally()).isTrue();
    assertThat(onDisk())
        .filteredOn(entry -> entry.outcome() == Outcome.LOCAL)
        .extracting(entry -> entry.asked().query())
        .contains(HexFormat.of().toHexDigits(lastKey));
  }

  @Test
  void aFurtherReaderIsLoggedUnlessItsQueryIsLongOver() {
    Query query = question("isp");
    ask(query);
    site().shown(query, "second checker");
    world.runFor(MINUTES.toMillis(5));
    site().shown(query, "replayed");

    assertThat(audit())
        .filteredOn(entry -> entry.outcome() == Outcome.COPIED)
        .flatExtracting(AuditEntry::recipients)
        .containsExactly("second checker");
  }

  @Test
  void aCrashJustAfterEachReleaseGivesNoBudgetBack() throws IOException {
    int released = 0;
    for (int attempt = 0; attempt < 8; attempt++) {
      Query query = question("isp");
      released += ask(query).hasRows() && sendCopy(query, "aggregator") ? 1 : 0;
      start();
    }
    assertThat(released).isEqualTo(5);
  }

  @Test
  void aQuestionThatKillsTheProcessIsInTheLog() throws IOException {
    world.<Boolean>await(
        1_000,
        running -> site().check(question("isp"), () -> running.accept(true), _ -> {}).begin());
    start();

    assertThat(audit())
        .extracting("outcome", "asked.site", "asked.analyst", "asked.sql")
        .containsExactly(tuple(Outcome.STARTED, "isp", "alice", "SELECT 1 -- or so she says"));
  }

  @Test
  void anAggregatorIsToldWhetherItsReceiptsAreOnTheDisk() throws IOException {
    policy = policy.with(Resource.AUDIT_BYTES, new Allowance(Long.MAX_VALUE, 15_000));
    start();
    List<Receipt> receipts = Collections.nCopies(47, Receipt.getDefaultInstance());
    List<Boolean> kept = new ArrayList<>();
    for (int seal = 0; seal < 3; seal++) {
      kept.add(world.await(1_000, done -> ledger.sealed(question("isp"), receipts, done)));
    }

    assertThat(kept).containsExactly(true, true, false);
    assertThat(onDisk()).hasSize(2);
  }

  /** One entry is synced before the question runs, and one before its rows leave. */
  @ParameterizedTest
  @CsvSource({"1, 40", "100, 13"})
  void aQuestionTakesTwoSyncsAndFewerOnASlowerDisk(long diskMillis, int mostSyncs)
      throws IOException {
    this.diskMillis = diskMillis;
    scanned = rows(1);
    start();
    List<Contribution> released = new ArrayList<>();
    for (int asked = 0; asked < 20; asked++) {
      contribute(question("isp"), List.of("aggregator"), released::add);
      world.runFor(50);
    }
    world.runFor(1_000);

    assertThat(released).hasSize(20).containsOnly(scanned);
    assertThat(commits).isLessThanOrEqualTo(mostSyncs);
  }

  /** The disk does nothing more for a process that has crashed. */
  private Executor diskTasks() {
    Loop loop = host.loop();
    return task -> loop.schedule(diskMillis, task);
  }

  private Committer committer() {
    Executor tasks = diskTasks();
    return (first, done) -> {
      commits++;
      tasks.execute(() -> done.accept(failureOf(first)));
    };
  }

  private static Optional<IOException> failureOf(Commit.Step first) {
    try {
      first.run().finishAlone();
      return Optional.empty();
    } catch (IOException failure) {
      return Optional.of(failure);
    }
  }

  private boolean mayRunLocally() {
    return world.<Boolean>await(2_000, done -> ledger.recordLocal(question("hospital"), done));
  }

  private boolean sendCopy(Query query, String recipient) {
    return world.<Boolean>await(1_000, done -> sendCopy(query, recipient, done));
  }

  private void sendCopy(Query query, String recipient, Consumer<Boolean> done) {
    Objects.requireNonNull(permits.get(query))
        .copyTo(new SitePolicy.Recipient(recipient, "root", runs.getAsInt()), done);
  }

  /** How many of a hundred aggregators are given the rows. */
  private long copiesSent(Query query) {
    return IntStream.range(0, 100).filter(number -> sendCopy(query, "site-" + number)).count();
  }

  private static Query limited(Query query, long rows) {
    Query.Builder limited = query.toBuilder();
    limited
        .getPlanBuilder()
        .getResultBuilder()
        .getSortBuilder()
        .setInput(query.getPlan().getResult())
        .setLimit(rows);
    return limited.build();
  }

  private static Rule rule(Contribution contribution) {
    assertThat(contribution.getAbsent()).isEqualTo(Reason.DECLINED);
    return contribution.getDecline().getRule();
  }

  private void restart() throws IOException {
    world.runFor(2_000);
    start();
  }

  private List<AuditEntry> audit() {
    world.runFor(3_000);
    return onDisk();
  }

  private List<AuditEntry> onDisk() {
    List<AuditEntry> entries = new ArrayList<>();
    try {
      AuditFiles.under(state).read(Instant.EPOCH, entries::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return entries;
  }

  private Contribution ask(Query query) {
    return world.await(100_000, done -> contribute(query, List.of(), done));
  }

  private Cancellable contribute(
      Query query, List<String> aggregators, Consumer<Contribution> done) {
    Scope scope = new Scope();
    CompletableFuture<Void> admitted = new CompletableFuture<>();
    SitePolicy.Check check =
        site().check(query, () -> admitted.complete(null), done.andThen(_ -> scope.cancel()));
    Runnable finish =
        () -> {
          check.workEnded();
          if (!scanned.hasRows()) {
            done.accept(check.withoutRows(scanned));
            return;
          }
          check
              .release(scanned.getRows(), ByteString.EMPTY, aggregators, checkers)
              .ifPresent(
                  permit -> {
                    permits.put(query, permit);
                    done.accept(scanned);
                  });
        };
    var _ =
        admitted.thenRun(
            () -> {
              scans++;
              scope.add(host.loop().schedule(queueMillis, check.attempts()::started));
              scope.add(host.loop().schedule(queueMillis + scanMillis, finish));
            });
    scope.add(check);
    check.begin();
    return scope;
  }

  private SitePolicy site() {
    return new AuditedPolicy(host.loop(), ledger, _ -> false, _ -> false, (_, _) -> {});
  }

  private Query question(String asker) {
    return question(asker, 0);
  }

  private Query question(String asker, long clockError) {
    Plan.Builder plan = Plan.newBuilder();
    plan.addStagesBuilder();
    plan.addStagesBuilder().setSingle(true).addReads(0);
    plan.getResultBuilder().setReceive(0);
    plan.addExchangesBuilder()
        .addAllTypes(Collections.nCopies(3, Type.getDefaultInstance()))
        .getSourceBuilder()
        .getScanBuilder()
        .setTable(Table.FLOWS)
        .addAllColumns(List.of(1, 3, 4));
    Query.Builder query =
        Query.newBuilder()
            .setKey(++lastKey)
            .setAskingSite(asker)
            .setAnalyst("alice")
            .setSql("SELECT 1 -- or so she says")
            .setIssuedAtMillis(World.EPOCH_MILLIS + world.now() + clockError)
            .setPlan(plan);
    query.getTermsBuilder().setDeadlineMillis(20_000);
    return query.build();
  }

  private static Contribution rows(long count) {
    return rows(count, 0);
  }

  private static Contribution rows(long count, int bytes) {
    Contribution.Builder contribution = Contribution.newBuilder();
    contribution
        .getRowsBuilder()
        .getBundleBuilder()
        .addBatchesBuilder()
        .setRows(count)
        .setData(ByteString.copyFrom(new byte[bytes]));
    return contribution.build();
  }
}
