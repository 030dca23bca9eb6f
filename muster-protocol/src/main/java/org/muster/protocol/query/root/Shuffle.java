package org.muster.protocol.query.root;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.core.query.Layout;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.Assignment;
import org.muster.protocol.query.wire.Topology;

/**
 * The root's reducers for one layout, and the rounds that they run.
 *
 * <p>When a reducer is lost, {@link #review} makes a new {@link Assignment} with its successor. The
 * aggregators then push their blocks to that one, and a new round starts. It has the same seals if
 * it can, so that the other reducers need not compute their first stage again.
 */
final class Shuffle {
  private final Job job;
  private final Layout layout;
  private final List<PartitionTracker> partitions;
  private final Speculation speculation;
  private final List<RoundTracker> rounds = new ArrayList<>();
  private List<Holder> reducers = List.of();
  private Assignment assignment;

  /**
   * @param before the assignment that the aggregators have now, if this replaces an earlier layout
   */
  Shuffle(RootContext rootContext, Speculation speculation, Layout layout, Assignment before) {
    this.job = rootContext.job();
    this.speculation = speculation;
    this.layout = layout;
    this.assignment = before;
    this.partitions =
        IntStream.range(0, layout.getPartitions())
            .mapToObj(
                partition -> new PartitionTracker(rootContext, layout, partition, this::isReducer))
            .toList();
  }

  Layout layout() {
    return layout;
  }

  /** Keeps a reducer for every partition, and says where aggregators should push. */
  Assignment review() {
    List<Holder> present = partitions.stream().flatMap(each -> each.reducer().stream()).toList();
    if (present.size() == partitions.size() && !present.equals(reducers)) {
      reducers = present;
      var next = Assignment.newBuilder().setNumber(assignment.getNumber() + 1).setLayout(layout);
      present.forEach(
          holder -> next.addReducersBuilder().setSite(holder.site()).setStore(holder.id()));
      assignment = next.build();
      if (hasBegun()) {
        rounds.getLast().choiceToRepeat(assignment).ifPresent(this::run);
      }
    }
    if (hasBegun()) {
      rounds.getLast().doubtLostAggregators(job);
    }
    if (isUnderWay()) {
      int stages = job.query().getPlan().getStagesCount();
      speculation.review(partitions, Topology.progress(stages, false));
    }
    return assignment;
  }

  void reviewChecks() {
    partitions.forEach(PartitionTracker::reviewChecks);
  }

  boolean hasBegun() {
    return !rounds.isEmpty();
  }

  int roundsStarted() {
    return rounds.size();
  }

  /** The reducer that reported last, but for the first partition's, which waits for all others. */
  List<String> lastReducer() {
    return partitions.stream()
        .skip(1)
        .filter(_ -> hasBegun())
        .max(Comparator.comparingLong(PartitionTracker::reportedAt))
        .map(PartitionTracker::workers)
        .orElse(List.of());
  }

  /** Whether the newest round should finish with no more help. */
  boolean isUnderWay() {
    return hasBegun() && !rounds.getLast().isInDoubt(assignment);
  }

  /** Starts a round over those aggregators' seals, unless the newest is just that. */
  void run(Choice offered) {
    Choice choice = hasBegun() ? rounds.getLast().choiceInPlaceOf(offered) : offered;
    if (!reducers.isEmpty() && !(hasBegun() && rounds.getLast().isSameAs(choice, assignment))) {
      job.context().counters().add(Counter.ROUNDS, 1);
      job.context().counters().add(Counter.ROUND_PARTITIONS, partitions.size());
      rounds.add(
          new RoundTracker(
              rounds.size() + 1, job.query().getPlan(), choice, assignment, partitions, reducers));
      rounds.getLast().start();
    }
  }

  Optional<RoundTracker.Result> result() {
    return rounds.stream().flatMap(round -> round.result().stream()).findFirst();
  }

  private boolean isReducer(String site) {
    return partitions.stream().anyMatch(partition -> partition.isAt(site));
  }

  void close() {
    partitions.forEach(PartitionTracker::close);
  }
}
