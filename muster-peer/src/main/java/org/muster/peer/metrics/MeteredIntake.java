package org.muster.peer.metrics;

import static io.prometheus.metrics.model.snapshots.Unit.nanosToSeconds;

import com.google.common.base.Throwables;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.RecordTally;
import org.muster.ingest.progress.Admitted;
import org.muster.ingest.progress.ImportedRecords;
import org.muster.ingest.sources.SourceStatus;
import org.muster.peer.api.TableCalls;
import org.muster.store.batches.LogBatch;
import org.muster.store.errors.BadRowException;

/**
 * Times the batches that arrive over HTTP, and exports what became of the records of every source.
 *
 * <p>HTTP counts as one source. The rows of a repeated batch count as skipped. A batch is rejected
 * at its first bad row, so it counts as one malformed record.
 */
final class MeteredIntake implements TableCalls.Intake {
  private final TableCalls.Intake intake;
  private final SourceMetrics sources;
  private final Histogram durations;
  private final LongAdder stored = new LongAdder();
  private final LongAdder skipped = new LongAdder();
  private final LongAdder malformed = new LongAdder();

  MeteredIntake(
      TableCalls.Intake intake,
      List<SourceStatus> sources,
      PrometheusRegistry registry,
      Histogram durations) {
    this.intake = intake;
    this.sources = new SourceMetrics(sources, registry);
    this.durations = durations;
    CounterWithCallback.builder()
        .name("muster_ingest_records")
        .help("Log records that were stored, skipped or malformed, by their source.")
        .labelNames("source", "outcome")
        .callback(this::report)
        .register(registry);
  }

  @Override
  public CompletableFuture<TableCalls.Outcome> append(LogBatch batch) {
    long startNanos = System.nanoTime();
    return intake
        .append(batch)
        .whenComplete(
            (outcome, problem) ->
                durations
                    .labelValues(count(outcome, problem))
                    .observe(nanosToSeconds(System.nanoTime() - startNanos)));
  }

  @Override
  public CompletableFuture<Admitted> take(Supplier<ImportedRecords> records) {
    long startNanos = System.nanoTime();
    AtomicBoolean isDryRun = new AtomicBoolean();
    Supplier<ImportedRecords> noting =
        () -> {
          ImportedRecords read = records.get();
          isDryRun.set(read.isDryRun());
          return read;
        };
    return intake
        .take(noting)
        .whenComplete(
            (outcome, _) -> {
              if (isDryRun.get()) {
                return;
              }
              if (outcome != null) {
                stored.add(outcome.getRows());
                skipped.add(outcome.getSkippedRows());
              }
              durations
                  .labelValues(outcome == null ? "failed" : "stored")
                  .observe(nanosToSeconds(System.nanoTime() - startNanos));
            });
  }

  @Override
  public boolean isNoted(long sequence) {
    return intake.isNoted(sequence);
  }

  /** Counts a batch's records, and returns the label for its outcome. */
  private String count(TableCalls.@Nullable Outcome outcome, @Nullable Throwable problem) {
    if (outcome != null) {
      (outcome.replayed() ? skipped : stored).add(outcome.receipt().rows());
      return outcome.replayed() ? "repeated" : "stored";
    }
    if (problem != null
        && Throwables.getCausalChain(problem).stream()
            .anyMatch(BadRowException.class::isInstance)) {
      malformed.increment();
      return "malformed";
    }
    return "failed";
  }

  private void report(CounterWithCallback.Callback samples) {
    samples.call(stored.doubleValue(), "http", "stored");
    samples.call(skipped.doubleValue(), "http", "skipped");
    samples.call(malformed.doubleValue(), "http", "malformed");
    sources.forEachSource(
        (label, source) -> {
          RecordTally tally = source.tally();
          samples.call((double) tally.stored(), label, "stored");
          samples.call((double) tally.skipped(), label, "skipped");
          samples.call((double) tally.malformedInAll(), label, "malformed");
        });
  }
}
