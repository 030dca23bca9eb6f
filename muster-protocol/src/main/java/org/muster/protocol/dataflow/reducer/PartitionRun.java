package org.muster.protocol.dataflow.reducer;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.attestation.Digests;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dataflow.engine.Engine;
import org.muster.protocol.dataflow.role.Counters;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.role.Efforts;
import org.muster.protocol.dataflow.role.Job;
import org.muster.protocol.dataflow.role.Output;
import org.muster.protocol.dataflow.transfer.BlockStore;
import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.dataflow.wire.Step;
import org.muster.protocol.dataflow.wire.Topology;

/**
 * One partition's way through the stages of one round. A stage runs when it has one block, even an
 * empty one, from each producer that the round names, and never on less. So HAVING, LIMIT and outer
 * joins are decided over exactly the manifest. If a block never comes, the root starts another
 * round.
 */
final class PartitionRun implements Cancellable {
  /** The states of a run. It goes between the first two once for each stage. */
  private enum State {
    AWAITING_BLOCKS,
    COMPUTING,
    FINISHED
  }

  private record Input(String sender, long name, int producer) {}

  private final Job job;
  private final String root;
  private final BlockStore store;
  private final Layout layout;
  private final Topology topology;
  private final int partition;
  private final Round round;
  private final List<Step> steps = new ArrayList<>();
  private final List<Output> outputs = new ArrayList<>();
  private State state;
  private int stage;
  private List<Input> inputs = List.of();
  private Cancellable work = Cancellable.NOTHING;
  private @Nullable ByteString rows;

  PartitionRun(Job job, String root, BlockStore store, Layout layout, int partition, Round round) {
    this.job = job;
    this.root = root;
    this.store = store;
    this.layout = layout;
    this.topology = new Topology(job.query().getPlan(), layout.getPartitions());
    this.partition = partition;
    this.round = round;
    this.state = moveToNextStage();
  }

  int number() {
    return round.getNumber();
  }

  List<Step> steps() {
    return steps;
  }

  /** The answer's rows. Only partition 0 ever has them. */
  Optional<ByteString> rows() {
    return Optional.ofNullable(rows);
  }

  int progress() {
    return Topology.progress(
        stage, !outputs.stream().allMatch(output -> output.isDeliveredTo(round.getReducersList())));
  }

  void advance() {
    if (state != State.AWAITING_BLOCKS
        || !inputs.stream().allMatch(input -> store.has(input.sender(), input.name()))) {
      return;
    }
    state = State.COMPUTING;
    List<Bundle> blocks =
        inputs.stream().map(input -> store.get(input.sender(), input.name())).toList();
    Engine engine = job.context().engine();
    long startedAt = job.now();
    work =
        stage == topology.lastStage()
            ? job.<ByteString>compute(
                done -> engine.finish(job.query(), blocks, done),
                result -> computed(blocks, List.of(), result, startedAt))
            : job.<List<Bundle>>compute(
                done -> engine.reduce(job.query(), stage, blocks, layout, done),
                made ->
                    job.hold(
                        made.subList(0, topology.receivers(stage)),
                        held -> computed(blocks, held, null, startedAt)));
  }

  @Override
  public void cancel() {
    work.cancel();
  }

  private void computed(
      List<Bundle> read, List<Bundle> made, @Nullable ByteString result, long startedAt) {
    long millis = job.now() - startedAt;
    job.digest(
        ImmutableList.copyOf(Iterables.concat(read, made)),
        digests -> {
          Output output =
              new Output(job, root, Topology.blockName(number(), stage, partition), made);
          List<ByteString> written =
              result == null
                  ? output.digests(digests.subList(read.size(), digests.size()))
                  : List.of(Digests.ofResult(result));
          Step.Builder step =
              job.context()
                  .attestations()
                  .reducerStep(job.query(), stage, partition, newlyRead(read, digests), written)
                  .setRound(number());
          if (Efforts.areWanted(job.query().getPlan())) {
            step.setEffort(Efforts.of(stage, job.context().self(), millis, read, made));
          }
          steps.add(step.build());
          rows = result;
          outputs.add(output);
          output.pushTo(round.getReducersList());
          state = moveToNextStage();
        });
  }

  /** The digests of the inputs that no earlier stage of this partition has read. */
  private List<ByteString> newlyRead(List<Bundle> read, List<ByteString> digests) {
    List<Integer> producers = topology.newProducers(stage, partition);
    Counters counters = job.context().counters();
    List<ByteString> signed = new ArrayList<>();
    for (int place = 0; place < inputs.size(); place++) {
      Input input = inputs.get(place);
      if (producers.contains(input.producer())) {
        signed.add(Digests.ofBlock(input.name(), partition, digests.get(place)));
        if (input.producer() == 0) {
          counters.add(Counter.REHASHED_ROWS_IN, Efforts.rowsOf(List.of(read.get(place))));
        }
      }
    }
    counters.raise(Counter.WIDEST_FAN_IN, inputs.stream().map(Input::sender).distinct().count());
    return signed;
  }

  private State moveToNextStage() {
    stage = topology.stageAfter(stage, partition);
    if (stage > topology.lastStage()) {
      return State.FINISHED;
    }
    inputs = topology.producers(stage).stream().flatMap(this::blocksOf).toList();
    return State.AWAITING_BLOCKS;
  }

  private Stream<Input> blocksOf(int producer) {
    if (producer == 0) {
      return round.getSourcesList().stream()
          .map(source -> new Input(source.getAggregator(), source.getSeal(), 0));
    }
    return IntStream.range(0, topology.width(producer))
        .mapToObj(
            from ->
                new Input(
                    round.getReducers(from).getSite(),
                    Topology.blockName(number(), producer, from),
                    producer));
  }
}
