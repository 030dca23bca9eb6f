package org.muster.protocol.query.root;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.muster.core.attestation.Digests;
import org.muster.core.plan.Plan;
import org.muster.core.query.Chain;
import org.muster.core.query.Layout;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.trust.Chains;
import org.muster.protocol.query.wire.Assignment;
import org.muster.protocol.query.wire.Round;
import org.muster.protocol.query.wire.Seal;
import org.muster.protocol.query.wire.Step;
import org.muster.protocol.query.wire.Topology;
import org.slf4j.LoggerFactory;

/**
 * One round: a choice of seals, and the reducers that compute the answer over them. Each round is
 * exact over its own manifest, so the first to finish wins, and a false suspicion costs no time.
 */
final class RoundTracker {
  /** The rows of a finished round, with the signed seals and steps that lead to them. */
  record Result(Choice choice, Layout layout, List<Seal> seals, List<Step> steps, ByteString rows) {
    Chain chain() {
      return Chains.of(
          layout, Stream.concat(seals.stream().map(Seal::getStep), steps.stream()).toList());
    }
  }

  /**
   * The blocks that one peer has signed for.
   *
   * @param dismissal gets rid of that peer, for the given reason
   * @param contradiction hears of a reducer that has signed for another block
   */
  private record Producer(
      List<ByteString> outputs, Consumer<String> dismissal, Consumer<String> contradiction) {}

  /** A signed step, and the checks of its holder. */
  private record Held(Step step, CheckTracker checks) {}

  /** The seals and steps of a round, of which each has read what the earlier ones wrote. */
  private record Linked(List<Seal> seals, List<Held> signed) {}

  private static final String OTHER_BLOCK = "a block was not read as it was written";

  private final Topology topology;
  private final Choice choice;
  private final Assignment assignment;
  private final List<PartitionTracker> partitions;
  private final List<Holder> reducers;
  private final Round round;
  private final Map<AggregatorAttempt, Long> lostAt = new HashMap<>();
  private Optional<Linked> linked = Optional.empty();
  private boolean broken;

  RoundTracker(
      int number,
      Plan plan,
      Choice choice,
      Assignment assignment,
      List<PartitionTracker> partitions,
      List<Holder> reducers) {
    this.topology = new Topology(plan, partitions.size());
    this.choice = choice;
    this.assignment = assignment;
    this.partitions = partitions;
    this.reducers = reducers;
    this.round =
        Round.newBuilder()
            .setNumber(number)
            .addAllSources(choice.sources())
            .addAllReducers(assignment.getReducersList())
            .build();
  }

  void start() {
    partitions.forEach(partition -> partition.run(round));
  }

  /**
   * Blocks are not acknowledged, and only their aggregator can repair their loss. So the seals of
   * one that is gone are given up if a reducer says afterwards that it still awaits them.
   */
  void doubtLostAggregators(Job job) {
    for (Choice.Offer offer : choice.offers()) {
      AggregatorAttempt attempt = offer.attempt();
      if (attempt.holder.isLive()) {
        lostAt.remove(attempt);
      } else {
        long since = lostAt.computeIfAbsent(attempt, _ -> job.now());
        attempt.hasLostBlocks |= isAwaitedSince(attempt.holder.site(), since);
      }
    }
  }

  private boolean isAwaitedSince(String producer, long moment) {
    for (int partition = 0; partition < partitions.size(); partition++) {
      PartitionTracker tracker = partitions.get(partition);
      var report = tracker.reportOf(reducers.get(partition));
      if (tracker.reportedAt() > moment
          && report.getRound() == round.getNumber()
          && report.getAwaitedList().contains(producer)) {
        return true;
      }
    }
    return false;
  }

  /** Whether one of its peers has been lost or has needed a backup. It may finish all the same. */
  boolean isInDoubt(Assignment present) {
    return broken || present.getNumber() != assignment.getNumber() || !canFeed(assignment);
  }

  /** Its choice, if reducers have been replaced and nothing else is amiss. */
  Optional<Choice> choiceToRepeat(Assignment present) {
    return !broken && present.getNumber() != assignment.getNumber() && canFeed(present)
        ? Optional.of(choice)
        : Optional.empty();
  }

  /**
   * Its own choice if the other only adds later seals, and otherwise that other. Such seals mend
   * nothing, and every reducer and checker would start again for them.
   */
  Choice choiceInPlaceOf(Choice other) {
    return !broken && aggregatorsOf(choice).equals(aggregatorsOf(other)) ? choice : other;
  }

  private static List<AggregatorAttempt> aggregatorsOf(Choice choice) {
    return Lists.transform(choice.offers(), Choice.Offer::attempt);
  }

  private boolean canFeed(Assignment fed) {
    return choice.offers().stream().allMatch(offer -> canFeed(offer, fed));
  }

  private static boolean canFeed(Choice.Offer offer, Assignment fed) {
    AggregatorAttempt attempt = offer.attempt();
    return attempt.isUsable(fed) && !attempt.isStuck(fed) && !offer.group().isTooLate(attempt, fed);
  }

  boolean isSameAs(Choice other, Assignment present) {
    return present.getNumber() == assignment.getNumber()
        && other.sources().equals(round.getSourcesList());
  }

  /**
   * Empty until the rows, every signature and every confirmation are here. If a reducer has signed
   * for another block than its producer has, the root cannot tell which of them is wrong. It
   * dismisses the reducer, and the producer too unless that is an aggregator: see {@link
   * #producerOf}.
   */
  Optional<Result> result() {
    ByteString rows =
        partitions.getFirst().reportOf(reducers.getFirst()).getRowsMap().get(round.getNumber());
    if (rows == null || broken) {
      return Optional.empty();
    }
    linked = linked.or(this::link).filter(chain -> endsIn(chain, rows));
    return linked.flatMap(chain -> confirm(chain.seals(), chain.signed(), rows));
  }

  /** Compares every block's two digests, which is too much to do again for each verdict. */
  private Optional<Linked> link() {
    List<Seal> seals = new ArrayList<>();
    List<Held> signed = new ArrayList<>();
    ListMultimap<Integer, Producer> byStage = ArrayListMultimap.create();
    for (Choice.Offer offer : choice.offers()) {
      // Seals are only ever added to a report, and signed later.
      for (Seal seal :
          offer.attempt().report.getSealsList().subList(0, offer.report().getSealsCount())) {
        if (!seal.hasStep() || !seal.getLayout().equals(assignment.getLayout())) {
          return Optional.empty();
        }
        seals.add(seal);
        signed.add(new Held(seal.getStep(), offer.attempt().checks));
        byStage.put(0, producerOf(seal, offer));
      }
    }
    for (int stage = 1; stage <= topology.lastStage(); stage++) {
      for (int partition = 0; partition < topology.width(stage); partition++) {
        Optional<Step> step = stepOf(stage, partition);
        Consumer<String> dismissal = dismissalOf(partition);
        if (step.isEmpty() || !hasReadWhatWasWritten(step.get(), byStage, dismissal)) {
          return Optional.empty();
        }
        signed.add(
            new Held(step.get(), partitions.get(partition).checksOf(reducers.get(partition))));
        byStage.put(
            stage,
            new Producer(
                step.get().getOutputsList(), dismissal, _ -> dismissal.accept(OTHER_BLOCK)));
      }
    }
    return Optional.of(new Linked(seals, signed));
  }

  private boolean endsIn(Linked chain, ByteString rows) {
    return chain.signed().getLast().step().getOutputsList().equals(List.of(Digests.ofResult(rows)))
        || blame(dismissalOf(0), "its rows are not those that it has signed for");
  }

  private Optional<Result> confirm(List<Seal> seals, List<Held> signed, ByteString rows) {
    List<Step> steps =
        signed.stream()
            .flatMap(held -> held.checks().confirmed(held.step(), choice.manifest()).stream())
            .toList();
    if (steps.size() < signed.size()) {
      return Optional.empty();
    }
    List<Seal> confirmed =
        Streams.zip(
                seals.stream(),
                steps.stream(),
                (seal, step) -> seal.toBuilder().setStep(step).build())
            .toList();
    return Optional.of(
        new Result(
            choice,
            assignment.getLayout(),
            confirmed,
            steps.subList(seals.size(), steps.size()),
            rows));
  }

  /**
   * Any peer can replace a reducer, but an aggregator may be the only one that its cell has. So it
   * is dismissed only when a second reducer contradicts it, which one liar cannot bring about.
   */
  private static Producer producerOf(Seal seal, Choice.Offer offer) {
    AggregatorAttempt attempt = offer.attempt();
    Consumer<String> dismissal = reason -> offer.group().dismiss(attempt.holder, reason);
    return new Producer(
        seal.getStep().getOutputsList(),
        dismissal,
        reducer -> {
          attempt.contradictedBy.add(reducer);
          if (attempt.contradictedBy.size() > 1) {
            dismissal.accept(OTHER_BLOCK);
          }
        });
  }

  private Optional<Step> stepOf(int stage, int partition) {
    return partitions.get(partition).reportOf(reducers.get(partition)).getStepsList().stream()
        .filter(
            step ->
                step.getRound() == round.getNumber() && step.getAttestation().getStage() == stage)
        .findFirst();
  }

  private boolean hasReadWhatWasWritten(
      Step step, ListMultimap<Integer, Producer> byStage, Consumer<String> dismissal) {
    int partition = step.getAttestation().getPartition();
    Iterator<ByteString> read = step.getInputsList().iterator();
    for (int stage : topology.newProducers(step.getAttestation().getStage(), partition)) {
      int receivers = topology.receivers(stage);
      for (Producer producer : byStage.get(stage)) {
        if (producer.outputs().size() != receivers) {
          return blame(producer.dismissal(), "it has signed for the wrong number of blocks");
        }
        if (!read.hasNext() || !read.next().equals(producer.outputs().get(partition))) {
          producer.contradiction().accept(reducers.get(partition).site());
          return blame(dismissal, OTHER_BLOCK);
        }
      }
    }
    if (read.hasNext()) {
      return blame(dismissal, "it has read a block that nobody wrote");
    }
    List<ByteString> inputs =
        topology.inputs(
            step.getAttestation().getStage(),
            partition,
            stage -> Lists.transform(byStage.get(stage), Producer::outputs));
    return Digests.ofBasis(topology.plan(), assignment.getLayout(), inputs, step.getOutputsList())
            .equals(step.getAttestation().getBasis())
        || blame(dismissal, "it has had other inputs checked than it has read");
  }

  private Consumer<String> dismissalOf(int partition) {
    return reason -> partitions.get(partition).dismiss(reducers.get(partition), reason);
  }

  /** Gives the round up. Always false, which is what the failed check then returns. */
  private boolean blame(Consumer<String> dismissal, String reason) {
    broken = true;
    LoggerFactory.getLogger(RoundTracker.class)
        .warn("event=digests_differ round={}", round.getNumber());
    dismissal.accept(reason);
    return false;
  }
}
