package org.muster.protocol.scheduling.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.protocol.scheduling.admission.QueueModel.Figures;

/** A pact of 16 members has two lines, and one of 3,000 has sixteen. */
class KeeperTest {
  private static final int ANALYSTS = 200;

  @ParameterizedTest
  @CsvSource({
    "16, 15, 1, 0, 500",
    "16, 25, 1, 0, 2500",
    "16, 15, 30, 0, 500",
    "16, 25, 50, 2000, 500",
    "16, 15, 1, 2500, 500",
    "16, 15, 45, 1000, 500",
    "16, 20, 1, 5000, 500",
    "16, 15, 1, 20000, 500",
    "16, 13, 1, 30000, 500",
    "16, 12, 1, 0, 500",
    "16, 13, 1, 0, 500",
    "3000, 20, 1, 0, 2500",
    "3000, 25, 1, 0, 2500",
    "3000, 40, 1, 5000, 2500"
  })
  void analystsWhomThePactCanCarryAreNeverTurnedAway(
      int members, int perSecond, int atATime, int spreadMillis, int laterMillis) {
    QueueModel pact = new QueueModel(members);
    pact.serve(perSecond, atATime);
    pact.letLaterStepsTake(laterMillis);
    pact.startAnalysts(ANALYSTS, spreadMillis);

    Figures figures = pact.runFor(120_000);

    assertThat(figures.misses()).as(figures.toString()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"60, 4, 0", "240, 15, 0", "240, 15, 4000"})
  void upTo256QuestionsWaitTheirTurn(int analysts, int perSecond, int spreadMillis) {
    QueueModel pact = new QueueModel(16);
    pact.serve(perSecond, 1);
    pact.startAnalysts(analysts, spreadMillis);

    Figures figures = pact.runFor(40_000);

    assertThat(figures.misses()).as(figures.toString()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"16, 5, 500", "16, 7, 3000", "16, 10, 5000", "3000, 7, 3000", "3000, 10, 5000"})
  void tooManyAnalystsKeepThePactBusyAndNoneIsTurnedAwayAtOnce(
      int members, int perSecond, int laterMillis) {
    QueueModel pact = new QueueModel(members);
    pact.serve(perSecond, 1);
    pact.letLaterStepsTake(laterMillis);
    pact.startAnalysts(ANALYSTS, 0);

    Figures first = pact.runFor(25_000);
    Figures later = pact.runFor(60_000);

    assertThat(first.prompt429s + later.prompt429s).isZero();
    assertThat(later.answers()).as(later.toString()).isGreaterThan(58L * perSecond);
    assertThat(later.late).as(later.toString()).isLessThan(60);
  }

  @ParameterizedTest
  @CsvSource({"16, 20, 1", "16, 20, 15", "16, 100, 50", "3000, 40, 1"})
  void theExcessOfAFloodOnAFastPactIsTurnedAwayAtOnce(int members, int perSecond, int atATime) {
    QueueModel pact = new QueueModel(members);
    pact.serve(perSecond, atATime);
    pact.flood(3 * perSecond, 60);

    Figures figures = pact.runFor(60_000);

    assertThat(figures.answers()).as(figures.toString()).isGreaterThan(58L * perSecond);
    assertThat(figures.late + figures.slow429s).as(figures.toString()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"16, 2, 5", "16, 5, 15", "16, 10, 45", "16, 15, 45", "3000, 5, 80", "3000, 10, 45"})
  void aFloodOnASlowPactLosesLittleWorkAndThePactStaysBusy(
      int members, int perSecond, int mostLate) {
    QueueModel pact = new QueueModel(members);
    pact.serve(perSecond, 1);
    pact.flood(3 * perSecond, 120);

    Figures first = pact.runFor(60_000);
    Figures later = pact.runFor(60_000);

    assertThat(first.answers() + later.answers()).isGreaterThan(118L * perSecond);
    assertThat(first.late).as(first.toString()).isLessThanOrEqualTo(mostLate);
    assertThat(later.late).as(later.toString()).isLessThanOrEqualTo(mostLate);
  }

  @ParameterizedTest
  @CsvSource({"6000, 13", "18500, 25"})
  void analystsWhoHaveOnceRunOutOfTimeAreLetBackIn(long stallMillis, int perSecond) {
    QueueModel pact = new QueueModel(16);
    pact.startAnalysts(ANALYSTS, ANALYSTS);
    pact.schedule(stallMillis, () -> pact.serve(perSecond, 1));
    assertThat(pact.runFor(45_000).misses()).isPositive();

    Figures later = pact.runFor(60_000);

    assertThat(later.misses()).as(later.toString()).isZero();
  }

  /** The answers of each second. The last three are from runs of 24 cold peers of full size. */
  @ParameterizedTest
  @CsvSource({
    "7, 0 0 0 0 0 0 0 0, 15",
    "10, 0 3 0 0 3 6 7 9 17, 20",
    "10, 0 2 1 1 2 6 6 8 14, 20",
    "10, 0 0 3 0 3 4 11 21 13, 20"
  })
  void aPactThatIsSlowUntilItIsWarmTurnsNothingAway(int asked, String answers, int whenWarm) {
    QueueModel pact = new QueueModel(16);
    pact.flood(asked, 60);
    long at = 0;
    for (String count : Splitter.on(' ').split(answers + " " + whenWarm)) {
      pact.schedule(at, () -> pact.serve(Integer.parseInt(count), 1));
      at += 1_000;
    }

    Figures figures = pact.runFor(70_000);

    assertThat(figures.misses()).as(figures.toString()).isZero();
  }

  @Test
  void aPactIsOpenAgainSoonAfterAFlood() {
    QueueModel pact = new QueueModel(16);
    pact.serve(15, 1);
    pact.flood(45, 60);
    assertThat(pact.runFor(75_000).misses()).isPositive();

    pact.startAnalysts(ANALYSTS, ANALYSTS);
    Figures later = pact.runFor(60_000);

    assertThat(later.prompt429s + later.slow429s).as(later.toString()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"10, 10", "7, 12"})
  void aBurstThatIsServedJustInTimeLosesNothing(int atFirst, int later) {
    QueueModel pact = new QueueModel(16);
    pact.serve(atFirst, 1);
    pact.schedule(5_000, () -> pact.serve(later, 1));
    pact.burst(160);

    Figures figures = pact.runFor(20_000);

    assertThat(figures.answers()).as(figures.toString()).isEqualTo(160);
  }

  @ParameterizedTest
  @CsvSource({"2", "10", "40"})
  void mostOfABurstsExcessIsTurnedAwayInHalfOfItsTime(int perSecond) {
    QueueModel pact = new QueueModel(16);
    pact.serve(perSecond, 1);
    pact.burst(60 * perSecond);

    Figures first = pact.runFor(10_000);

    assertThat(first.prompt429s + first.slow429s).isGreaterThan(30 * perSecond);
  }

  @ParameterizedTest
  @CsvSource({"16, 1", "16, 5", "3000, 1"})
  void oneMembersFloodCostsTheOthersNoAnswer(int members, int other) {
    QueueModel pact = new QueueModel(members);
    pact.serve(10, 1);
    List<Boolean> answered = new ArrayList<>();
    pact.flood(pact.peers().get(2), 100, 60, _ -> {});
    pact.flood(pact.peers().get(other), 2, 60, answered::add);

    Figures figures = pact.runFor(81_000);

    assertThat(answered).as(figures.toString()).hasSize(120).containsOnly(true);
    assertThat(figures.answers()).isGreaterThan(600);
  }

  @Test
  void questionsGoOnWithoutAKeeperThatHasStopped() {
    QueueModel pact = new QueueModel(16);
    pact.serve(20, 1);
    List<Boolean> answered = new ArrayList<>();
    pact.flood(pact.peers().get(2), 10, 20, answered::add);
    pact.schedule(5_000, () -> pact.peers().getFirst().host().pause());

    Figures figures = pact.runFor(25_000);

    assertThat(answered).hasSize(200).containsOnly(true);
    assertThat(figures.waits.getMax()).isLessThan(3_000);
  }

  @Test
  void aWaitingQuestionHearsHowFarBackItIs() {
    QueueModel pact = new QueueModel(16);
    pact.serve(10, 1);
    pact.burst(150);

    var _ = pact.runFor(20_000);

    assertThat(pact.placesOfTheLast()).hasSizeGreaterThan(1).isSortedAccordingTo((a, b) -> b - a);
    assertThat(pact.placesOfTheLast().getFirst()).isGreaterThan(10);
  }
}
