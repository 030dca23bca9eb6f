package org.muster.protocol.scheduling.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/**
 * Real keepers and tickets on a simulated network, in front of a pact that is one queue. It serves
 * the earliest deadline first, at a rate that the test sets.
 */
final class QueueModel {
  static final long DEADLINE_MILLIS = 20_000;

  /** A question that is not served this long before its deadline loses sites. */
  private static final long LAST_STEPS_MILLIS = 3_150;

  private static final long PROMPT_MILLIS = 1_000;
  private static final long TICK_MILLIS = 10;

  /** What became of the questions in one stretch of time. */
  static final class Figures {
    final LongSummaryStatistics waits = new LongSummaryStatistics();
    int late;
    int prompt429s;
    int slow429s;

    long answers() {
      return waits.getCount();
    }

    int misses() {
      return late + prompt429s + slow429s;
    }

    @Override
    public String toString() {
      return "%d answers in %.0f ms, at most %d; %d late; %d prompt and %d slow 429s"
          .formatted(answers(), waits.getAverage(), waits.getMax(), late, prompt429s, slow429s);
    }
  }

  record Peer(String site, Host host, Admission admission) {
    Loop loop() {
      return host.loop();
    }
  }

  private final World world = new World(1);
  private final Random random = new Random(1);
  private final List<Peer> peers = new ArrayList<>();
  private final NavigableSet<Question> queue =
      new TreeSet<>(
          Comparator.<Question>comparingLong(question -> question.deadline)
              .thenComparingInt(question -> question.number));
  private final List<Integer> placesOfTheLast = new ArrayList<>();
  private Figures figures = new Figures();
  private double perSecond;
  private double credit;
  private int atATime = 1;
  private long laterStepsMillis = 500;
  private int asked;

  /** Only the first few members of each line run. */
  QueueModel(int members) {
    Roster roster =
        new SeededPact(
                "lines",
                members,
                number ->
                    SeededPact.plainDetails(number).toBuilder().setLinkMegabits(1_000).build())
            .roster();
    Cells cells = Cells.of(roster);
    int lines = Lines.of(roster).count();
    IntStream.range(0, lines)
        .mapToObj(line -> cells.ranked(0, line * cells.count() / lines))
        .flatMap(ranked -> ranked.stream().limit(4))
        .forEach(member -> start(member, roster));
    tick();
  }

  private void start(Member member, Roster roster) {
    Host host = world.addHost(member.site());
    var notary = new ModelNotary(member.publicKey());
    var overlay = new Overlay(member.site(), host.loop(), host.transport(), () -> roster, notary);
    var admission = new Admission(overlay, new PeerLoads(overlay, LoadReport::newBuilder));
    overlay.listen();
    peers.add(new Peer(member.site(), host, admission));
  }

  /** The first one keeps the line of the first four. */
  List<Peer> peers() {
    return peers;
  }

  /** From now on the pact serves so many questions a second, in bunches of that size. */
  void serve(double perSecond, int atATime) {
    this.perSecond = perSecond;
    this.atATime = atATime;
  }

  /** A question stays open for this long after its turn, and holds up no other meanwhile. */
  void letLaterStepsTake(long millis) {
    laterStepsMillis = millis;
  }

  /** Each analyst always has one question open, but pauses for a second after a miss. */
  void startAnalysts(int analysts, long spreadMillis) {
    for (int analyst = 0; analyst < analysts; analyst++) {
      world.schedule(analyst * spreadMillis / analysts, this::keepAsking);
    }
  }

  void flood(double perSecond, int seconds) {
    for (int sent = 0; sent < perSecond * seconds; sent++) {
      world.schedule((long) (sent * 1_000 / perSecond), () -> ask(anyPeer(), _ -> {}));
    }
  }

  void flood(Peer asker, double perSecond, int seconds, Consumer<Boolean> answered) {
    for (int sent = 0; sent < perSecond * seconds; sent++) {
      world.schedule((long) (sent * 1_000 / perSecond), () -> ask(asker, answered));
    }
  }

  void burst(int questions) {
    IntStream.range(0, questions).forEach(_ -> ask(anyPeer(), _ -> {}));
  }

  /** What the newest question has heard of its place. */
  List<Integer> placesOfTheLast() {
    return placesOfTheLast;
  }

  /** Runs for so long, and gives what has happened since the last call. */
  Figures runFor(long millis) {
    world.runFor(millis);
    Figures taken = figures;
    figures = new Figures();
    return taken;
  }

  void schedule(long millis, Runnable action) {
    world.schedule(millis, action);
  }

  private Peer anyPeer() {
    return peers.get(random.nextInt(peers.size()));
  }

  private void keepAsking() {
    ask(anyPeer(), answered -> world.schedule(answered ? 0 : 1_000, this::keepAsking));
  }

  private void ask(Peer asker, Consumer<Boolean> answered) {
    asker.loop().execute(new Question(asker, answered)::ask);
  }

  private void tick() {
    world.schedule(TICK_MILLIS, this::tick);
    while (!queue.isEmpty() && queue.getFirst().deadline - LAST_STEPS_MILLIS < world.now()) {
      queue.removeFirst().endLater(false);
    }
    credit = Math.min(credit + perSecond * TICK_MILLIS / 1_000, atATime + 1);
    if (credit >= atATime) {
      for (int served = 0; served < atATime && !queue.isEmpty(); served++) {
        queue.removeFirst().endLater(true);
        credit--;
      }
    }
  }

  private final class Question implements Ticket.Listener {
    final int number = asked++;
    final long sentAt = world.now();
    final long deadline = sentAt + DEADLINE_MILLIS;
    private final Peer asker;
    private final Consumer<Boolean> answered;
    private Cancellable counted = Cancellable.NOTHING;
    private @Nullable Ticket ticket;

    Question(Peer asker, Consumer<Boolean> answered) {
      this.asker = asker;
      this.answered = answered;
    }

    void ask() {
      Admission admission = asker.admission();
      if (admission.isFull(DEADLINE_MILLIS)) {
        turnedAway();
      } else {
        counted = admission.countOpen();
        long byAskersClock = asker.loop().now() + DEADLINE_MILLIS;
        ticket = admission.queueUp(Terms.getDefaultInstance(), byAskersClock, this);
      }
    }

    @Override
    public void waits(int ahead) {
      if (number == asked - 1) {
        placesOfTheLast.add(ahead);
      }
    }

    @Override
    public void mayStart() {
      Query.Builder unsent = Query.newBuilder().setAskingSite(asker.site());
      requireNonNull(ticket).line().ifPresent(unsent::setLine);
      Query query = unsent.build();
      world.schedule(
          200,
          () -> {
            queue.add(this);
            peers.forEach(site -> site.admission().saw(query, false));
          });
    }

    @Override
    public void turnedAway() {
      if (world.now() - sentAt <= PROMPT_MILLIS) {
        figures.prompt429s++;
      } else {
        figures.slow429s++;
      }
      counted.cancel();
      answered.accept(false);
    }

    void endLater(boolean isInTime) {
      asker.loop().schedule(laterStepsMillis, () -> end(isInTime));
    }

    private void end(boolean isInTime) {
      if (isInTime) {
        figures.waits.accept(world.now() - sentAt);
      } else {
        figures.late++;
      }
      requireNonNull(ticket).cancel();
      counted.cancel();
      answered.accept(isInTime);
    }
  }
}
