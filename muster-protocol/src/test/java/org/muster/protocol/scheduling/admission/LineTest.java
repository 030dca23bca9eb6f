package org.muster.protocol.scheduling.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.testing.ExpectedFailure;

class LineTest {
  private static final int ANALYSTS = 200;

  private final QueueModel pact = new QueueModel();

  @ParameterizedTest
  @CsvSource({"15, 1, 0", "25, 1, 0", "15, 30, 0", "25, 50, 2000", "15, 1, 2500", "15, 45, 1000"})
  void analystsWhoAllBeginAtOnceAreNeverTurnedAway(int perSecond, int atATime, int spreadMillis) {
    pact.startAnalysts(ANALYSTS, spreadMillis);
    pact.serve(perSecond, atATime);
    pact.runFor(120_000);

    assertThat(pact.takeTurnedAway()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"20, 5000", "20, 10000", "25, 6000", "15, 20000", "13, 30000"})
  void analystsWhoArriveOneByOneAreNeverTurnedAway(int perSecond, int spreadMillis) {
    analystsWhoAllBeginAtOnceAreNeverTurnedAway(perSecond, 1, spreadMillis);
  }

  @ParameterizedTest
  @CsvSource({"12, 1", "12, 6", "13, 1", "13, 6"})
  void norAreAnalystsWhoseAnswersComeJustInTime(int perSecond, int atATime) {
    analystsWhoAllBeginAtOnceAreNeverTurnedAway(perSecond, atATime, 0);
  }

  @Test
  void norAreThoseWhoseAnswersTakeAllTheirTime() {
    pact.awaitSitesToTheLast();

    analystsWhoAllBeginAtOnceAreNeverTurnedAway(11, 1, 0);
  }

  @ParameterizedTest
  @CsvSource({"60, 4, 0", "240, 15, 0", "240, 15, 4000", "550, 60, 8000"})
  void norIsAnyOtherNumberThatThePactCanCarry(int analysts, int perSecond, int spreadMillis) {
    pact.startAnalysts(analysts, spreadMillis);
    pact.serve(perSecond, 1);
    pact.runFor(40_000);

    assertThat(pact.takeTurnedAway()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"6000, 13", "18500, 25"})
  void analystsWhoHaveOnceRunOutOfTimeAreLetBackIn(long stallMillis, int perSecond) {
    pact.startAnalysts(ANALYSTS, ANALYSTS);
    pact.runFor(stallMillis);
    pact.serve(perSecond, 1);
    pact.runFor(45_000 - stallMillis);
    assertThat(pact.takeTurnedAway() + pact.lostLate()).isPositive();

    pact.runFor(60_000);

    assertThat(pact.takeTurnedAway()).isZero();
  }

  /** The answers of each second. The last three are from runs of 24 cold peers of full size. */
  @ParameterizedTest
  @CsvSource({
    "7, 0 0 0 0 0 0 0 0, 15",
    "10, 0 3 0 0 3 6 7 9 17, 20",
    "10, 0 2 1 1 2 6 6 8 14, 20",
    "10, 0 0 3 0 3 4 11 21 13, 20"
  })
  void aPactThatIsSlowUntilItIsWarmIsNotFlooded(int asked, String answers, int whenWarm) {
    pact.flood(asked, 60);
    for (String count : Splitter.on(' ').split(answers)) {
      pact.serveFor(Integer.parseInt(count), 1);
    }
    pact.serveFor(whenWarm, 60);

    assertThat(pact.takeTurnedAway()).isZero();
  }

  /** Its first seconds cannot be told from analysts who arrive one by one, and are let in. */
  @ParameterizedTest
  @CsvSource({
    "5, 1, false, 175, 15500",
    "5, 1, true, 175, 15500",
    "10, 1, false, 92, 15500",
    "15, 1, false, 2, 16900",
    "15, 1, true, 2, 16900",
    "15, 15, false, 12, 16300",
    "15, 15, true, 12, 16300",
    "100, 50, false, 0, 12000",
    "100, 50, true, 0, 12000"
  })
  void aFloodSoonCostsOnlyItsExcessAndThePactStaysBusy(
      int perSecond,
      int atATime,
      boolean followsHeavyUse,
      int mostLostAtFirst,
      long longestMillis) {
    beginFlood(perSecond, atATime, followsHeavyUse);
    pact.runFor(45_000);
    var early = pact.takeWaits();
    int lostAtFirst = pact.lostLate();
    pact.runFor(45_000);
    var later = pact.takeWaits();

    assertThat(lostAtFirst).isLessThanOrEqualTo(mostLostAtFirst);
    assertThat(pact.lostLate() - lostAtFirst).isLessThan(perSecond / 3);
    assertThat(early.getCount() + later.getCount()).isGreaterThan(88L * perSecond);
    assertThat(later.getMax()).isLessThan(longestMillis);
  }

  /** Until it has missed, a slow pact cannot be told from one with a single slow site. */
  @ParameterizedTest
  @CsvSource({
    "5, 1, false, 80",
    "5, 1, true, 80",
    "10, 1, false, 0",
    "15, 1, false, 0",
    "15, 1, true, 0",
    "15, 15, false, 0",
    "15, 15, true, 0"
  })
  void aFloodLosesHardlyAnyQuestionThatItHasStarted(
      int perSecond, int atATime, boolean followsHeavyUse, int mostLost) {
    beginFlood(perSecond, atATime, followsHeavyUse);
    pact.runFor(60_000);

    assertThat(pact.lostLate()).as("started and lost").isLessThanOrEqualTo(mostLost);
  }

  @ParameterizedTest
  @CsvSource({
    "5, 1, false, 50000, 12000",
    "5, 1, true, 50000, 12000",
    "10, 1, false, 50000, 15000",
    "15, 1, false, 35000, 12000",
    "15, 1, true, 35000, 12000",
    "15, 15, false, 35000, 12000",
    "15, 15, true, 35000, 12000"
  })
  @ExpectedFailure(value = "flood-starts-questions-that-it-loses", showing = "the longest wait")
  void aFloodIsSoonKeptFarFromItsDeadline(
      int perSecond,
      int atATime,
      boolean followsHeavyUse,
      long settlingMillis,
      long longestMillis) {
    beginFlood(perSecond, atATime, followsHeavyUse);
    pact.runFor(settlingMillis);
    var _ = pact.takeWaits();
    pact.runFor(60_000 - settlingMillis);

    assertThat(pact.takeWaits().getMax()).as("the longest wait").isLessThan(longestMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onAFastPactItLosesNoneAndIsKeptSoFromItsStart(boolean followsHeavyUse) {
    beginFlood(100, 50, followsHeavyUse);
    pact.runFor(60_000);

    var waits = pact.takeWaits();
    assertThat(pact.lostLate()).isZero();
    assertThat(waits.getCount()).isGreaterThan(58L * 100);
    assertThat(waits.getMax()).isLessThan(12_000);
  }

  private void beginFlood(int perSecond, int atATime, boolean followsHeavyUse) {
    pact.serve(perSecond, atATime);
    if (followsHeavyUse) {
      useHeavily(perSecond);
    }
    pact.flood(3 * perSecond, 90);
  }

  @Test
  void aBurstWhoseLastQuestionsMissCostsItsAnalystsNoOthers() {
    pact.startAnalysts(ANALYSTS, ANALYSTS);
    pact.runFor(6_000);
    pact.serve(13, 1);
    pact.runFor(14_000);

    // The pact can answer 140 of the first questions in time.
    int lost = pact.lostLate();
    assertThat(lost + pact.takeTurnedAway()).isBetween(1, ANALYSTS - 140);

    pact.runFor(46_000);
    assertThat(pact.takeTurnedAway()).isZero();
    assertThat(pact.lostLate()).isEqualTo(lost);
  }

  @ParameterizedTest
  @CsvSource({"7, 3000", "7, 5000", "10, 5000"})
  void aPactWhoseLaterStepsAreLongStaysBusyWithTooManyAnalysts(int perSecond, long laterMillis) {
    pact.letLaterStepsTake(laterMillis);
    pact.startAnalysts(ANALYSTS, 0);
    pact.serve(perSecond, 1);
    pact.runFor(60_000 + laterMillis);

    assertThat(pact.takeWaits().getCount()).isGreaterThan(58L * perSecond);
  }

  @ParameterizedTest
  @CsvSource({"5, 1000", "5, 3000", "7, 3000"})
  void aPactThatIsSlowToCountItsQueriesDoesNotAdmitThemInBunches(int perSecond, long lagMillis) {
    pact.letStartsTake(lagMillis);
    pact.letLaterStepsTake(3_000);
    pact.startAnalysts(ANALYSTS, 0);
    pact.serve(perSecond, 1);
    pact.runFor(25_000);
    var _ = pact.takeWaits();
    int ofTheBurst = pact.lostLate();

    pact.runFor(60_000);

    assertThat(pact.takeWaits().getCount()).isGreaterThan(58L * perSecond);
    assertThat(pact.lostLate() - ofTheBurst).isLessThan(60);
  }

  @Test
  void aPactThatHasCaughtUpIsOpenAtOnceThoughItHasJustMissed() {
    pact.flood(7, 60);
    pact.serveFor(0, 20);
    pact.serveFor(40, 3);
    assertThat(pact.takeTurnedAway() + pact.lostLate()).isGreaterThan(4);

    pact.serveFor(15, 37);

    assertThat(pact.takeTurnedAway()).isZero();
  }

  private void useHeavily(int perSecond) {
    pact.startAnalysts(6 * perSecond, 0);
    pact.runFor(15_000);
    pact.stopAnalysts();
    pact.runFor(7_000);
    var _ = pact.takeWaits();
  }

  @ParameterizedTest
  @CsvSource({"10", "1000"})
  void aMemberThatFeignsLatenessCostsTheSteadyLoadNothing(int tickets) {
    pact.feignLateness(tickets);
    pact.serve(15, 1);
    pact.flood(7, 60);
    pact.runFor(65_000);

    assertThat(pact.takeWaits().getCount()).isEqualTo(7 * 60);
  }

  @ParameterizedTest
  @CsvSource({"10", "1000"})
  void norDoesItMakeAFloodOfASurge(int tickets) {
    pact.feignLateness(tickets);

    analystsWhoAllBeginAtOnceAreNeverTurnedAway(15, 1, 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, Long.MIN_VALUE, 1})
  void norDoesOneThatClaimsAnyTimeAndPlace(long lie) {
    pact.feignLateness(10, lie);

    analystsWhoAllBeginAtOnceAreNeverTurnedAway(15, 1, 0);
  }

  @Test
  void aPactIsOpenAgainSoonAfterAFlood() {
    pact.flood(45, 60);
    pact.serve(15, 1);
    pact.runFor(75_000);
    assertThat(pact.takeTurnedAway()).isPositive();

    pact.startAnalysts(ANALYSTS, ANALYSTS);
    pact.runFor(60_000);

    assertThat(pact.takeTurnedAway()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"18, 45000, 60000", "18, 45000, 20000", "18, 6000, 60000", "100, 15000, 20000"})
  void longScansHoldUpNoOtherQuestion(int scans, long ranMillis, long allowedMillis) {
    pact.beginLongScans(scans);
    pact.runFor(ranMillis);

    assertThat(pact.startsAtOnce(allowedMillis)).isTrue();
  }

  @Test
  void longScansDoNotMakeAFloodOfTheNextBurst() {
    pact.beginLongScans(10);
    pact.runFor(18_500);

    analystsWhoAllBeginAtOnceAreNeverTurnedAway(15, 1, 1_000);
  }

  @ParameterizedTest
  @CsvSource({"11, 11", "7, 12"})
  void aBurstThatIsServedJustInTimeLosesNothing(int atFirst, int later) {
    pact.burst(170);
    pact.serveFor(atFirst, 5);
    pact.serveFor(later, 13);

    assertThat(pact.takeWaits().getCount()).isEqualTo(170);
  }

  @Test
  void norDoesOneThatTakesAllItsTime() {
    pact.awaitSitesToTheLast();

    aBurstThatIsServedJustInTimeLosesNothing(10, 10);
  }

  @ParameterizedTest
  @CsvSource({"2, false, 16", "10, false, 16", "2, true, 17", "10, true, 17"})
  void mostOfABurstsExcessIsGivenUpEarlyAndNoneLate(
      int perSecond, boolean awaitsSitesToTheLast, long secondsOfAnswers) {
    if (awaitsSitesToTheLast) {
      pact.awaitSitesToTheLast();
    }
    pact.burst(60 * perSecond);
    pact.serveFor(perSecond, 8);
    assertThat(pact.takeTurnedAway()).isGreaterThan(30 * perSecond);
    pact.serveFor(perSecond, 5);
    var _ = pact.takeTurnedAway();
    pact.serveFor(perSecond, 7);

    assertThat(pact.takeTurnedAway()).isZero();
    assertThat(pact.takeWaits().getCount()).isGreaterThanOrEqualTo(secondsOfAnswers * perSecond);
  }

  @Test
  void aBurstReachesTheSitesAFewSecondsWorthAtATime() {
    pact.burst(ANALYSTS);
    for (int second = 0; second < 15; second++) {
      pact.serveFor(20, 1);
      assertThat(pact.atTheSites()).isLessThanOrEqualTo(16 + 4 * 20);
    }

    assertThat(pact.takeWaits().getCount()).isEqualTo(ANALYSTS);
  }

  @Test
  void aBacklogAtTheLargestSitesOfFullMachinesCostsHardlyAnyStartedQuestion() {
    pact.fillTheProcessors();
    pact.startAnalysts(ANALYSTS, 0);
    pact.serve(7, 1);
    pact.runFor(60_000);

    assertThat(pact.takeWaits().getCount()).isGreaterThan(58L * 7);
    assertThat(pact.lostLate()).isLessThan(20);
  }

  @Test
  void onlyWhatIsBeyond256OpenQuestionsIsTurnedAwayAtOnce() {
    pact.burst(800);
    pact.serveFor(10, 5);

    assertThat(pact.takeTurnedAway()).isEqualTo(800 - 256);
  }
}
