package org.muster.protocol.scheduling.admission;

import static java.util.Objects.requireNonNullElse;

import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.dht.Key;
import org.muster.protocol.dht.Put;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;
import org.muster.protocol.scheduling.Patience;

/**
 * One question's place in its line, at the asking peer. It lasts through all of the question's
 * passes, until it is cancelled.
 *
 * <p>A keeper can delay a question, but cannot stop it by itself. The question goes ahead if the
 * keeper says nothing, or if it is held back for long and nothing else shows a queue.
 */
public final class Ticket implements Cancellable {
  static final Procedure<SeatRequest, SeatReport> SEAT =
      new Procedure<>("seat", SeatRequest.parser(), SeatReport.parser(), RenewalPolicy.PATIENT);

  private final Admission admission;
  private final Loop loop;
  private final long deadline;
  private final Put<SeatRequest, SeatReport> put;
  private final Listener listener;
  private final Scope untilHeard = new Scope();
  private final Scope untilDecided = new Scope();
  private final Scope untilEnded = new Scope();
  private Query.@Nullable Line line;
  private boolean awaitsFew;

  /** Hears how the wait goes. Exactly one of the last two is called, unless it is cancelled. */
  public interface Listener {
    void waits(int ahead);

    void mayStart();

    void turnedAway();
  }

  Ticket(
      Admission admission,
      Loop loop,
      Dht dht,
      Key keeper,
      Predicate<String> isAvoided,
      long deadline,
      Listener listener) {
    this.admission = admission;
    this.loop = loop;
    this.deadline = deadline;
    this.listener = listener;
    this.put = dht.put(keeper, SEAT, 0, null, new KeeperListener());
    put.avoid(isAvoided);
    untilEnded.add(put);
    untilEnded.add(untilDecided);
    untilDecided.add(untilHeard);
  }

  void start() {
    long millis = deadline - loop.now();
    untilHeard.add(loop.schedule(Patience.forKeeperMillis(millis), this::goUnheard));
    untilDecided.add(loop.schedule(Patience.beforeDoubtingKeeperMillis(millis), this::doubt));
    untilDecided.add(loop.schedule(Patience.forSeatMillis(millis), this::giveUp));
    put.review();
  }

  /** The line, as its keeper last described it. */
  public Optional<Query.Line> line() {
    return Optional.ofNullable(line);
  }

  /** Tells the keeper whether the question waits for only a few sites. */
  public void awaitsFew(boolean isSo) {
    awaitsFew = isSo;
    put.update();
  }

  /** Gives up the seat, or the place in the line. */
  @Override
  public void cancel() {
    untilEnded.cancel();
  }

  private void go() {
    if (!untilDecided.isCancelled()) {
      untilDecided.cancel();
      untilEnded.add(admission.countUnderWay());
      listener.mayStart();
    }
  }

  private void goUnheard() {
    // A keeper may also be slow because the pact is overloaded, so this must not open the gates.
    if (admission.hasFewUnderWay()) {
      put.holders().forEach(keeper -> admission.noteSilentKeeper(keeper.site()));
      go();
    }
  }

  private void doubt() {
    if (!admission.hasOwnEvidenceOfAQueue()) {
      go();
      put.update();
    }
  }

  private void giveUp() {
    doubt();
    if (!untilDecided.isCancelled()) {
      cancel();
      listener.turnedAway();
    }
  }

  private final class KeeperListener implements Put.Listener<SeatRequest, SeatReport> {
    private @Nullable Holder first;

    @Override
    public SeatRequest itemFor(Holder keeper) {
      first = requireNonNullElse(first, keeper);
      return SeatRequest.newBuilder()
          .setRemainingMillis(deadline - keeper.since())
          .setUnderWay(untilDecided.isCancelled())
          .setAwaitsFew(awaitsFew)
          .build();
    }

    @Override
    public void reported(Holder keeper, SeatReport report) {
      untilHeard.cancel();
      line = report.getLine();
      if (report.getVerdict() == SeatReport.Verdict.GO) {
        go();
      } else if (!untilDecided.isCancelled()) {
        listener.waits(Math.max(0, report.getAhead()));
      } else {
        put.update();
      }
    }

    @Override
    public void replied(Holder keeper, SeatReport reply) {
      put.cancel();
      giveUp();
    }

    @Override
    public void changed() {
      // One that only fell silent is avoided for as long as it is suspected.
      if (first != null && first.state() == Holder.State.ENDED) {
        admission.noteSilentKeeper(first.site());
      }
    }
  }
}
