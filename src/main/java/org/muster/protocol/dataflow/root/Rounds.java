package org.muster.protocol.dataflow.root;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.context.Context;
import org.muster.protocol.dataflow.context.Counters.Counter;
import org.muster.protocol.dataflow.rules.Analysis;
import org.muster.protocol.dataflow.rules.Choice;
import org.muster.protocol.dataflow.rules.Deputies;
import org.muster.protocol.dataflow.rules.Procedures;
import org.muster.protocol.dataflow.rules.Sealed;
import org.muster.protocol.dataflow.wire.ReduceReply;
import org.muster.protocol.dataflow.wire.ReduceRequest;
import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.ReplyListener;

/**
 * The rounds of one root. Each is exact over the seals that it names, so all are left running, the
 * first to finish wins, and a false suspicion costs no time.
 *
 * <p>A round may name a seal that is only promised. The other cells' slices then travel while that
 * cell is still collected, and a custodian that is lost after that has already given its rows away.
 * Only its partition is wanting, which a deputy takes over.
 */
final class Rounds implements Cancellable {
  private static final long LEAST_PATIENCE_MILLIS = 2_000;

  /** The root. */
  interface Listener {
    Choice choose(List<Sealed> offered);

    void answered(Choice choice, ByteString rows);
  }

  /** One cell's part in a round. */
  private static final class Part {
    final CellSeat seat;
    final Round.Source source;
    final int appointments;

    /** Null while it is only promised. */
    @Nullable Sealed sealed;

    Part(CellSeat seat, Round.Source source) {
      this.seat = seat;
      this.source = source;
      this.appointments = seat.appointments();
      this.sealed = seat.find(source).orElse(null);
    }

    boolean isLost() {
      return sealed == null ? !seat.awaits(source) : !seat.stillHolds(sealed);
    }

    boolean isInDoubt() {
      return seat.appointments() > appointments || isLost();
    }
  }

  /** One choice of seals, with its round and perhaps a deputy's. */
  private static final class Lineup {
    final List<Part> parts;
    final Layout layout;
    final boolean prompt;

    /** As of the start: a round that began on a promise fetches its rows, however few they are. */
    final boolean rowsAreHere;

    @Nullable Choice choice;
    @Nullable ReduceReply result;

    /** Until one has been called on. A round with few reducers is light, and soon run again. */
    boolean hasDeputies;

    Lineup(List<Part> parts, Layout layout, boolean prompt) {
      this.hasDeputies = prompt && Layouts.isFull(layout, parts.size());
      this.parts = parts;
      this.layout = layout;
      this.prompt = prompt;
      this.rowsAreHere =
          layout.getPartitions() == 1
              && parts.stream()
                  .allMatch(part -> part.sealed != null && part.sealed.seal().getWhole());
    }

    boolean isSealed() {
      return parts.stream().allMatch(part -> part.sealed != null);
    }

    List<Sealed> seals() {
      return parts.stream().flatMap(part -> Optional.ofNullable(part.sealed).stream()).toList();
    }

    /** The parts whose custodians it cannot finish without. */
    List<Part> needed() {
      return rowsAreHere ? parts.subList(0, 1) : parts;
    }

    boolean canFinish() {
      return needed().stream().noneMatch(Part::isLost);
    }
  }

  private final Context context;
  private final Query query;
  private final long attempt;
  private final List<CellSeat> seats;
  private final Listener listener;
  private final List<Lineup> lineups = new ArrayList<>();
  private final Set<String> complainers = new HashSet<>();
  private final Scope calls = new Scope();
  private int started;
  private boolean blamed;

  /** The seats are by cell. */
  Rounds(Context context, Query query, long attempt, List<CellSeat> seats, Listener listener) {
    this.context = context;
    this.query = query;
    this.attempt = attempt;
    this.seats = seats;
    this.listener = listener;
  }

  /** Takes in the seats' news. Says whether a round has finished, or still can with no help. */
  boolean review(boolean awaitingPromises) {
    for (Lineup lineup : List.copyOf(lineups)) {
      settle(lineup);
    }
    if (calls.isCancelled()) {
      return true;
    }
    if (!lineups.isEmpty()) {
      deputize(lineups.getLast());
    }
    return lineups.stream()
        .anyMatch(lineup -> lineup.canFinish() && (awaitingPromises || lineup.isSealed()));
  }

  void start(Choice choice, boolean prompt) {
    List<Part> parts =
        choice.seals().stream()
            .map(held -> new Part(seats.get(held.cell()), held.source()))
            .toList();
    List<Bundle> sizes = sizesOf(choice.seals());
    Layout layout = lastLayout(parts).orElseGet(() -> Layouts.choose(query.getPlan(), sizes));
    Lineup lineup = new Lineup(parts, layout, prompt);
    lineup.choice = choice;
    lineups.add(lineup);
    run(lineup, 0);
  }

  /**
   * Starts a round before some of these seats have sealed, if all of those have promised to, and
   * the seals so far are enough to settle both the layout and the query's terms.
   */
  void startAhead(List<CellSeat> filled) {
    List<Part> parts = new ArrayList<>();
    for (CellSeat seat : filled) {
      Optional<Round.Source> source = seat.sealed().map(Sealed::source).or(seat::promised);
      if (source.isEmpty()) {
        return;
      }
      parts.add(new Part(seat, source.get()));
    }
    List<Sealed> seals = filled.stream().flatMap(seat -> seat.sealed().stream()).toList();
    lastLayout(parts)
        .or(() -> Layouts.foresee(query.getPlan(), sizesOf(seals), parts.size()))
        .filter(_ -> listener.choose(seals).objection(query.getTerms()).isEmpty())
        .ifPresent(
            layout -> {
              lineups.add(new Lineup(parts, layout, true));
              run(lineups.getLast(), 0);
            });
  }

  @Override
  public void cancel() {
    calls.cancel();
  }

  /** With the layout unchanged, reducers already have the slices of the seals that survived. */
  private Optional<Layout> lastLayout(List<Part> parts) {
    return lineups.isEmpty() || lineups.getLast().layout.getPartitions() > parts.size()
        ? Optional.empty()
        : Optional.of(lineups.getLast().layout);
  }

  /** Rows are an answer only once every seal that they were made of is here, and will do. */
  private void settle(Lineup lineup) {
    if (lineup.choice == null) {
      for (Part part : lineup.parts) {
        if (part.sealed == null) {
          part.sealed = part.seat.find(part.source).orElse(null);
        }
      }
      if (!lineup.isSealed()) {
        return;
      }
      Choice choice = listener.choose(lineup.seals());
      if (choice.seals().size() < lineup.parts.size()
          || choice.objection(query.getTerms()).isPresent()) {
        lineups.remove(lineup);
        return;
      }
      lineup.choice = choice;
    }
    if (lineup.result != null && !calls.isCancelled()) {
      calls.cancel();
      listener.answered(
          lineup.choice, Analysis.rows(query.getPlan(), lineup.choice, lineup.result));
    }
  }

  /**
   * The root cannot tell whether the lost custodian's slices all got out, so the cell is collected
   * again meanwhile. With two lost, the slices that they sent each other are gone.
   */
  private void deputize(Lineup lineup) {
    List<Part> parts = lineup.parts;
    int[] lost = IntStream.range(0, parts.size()).filter(at -> parts.get(at).isInDoubt()).toArray();
    if (lost.length == 1
        && lineup.hasDeputies
        && parts.get(lost[0]).sealed != null
        && Deputies.cover(lineup.layout, lost[0])) {
      lineup.hasDeputies = false;
      run(lineup, lost[0]);
    }
  }

  private void run(Lineup lineup, int lostPartition) {
    var round =
        Round.newBuilder()
            .setNumber(started++)
            .setLayout(lineup.layout)
            .setDeputies(lineup.hasDeputies)
            .setLostPartition(lostPartition);
    lineup.parts.forEach(part -> round.addSources(part.source));
    var request = ReduceRequest.newBuilder().setAttempt(attempt).setRound(round);
    if (lineup.rowsAreHere) {
      request.addAllSlices(sizesOf(lineup.seals()));
    }
    context.counters().add(Counter.ROUNDS, 1);
    context.counters().add(Counter.ROUND_PARTITIONS, lineup.layout.getPartitions());
    for (int partition = 0; partition < lineup.layout.getPartitions(); partition++) {
      Part reducer = lineup.parts.get(Deputies.reducerOf(round, partition));
      calls.add(
          context
              .calls()
              .call(
                  reducer.source.getCustodian(),
                  Procedures.REDUCE,
                  request.setPartition(partition).build(),
                  Precedence.of(query),
                  reply -> replied(lineup, reducer, reply)));
    }
    if (lineup.prompt) {
      ReduceRequest inquiry = request.setPartition(0).clearSlices().setInquiry(true).build();
      long patience =
          Math.max(LEAST_PATIENCE_MILLIS, query.getTerms().getDeadlineMillis() * 3 / 10);
      calls.add(context.loop().schedule(patience, () -> findHoldup(lineup, inquiry)));
    }
  }

  /**
   * A custodian whose engine hangs still answers probes. Partition 0 runs every stage, so it can
   * say whom the round waits for; if for nobody, then for itself. The round may be only heavy, so
   * just one custodian is ever replaced for this.
   */
  private void findHoldup(Lineup lineup, ReduceRequest inquiry) {
    String first = lineup.parts.getFirst().source.getCustodian();
    ReplyListener<ReduceReply> blame =
        reply -> {
          String culprit = reply.getSilentSourcesList().stream().findFirst().orElse(first);
          if (reply.getSilentSourcesCount() <= 1
              && !blamed
              && lineup.isSealed()
              && lineup.canFinish()
              && !context.backlogs().areManyBehind()) {
            blamed = true;
            lineup.parts.forEach(part -> part.seat.dismiss(culprit));
          }
        };
    calls.add(context.calls().call(first, Procedures.REDUCE, inquiry, Calls.URGENT, blame));
  }

  private void replied(Lineup lineup, Part reducer, ReduceReply reply) {
    if (reply.hasRows()) {
      lineup.result = reply;
      settle(lineup);
    } else {
      mend(lineup, reducer, reply.getSilentSourcesList());
    }
  }

  /**
   * A reducer cannot reach custodians that the root can, so one end has to go. If it misses
   * several, or complains again, it is the one that is cut off.
   */
  private void mend(Lineup lineup, Part reducer, List<String> silentSources) {
    List<Part> silent =
        lineup.needed().stream()
            .filter(part -> silentSources.contains(part.source.getCustodian()))
            .toList();
    if (!silent.isEmpty() && lineup.canFinish()) {
      boolean again = !complainers.add(reducer.source.getCustodian());
      boolean isRoot = silent.getFirst().source.getCustodian().equals(context.overlay().self());
      Part culprit = again || silent.size() > 1 || isRoot ? reducer : silent.getFirst();
      culprit.seat.dismiss(culprit.source.getCustodian());
    }
  }

  private static List<Bundle> sizesOf(List<Sealed> seals) {
    return seals.stream().map(held -> held.seal().getBundle()).toList();
  }
}
