package org.muster.peer.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.muster.peer.health.HealthReport.Network;
import org.muster.peer.health.HealthReport.Standing;
import org.muster.peer.health.HealthReport.Storage;
import org.muster.peer.health.Problem.Kind;
import org.muster.protocol.Readiness;
import org.muster.protocol.answers.AnswerUsage;
import org.muster.protocol.membership.Tally;

class HealthReportTest {
  private static final long GIGABYTE = 1L << 30;

  private Standing standing =
      new Standing(
          Readiness.READY,
          false,
          false,
          false,
          4,
          Optional.of("a:1"),
          Optional.empty(),
          List.of(),
          0);
  private Network network = new Network(List.of(0L, 20L, -30L), false, 0);
  private Storage storage = storage(Duration.ofMinutes(9), 50);

  private AnswerUsage answers = new AnswerUsage(10, 1 << 20, 1L << 30, 0, 100 << 20, false);

  @Test
  void aSoundSiteHasNoProblem() {
    assertThat(problems()).isEmpty();
  }

  @Test
  void theClockIsBlamedOnlyWhenMostOthersDisagreeWithIt() {
    network = new Network(List.of(0L, 600_000L, 10L), false, 0);
    assertThat(problems()).isEmpty();

    network = new Network(List.of(600_000L, 600_000L, 10L), false, 0);
    assertThat(problems()).singleElement().asString().contains("CLOCK_OFF", "10 minutes behind");
  }

  @Test
  void aTimeIsConfirmedOnlyIfThisClockAndMostOthersHaveReachedIt() {
    assertThat(confirmed(-900L, -900L, 0L, 0L, 0L)).hasValue(100);
    assertThat(confirmed(-900L, 0L, 0L, 0L, 900L)).hasValue(1_000);
    assertThat(confirmed(900L, 900L)).hasValue(1_000);
    assertThat(confirmed()).isEmpty();
  }

  @Test
  void quietSourcesAndAFullDiskAreNamed() {
    storage = storage(Duration.ofMinutes(11), 4);
    assertThat(problems())
        .extracting(Problem::kind)
        .containsExactly(Kind.NO_LOGS, Kind.DISK_NEARLY_FULL);

    storage = troubled(Duration.ZERO, Optional.of(Duration.ofHours(2)), Optional.empty());
    assertThat(problems()).extracting(Problem::kind).containsExactly(Kind.LOGS_FROM_THE_FUTURE);
  }

  @Test
  void aRecordFromTheFutureHidesNeitherQuietSourcesNorDamage() {
    storage = troubled(Duration.ofDays(1), Optional.of(Duration.ofDays(9)), Optional.of("Bad."));
    assertThat(problems())
        .extracting(Problem::kind)
        .containsExactly(Kind.STORE_DAMAGED, Kind.NO_LOGS, Kind.LOGS_FROM_THE_FUTURE);
  }

  @Test
  void aSiteThatCannotJoinIsToldWhy() {
    Tally tally = Tally.newBuilder().setAnswered(1).setSilent(2).build();
    standing =
        new Standing(
            Readiness.AWAITING_MAJORITY,
            false,
            false,
            false,
            4,
            Optional.of("a:1"),
            Optional.of(tally),
            List.of(),
            0);
    assertThat(problems()).singleElement().asString().contains("Only 1 of 3");

    network = new Network(List.of(), false, 0);
    assertThat(problems()).extracting(Problem::kind).containsExactly(Kind.ISOLATED);
  }

  @Test
  void aPeerThatIsNotReadyAlwaysSaysWhy() {
    for (Readiness readiness : EnumSet.complementOf(EnumSet.of(Readiness.READY))) {
      standing =
          new Standing(
              readiness,
              false,
              false,
              false,
              4,
              Optional.of("a:1"),
              Optional.empty(),
              List.of(),
              0);
      assertThat(problems()).extracting(Problem::kind).containsExactly(Kind.STARTING);
    }
  }

  @Test
  void answersThatNearTheirLimitsAreReported() {
    answers = new AnswerUsage(10, 9L << 30, 1L << 30, 90 << 20, 100 << 20, true);
    assertThat(problems())
        .extracting(Problem::kind)
        .containsExactly(
            Kind.ANSWERS_NEARLY_FULL, Kind.ANSWER_QUOTA_NEARLY_USED, Kind.ANSWERS_TOO_NEW);
    assertThat(problems().get(1).message()).contains("90 of their daily 100 MB");
  }

  @Test
  void removalsThatAnUpgradeCouldNotCarryAreNamed() {
    storage =
        new Storage(
            storage.newestRecordAge(),
            Optional.empty(),
            Optional.empty(),
            storage.freeBytes(),
            storage.totalBytes(),
            List.of(),
            List.of("the withdrawal of batch 7"),
            storage.limits(),
            storage.upkeep());
    assertThat(problems()).extracting(Problem::kind).containsExactly(Kind.WITHDRAWALS_LOST);
    assertThat(problems().getFirst().message()).contains("batch 7", "--withdrawals-too");
  }

  @Test
  void logsAndAnAuditLogThatNearTheirLimitsAreReported() {
    storage =
        new Storage(
            Optional.of(Duration.ZERO),
            Optional.empty(),
            Optional.empty(),
            50 * GIGABYTE,
            100 * GIGABYTE,
            List.of(),
            List.of(),
            new SizeLimits(0.79, true, false),
            new LogUpkeep(List.of(), null, null, false));
    assertThat(problems())
        .extracting(Problem::kind)
        .containsExactly(Kind.LOGS_NEARLY_FULL, Kind.AUDIT_NEARLY_FULL);
    assertThat(problems().getFirst().message()).contains("79%");
  }

  @Test
  void aFailedCallbackIsReported() {
    assertThat(
            new HealthReport(
                    "a",
                    standing,
                    network,
                    storage,
                    answers,
                    Duration.ZERO,
                    2,
                    false,
                    List.of(),
                    List.of())
                .problems())
        .extracting(Problem::kind)
        .containsExactly(Kind.INTERNAL_ERROR);
  }

  @Test
  void theMedianTimeIsThatOfMostClocks() {
    assertThat(new Network(List.of(), false, 0).medianTime(1_000)).isEqualTo(1_000);
    assertThat(new Network(List.of(500L), false, 0).medianTime(1_000)).isEqualTo(1_500);
    assertThat(new Network(List.of(0L, 9_000L), false, 0).medianTime(1_000)).isEqualTo(1_000);
  }

  @Test
  void theLimitOnSizeGoesByATimeThatMostClocksHaveReached() {
    assertThat(new Network(List.of(-500L, -500L), false, 0).agreedTime(1_000)).hasValue(500);
    assertThat(new Network(List.of(500L, 500L), false, 0).agreedTime(1_000)).hasValue(1_500);
    assertThat(new Network(List.of(0L, 9_000L), false, 0).agreedTime(1_000)).hasValue(1_000);
    assertThat(new Network(List.of(500L), false, 0).agreedTime(1_000)).hasValue(1_000);
    assertThat(new Network(List.of(), false, 0).agreedTime(1_000)).isEmpty();
  }

  @Test
  void noClockThatIsBehindOrAloneEndsAGap() {
    assertThat(new Network(List.of(0L, 500L), false, 0).latestTime(1_000)).hasValue(1_500);
    assertThat(new Network(List.of(-500L), false, 0).latestTime(1_000)).hasValue(1_000);
    assertThat(new Network(List.of(), false, 0).latestTime(1_000)).isEmpty();
  }

  @Test
  void aCancelledJobThatRunsOnIsAProblem() {
    Duration stuck = Duration.ofSeconds(20);
    assertThat(
            new HealthReport(
                    "a", standing, network, storage, answers, stuck, 0, false, List.of(), List.of())
                .problems())
        .extracting(Problem::kind)
        .containsExactly(Kind.WORK_STUCK);
  }

  @Test
  void aReadySiteThatReachesOneOfSevenOthersHasAProblem() {
    standing =
        new Standing(
            Readiness.READY,
            false,
            false,
            false,
            8,
            Optional.of("a:1"),
            Optional.empty(),
            List.of(),
            0);
    network = new Network(List.of(0L), false, 6 / 8.0);
    assertThat(problems()).extracting(Problem::kind).containsExactly(Kind.NO_MAJORITY);
  }

  private static OptionalLong confirmed(Long... clocksAhead) {
    return new Network(List.of(clocksAhead), false, 0).confirmedTime(1_000);
  }

  private List<Problem> problems() {
    return new HealthReport(
            "a", standing, network, storage, answers, Duration.ZERO, 0, false, List.of(), List.of())
        .problems();
  }

  private static Storage storage(Duration newestRecordAge, long freeGigabytes) {
    return new Storage(
        Optional.of(newestRecordAge),
        Optional.empty(),
        Optional.empty(),
        freeGigabytes * GIGABYTE,
        100 * GIGABYTE,
        List.of(),
        List.of(),
        new SizeLimits(0.5, false, false),
        new LogUpkeep(List.of(), null, null, false));
  }

  private static Storage troubled(
      Duration age, Optional<Duration> ahead, Optional<String> trouble) {
    Storage usual = storage(age, 50);
    return new Storage(
        Optional.of(age),
        ahead,
        trouble,
        usual.freeBytes(),
        usual.totalBytes(),
        List.of(),
        List.of(),
        usual.limits(),
        new LogUpkeep(List.of(), null, null, false));
  }
}
