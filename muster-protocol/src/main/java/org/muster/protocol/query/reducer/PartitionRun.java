package org.muster.protocol.query.reducer;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.attestation.Digests;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.query.Precedence;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.MemoryBudget;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.role.Counters;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Efforts;
import org.muster.protocol.query.role.Exhibits;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.role.Output;
import org.muster.protocol.query.role.SharedStages;
import org.muster.protocol.query.role.StepWork;
import org.muster.protocol.query.wire.Exhibit;
import org.muster.protocol.query.wire.Round;
import org.muster.protocol.query.wire.Step;
import org.muster.protocol.query.wire.Topology;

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

  /** Names one block in the reducer's store. */
  record Input(String sender, long name, int producer) {}

  record Stage(int number, List<Input> inputs) {}

  record Result(List<Bundle> read, List<Bundle> made) {}

  /** A stage with fewer rows takes less time than its check's trip to the root. */
  private static final long LEAST_PREVIEWED_ROWS = 100_000;

  /** An answer's rows beyond this need room, and only one round of a reducer may hold such. */
  private static final int SMALL_RESULT_BYTES = 256 << 10;

  private final Job job;
  private final String root;
  private final BlockStore store;
  private final SharedStages<Stage, Result> shared;
  private final Exhibits exhibits;
  private final Layout layout;
  private final Topology topology;
  private final int partition;
  private final Round round;
  private final Predicate<PartitionRun> mayHoldLargeRows;
  private final List<Step> steps = new ArrayList<>();
  private final List<Output> outputs = new ArrayList<>();
  private State state;
  private int stage;
  private List<Input> inputs = List.of();
  private Cancellable work = Cancellable.NOTHING;
  private Cancellable room = Cancellable.NOTHING;
  private Cancellable shown = Cancellable.NOTHING;
  private boolean hasWaitedForRoom;
  private @Nullable ByteString rows;

  PartitionRun(
      Job job,
      String root,
      BlockStore store,
      SharedStages<Stage, Result> shared,
      Exhibits exhibits,
      Layout layout,
      int partition,
      Round round,
      Predicate<PartitionRun> mayHoldLargeRows) {
    this.mayHoldLargeRows = mayHoldLargeRows;
    this.job = job;
    this.root = root;
    this.store = store;
    this.shared = shared;
    this.exhibits = exhibits;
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

  /** The producers of the blocks that its next stage lacks. */
  List<String> awaited() {
    return inputs.stream()
        .filter(input -> state == State.AWAITING_BLOCKS && !store.has(input.sender(), input.name()))
        .map(input -> input.sender())
        .distinct()
        .toList();
  }

  boolean lacksFirstBlocks() {
    return state == State.AWAITING_BLOCKS && steps.isEmpty() && !hasItsBlocks();
  }

  private boolean hasItsBlocks() {
    return inputs.stream().allMatch(input -> store.has(input.sender(), input.name()));
  }

  void advance() {
    outputs.forEach(output -> output.pushTo(round.getReducersList()));
    if (state != State.AWAITING_BLOCKS || !hasItsBlocks()) {
      return;
    }
    state = State.COMPUTING;
    job.trace().mark("reducing");
    List<Bundle> blocks =
        inputs.stream().map(input -> store.get(input.sender(), input.name())).toList();
    long startedAt = job.now();
    work =
        stage == topology.lastStage()
            ? job.<ByteString>compute(
                done -> stepWork().finish(blocks, done),
                result -> finished(blocks, result, startedAt))
            : shared.compute(
                new Stage(stage, inputs),
                done -> reduce(stage, blocks, done),
                result -> computed(result.read(), result.made(), null, startedAt));
  }

  private Cancellable reduce(int number, List<Bundle> blocks, Consumer<Result> result) {
    if (Efforts.rowsOf(blocks) >= LEAST_PREVIEWED_ROWS) {
      Step.Builder begun = Step.newBuilder();
      begun.getAttestationBuilder().setStage(number);
      exhibits.preview(exhibitOf(begun), inputNames());
    }
    return job.<List<Bundle>>compute(
        done -> stepWork().reduce(number, blocks, done),
        made -> job.hold(made, held -> result.accept(new Result(blocks, held))));
  }

  private Exhibit exhibitOf(Step.Builder step) {
    var exhibit = Exhibit.newBuilder().setStep(step).setLayout(layout).setName(blockName());
    inputs.forEach(input -> exhibit.addInputsBuilder().setName(input.name()));
    return exhibit.build();
  }

  private long blockName() {
    return Topology.blockName(number(), stage, partition);
  }

  private List<BlockStore.Name> inputNames() {
    return inputs.stream().map(input -> new BlockStore.Name(input.sender(), input.name())).toList();
  }

  private StepWork stepWork() {
    return new StepWork(job.context(), job.query(), layout);
  }

  @Override
  public void cancel() {
    work.cancel();
    room.cancel();
    if (rows != null) {
      shown.cancel();
    }
    rows = null;
    state = State.FINISHED;
  }

  /**
   * The size of an answer is known only once it has been computed. If there is no room for it then,
   * it is dropped, and computed again when there is.
   */
  private void finished(List<Bundle> read, ByteString result, long startedAt) {
    boolean isSmall = result.size() <= SMALL_RESULT_BYTES;
    if (!isSmall && !mayHoldLargeRows.test(this)) {
      cancel();
      return;
    }
    MemoryBudget budget = job.context().transfers().results();
    Optional<Cancellable> taken =
        isSmall || hasWaitedForRoom
            ? Optional.of(budget.charge(result.size()))
            : budget.tryReserve(result.size());
    room.cancel();
    if (taken.isPresent()) {
      room = job.own(taken.get());
      computed(read, List.of(), result, startedAt);
    } else {
      hasWaitedForRoom = true;
      room = job.own(budget.reserve(result.size(), Precedence.of(job.query()), this::computeAgain));
    }
  }

  private void computeAgain() {
    state = State.AWAITING_BLOCKS;
    job.reviewSoon();
  }

  private void computed(
      List<Bundle> read, List<Bundle> made, @Nullable ByteString result, long startedAt) {
    long millis = job.now() - startedAt;
    job.trace().mark(result == null ? "reduced" : "finished");
    job.digest(
        ImmutableList.copyOf(Iterables.concat(read, made)),
        digests -> {
          if (state == State.FINISHED) {
            return;
          }
          Output output = new Output(job, root, blockName(), made);
          List<ByteString> allRead =
              IntStream.range(0, read.size())
                  .mapToObj(
                      place ->
                          Digests.ofBlock(inputs.get(place).name(), partition, digests.get(place)))
                  .toList();
          List<ByteString> written =
              result == null
                  ? output.digests(digests.subList(read.size(), digests.size()))
                  : List.of(Digests.ofResult(result));
          Step.Builder step =
              job.context()
                  .attestations()
                  .reducerStep(
                      job.query(),
                      stage,
                      partition,
                      newlyRead(read, allRead),
                      written,
                      Digests.ofBasis(job.query().getPlan(), layout, allRead, written))
                  .setRound(number());
          if (Efforts.areWanted(job.query().getPlan())) {
            step.setEffort(Efforts.of(stage, job.context().self(), millis, read, made));
          }
          steps.add(step.build());
          shown =
              exhibits.add(
                  exhibitOf(step),
                  inputNames(),
                  result == null ? made : List.of(StepWork.blockOf(result)));
          if (result != null && !job.payToSend(root, result.size())) {
            return;
          }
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
        signed.add(digests.get(place));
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
