package org.muster.protocol.scheduling.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.muster.core.query.Standing;
import org.muster.core.query.Standing.Awaited;
import org.muster.core.runtime.Loop;
import org.muster.protocol.scheduling.Patience;
import org.muster.protocol.scheduling.admission.SeatReport.Verdict;
import org.muster.testkit.world.World;

/**
 * A pact as one queue, which ends the running question with the earliest deadline when it is told
 * to. All its sites are equally slow, and one {@link Line} judges for every asking peer.
 */
final class QueueModel {
  static final long DEADLINE_MILLIS = 20_000;

  /** When a root gives its query up. */
  private static final long LAST_MILLIS = 18_600;

  private static final long REVIEW_GAP_MILLIS = 100;

  private final World world = new World(1);
  private final Loop loop = world.addHost("site").loop();
  private final Line line = new Line(loop, () -> this.areProcessorsFull);
  private final List<Seat> waiting = new ArrayList<>();
  private final List<Seat> queue = new ArrayList<>();

  private LongSummaryStatistics waits = new LongSummaryStatistics();
  private boolean analystsAskAgain;
  private boolean areProcessorsFull;
  private long laterStepsMillis;

  /** Sites that have not contributed by then are left out. */
  private long ceilingMillis = 16_850;

  /** From a question's start to its arrival at the sites. */
  private long lagMillis = 300;

  private int asked;
  private int turnedAway;
  private int lostLate;

  QueueModel() {
    review();
  }

  /** As in a large pact, a query stays open for this long after its turn, and holds up no other. */
  void letLaterStepsTake(long millis) {
    laterStepsMillis = millis;
  }

  /** As for a question that requires every site. */
  void awaitSitesToTheLast() {
    ceilingMillis = LAST_MILLIS;
  }

  /** All but a few sites then finish each question at once, and the queue is at the largest. */
  void fillTheProcessors() {
    areProcessorsFull = true;
  }

  /** How many questions the sites have yet to finish. */
  int atTheSites() {
    return queue.size();
  }

  void letStartsTake(long millis) {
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

  /** They take none of the time of the others, as sites run them behind those. */
  void beginLongScans(int questions) {
    for (int question = 0; question < questions; question++) {
      line.join(seat(10 * DEADLINE_MILLIS));
    }
  }

  /** Whether a question with that much time would be started within the next review. */
  boolean startsAtOnce(long millis) {
    Seat seat = seat(millis);
    line.join(seat);
    runFor(2 * REVIEW_GAP_MILLIS);
    return seat.verdict == Verdict.GO;
  }

  /** One member keeps so many tickets for questions that it never asks, and says each was late. */
  void feignLateness(int tickets) {
    feignLateness(tickets, SeatRequest.newBuilder().setRemainingMillis(DEADLINE_MILLIS));
  }

  /** It also gives this number for their time and for their place. */
  void feignLateness(int tickets, long lie) {
    var standing = Standing.newBuilder().setPrecedence(lie);
    feignLateness(tickets, SeatRequest.newBuilder().setRemainingMillis(lie).setStanding(standing));
  }

  private void feignLateness(int tickets, SeatRequest.Builder request) {
    for (int ticket = 0; ticket < tickets; ticket++) {
      Seat seat = new Seat("liar", loop, 0, request.setUnderWay(true).build(), 0);
      line.join(seat);
      world.schedule(
          10_000,
          () -> {
            tell(seat, Awaited.LATE_SITES_NO_LONGER);
            line.leave(seat);
          });
    }
    world.schedule(10_000, () -> feignLateness(tickets, request));
  }

  /** Goes on for good. */
  void serve(int perSecond, int atATime) {
    world.schedule(
        1_000L * atATime / perSecond,
        () -> {
          schedule(atATime, 0, this::endEarliest);
          serve(perSecond, atATime);
        });
  }

  void serveFor(int perSecond, int seconds) {
    schedule(perSecond * seconds, 1_000L * seconds, this::endEarliest);
    runFor(1_000L * seconds);
  }

  void runFor(long millis) {
    world.runFor(millis);
  }

  /** How many questions were started, and got no answer. */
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

  private Seat seat(long millis) {
    var request = SeatRequest.newBuilder().setRemainingMillis(millis).build();
    return new Seat("site " + asked++ % 50, loop, 0, request, 0);
  }

  private void ask() {
    Seat seat = seat(DEADLINE_MILLIS);
    line.join(seat);
    waiting.add(seat);
    follow(seat);
  }

  private void follow(Seat seat) {
    if (seat.verdict == Verdict.GO) {
      waiting.remove(seat);
      world.schedule(lagMillis, () -> arrive(seat));
    } else if (seat.verdict == Verdict.TURNED_AWAY
        || ageOf(seat) >= Patience.forSeatMillis(DEADLINE_MILLIS)) {
      waiting.remove(seat);
      turnedAway++;
      end(seat, 1_000);
    }
  }

  private void arrive(Seat seat) {
    queue.add(seat);
    if (areProcessorsFull) {
      tell(seat, Awaited.FEW_SITES);
    }
  }

  private void endEarliest() {
    queue.stream()
        .min(Comparator.comparingLong(Seat::place))
        .ifPresent(
            seat -> {
              queue.remove(seat);
              tell(seat, Awaited.NO_SITES);
              world.schedule(
                  laterStepsMillis,
                  () -> {
                    waits.accept(ageOf(seat));
                    end(seat, 0);
                  });
            });
  }

  private void end(Seat seat, long pauseMillis) {
    line.leave(seat);
    if (analystsAskAgain) {
      world.schedule(pauseMillis, this::ask);
    }
  }

  private void tell(Seat seat, Awaited awaited) {
    line.update(
        seat,
        seat.request.toBuilder().setStanding(Standing.newBuilder().setAwaited(awaited)).build());
  }

  private long ageOf(Seat seat) {
    return loop.now() - seat.askedAt;
  }

  private void review() {
    line.review();
    List.copyOf(waiting).forEach(this::follow);
    List.copyOf(queue).forEach(this::judge);
    world.schedule(REVIEW_GAP_MILLIS, this::review);
  }

  private void judge(Seat seat) {
    boolean isLate = ageOf(seat) >= Math.min(ceilingMillis, LAST_MILLIS - laterStepsMillis);
    if (isLate || seat.verdict == Verdict.TURNED_AWAY) {
      tell(seat, isLate ? Awaited.LATE_SITES_NO_LONGER : Awaited.MANY_SITES);
      queue.remove(seat);
      lostLate++;
      turnedAway += isLate ? 0 : 1;
      end(seat, 1_000);
    }
  }
}
