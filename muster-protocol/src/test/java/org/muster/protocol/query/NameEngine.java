package org.muster.protocol.query;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.muster.core.execution.BatchCodec;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.EngineLoad;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.query.TypedBatch;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/**
 * An engine whose rows are only the letters that name the sites they came from. Every partition
 * gets all the letters, so an exact answer has each covered site's letter once for each partition.
 */
final class NameEngine implements Engine, BatchCodec, EngineLoad {
  enum Work {
    MERGE,
    REDUCE,
    FINISH
  }

  /** What a site claims to send. At first, six such sites make two partitions. */
  private int rowsOfASite = 10_000;

  private final String site;
  private final Loop loop;
  private final List<Runnable> held = new ArrayList<>();

  /** An empty job, which belongs to no query. */
  private Runnable lastProbe = () -> {};

  private boolean isHolding;
  private boolean isStarting;
  private int padding;
  private long lastIssuedAt;
  private int resultPadding;
  private int results;
  private int reductions;
  private final List<Consumer<Boolean>> unlogged = new ArrayList<>();
  private boolean isLogSlow;
  private Work falsified = Work.MERGE;
  private UnaryOperator<String> lie = UnaryOperator.identity();

  NameEngine(String site, Loop loop) {
    this.site = site;
    this.loop = loop;
  }

  /** The sites' rows are rehashed, reduced in every partition, and gathered. */
  static Plan plan() {
    Plan.Builder plan = Plan.newBuilder();
    plan.addStagesBuilder();
    plan.addStagesBuilder().addReads(0);
    plan.addStagesBuilder().addReads(1).setSingle(true);
    plan.addExchangesBuilder().addKeys(0);
    plan.addExchangesBuilder().setStage(1).setDistribution(Exchange.Distribution.GATHER);
    for (Exchange.Builder exchange : plan.getExchangesBuilderList()) {
      exchange.addTypesBuilder();
      exchange.getSourceBuilder().getValuesBuilder().addTypesBuilder();
    }
    plan.getResultBuilder().setReceive(1);
    plan.addColumnsBuilder();
    return plan.build();
  }

  /** The letters in some rows, in alphabetical order. */
  static String lettersOf(List<Bundle> bundles) {
    return bundles.stream()
        .flatMap(bundle -> bundle.getBatchesList().stream())
        .flatMapToInt(batch -> batch.getData().toStringUtf8().chars())
        .filter(Character::isLetter)
        .sorted()
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  /** The date of the last query to which this site contributed. */
  long lastIssuedAt() {
    return lastIssuedAt;
  }

  /** From now on, whatever is to be logged waits for {@link #finishLogging}. */
  void holdLog() {
    isLogSlow = true;
  }

  void finishLogging(boolean isOnDisk) {
    isLogSlow = false;
    unlogged.forEach(done -> loop.execute(() -> done.accept(isOnDisk)));
    unlogged.clear();
  }

  /** Stands in for the site's audit log. */
  void log(Consumer<Boolean> done) {
    if (isLogSlow) {
      unlogged.add(done);
    } else {
      done.accept(true);
    }
  }

  /** Takes work from now on, but finishes none until it is released. */
  void hold() {
    isHolding = true;
  }

  /** How many jobs are being held, and have not been cancelled. */
  int unfinishedJobs() {
    return held.size() - (held.contains(lastProbe) ? 1 : 0);
  }

  void release() {
    isHolding = false;
    held.forEach(loop::execute);
    held.clear();
  }

  /** While it is starting, a site says that it is recovering. */
  void setStarting(boolean starting) {
    isStarting = starting;
  }

  /** Makes this site's contribution so many bytes larger. */
  void pad(int bytes) {
    padding = bytes;
  }

  /** Makes each answer that is finished here so many bytes larger. */
  void padResults(int bytes) {
    resultPadding = bytes;
  }

  void claimRows(int rows) {
    rowsOfASite = rows;
  }

  /** Has each result of that kind of work changed, whether it is for a holder or for a checker. */
  void falsify(Work work, UnaryOperator<String> change) {
    falsified = work;
    lie = change;
  }

  /** How often it has started a stage that is not the last. */
  int reductions() {
    return reductions;
  }

  /** How often it has run a last stage. */
  int results() {
    return results;
  }

  @Override
  public Cancellable contribute(
      Query query, long leastSequence, Attempts attempts, Consumer<Contribution> done) {
    attempts.started();
    lastIssuedAt = query.getIssuedAtMillis();
    Contribution.Builder contribution = Contribution.newBuilder();
    contribution
        .getRowsBuilder()
        .setBundle(bundle(0, rowsOfASite, site + " ".repeat(padding)))
        .getSnapshotBuilder()
        .setSite(site);
    if (isStarting) {
      contribution.setAbsent(MissingSite.Reason.RECOVERING);
    }
    return run(() -> done.accept(contribution.build()));
  }

  @Override
  public Cancellable merge(
      Query query, List<Submission> submissions, Consumer<Computed<Merged>> done) {
    String letters = lettersOf(submissions.stream().map(Submission::rows).toList());
    return give(
        new Merged(
            bundle(0, rowsOfASite * submissions.size(), told(Work.MERGE, letters)),
            ImmutableMap.of()),
        done);
  }

  @Override
  public Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done) {
    return give(Collections.nCopies(layout.getPartitions(), merged), done);
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> blocks,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    reductions++;
    return split(query, bundle(1, 1, told(Work.REDUCE, lettersOf(blocks))), layout, done);
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
    results++;
    Computed<ByteString> rows =
        new Computed.Value<>(
            ByteString.copyFromUtf8(
                told(Work.FINISH, lettersOf(blocks)) + " ".repeat(resultPadding)));
    // Large results are ready together, at the next whole second.
    return resultPadding == 0
        ? run(() -> done.accept(rows))
        : loop.schedule(1_000 - Math.floorMod(loop.now(), 1_000), () -> done.accept(rows));
  }

  @Override
  public Cancellable haveSameRows(
      Query query, List<Bundle> blocks, List<Bundle> others, Consumer<Computed<Boolean>> done) {
    Function<Bundle, String> letters = block -> lettersOf(List.of(block));
    return give(
        blocks.stream().map(letters).toList().equals(others.stream().map(letters).toList()), done);
  }

  @Override
  public Cancellable spill(Query query, Bundle rows, Consumer<Computed<Bundle>> done) {
    return give(rows, done);
  }

  @Override
  public PlanVersion planVersion() {
    return PlanVersion.CURRENT;
  }

  @Override
  public Cancellable encodeDeltas(
      List<TypedBatch> batches, Consumer<Computed<List<TypedBatch>>> done) {
    return give(batches, done);
  }

  @Override
  public Cancellable decodeDeltas(List<TypedBatch> batches, Consumer<Computed<List<Batch>>> done) {
    return give(batches.stream().map(TypedBatch::getBatch).toList(), done);
  }

  @Override
  public Cancellable probe(Runnable done) {
    lastProbe = done;
    return run(done);
  }

  @Override
  public long backlogMillis() {
    return 0;
  }

  private String told(Work work, String letters) {
    return work == falsified ? lie.apply(letters) : letters;
  }

  private static Bundle bundle(int exchange, int rows, String text) {
    Batch.Builder batch = Batch.newBuilder().setExchange(exchange).setRows(rows);
    return Bundle.newBuilder().addBatches(batch.setData(ByteString.copyFromUtf8(text))).build();
  }

  private <T> Cancellable give(T value, Consumer<Computed<T>> done) {
    return run(() -> done.accept(new Computed.Value<>(value)));
  }

  private Cancellable run(Runnable job) {
    if (!isHolding) {
      return loop.schedule(1, job);
    }
    held.add(job);
    return () -> held.remove(job);
  }
}
