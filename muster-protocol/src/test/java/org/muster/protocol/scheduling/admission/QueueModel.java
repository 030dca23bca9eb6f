package org.muster.protocol.scheduling.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;
import org.muster.protocol.query.wire.Standing;
import org.muster.testkit.world.World;

/**
 * A pact as one queue, which ends its oldest queries when it is told to. All its sites are equally
 * slow, and one {@link Window} judges for every asking peer and root.
 */
final class QueueModel {
  static final long DEADLINE_MILLIS = 20_000;

  /** When a root gives its query up. */
  private static final long LAST_MILLIS = 18_600;

  private static final long REVIEW_GAP_MILLIS = 250;
  private static final long REUSE_MILLIS = 100;

  private record Waiting(long since, long place, Consumer<Standing> counted) {}

  private final World world = new World(1);
  private final Loop loop = world.addHost("site").loop();
  private final OwnLoad own = new OwnLoad(loop);
  private LoadReport ownReport = LoadReport.getDefaultInstance();
  private final PactLoad load = new PactLoad(loop, () -> ownReport);
  private final Window window = new Window(loop, load);
  private final Throttle throttle = new Throttle(loop);
  private final Deque<Waiting> queue = new ArrayDeque<>();

  /** The peers of the cell that take turns at counting the queries. */
  private final List<OwnLoad> aggregators = new ArrayList<>(List.of(own));

  private LongSummaryStatistics waits = new LongSummaryStatistics();
  private boolean analystsAskAgain;
  private long laterStepsMillis;

  /** From a decision to when the query is counted. */
  private long lagMillis = 300;

  private long reportedAt;
  private int admitted;
  private int turnedAway;
  private int lostLate;

  QueueModel() {
    review();
  }

  void shareAmong(int peers, boolean includesThisOne) {
    if (!includesThisOne) {
      aggregators.clear();
    }
    while (aggregators.size() < peers) {
      aggregators.add(new OwnLoad(loop));
    }
  }

  /** As in a large pact, a query stays open for this long after its turn, and holds up no other. */
  void letLaterStepsTake(long millis) {
    laterStepsMillis = millis;
  }

  void countQueriesAfter(long millis) {
    lagMillis = millis;
  }

  /** Each asks again at once after an answer, and a second after a miss. */
  void startAnalysts(int analysts, long spreadMillis) {
    analystsAskAgain = true;
    schedule(analysts, spreadMillis, this::ask);
  }

  void stopAnalysts() {
    analystsAskAgain = false;
  }

  void flood(int perSecond, int seconds) {
    schedule(perSecond * seconds, 1_000L * seconds, this::ask);
  }

  void burst(int questions) {
    schedule(questions, 0, this::ask);
  }

  void beginEndlessQuery() {
    var _ = own.begin(OwnLoad.Kind.LAST_PASS, 0);
  }

  /** Goes on for good. */
  void serve(int perSecond, int atATime) {
    world.schedule(
        1_000L * atATime / perSecond,
        () -> {
          schedule(atATime, 0, this::endOldest);
          serve(perSecond, atATime);
        });
  }

  void serveFor(int perSecond, int seconds) {
    schedule(perSecond * seconds, 1_000L * seconds, this::endOldest);
    runFor(1_000L * seconds);
  }

  void runFor(long millis) {
    world.runFor(millis);
  }

  int length() {
    return queue.size();
  }

  /** How many queries were admitted, and got no answer. */
  int lostLate() {
    return lostLate;
  }

  /** The 429s since the last call. */
  int takeTurnedAway() {
    int taken = turnedAway;
    turnedAway = 0;
    return taken;
  }

  /** The waits for the answers since the last call. */
  LongSummaryStatistics takeWaits() {
    LongSummaryStatistics taken = waits;
    waits = new LongSummaryStatistics();
    return taken;
  }

  private void schedule(int times, long spreadMillis, Runnable action) {
    for (int time = 0; time < times; time++) {
      world.schedule(time * spreadMillis / times, action);
    }
  }

  private void ask() {
    if (world.now() - reportedAt >= REUSE_MILLIS) {
      report();
    }
    double chance =
        Throttle.chance(
            window.room(load.open(), DEADLINE_MILLIS),
            window.rate(),
            load.rateAmong(
                1 + (int) aggregators.stream().filter(mate -> !mate.equals(own)).count(),
                LoadReport::getTurnedAway));
    if (!throttle.lets(chance)) {
      turnedAway++;
      askAgainAfter(1_000);
      return;
    }
    long since = world.now();
    int place = admitted++;
    OwnLoad aggregator = aggregators.get(place % aggregators.size());
    world.schedule(
        lagMillis,
        () ->
            queue.add(new Waiting(since, place, aggregator.begin(OwnLoad.Kind.LAST_PASS, place))));
  }

  private void askAgainAfter(long millis) {
    if (analystsAskAgain) {
      world.schedule(millis, this::ask);
    }
  }

  private void endOldest() {
    Waiting done = queue.poll();
    if (done != null && laterStepsMillis > 0) {
      world.schedule(laterStepsMillis, () -> answer(done));
    } else if (done != null) {
      answer(done);
    }
  }

  private void answer(Waiting done) {
    waits.accept(world.now() - done.since());
    done.counted().accept(Standing.IN_TIME);
    askAgainAfter(0);
  }

  private void report() {
    reportedAt = world.now();
    ownReport = own.report().setTurnedAway(throttle.recentlyTurnedAway()).build();
  }

  private void review() {
    for (int mate = 0; mate < aggregators.size(); mate++) {
      if (!aggregators.get(mate).equals(own)) {
        load.heard("mate " + mate, aggregators.get(mate).report().build(), true);
      }
    }
    report();
    window.review();
    List.copyOf(queue).forEach(this::judge);
    world.schedule(REVIEW_GAP_MILLIS, this::review);
  }

  private void judge(Waiting query) {
    long waited = world.now() - query.since();
    boolean isRefused = waited >= LAST_MILLIS - laterStepsMillis;
    if (isRefused
        || (window.wasLongSince(query.since())
            && waited > 0.38 * LAST_MILLIS
            && !window.keeps(load.ahead(query.place()), waited, LAST_MILLIS - waited, true))) {
      queue.remove(query);
      query.counted().accept(Standing.MISSED_BY_MANY);
      lostLate++;
      turnedAway += isRefused ? 0 : 1;
      askAgainAfter(1_000);
    }
  }
}
