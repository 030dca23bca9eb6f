package org.muster.protocol.dataflow.aggregator;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.protocol.dataflow.manifest.Analysis;
import org.muster.protocol.dataflow.role.BackupReducers;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.wire.Effort;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.dataflow.wire.ReduceReply;
import org.muster.protocol.dataflow.wire.ReduceRequest;
import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.dataflow.wire.SliceRequest;

/**
 * Runs one partition of every stage after the sites'.
 *
 * <p>A stage runs when it has one slice, even an empty one, from each producer that the round
 * names, and never on less. If one is gone it waits for ever: the root starts another round.
 */
final class Reducer {
  /** Long enough for a relay to be found, where one link alone is cut. */
  private static final long WATCH_GAP_MILLIS = 800;

  private record Task(int round, int partition) {}

  private record Output(int round, int stage, int partition) {}

  /** Slices are fetched once, so the same ones are the same objects. */
  private record Execution(
      int stage, int partition, Layout layout, List<Eventual<Bundle>> inputs) {}

  private final Job job;

  private final Plan plan;
  private final Map<Task, Eventual<ReduceReply>> replies = new HashMap<>();
  private final Map<Output, Eventual<List<Bundle>>> outputs = new HashMap<>();

  /** A backup's round has the seals of the one before, so other partitions need not run again. */
  private final Map<Execution, Eventual<List<Bundle>>> executions = new HashMap<>();

  /** A request for a slice of a seal names no round, so later rounds find it here. */
  private final Map<SliceRequest, Eventual<Bundle>> inputs = new HashMap<>();

  /** By round: this partition's own, and those of the partitions that it has had slices from. */
  private final SetMultimap<Integer, Effort> efforts = LinkedHashMultimap.create();

  Reducer(Job job) {
    this.job = job;

    this.plan = job.query().getPlan();
  }

  /** Starts the round unless it has been started. Only partition 0 ever gets the answer's rows. */
  Eventual<ReduceReply> run(ReduceRequest request) {
    Round round = request.getRound();
    Eventual<ReduceReply> reply = new Eventual<>();
    Eventual<ReduceReply> known =
        replies.putIfAbsent(new Task(round.getNumber(), request.getPartition()), reply);
    if (known != null) {
      return known;
    }
    job.context().counters().add(Counter.PARTITIONS_REDUCED, 1);
    for (int source = 0;
        source < Math.min(request.getSlicesCount(), round.getSourcesCount());
        source++) {
      Eventual<Bundle> slice = new Eventual<>();
      slice.set(request.getSlices(source));
      inputs.put(sliceRequest(request, 0, source), slice);
      job.rowsCameFrom(round.getSources(source).getAggregator());
    }
    for (int stage = 1; stage < plan.getStagesCount(); stage++) {
      if (request.getPartition() < width(round, stage)) {
        if (stage == plan.getStagesCount() - 1) {
          runLastStage(request, stage, reply);
        } else {
          runStage(request, stage)
              .then(output(round.getNumber(), stage, request.getPartition())::set);
        }
      }
    }
    int next = request.getPartition() + 1;
    if (round.getBackups() && BackupReducers.cover(round.getLayout(), next)) {
      input(request.toBuilder().setPartition(next).build(), 0, next);
    }
    if (request.getPartition() > 0) {
      watchSources(round, List.of(), reply);
    }
    return reply;
  }

  /** One slice for each partition. It may be asked for before this peer has heard of the round. */
  Eventual<List<Bundle>> output(int round, int stage, int partition) {
    return outputs.computeIfAbsent(new Output(round, stage, partition), _ -> new Eventual<>());
  }

  /** The aggregators that owe this partition a slice, of the earliest stage of which any do. */
  List<String> holdups(ReduceRequest request) {
    Round round = request.getRound();
    List<String> owing = new ArrayList<>();
    for (int stage = 0; stage < plan.getStagesCount() - 1 && owing.isEmpty(); stage++) {
      for (int source = 0; source < width(round, stage); source++) {
        Eventual<Bundle> slice = inputs.get(sliceRequest(request, stage, source));
        if (slice != null && !slice.isSet()) {
          owing.add(holder(round, stage, source).getAggregator());
        }
      }
    }
    return owing;
  }

  /** For EXPLAIN ANALYZE. Partition 0 runs every stage, so in the end it has heard from all. */
  Iterable<Effort> efforts(int round) {
    return efforts.get(round);
  }

  /** The root watches every aggregator too, but it may still hear one that this peer cannot. */
  private void watchSources(Round round, List<String> silentBefore, Eventual<ReduceReply> reply) {
    List<String> silent =
        round.getSourcesList().stream()
            .map(Round.Source::getAggregator)
            .filter(job.context().overlay().detector()::suspects)
            .toList();
    if (silent.stream().anyMatch(silentBefore::contains)) {
      reply.set(ReduceReply.newBuilder().addAllSilentSources(silent).build());
    } else {
      job.schedule(WATCH_GAP_MILLIS, () -> watchSources(round, silent, reply));
    }
  }

  private Eventual<List<Bundle>> runStage(ReduceRequest request, int stage) {
    Round round = request.getRound();
    Layout layout = round.getLayout();
    var execution = new Execution(stage, request.getPartition(), layout, inputsOf(request, stage));
    Eventual<List<Bundle>> output = new Eventual<>();
    Eventual<List<Bundle>> known = executions.putIfAbsent(execution, output);
    if (known != null) {
      return known;
    }
    Eventual.all(execution.inputs())
        .then(
            slices -> {
              long startedAt = job.context().loop().now();
              job.<List<Bundle>>compute(
                  done -> job.context().engine().reduce(job.query(), stage, slices, layout, done),
                  result -> {
                    note(round, stage, startedAt, slices, result);
                    output.set(result);
                  });
            });
    return output;
  }

  private void runLastStage(ReduceRequest request, int stage, Eventual<ReduceReply> reply) {
    Round round = request.getRound();
    Eventual.all(inputsOf(request, stage))
        .then(
            slices -> {
              long startedAt = job.context().loop().now();
              job.<ByteString>compute(
                  done -> job.context().engine().finish(job.query(), slices, done),
                  rows -> {
                    note(round, stage, startedAt, slices, List.of());
                    var efforts = efforts(round.getNumber());
                    reply.set(
                        ReduceReply.newBuilder().setRows(rows).addAllEfforts(efforts).build());
                  });
            });
  }

  private void note(Round round, int stage, long startedAt, List<Bundle> read, List<Bundle> made) {
    if (Analysis.isWanted(plan)) {
      long millis = job.context().loop().now() - startedAt;
      efforts.put(
          round.getNumber(),
          Analysis.effort(stage, job.context().overlay().self(), millis, read, made));
    }
  }

  private List<Eventual<Bundle>> inputsOf(ReduceRequest request, int stage) {
    List<Eventual<Bundle>> slices = new ArrayList<>();
    int[] producers =
        plan.getStages(stage).getReadsList().stream()
            .mapToInt(exchange -> plan.getExchanges(exchange).getStage())
            .distinct()
            .toArray();
    for (int producer : producers) {
      for (int source = 0; source < width(request.getRound(), producer); source++) {
        slices.add(input(request, producer, source));
      }
    }
    return slices;
  }

  private Eventual<Bundle> input(ReduceRequest request, int stage, int source) {
    String aggregator = holder(request.getRound(), stage, source).getAggregator();
    return inputs.computeIfAbsent(
        sliceRequest(request, stage, source), slice -> fetch(aggregator, slice));
  }

  private static Round.Source holder(Round round, int stage, int source) {
    return round.getSources(stage == 0 ? source : BackupReducers.reducerOf(round, source));
  }

  /** How many of the round's sources, from the first on, run the stage. */
  private int width(Round round, int stage) {
    if (stage == 0) {
      return round.getSourcesCount();
    }
    return plan.getStages(stage).getSingle() ? 1 : round.getLayout().getPartitions();
  }

  private SliceRequest sliceRequest(ReduceRequest request, int producer, int source) {
    Round round = request.getRound();
    return SliceRequest.newBuilder()
        .setSeal(holder(round, producer, source).getSeal())
        .setPartition(request.getPartition())
        .setStage(producer)
        .setLayout(round.getLayout())
        .setRound(producer == 0 ? 0 : round.getNumber())
        .setProducer(producer == 0 ? 0 : source)
        .build();
  }

  private Eventual<Bundle> fetch(String aggregator, SliceRequest request) {
    Eventual<Bundle> slice = new Eventual<>();
    job.call(
        aggregator,
        Procedures.SLICE,
        request,
        reply -> {
          if (reply.hasSlice()) {
            count(aggregator, request, reply.getSlice());
            efforts.putAll(request.getRound(), reply.getEffortsList());
            slice.set(reply.getSlice());
          }
        });
    return slice;
  }

  private void count(String aggregator, SliceRequest request, Bundle slice) {
    job.rowsCameFrom(aggregator);
    if (request.getStage() == 0) {
      long rows = slice.getBatchesList().stream().mapToLong(Batch::getRows).sum();
      job.context().counters().add(Counter.REHASHED_ROWS_IN, rows);
    }
  }
}
