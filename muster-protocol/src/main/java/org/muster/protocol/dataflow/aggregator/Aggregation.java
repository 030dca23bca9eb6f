package org.muster.protocol.dataflow.aggregator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dataflow.role.BackupReducers;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.wire.CollectReply;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.dataflow.wire.Promise;
import org.muster.protocol.dataflow.wire.ReduceReply;
import org.muster.protocol.dataflow.wire.ReduceRequest;
import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.dataflow.wire.Seal;
import org.muster.protocol.dataflow.wire.SealId;
import org.muster.protocol.dataflow.wire.SliceReply;
import org.muster.protocol.dataflow.wire.SliceRequest;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Responder;

/**
 * All that one peer holds for one attempt: its cell's seals, and its partition of each round.
 *
 * <p>Its ID is random and never made again, and a round names aggregations, not sites. An
 * aggregation computes each thing once and keeps it to its end. So every reader of a slice sees the
 * same execution, and attempts cannot mix, even where SQL would let two executions differ.
 */
final class Aggregation {
  /** Merged rows up to this size ride with their seal, which may save the round two hops. */
  private static final int WHOLE_SEAL_BYTES = 32 << 10;

  /** How long the root may take to call again after a reply. */
  private static final long UNCLAIMED_MILLIS = 12_000;

  private record Slicing(int version, Layout layout) {}

  private final long id;
  private final String root;
  private final Job job;
  private final Runnable onEnd;
  private final CellCollection collection;
  private final Reducer reducer;
  private final SliceAccess access = new SliceAccess();

  /** The last is still to come. */
  private final List<Eventual<Bundle>> mergedByVersion = new ArrayList<>(List.of(new Eventual<>()));

  private final Map<Slicing, Eventual<List<Bundle>>> slices = new HashMap<>();
  private final List<Responder<CollectReply>> rootCalls = new ArrayList<>();
  private @Nullable CollectReply newest;
  private Cancellable unclaimed = Cancellable.NOTHING;

  Aggregation(
      Context context, long id, Query query, String root, CollectRequest request, Runnable onEnd) {
    this.id = id;
    this.root = root;
    this.job = new Job(context, query, root, this::report);
    this.onEnd = onEnd;
    this.collection = new CellCollection(job, request, this::turnedHeavy, this::sealed);
    this.reducer = new Reducer(job);
  }

  String asker() {
    return job.query().getAskingSite();
  }

  void start() {
    job.context().counters().add(Counter.CELLS_COLLECTED, 1);
    collection.start();
    doubtPredecessor();
    // In a busy pact no round starts ahead, so it would be one more frame for nothing.
    if (!job.context().backlogs().areManyBehind()) {
      promise(true);
    }
  }

  void collect(CollectRequest request, Responder<CollectReply> responder) {
    rootCalls.add(responder);
    unclaimed.cancel();
    responder.onAbandoned(
        () -> {
          rootCalls.remove(responder);
          if (rootCalls.isEmpty()) {
            end();
          }
        });
    if (newest != null
        && !(newest.hasSeal() && newest.getSeal().getId().equals(request.getKnown()))) {
      report(newest);
    }
  }

  void roundBegan(Round round) {
    access.rootHasStarted(round);
  }

  void reduce(ReduceRequest request, Responder<ReduceReply> responder) {
    Round round = request.getRound();
    roundBegan(round);
    int partitions = round.getLayout().getPartitions();
    int partition = request.getPartition();
    SealId own =
        partition >= 0 && partition < partitions && partitions <= round.getSourcesCount()
            ? round.getSources(BackupReducers.reducerOf(round, partition)).getSeal()
            : SealId.getDefaultInstance();
    if (holds(own) && request.getInquiry()) {
      responder.reply(
          ReduceReply.newBuilder().addAllSilentSources(reducer.holdups(request)).build());
    } else if (holds(own)) {
      mergedByVersion.get(own.getVersion()).then(_ -> collection.roundHasBegun());
      reducer.run(request).then(responder::reply);
    } else {
      responder.reply(ReduceReply.getDefaultInstance());
    }
  }

  void slice(SliceRequest request, Responder<SliceReply> responder) {
    int partitions = request.getLayout().getPartitions();
    int partition = request.getPartition();
    if (!holds(request.getSeal())
        || partition < 0
        || partition >= partitions
        || partitions > 1 << Cells.MOST_BITS) {
      responder.reply(SliceReply.getDefaultInstance());
      return;
    }
    access.whenAllowed(request, responder, () -> serve(request, responder));
  }

  private void serve(SliceRequest request, Responder<SliceReply> responder) {
    int partition = request.getPartition();
    Eventual<List<Bundle>> all =
        request.getStage() == 0
            ? slicesOf(new Slicing(request.getSeal().getVersion(), request.getLayout()))
            : reducer.output(request.getRound(), request.getStage(), request.getProducer());
    all.then(
        bundles ->
            responder.reply(
                partition < bundles.size()
                    ? SliceReply.newBuilder()
                        .setSlice(bundles.get(partition))
                        .addAllEfforts(
                            request.getStage() == 0
                                ? List.of()
                                : reducer.efforts(request.getRound()))
                        .build()
                    : SliceReply.getDefaultInstance()));
  }

  private boolean holds(SealId seal) {
    return seal.getAggregation() == id
        && seal.getVersion() >= 0
        && seal.getVersion() < mergedByVersion.size();
  }

  private Eventual<List<Bundle>> slicesOf(Slicing slicing) {
    Eventual<List<Bundle>> known = slices.get(slicing);
    if (known != null) {
      return known;
    }
    Eventual<List<Bundle>> split = new Eventual<>();
    slices.put(slicing, split);
    Eventual<Bundle> rows = mergedByVersion.get(slicing.version());
    rows.then(
        merged ->
            job.<List<Bundle>>compute(
                done -> job.context().engine().split(job.query(), merged, slicing.layout(), done),
                split::set));
    return split;
  }

  private void sealed(Seal.Builder seal, Bundle merged) {
    seal.getIdBuilder().setAggregation(id).setVersion(mergedByVersion.size() - 1);
    mergedByVersion.getLast().set(merged);
    mergedByVersion.add(new Eventual<>());
    seal.setWhole(merged.getSerializedSize() <= WHOLE_SEAL_BYTES).setBundle(merged);
    if (!seal.getWhole()) {
      seal.getBundleBuilder().getBatchesBuilderList().forEach(batch -> batch.clearData());
    }
    report(CollectReply.newBuilder().setSeal(seal).build());
  }

  private void report(CollectReply reply) {
    newest = reply;
    if (!rootCalls.isEmpty()) {
      rootCalls.forEach(call -> call.reply(reply));
      rootCalls.clear();
      unclaimed = job.context().loop().schedule(UNCLAIMED_MILLIS, this::end);
    }
  }

  /**
   * If the role is another's by rank, that one has likely stalled, and would be awaited as a site.
   */
  private void doubtPredecessor() {
    var overlay = job.context().overlay();
    Cells cells = new Cells(overlay.roster(), job.query().getCellBits());
    cells
        .owner(
            cells.slotOf(job.query().getKey()),
            cells.cellOf(overlay.self()),
            site -> !overlay.detector().suspects(site))
        .ifPresent(owner -> overlay.detector().check(owner.site(), 0));
  }

  private void turnedHeavy() {
    job.context().backlogs().tookHeavyRole();
    linkToOtherAggregators();
    promise(false);
  }

  private void promise(boolean fewRows) {
    if (newest == null) {
      var promise = Promise.newBuilder().setKey(job.query().getKey()).setFewRows(fewRows);
      promise.getSealBuilder().setAggregation(id).setVersion(0);
      job.context().calls().notice(root, Procedures.PROMISE, promise.build());
    }
  }

  /**
   * An aggregator that stands in for an absent owner has no links on the slot yet. A light query
   * has few reducers, and is not worth a handshake with every cell.
   */
  private void linkToOtherAggregators() {
    var overlay = job.context().overlay();
    Cells cells = new Cells(overlay.roster(), job.query().getCellBits());
    int slot = cells.slotOf(job.query().getKey());
    for (int cell = 0; cell < cells.count(); cell++) {
      cells
          .owner(slot, cell, site -> !overlay.detector().suspects(site))
          .ifPresent(owner -> overlay.detector().check(owner.site(), Long.MAX_VALUE));
    }
  }

  private void end() {
    unclaimed.cancel();
    job.cancel();
    onEnd.run();
  }
}
