package org.muster.lab.simulation.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.muster.core.execution.BatchCodec;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.EngineLoad;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.FailureCause;
import org.muster.core.query.Layout;
import org.muster.core.query.LookUps;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.query.TypedBatch;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.lab.simulation.costs.CostTable;
import org.muster.testkit.world.SimulatedLoop;

/**
 * An engine that computes {@link Provenance} in the time that the real one would take over the
 * rows.
 */
public final class ModelEngine implements Engine, BatchCodec, EngineLoad {
  private static final long SPILL_MILLIS = 3;
  private static final String FAILING = "This peer's disk is failing.";

  private record Total(Provenance provenance, Volume volume, long destination) {}

  private final ModelSite site;
  private final Loop loop;
  private final Jobs work;

  public ModelEngine(ModelSite site, SimulatedLoop loop) {
    this.site = site;
    this.loop = loop;
    work = loop.timed().<Jobs>map(EngineThreads::new).orElseGet(() -> new WorkQueue(site, loop));
  }

  /** Jobs that are running or waiting. */
  public int jobs() {
    return work.size();
  }

  @Override
  public Cancellable contribute(
      Query query, long leastSequence, Attempts attempts, Consumer<Contribution> done) {
    ModelPlan plan = site.planOf(query);
    double millis = site.charge(plan.costs().scanMillis().applyAsDouble(site));
    return work.submit(
        query,
        LookUps.isLookUp(query.getPlan()),
        millis + site.scanDelayMillis(),
        attempts::started,
        () -> done.accept(contribution(query, plan, leastSequence)));
  }

  @Override
  public Cancellable merge(
      Query query, List<Submission> submissions, Consumer<Computed<Merged>> done) {

    List<Bundle> bundles = new ArrayList<>();
    ImmutableMap.Builder<String, String> rejected = ImmutableMap.builder();
    for (Submission submission : submissions) {
      // The model has no values to check, so a negative number of rows stands for every breach.
      if (submission.rows().getBatchesList().stream().anyMatch(batch -> batch.getRows() < 0)) {
        rejected.put(submission.site(), "a negative number of rows");
      } else {
        bundles.add(submission.rows());
      }
    }
    return compute(
        query,
        site.planOf(query).costs().merge().millis(rows(bundles)),
        () -> new Merged(merged(query, bundles), rejected.buildOrThrow()),
        done);
  }

  @Override
  public Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done) {
    ModelPlan plan = site.planOf(query);
    Supplier<List<Bundle>> blocks =
        () -> {
          ModelPartitioner partitioner = new ModelPartitioner(query, plan, layout);
          for (Batch batch : merged.getBatchesList()) {
            Parcel parcel = Parcel.decode(batch.getData());
            partitioner.deal(batch.getExchange(), parcel.provenance(), parcel.volume());
          }
          return partitioner.blocks();
        };
    return compute(query, plan.costs().split().millis(rows(List.of(merged))), blocks, done);
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> blocks,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    ModelPlan plan = site.planOf(query);
    Total input = input(plan, stage, blocks);
    if (stage == 1) {
      site.countRehashed(input.volume().rows());
    }
    Supplier<List<Bundle>> outputs =
        () -> {
          ModelPartitioner partitioner = new ModelPartitioner(query, plan, layout);
          for (int exchange = 0; exchange < plan.flows().size(); exchange++) {
            Flow flow = plan.flows().get(exchange);
            if (flow.stage() == stage) {
              Volume survivors = flow.survivors(input.volume());
              partitioner.deal(exchange, input.provenance().through(exchange), survivors);
            }
          }
          return partitioner.blocks();
        };
    return compute(query, plan.stage(stage).cost().millis(input.volume().rows()), outputs, done);
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
    ModelPlan plan = site.planOf(query);
    Total input = input(plan, plan.lastStage(), blocks);
    return compute(
        query,
        plan.stage(plan.lastStage()).cost().millis(input.volume().rows()),
        input.provenance()::toJson,
        computed ->
            done.accept(
                plan.failsProof() && computed instanceof Computed.Value
                    ? new Computed.QueryFault<>(
                        "The hint may have changed the answer.",
                        FailureCause.newBuilder().setUnproved(true).build())
                    : computed));
  }

  @Override
  public Cancellable haveSameRows(
      Query query, List<Bundle> blocks, List<Bundle> others, Consumer<Computed<Boolean>> done) {
    Function<Bundle, Total> contents = block -> total(List.of(block), _ -> true);
    return compute(
        query,
        Shape.Rates.ROWS.millis(2 * rows(blocks)),
        () -> blocks.stream().map(contents).toList().equals(others.stream().map(contents).toList()),
        done);
  }

  @Override
  public Cancellable spill(Query query, Bundle rows, Consumer<Computed<Bundle>> done) {
    return loop.schedule(
        SPILL_MILLIS,
        () ->
            done.accept(
                site.isFailing() ? new Computed.PeerFault<>(FAILING) : new Computed.Value<>(rows)));
  }

  @Override
  public PlanVersion planVersion() {
    return site.planVersion();
  }

  @Override
  public Cancellable encodeDeltas(
      List<TypedBatch> batches, Consumer<Computed<List<TypedBatch>>> done) {
    return computeDeltas(batches, () -> ModelDeltas.encode(batches), done);
  }

  @Override
  public Cancellable decodeDeltas(List<TypedBatch> batches, Consumer<Computed<List<Batch>>> done) {
    return computeDeltas(batches, () -> ModelDeltas.decode(batches), done);
  }

  @Override
  public Cancellable probe(Runnable done) {
    return computeDeltas(List.of(), () -> true, _ -> done.run());
  }

  @Override
  public long backlogMillis() {
    return work.backlogMillis();
  }

  @Override
  public int slowdownPercent() {
    return work.slowdownPercent();
  }

  private <T> Cancellable computeDeltas(
      List<TypedBatch> batches, Supplier<T> result, Consumer<Computed<T>> done) {
    long rows = batches.stream().mapToLong(typed -> typed.getBatch().getRows()).sum();
    Query aheadOfAll = Query.newBuilder().setIssuedAtMillis(Long.MIN_VALUE).build();
    return compute(
        aheadOfAll, Shape.Rates.JOB_MILLIS + rows * ModelDeltas.MILLIS_PER_ROW, result, done);
  }

  private <T> Cancellable compute(
      Query query, double coreMillis, Supplier<T> result, Consumer<Computed<T>> done) {
    checkArgument(
        !Shape.CHANGED_OPERATOR.isOf(query.getSql()) || planVersion().stamp(query).equals(query),
        "An engine was given a plan of another version");
    return work.submit(
        query,
        true,
        site.charge(coreMillis),
        () -> {},
        () ->
            done.accept(
                site.isFailing()
                    ? new Computed.PeerFault<>(FAILING)
                    : new Computed.Value<>(result.get())));
  }

  private Contribution contribution(Query query, ModelPlan plan, long leastSequence) {
    Optional<MissingSite.Reason> absence = site.absence();
    if (absence.isPresent()) {
      return Contribution.newBuilder().setAbsent(absence.get()).build();
    }
    CoveredSite snapshot = site.read(leastSequence);
    if (Shape.DIVISION_BY_ZERO.isOf(query.getSql()) && snapshot.getSequence() % 2 == 1) {
      return Contribution.newBuilder().setFailure("division by zero").build();
    }
    Bundle.Builder bundle = Bundle.newBuilder();
    for (int exchange = 0; exchange < plan.flows().size(); exchange++) {
      Flow flow = plan.flows().get(exchange);
      if (flow.stage() == 0) {
        Provenance provenance = plan.contribution(query.getSql(), snapshot, exchange);
        Volume volume = flow.sentBy(site);
        bundle.addBatches(
            ModelPartitioner.parcel(query, flow, provenance, volume, Parcel.UNDEALT)
                .toBatch(exchange, site.paddedBytes()));
      }
    }
    return Contribution.newBuilder()
        .setRows(Contribution.Rows.newBuilder().setSnapshot(snapshot).setBundle(bundle))
        .build();
  }

  private Bundle merged(Query query, List<Bundle> bundles) {
    ModelPlan plan = site.planOf(query);
    Bundle.Builder merged = Bundle.newBuilder();
    for (int exchange = 0; exchange < plan.flows().size(); exchange++) {
      Flow flow = plan.flows().get(exchange);
      if (flow.stage() == 0) {
        Total total = total(bundles, Integer.valueOf(exchange)::equals);
        Volume volume = flow.merged(total.volume(), total.provenance().count());
        merged.addBatches(
            ModelPartitioner.parcel(query, flow, total.provenance(), volume, total.destination())
                .toBatch(exchange, site.paddedBytes())
                .addAllHeavyKeys(ModelPartitioner.heavyKeys(volume)));
      }
    }
    return merged.build();
  }

  private static Total input(ModelPlan plan, int stage, List<Bundle> blocks) {
    CostTable.Stage reader = plan.stage(stage);
    Total total = total(blocks, reader.reads()::contains);
    checkArgument(
        !reader.single() || ModelPartitioner.isForPartitionZero(total.destination()),
        "A single stage was given another partition's rows");
    return total;
  }

  private static Total total(List<Bundle> bundles, IntPredicate wanted) {
    Provenance provenance = Provenance.NOTHING;
    Volume volume = Volume.NOTHING;
    long destination = Parcel.UNDEALT;
    for (Bundle bundle : bundles) {
      for (Batch batch : bundle.getBatchesList()) {
        if (wanted.test(batch.getExchange())) {
          Parcel parcel = Parcel.decode(batch.getData());
          provenance = provenance.plus(parcel.provenance());
          volume = volume.plus(parcel.volume());
          destination = commonDestination(destination, parcel.destination());
        }
      }
    }
    return new Total(provenance, volume, destination);
  }

  private static long commonDestination(long one, long other) {
    checkArgument(
        one == Parcel.UNDEALT || other == Parcel.UNDEALT || one == other,
        "Rows of two partitions, or of two layouts, have met");
    return one == Parcel.UNDEALT ? other : one;
  }

  private static long rows(List<Bundle> bundles) {
    long rows = 0;
    for (Bundle bundle : bundles) {
      for (Batch batch : bundle.getBatchesList()) {
        rows += batch.getRows();
      }
    }
    return rows;
  }
}
