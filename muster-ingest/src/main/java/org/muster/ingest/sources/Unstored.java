package org.muster.ingest.sources;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.Outage;

/**
 * The times of all that one listener has heard or missed, and the store has not taken yet. Its
 * {@link RowQueue} commits in rounds, one at a time. Thread-safe, and never waits for the store.
 */
final class Unstored {
  /** Records are usually stored within this time, and until then they are no gap. */
  static final Duration USUAL_WAIT = Duration.ofSeconds(5);

  /** A record that comes later than this says more of its sender's clock than of its flows. */
  private static final Duration LONGEST_LEARNED_LAG = Duration.ofDays(1);

  /** So a sender's clock that has been put right does not lengthen gaps for ever. */
  private static final Duration FORMER_RUN_COUNTS_FOR = Duration.ofDays(7);

  /** The gaps that are dated by when their records were sent. */
  private static final ImmutableSet<GapCause> OF_ARRIVAL =
      Sets.immutableEnumSet(
          GapCause.SOCKET_FULL,
          GapCause.NOT_CAPTURED,
          GapCause.SEQUENCE_GAP,
          GapCause.MISSING_TEMPLATE,
          GapCause.MALFORMED);

  /** The ways by which records reach a listener. */
  enum Sockets {
    DATAGRAMS,
    STREAMS
  }

  /** All that had arrived by each of these {@link System#nanoTime}s has been queued. */
  private final Map<Sockets, Long> readUpToNanos = new EnumMap<>(Sockets.class);

  /** The waits in sockets that have ended, and whose records are not stored yet. */
  private final PendingGaps overdue = new PendingGaps();

  private List<Gap> overdueInRound = List.of();
  private final PendingGaps lost = new PendingGaps();
  private final PendingGaps queued = new PendingGaps();
  private List<Gap> lostInRound = List.of();
  private List<Gap> queuedInRound = List.of();
  private List<Gap> undecoded = List.of();
  private long roundBeganNanos = System.nanoTime();
  private boolean roundFailed;

  /** The most by which a record's time has preceded its arrival. */
  private long lagMillis;

  /** And the most by which it has followed it. */
  private long leadMillis;

  private Outage former = Outage.since(0, 0);
  private final long beganNanos = System.nanoTime();

  /** Takes over what was known of the senders before an outage. */
  synchronized void resumeAfter(Outage outage) {
    former = former.and(outage);
  }

  synchronized void lost(Gap gap) {
    lost.add(OF_ARRIVAL.contains(gap.cause()) ? byRecordTimes(gap) : gap);
  }

  /** Call it once the record is in the queue, so that no round takes its time without it. */
  synchronized void queued(Gap record) {
    queued.add(record);
  }

  /**
   * Notes how far a row's time is from its arrival. A held record's time tells nothing.
   *
   * @param mayLastLong its sender reports flows at their ends, and so may yet report a long one
   */
  synchronized void learn(long timeMillis, boolean mayLastLong) {
    long lead = timeMillis - System.currentTimeMillis();
    long lag = Math.max(-lead, mayLastLong ? Gap.LONGEST_LAG.toMillis() : 0);
    lagMillis = Math.clamp(lag, lagMillis, LONGEST_LEARNED_LAG.toMillis());
    if (lead <= LONGEST_LEARNED_LAG.toMillis()) {
      leadMillis = Math.max(leadMillis, lead);
    }
  }

  /** Notes that all that had reached these sockets by this time has been queued. */
  synchronized void readUpTo(Sockets sockets, long nanos) {
    unread().ifPresent(overdue::add);
    readUpToNanos.put(sockets, nanos);
  }

  synchronized void closed(Sockets sockets) {
    waitInSockets(GapCause.NOT_LISTENING).map(this::byRecordTimes).ifPresent(lost::add);
    readUpToNanos.remove(sockets);
  }

  /** Notes that a record is given the present time, which is wrong if it has waited. */
  synchronized void datedNow() {
    waitInSockets(GapCause.NOT_LISTENING).ifPresent(lost::add);
  }

  synchronized void undecoded(List<Gap> all) {
    undecoded = all.stream().map(this::byRecordTimes).toList();
  }

  /**
   * Call it before taking records from the queue. Returns the gaps that the round must commit.
   *
   * @param isDue the other gaps wait for a later round
   */
  synchronized List<Gap> beginRound(Predicate<Gap> isDue) {
    roundBeganNanos = System.nanoTime();
    queuedInRound = queued.take();
    overdueInRound = overdue.take();
    List<Gap> all = lost.take();
    all.stream().filter(isDue.negate()).forEach(lost::add);
    lostInRound = all.stream().filter(isDue).toList();
    return lostInRound;
  }

  synchronized void roundLeavesSome() {
    queuedInRound.forEach(queued::add);
    overdueInRound.forEach(overdue::add);
  }

  synchronized void roundFailed() {
    roundFailed = true;
  }

  synchronized void roundStored() {
    roundFailed = false;
    overdueInRound = List.of();
    queuedInRound = List.of();
    lostInRound = List.of();
  }

  /** What a manifest must list now. Later records may wait in a socket, so a wait has no end. */
  synchronized List<Gap> gaps() {
    boolean isBehind = roundFailed || System.nanoTime() - roundBeganNanos > USUAL_WAIT.toNanos();
    long now = System.currentTimeMillis();
    Gap present = new Gap(null, now, now, GapCause.NOT_STORED, null);
    Stream<Gap> untilNow = waiting().map(gap -> gap.and(present));
    return Streams.concat(missed(), overdue(), isBehind ? untilNow : Stream.<Gap>empty()).toList();
  }

  /** What would be missing if the peer ended now, with the records that are about to come. */
  synchronized Outage atRisk(long nowMillis) {
    long lag = known(lagMillis, former.lagMillis());
    Gap coming = Gap.notListening(nowMillis - lag - USUAL_WAIT.toMillis(), nowMillis);
    return new Outage(
        Streams.concat(missed(), overdue(), waiting()).reduce(coming, Gap::and),
        known(leadMillis, former.leadMillis()),
        lag);
  }

  /** No record may have come yet to show how late they are. */
  private Gap byRecordTimes(Gap ofArrival) {
    return ofArrival
        .reachingBack(Math.max(known(lagMillis, former.lagMillis()), Gap.LONGEST_LAG.toMillis()))
        .reachingAhead(known(leadMillis, former.leadMillis()));
  }

  private long known(long ofThisRun, long ofFormerRun) {
    boolean remembers = System.nanoTime() - beganNanos < FORMER_RUN_COUNTS_FOR.toNanos();
    return Math.max(ofThisRun, remembers ? ofFormerRun : 0);
  }

  /** The times at which any unread records arrived, if that may be unusually long ago. */
  private Optional<Gap> waitInSockets(GapCause cause) {
    long waitNanos = 0;
    for (long read : readUpToNanos.values()) {
      waitNanos = Math.max(waitNanos, System.nanoTime() - read);
    }
    if (waitNanos <= USUAL_WAIT.toNanos()) {
      return Optional.empty();
    }
    long now = System.currentTimeMillis();
    return Optional.of(
        new Gap(null, now - Duration.ofNanos(waitNanos).toMillis(), now, cause, null));
  }

  private Optional<Gap> unread() {
    return waitInSockets(GapCause.NOT_STORED).map(this::byRecordTimes);
  }

  private Stream<Gap> overdue() {
    return Streams.concat(overdueInRound.stream(), overdue.all().stream(), unread().stream());
  }

  private Stream<Gap> missed() {
    return Stream.of(lostInRound, lost.all(), undecoded).flatMap(List::stream);
  }

  private Stream<Gap> waiting() {
    return Stream.concat(queuedInRound.stream(), queued.all().stream());
  }
}
