package org.muster.lab.simulation.costs;

import static com.google.common.base.Preconditions.checkState;
import static org.muster.lab.simulation.costs.BySize.rounded;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.LookUps;
import org.muster.core.query.Query;
import org.muster.engine.SiteProfile;
import org.muster.lab.simulation.costs.CostTable.Cost;
import org.muster.lab.simulation.costs.MeasuredCell.Timed;

/**
 * Takes one plan through every step in a cell, and times each.
 *
 * <p>The steps after the scans run twice, on the whole cell and on one site, which separates the
 * fixed cost from that of a row. In a pact of 64 cells, each of 64 reducers reads as many rows as
 * one cell has. So the later stages read all the blocks of this cell.
 */
final class PassMeter {
  private static final int CELL_BITS = 6;

  /** Two timings of a few rows differ by chance, and would give any slope. */
  private static final double MOST_NANOS_PER_ROW = 1_000;

  /** A cell with fewer rows to rehash sends them to one partition. */
  private static final long ROWS_PER_BLOCK = 1_000;

  private static final Layout ONE_PARTITION = Layout.newBuilder().setPartitions(1).build();

  private record Step(long rowsRead, double millis, List<Bundle> output) {}

  private record Steps(Step merge, Step split, List<Step> stages, Computed<ByteString> result) {}

  private final MeasuredCell cell;
  private final Plan plan;
  private final Query query;
  private final List<Timed<Submission>> scans;
  private final Steps whole;
  private final Steps oneSite;

  PassMeter(MeasuredCell cell, Plan plan) {
    this.cell = cell;
    this.plan = plan;
    query = Query.newBuilder().setPlan(plan).setCellBits(CELL_BITS).build();
    scans = IntStream.rangeClosed(0, cell.sites()).mapToObj(this::scan).toList();
    List<Submission> sent = scans.stream().map(Timed::result).toList();
    whole = run(sent.subList(0, cell.sites()));
    oneSite = run(sent.subList(0, 1));
  }

  /** The cell's answer, as JSON, or why it has none. */
  Computed<ByteString> result() {
    return whole.result();
  }

  CostTable.Pass costs(CostTable.Role role, double planMillis) {
    List<CostTable.Stage> stages = new ArrayList<>();
    for (int stage = 1; stage < plan.getStagesCount(); stage++) {
      stages.add(
          new CostTable.Stage(
              plan.getStages(stage).getSingle(),
              plan.getStages(stage).getReadsList(),
              line(oneSite.stages().get(stage - 1), whole.stages().get(stage - 1))));
    }
    return new CostTable.Pass(
        role,
        LookUps.isLookUp(plan),
        rounded(planMillis),
        BySize.of(cell.sites(), site -> scans.get(site).millis()),
        line(oneSite.merge(), whole.merge()),
        line(oneSite.split(), whole.split()),
        stages,
        IntStream.range(0, plan.getExchangesCount()).mapToObj(this::sizesOf).toList());
  }

  private Timed<Submission> scan(int site) {
    Timed<Contribution> scan =
        cell.time(site, (engine, done) -> engine.contribute(query, () -> {}, done));
    checkState(scan.result().hasRows(), "A site sent no rows: %s", scan.result());
    SiteProfile profile = cell.profile(site);
    Bundle rows = scan.result().getRows().getBundle();
    return new Timed<>(
        new Submission(profile.site(), profile.kind(), profile.region(), rows), scan.millis());
  }

  private Steps run(List<Submission> sent) {
    Timed<Merged> merged = value((engine, done) -> engine.merge(query, sent, done));
    Bundle seal = merged.result().rows();
    Step merge = new Step(rows(bundles(sent), _ -> true), merged.millis(), List.of(seal));
    Timed<List<Bundle>> blocks =
        value((engine, done) -> engine.split(query, seal, layoutFor(seal), done));
    Step split = new Step(rows(List.of(seal), _ -> true), blocks.millis(), blocks.result());

    List<Bundle> inbox = new ArrayList<>();
    for (Bundle block : blocks.result()) {
      inbox.add(inbox.isEmpty() ? block : hashedPartOf(block));
    }
    List<Step> stages = new ArrayList<>();
    int last = plan.getStagesCount() - 1;
    for (int stage = 1; stage < last; stage++) {
      int number = stage;
      Timed<List<Bundle>> output =
          value((engine, done) -> engine.reduce(query, number, inbox, ONE_PARTITION, done));
      stages.add(new Step(rowsReadBy(stage, inbox), output.millis(), output.result()));
      inbox.addAll(output.result());
    }
    Timed<Computed<ByteString>> result =
        cell.time(0, (engine, done) -> engine.finish(query, inbox, done));
    stages.add(new Step(rowsReadBy(last, inbox), result.millis(), List.of()));
    return new Steps(merge, split, stages, result.result());
  }

  private Layout layoutFor(Bundle seal) {
    long blocks =
        Math.clamp(rows(List.of(seal), this::isHashed) / ROWS_PER_BLOCK, 1, 1 << CELL_BITS);
    return Layout.newBuilder().setPartitions((int) Long.highestOneBit(blocks)).build();
  }

  /** Every block has a copy of the broadcast rows, and a reducer must get only one. */
  private Bundle hashedPartOf(Bundle block) {
    return Bundle.newBuilder()
        .addAllBatches(batches(List.of(block), this::isHashed).toList())
        .build();
  }

  private boolean isHashed(int exchange) {
    return plan.getExchanges(exchange).getDistribution() == Exchange.Distribution.HASH;
  }

  private CostTable.Exchange sizesOf(int number) {
    Exchange exchange = plan.getExchanges(number);
    IntPredicate its = other -> other == number;
    if (exchange.getStage() > 0) {
      Step stage = whole.stages().get(exchange.getStage() - 1);
      long rows = rows(stage.output(), its);
      return new CostTable.Exchange(
          exchange.getStage(),
          exchange.getDistribution(),
          null,
          rows,
          share(rows, stage.rowsRead()),
          0,
          bytesPerRow(stage.output(), its),
          0);
    }
    List<Bundle> sent = bundles(scans.stream().map(Timed::result).toList());
    List<Bundle> ofTheCell = sent.subList(0, cell.sites());
    long merged = rows(whole.merge().output(), its);
    return new CostTable.Exchange(
        0,
        exchange.getDistribution(),
        BySize.of(cell.sites(), site -> (double) rows(List.of(sent.get(site)), its)),
        merged,
        share(merged, rows(ofTheCell, its)),
        bytesPerRow(ofTheCell, its),
        bytesPerRow(whole.split().output(), its),
        bytesPerRow(List.of(sent.getLast()), its));
  }

  private static Cost line(Step small, Step large) {
    double perRow =
        1e6 * (large.millis() - small.millis()) / Math.max(1, large.rowsRead() - small.rowsRead());
    double nanos = Math.clamp(perRow, 0, MOST_NANOS_PER_ROW);
    return new Cost(
        rounded(Math.max(0, large.millis() - nanos * large.rowsRead() / 1e6)), rounded(nanos));
  }

  private <T> Timed<T> value(BiConsumer<Engine, Consumer<Computed<T>>> step) {
    Timed<Computed<T>> timed = cell.time(0, step);
    if (timed.result() instanceof Computed.Value<T>(T value)) {
      return new Timed<>(value, timed.millis());
    }
    throw new IllegalStateException("A step failed: " + timed.result());
  }

  private long rowsReadBy(int stage, List<Bundle> inbox) {
    return rows(inbox, plan.getStages(stage).getReadsList()::contains);
  }

  private static List<Bundle> bundles(List<Submission> sent) {
    return sent.stream().map(Submission::rows).toList();
  }

  private static double bytesPerRow(List<Bundle> bundles, IntPredicate exchanges) {
    return share(
        batches(bundles, exchanges).mapToLong(Batch::getSerializedSize).sum(),
        rows(bundles, exchanges));
  }

  private static double share(long part, long whole) {
    return rounded((double) part / Math.max(1, whole));
  }

  private static long rows(List<Bundle> bundles, IntPredicate exchanges) {
    return batches(bundles, exchanges).mapToLong(Batch::getRows).sum();
  }

  private static Stream<Batch> batches(List<Bundle> bundles, IntPredicate exchanges) {
    return bundles.stream()
        .flatMap(bundle -> bundle.getBatchesList().stream())
        .filter(batch -> exchanges.test(batch.getExchange()));
  }
}
