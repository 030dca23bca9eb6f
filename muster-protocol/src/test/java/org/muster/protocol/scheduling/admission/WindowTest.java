package org.muster.protocol.scheduling.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.testing.ExpectedFailure;

class WindowTest {
  private static final int ANALYSTS = 200;
  private static final long FAR_FROM_THE_DEADLINE = QueueModel.DEADLINE_MILLIS * 6 / 10;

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
  @CsvSource({"11, 1", "12, 6", "13, 1"})
  void norAreAnalystsWhoseAnswersComeJustInTime(int perSecond, int atATime) {
    analystsWhoAllBeginAtOnceAreNeverTurnedAway(perSecond, atATime, 0);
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

  /** Its first seconds cannot be told from analysts who arrive one by one, and may wait longer. */
  @ParameterizedTest
  @CsvSource({"15, 1", "15, 15", "100, 50"})
  void aFloodIsKeptFarFromItsDeadlineAndThePactStaysBusy(int perSecond, int atATime) {
    pact.serve(perSecond, atATime);

    checkFlood(perSecond);
  }

  @ParameterizedTest
  @CsvSource({"15, 1, 1", "15, 15, 1", "100, 50, 1", "15, 1, 3"})
  void soItIsAfterHeavyUseAndInACellOfThree(int perSecond, int atATime, int aggregators) {
    pact.shareAmong(aggregators, true);
    pact.serve(perSecond, atATime);
    useHeavily(perSecond);
    checkFlood(perSecond);
  }

  @Test
  void soItIsAtAPeerThatOnlyHearsOfIt() {
    pact.shareAmong(8, false);

    aFloodIsKeptFarFromItsDeadlineAndThePactStaysBusy(15, 1);
  }

  /** Until it has missed, such a pact cannot be told from one with a single slow site. */
  @ParameterizedTest
  @CsvSource({"5, 80, 12000, false", "5, 80, 12000, true", "10, 0, 15000, false"})
  void aFloodOnASlowPactLosesLittleAndThePactStaysBusy(
      int perSecond, int mostLost, long longestMillis, boolean followsHeavyUse) {
    pact.serve(perSecond, 1);
    if (followsHeavyUse) {
      useHeavily(perSecond);
    }
    pact.flood(3 * perSecond, 60);
    pact.runFor(50_000);
    var early = pact.takeWaits();
    pact.runFor(10_000);
    var later = pact.takeWaits();

    assertThat(pact.lostLate()).isLessThanOrEqualTo(mostLost);
    assertThat(early.getCount() + later.getCount()).isGreaterThan(58L * perSecond);
    assertThat(later.getMax()).isLessThan(longestMillis);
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

  @Test
  void aBurstWhoseLastQuestionsMissCostsItsAnalystsNoOthers() {
    pact.startAnalysts(ANALYSTS, ANALYSTS);
    pact.runFor(6_000);
    pact.serve(13, 1);
    pact.runFor(60_000);

    assertThat(pact.lostLate()).isPositive();
    assertThat(pact.takeTurnedAway()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"5, 1000", "5, 3000", "7, 3000"})
  void aPactThatIsSlowToCountItsQueriesDoesNotAdmitThemInBunches(int perSecond, long lagMillis) {
    pact.countQueriesAfter(lagMillis);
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
    pact.serveFor(0, 14);
    pact.serveFor(40, 3);
    assertThat(pact.takeTurnedAway()).isPositive();

    pact.serveFor(15, 43);

    assertThat(pact.takeTurnedAway()).isZero();
  }

  private void useHeavily(int perSecond) {
    pact.startAnalysts(6 * perSecond, 0);
    pact.runFor(15_000);
    pact.stopAnalysts();
    pact.runFor(7_000);
    var _ = pact.takeWaits();
  }

  private void checkFlood(int perSecond) {
    pact.flood(3 * perSecond, 60);
    pact.runFor(35_000);
    var early = pact.takeWaits();
    pact.runFor(25_000);
    var later = pact.takeWaits();

    assertThat(pact.lostLate()).isZero();
    assertThat(early.getCount() + later.getCount()).isGreaterThan(58L * perSecond);
    assertThat(later.getMax()).isLessThan(FAR_FROM_THE_DEADLINE);
  }

  @Test
  void aPactThatHasShownItselfSlowSeesAFloodBeforeAnyOfItHasEnded() {
    pact.flood(ANALYSTS, 1);
    pact.serveFor(11, 35);
    assertThat(pact.takeTurnedAway()).isZero();

    pact.flood(20, 60);
    pact.runFor(10_000);

    assertThat(pact.takeTurnedAway()).isPositive();
    assertThat(pact.length()).isLessThan(120);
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

  @Test
  void aQueryThatNeverEndsDoesNotMakeAFloodOfTheNextBurst() {
    pact.beginEndlessQuery();
    pact.runFor(18_500);

    analystsWhoAllBeginAtOnceAreNeverTurnedAway(15, 1, 1_000);
  }

  @ParameterizedTest
  @CsvSource({"10, 10", "7, 12"})
  void aBurstThatIsServedJustInTimeLosesNothing(int atFirst, int later) {
    pact.burst(170);
    pact.serveFor(atFirst, 5);
    pact.serveFor(later, 13);

    assertThat(pact.takeWaits().getCount()).isEqualTo(170);
  }

  /** A burst that was taken on trust is given longer, since its first answers lag. */
  @ParameterizedTest
  @CsvSource({"2, 13", "10, 8", "40, 8"})
  void mostOfABurstsExcessIsGivenUpEarlyAndNoneLate(int perSecond, int seconds) {
    pact.burst(60 * perSecond);
    pact.serveFor(perSecond, seconds);
    assertThat(pact.takeTurnedAway()).isGreaterThan(30 * perSecond);
    pact.serveFor(perSecond, 13 - seconds);
    var _ = pact.takeTurnedAway();
    pact.serveFor(perSecond, 7);

    // Places are known only by a sample, so one of thousands can be misjudged.
    assertThat(pact.takeTurnedAway()).isLessThanOrEqualTo(perSecond / 40);
    assertThat(pact.takeWaits().getCount()).isGreaterThanOrEqualTo(17L * perSecond);
  }

  @ParameterizedTest
  @CsvSource({
    "5, 1, false",
    "15, 1, false",
    "15, 15, false",
    "5, 1, true",
    "15, 1, true",
    "15, 15, true"
  })
  @ExpectedFailure("first-burst-is-turned-away-late")
  void aFloodIsKeptFarFromItsDeadlineFromItsStart(
      int perSecond, int atATime, boolean followsHeavyUse) {
    pact.serve(perSecond, atATime);
    if (followsHeavyUse) {
      useHeavily(perSecond);
    }
    pact.flood(3 * perSecond, 60);
    pact.runFor(60_000);

    var waits = pact.takeWaits();
    assertThat(pact.lostLate()).isZero();
    assertThat(waits.getMax()).isLessThan(FAR_FROM_THE_DEADLINE);
    assertThat(waits.getCount()).isGreaterThan(58L * perSecond);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void soItIsOnAFastPact(boolean followsHeavyUse) {
    aFloodIsKeptFarFromItsDeadlineFromItsStart(100, 50, followsHeavyUse);
  }

  @Test
  @ExpectedFailure("first-burst-is-turned-away-late")
  void mostOfABurstsExcessIsGivenUpAfterAQuarterOfItsTime() {
    pact.burst(800);
    pact.serve(10, 1);
    pact.runFor(QueueModel.DEADLINE_MILLIS * 4 / 15);

    assertThat(pact.takeTurnedAway()).isGreaterThan(400);
  }
}
