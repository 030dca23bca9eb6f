package org.muster.lab.simulation.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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
import org.muster.core.query.Layout;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.query.TypedBatch;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/** An engine that computes {@link Provenance} in the time that DuckDB would take over the rows. */
public final class ModelEngine implements Engine, BatchCodec, EngineLoad {
  private static final double MILLIS_PER_JOB = 1;
  private static final double MILLIS_PER_ROW = 75e-6;

  /** Over the hunt. It is so small because a large merge is dealt as it is made. */
  private static final double MILLIS_PER_DEALT_ROW = 2e-6;

  private static final double USUAL_JOB_MILLIS = 10;
  private static final long SPILL_MILLIS = 3;
  private static final String FAILING = "This peer's disk is failing.";

  private record Total(Provenance provenance, Volume volume, long destination) {}

  private final ModelSite site;
  private final Loop loop;
  private final WorkQueue work;

  public ModelEngine(ModelSite site, Loop loop) {
    this.site = site;
    this.loop = loop;
    work = new WorkQueue(site, loop);
  }

  /** Jobs that are running or waiting. */
  public int jobs() {
    return work.size();
  }

  @Override
  public Cancellable contribute(
      Query query, long leastSequence, Attempts attempts, Consumer<Contribution> done) {
    Shape shape = Shape.of(query.getSql());
    double millis = site.charge(MILLIS_PER_JOB + shape.scanMillis() * site.scannedSize());
    return work.submit(
        query,
        millis + site.scanDelayMillis(),
        attempts::started,
        () -> done.accept(contribution(query, shape)));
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
        rows(bundles) * MILLIS_PER_ROW,
        () -> new Merged(merged(query, bundles), rejected.buildOrThrow()),
        done);
  }

  @Override
  public Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done) {
    Supplier<List<Bundle>> blocks =
        () -> {
          ModelPartitioner partitioner = new ModelPartitioner(query, layout, loop.random());
          for (Batch batch : merged.getBatchesList()) {
            Parcel parcel = Parcel.decode(batch.getData());
            partitioner.deal(batch.getExchange(), parcel.provenance(), parcel.volume());
          }
          return partitioner.blocks();
        };
    return compute(query, rows(List.of(merged)) * MILLIS_PER_DEALT_ROW, blocks, done);
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> blocks,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    Shape shape = Shape.of(query.getSql());
    Total input = input(shape, stage, blocks);
    if (stage == 1) {
      site.countRehashed(input.volume().rows());
    }
    Supplier<List<Bundle>> outputs =
        () -> {
          ModelPartitioner partitioner = new ModelPartitioner(query, layout, loop.random());
          for (int exchange = 0; exchange < shape.flows().size(); exchange++) {
            ModelExchange flow = shape.flows().get(exchange);
            if (flow.stage() == stage) {
              Volume survivors = input.volume().times(flow.survival());
              partitioner.deal(exchange, input.provenance().through(exchange), survivors);
            }
          }
          return partitioner.blocks();
        };
    return compute(query, input.volume().rows() * MILLIS_PER_ROW, outputs, done);
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
    Shape shape = Shape.of(query.getSql());
    Total input = input(shape, shape.lastStage(), blocks);
    return compute(query, input.volume().rows() * MILLIS_PER_ROW, input.provenance()::toJson, done);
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
  public long processorWaitMillis() {
    return site.processorWaitMillis(USUAL_JOB_MILLIS);
  }

  @Override
  public int idlePercent() {
    return site.idlePercent();
  }

  @Override
  public int slowdownPercent() {
    return site.slowdownPercent();
  }

  private <T> Cancellable computeDeltas(
      List<TypedBatch> batches, Supplier<T> result, Consumer<Computed<T>> done) {
    long rows = batches.stream().mapToLong(typed -> typed.getBatch().getRows()).sum();
    Query aheadOfAll = Query.newBuilder().setIssuedAtMillis(Long.MIN_VALUE).build();
    return compute(aheadOfAll, rows * ModelDeltas.MILLIS_PER_ROW, result, done);
  }

  private <T> Cancellable compute(
      Query query, double coreMillis, Supplier<T> result, Consumer<Computed<T>> done) {
    checkArgument(
        !query.getSql().startsWith(Shape.CHANGED_OPERATOR.name())
            || planVersion().stamp(query).equals(query),
        "An engine was given a plan of another version");
    return work.submit(
        query,
        site.charge(MILLIS_PER_JOB + coreMillis),
        () ->
            done.accept(
                site.isFailing()
                    ? new Computed.PeerFault<>(FAILING)
                    : new Computed.Value<>(result.get())));
  }

  private Contribution contribution(Query query, Shape shape) {
    Optional<MissingSite.Reason> absence = site.absence();
    if (absence.isPresent()) {
      return Contribution.newBuilder().setAbsent(absence.get()).build();
    }
    CoveredSite snapshot = site.head();
    if (shape == Shape.DIVISION_BY_ZERO && snapshot.getSequence() % 2 == 1) {
      return Contribution.newBuilder().setFailure("division by zero").build();
    }
    Bundle.Builder bundle = Bundle.newBuilder();
    for (int exchange = 0; exchange < shape.flows().size(); exchange++) {
      ModelExchange flow = shape.flows().get(exchange);
      if (flow.stage() == 0) {
        Provenance provenance = Provenance.of(query.getSql(), snapshot, exchange);
        double size = flow.grows() ? site.size() : site.scale();
        Volume volume =
            flow.perSite().times(size).mergedTo(flow.commonKeys()).plus(site.spoofedRows(flow));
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
    Shape shape = Shape.of(query.getSql());
    Bundle.Builder merged = Bundle.newBuilder();
    for (int exchange = 0; exchange < shape.flows().size(); exchange++) {
      ModelExchange flow = shape.flows().get(exchange);
      if (flow.stage() == 0) {
        Total total = total(bundles, Integer.valueOf(exchange)::equals);
        Volume volume = total.volume().mergedTo(flow.commonKeys());
        merged.addBatches(
            ModelPartitioner.parcel(query, flow, total.provenance(), volume, total.destination())
                .toBatch(exchange, site.paddedBytes())
                .addAllHeavyKeys(ModelPartitioner.heavyKeys(volume)));
      }
    }
    return merged.build();
  }

  private static Total input(Shape shape, int stage, List<Bundle> blocks) {
    ModelExchange.Reader reader = shape.reader(stage);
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
