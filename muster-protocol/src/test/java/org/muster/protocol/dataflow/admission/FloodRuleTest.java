package org.muster.protocol.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;
import org.muster.testkit.world.World;

/** The pact is one queue here, which ends its oldest queries at a set rate, some at a time. */
class FloodRuleTest {
  private static final long DEADLINE_MILLIS = 20_000;

  /** From a decision to when the query is counted. */
  private static final long LAG_MILLIS = 300;

  private record Waiting(long since, Cancellable counted) {}

  private final World world = new World(1);
  private final Loop loop = world.addHost("site").loop();
  private final OwnLoad own = new OwnLoad(loop, () -> 0, () -> false);
  private final PactLoad pact = new PactLoad(loop, own);
  private final FloodRule rule = new FloodRule(loop);
  private final Deque<Waiting> queue = new ArrayDeque<>();
  private LongSummaryStatistics waits = new LongSummaryStatistics();

  private boolean asksAgainWhenTurnedAway;

  private int turnedAway;

  /** The peers of the cell that take turns at counting the queries. This one is the first. */
  private final List<OwnLoad> aggregators = new ArrayList<>(List.of(own));

  private int admitted;

  @ParameterizedTest
  @CsvSource({"15, 1, 0", "25, 1, 0", "15, 30, 0", "25, 50, 2000", "15, 1, 2500", "15, 45, 1000"})
  void analystsWhoAllBeginAtOnceAreNeverTurnedAway(int perSecond, int atATime, int spreadMillis) {
    for (int analyst = 0; analyst < 200; analyst++) {
      world.schedule(analyst * spreadMillis / 200, this::ask);
    }
    serve(perSecond, atATime, this::ask);
    world.runFor(120_000);
    assertThat(turnedAway).isZero();
  }

  @ParameterizedTest
  @CsvSource({"20, 5000", "20, 10000", "25, 6000", "15, 20000"})
  void analystsWhoArriveOneByOneAreNeverTurnedAway(int perSecond, int spreadMillis) {
    analystsWhoAllBeginAtOnceAreNeverTurnedAway(perSecond, 1, spreadMillis);
  }

  @ParameterizedTest
  @CsvSource({"11, 1", "12, 6", "13, 1"})
  void norAreAnalystsWhoseAnswersComeJustInTime(int perSecond, int atATime) {
    analystsWhoAllBeginAtOnceAreNeverTurnedAway(perSecond, atATime, 0);
  }

  @Test
  void analystsWhoHaveOnceRunOutOfTimeAreLetBackInThoughTheirQueueIsLong() {
    asksAgainWhenTurnedAway = true;
    for (int analyst = 0; analyst < 200; analyst++) {
      world.schedule(analyst, this::ask);
    }
    world.schedule(6_000, () -> serve(13, 1, this::ask));
    world.runFor(45_000);
    assertThat(turnedAway).isPositive();
    turnedAway = 0;
    world.runFor(60_000);
    assertThat(turnedAway).isZero();
  }

  @Test
  void aPactThatIsSlowUntilItIsWarmIsNotFlooded() {
    flood(7);
    world.schedule(8_000, () -> serve(15, 1, () -> {}));
    world.runFor(60_000);
    assertThat(turnedAway).isZero();
  }

  /** The answers of each second, as 24 cold peers of full size gave them in three runs. */
  @ParameterizedTest
  @ValueSource(strings = {"0 3 0 0 3 6 7 9 17", "0 2 1 1 2 6 6 8 14", "0 0 3 0 3 4 11 21 13"})
  void norIsOneThatWarmsUpByDegrees(String answersEachSecond) {
    flood(10);
    long at = 0;
    for (String answers : Splitter.on(' ').split(answersEachSecond)) {
      int count = Integer.parseInt(answers);
      for (int answer = 1; answer <= count; answer++) {
        world.schedule(at + 1_000L * answer / count, () -> end(1, () -> {}));
      }
      at += 1_000;
    }
    world.schedule(at, () -> serve(20, 1, () -> {}));
    world.runFor(60_000);
    assertThat(turnedAway).isZero();
  }

  @Test
  void analystsWhoWereOnceAFloodAreLetBackIn() {
    asksAgainWhenTurnedAway = true;
    for (int analyst = 0; analyst < 200; analyst++) {
      world.schedule(analyst, this::ask);
    }
    world.schedule(18_500, () -> serve(25, 1, this::ask));
    world.runFor(45_000);
    assertThat(turnedAway).isPositive();
    turnedAway = 0;
    world.runFor(60_000);
    assertThat(turnedAway).isZero();
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "15, 1", "15, 15", "100, 50"})
  void aFloodAfterHeavyUseIsKeptFarFromItsDeadlineAndThePactStaysBusy(int perSecond, int atATime) {
    boolean[] analystsGoOn = {true};
    for (int analyst = 0; analyst < 6 * perSecond; analyst++) {
      ask();
    }
    serve(
        perSecond,
        atATime,
        () -> {
          if (analystsGoOn[0]) {
            ask();
          }
        });
    world.runFor(15_000);
    analystsGoOn[0] = false;
    world.runFor(7_000);
    long before = waits.getCount();

    flood(3 * perSecond);
    world.runFor(60_000);
    assertThat(waits.getMax()).isLessThan(DEADLINE_MILLIS * 6 / 10);
    assertThat(waits.getCount() - before).isGreaterThan(58L * perSecond);
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "15, 1", "15, 15", "100, 50"})
  void aFloodIsKeptFarFromItsDeadlineAndThePactStaysBusy(int perSecond, int atATime) {
    flood(3 * perSecond);
    serve(perSecond, atATime, () -> {});
    world.runFor(60_000);
    assertThat(waits.getMax()).isLessThan(DEADLINE_MILLIS * 6 / 10);
    assertThat(waits.getCount()).isGreaterThan(58L * perSecond);
  }

  @Test
  void aFloodIsSeenInACellOfThreeThoughEachViewLacksAThirdOfTheQueue() {
    aggregators.add(new OwnLoad(loop, () -> 0, () -> false));
    aggregators.add(new OwnLoad(loop, () -> 0, () -> false));
    aFloodAfterHeavyUseIsKeptFarFromItsDeadlineAndThePactStaysBusy(15, 1);
  }

  @Test
  void oneMembersWordMakesNoFloodOfASurge() {
    LoadReport lie =
        LoadReport.newBuilder()
            .setFlooded(true)
            .setOpen(Integer.MAX_VALUE)
            .setEnded(10_000)
            .setLate(10_000)
            .setWaitMillis(Long.MAX_VALUE)
            .setDeadlineMillis(Long.MAX_VALUE)
            .build();
    for (int second = 0; second < 120; second++) {
      world.schedule(1_000L * second, () -> pact.heard("liar", lie, 1));
    }
    analystsWhoAllBeginAtOnceAreNeverTurnedAway(15, 1, 0);
  }

  @Test
  void aPeerWithAFullQueueJoinsAFloodThatOthersSee() {
    analystsWhoAllBeginAtOnceAreNeverTurnedAway(15, 1, 0);
    LoadReport flooded = LoadReport.newBuilder().setFlooded(true).build();
    pact.heard("one", flooded, 1);
    pact.heard("other", flooded, 1);
    world.runFor(1_000);
    assertThat(turnedAway).isPositive();
  }

  @Test
  void aPactThatHasShownItselfSlowSeesAFloodBeforeAnyOfItHasEnded() {
    for (int analyst = 0; analyst < 200; analyst++) {
      world.schedule(analyst, this::ask);
    }
    for (int answer = 0; answer < 200; answer++) {
      world.schedule(500 + 90L * answer, () -> end(1, () -> {}));
    }
    world.runFor(35_000);
    assertThat(turnedAway).isZero();

    flood(20);
    world.runFor(10_000);
    assertThat(turnedAway).isPositive();
    assertThat(queue).hasSizeLessThan(120);
  }

  @Test
  void aPactIsOpenAgainSoonAfterAFlood() {
    flood(45);
    serve(15, 1, () -> {});
    world.runFor(75_000);
    turnedAway = 0;
    for (int analyst = 0; analyst < 200; analyst++) {
      world.schedule(analyst, this::ask);
    }
    world.runFor(1_000);
    assertThat(turnedAway).isZero();
  }

  @Test
  void aQueryThatNeverEndsDoesNotMakeAFloodOfTheNextBurst() {
    ask();
    world.runFor(18_500);
    queue.clear();
    for (int analyst = 0; analyst < 200; analyst++) {
      world.schedule(5L * analyst, this::ask);
    }
    world.runFor(2_000);
    assertThat(turnedAway).isZero();
  }

  private void review() {
    for (int mate = 1; mate < aggregators.size(); mate++) {
      pact.heard("mate " + mate, aggregators.get(mate).report(), 1);
    }
    rule.review(pact.views(), pact.doOthersSeeAFlood());
  }

  private void flood(int perSecond) {
    for (int question = 0; question < 60 * perSecond; question++) {
      world.schedule(1_000L * question / perSecond, this::ask);
    }
  }

  private void ask() {
    review();
    if (!rule.admits(pact::views, DEADLINE_MILLIS)) {
      turnedAway++;
      if (asksAgainWhenTurnedAway) {
        world.schedule(1_000, this::ask);
      }
      return;
    }
    long since = world.now();
    OwnLoad aggregator = aggregators.get(admitted++ % aggregators.size());
    world.schedule(
        LAG_MILLIS, () -> queue.add(new Waiting(since, aggregator.begin(DEADLINE_MILLIS, 0))));
  }

  private void serve(int perSecond, int atATime, Runnable afterEach) {
    world.schedule(
        1_000L * atATime / perSecond,
        () -> {
          end(atATime, afterEach);
          serve(perSecond, atATime, afterEach);
        });
  }

  private void end(int most, Runnable afterEach) {
    for (int served = 0; served < most && !queue.isEmpty(); served++) {
      Waiting done = queue.remove();
      waits.accept(world.now() - done.since());
      done.counted().cancel();
      review();
      afterEach.run();
    }
  }
}
