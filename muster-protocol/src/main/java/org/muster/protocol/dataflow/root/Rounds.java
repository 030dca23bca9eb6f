package org.muster.protocol.dataflow.root;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.manifest.Analysis;
import org.muster.protocol.dataflow.manifest.Choice;
import org.muster.protocol.dataflow.manifest.Sealed;
import org.muster.protocol.dataflow.role.BackupReducers;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.root.ShuffleAttempt.Part;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.dataflow.wire.ReduceReply;
import org.muster.protocol.dataflow.wire.ReduceRequest;
import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.overlay.Calls;

/**
 * The rounds of one root. Each is exact over the seals that it names, so all are left running, the
 * first to finish wins, and a false suspicion costs no time.
 *
 * <p>A round may name a seal that is only promised. The other cells' slices then travel while that
 * cell is still collected, and an aggregator that is lost after that has already given its rows
 * away. Only its partition is wanting, which a backup takes over.
 */
final class Rounds implements Cancellable {
  /** With this share of the seals, the rest would change the number of reducers by little. */
  private static final double NEARLY_ALL = 0.75;

  /** The root. */
  interface Listener {
    Choice choose(List<Sealed> offered);

    void answered(Choice choice, ByteString rows);
  }

  private final Context context;
  private final Query query;
  private final long attempt;
  private final CellTrackers seats;
  private final Listener listener;
  private final List<ShuffleAttempt> lineups = new ArrayList<>();
  private final Scope calls = new Scope();
  private final Holdups holdups;
  private int started;

  Rounds(Context context, Query query, long attempt, CellTrackers seats, Listener listener) {
    this.context = context;
    this.query = query;
    this.attempt = attempt;
    this.seats = seats;
    this.listener = listener;
    this.holdups = new Holdups(context, query, calls);
  }

  /** Takes in the seats' news. Says whether a round has finished, or still can with no help. */
  boolean review(boolean awaitingPromises) {
    for (ShuffleAttempt lineup : List.copyOf(lineups)) {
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
            .map(held -> new Part(seats.of(held.cell()), held.source()))
            .toList();
    List<Bundle> sizes = sizesOf(choice.seals());
    Layout layout = lastLayout(parts).orElseGet(() -> Layouts.choose(query.getPlan(), sizes));
    ShuffleAttempt lineup = new ShuffleAttempt(parts, layout, prompt);
    lineup.choice = choice;
    lineups.add(lineup);
    run(lineup, 0);
  }

  /**
   * Starts a round before some of these seats have sealed, if all of those have promised to, and
   * the seals so far are enough to settle both the layout and the query's terms.
   */
  void startAhead(List<CellTracker> filled) {
    List<Part> parts = new ArrayList<>();
    for (CellTracker seat : filled) {
      Optional<Round.Source> source = seat.sealed().map(Sealed::source).or(seat::promised);
      if (source.isEmpty()) {
        return;
      }
      parts.add(new Part(seat, source.get()));
    }
    List<Sealed> seals = filled.stream().flatMap(seat -> seat.sealed().stream()).toList();
    // Seals that all bring their rows need no slices, so there is nothing to start on.
    boolean restIsSlight =
        seals.size() >= NEARLY_ALL * parts.size()
            && filled.stream().noneMatch(CellTracker::awaitsManyRows)
            && !seals.stream().allMatch(held -> held.seal().getWhole());
    lastLayout(parts)
        .or(() -> Layouts.foresee(query.getPlan(), sizesOf(seals), parts.size(), restIsSlight))
        .filter(_ -> listener.choose(seals).objection(query.getTerms()).isEmpty())
        .ifPresent(
            layout -> {
              lineups.add(new ShuffleAttempt(parts, layout, true));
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
  private void settle(ShuffleAttempt lineup) {
    if (lineup.choice == null) {
      lineup.takeInPromisedSeals();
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
   * The root cannot tell whether the lost aggregator's slices all got out, so the cell is collected
   * again meanwhile. With two lost, the slices that they sent each other are gone.
   */
  private void deputize(ShuffleAttempt lineup) {
    List<Part> parts = lineup.parts;
    int[] lost = IntStream.range(0, parts.size()).filter(at -> parts.get(at).isInDoubt()).toArray();
    if (lost.length == 1
        && lineup.hasBackups
        && parts.get(lost[0]).sealed != null
        && BackupReducers.cover(lineup.layout, lost[0])) {
      lineup.hasBackups = false;
      run(lineup, lost[0]);
    }
  }

  private void run(ShuffleAttempt lineup, int lostPartition) {
    var round =
        Round.newBuilder()
            .setNumber(started++)
            .setLayout(lineup.layout)
            .setBackups(lineup.hasBackups)
            .setLostPartition(lostPartition);
    lineup.parts.forEach(part -> round.addSources(part.source));
    var request = ReduceRequest.newBuilder().setAttempt(attempt).setRound(round);
    if (lineup.rowsAreHere) {
      request.addAllSlices(sizesOf(lineup.seals()));
    }
    context.counters().add(Counter.ROUNDS, 1);
    context.counters().add(Counter.ROUND_PARTITIONS, lineup.layout.getPartitions());
    int partitions = lineup.layout.getPartitions();
    for (int partition = 0; partition < partitions; partition++) {
      Part reducer = lineup.parts.get(BackupReducers.reducerOf(round, partition));
      boolean runsLastStage = partition == 0;
      calls.add(
          context
              .calls()
              .call(
                  reducer.aggregator(),
                  Procedures.REDUCE,
                  request.setPartition(partition).build(),
                  Precedence.of(query),
                  reply -> replied(lineup, reducer, runsLastStage, reply)));
    }
    // A source gives a slice only to the reducer that the root has named to it.
    for (Part source : lineup.needed().subList(partitions, lineup.needed().size())) {
      ReduceRequest notice = ReduceRequest.newBuilder().setAttempt(attempt).setRound(round).build();
      calls.add(
          context
              .calls()
              .call(source.aggregator(), Procedures.ROUND, notice, Calls.URGENT, _ -> {}));
    }
    if (lineup.prompt) {
      holdups.watch(lineup, request);
    }
  }

  private void replied(
      ShuffleAttempt lineup, Part reducer, boolean runsLastStage, ReduceReply reply) {
    if (runsLastStage && reply.hasRows()) {
      lineup.result = reply;
      settle(lineup);
    } else {
      holdups.complained(lineup, reducer, reply.getSilentSourcesList());
    }
  }

  private static List<Bundle> sizesOf(List<Sealed> seals) {
    return seals.stream().map(held -> held.seal().getBundle()).toList();
  }
}
