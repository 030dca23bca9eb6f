package org.muster.peer.process;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.muster.core.runtime.Loop;
import org.muster.ingest.progress.Admitted;
import org.muster.ingest.progress.ImportedRecords;
import org.muster.ingest.progress.PostedRows;
import org.muster.ingest.progress.RecordIntake;
import org.muster.peer.api.BatchCalls;
import org.muster.peer.api.TableCalls;
import org.muster.peer.api.TableCalls.Outcome;
import org.muster.protocol.recovery.Recovery;
import org.muster.store.SiteStore;
import org.muster.store.batches.LogBatch;
import org.muster.store.ledger.Receipt;

/** Stores a client's batches, and has witnesses note each before it is acknowledged. */
final class PeerIntake implements TableCalls.Intake, BatchCalls.Logs {
  /** Each takes a second. Shippers give up on a request after half a minute or more. */
  private static final int WAITS_FOR_A_NOTE = 10;

  private final SiteStore store;
  private final RecordIntake records;
  private final Loop loop;
  private final Recovery recovery;
  private final SharedResources resources;

  PeerIntake(SiteStore store, Loop loop, Recovery recovery, SharedResources resources) {
    this.loop = loop;
    this.recovery = recovery;
    this.store = store;
    this.resources = resources;
    records = new RecordIntake(store);
  }

  @Override
  public CompletableFuture<Outcome> append(LogBatch batch) {
    return CompletableFuture.completedFuture(batch)
        .thenApplyAsync(this::write, resources.ingestThreads)
        .thenCompose(this::whenNoted);
  }

  @Override
  public CompletableFuture<Admitted> take(Supplier<ImportedRecords> batch) {
    return change(_ -> records.take(batch.get()));
  }

  @Override
  public <T> CompletableFuture<T> read(BatchCalls.Work<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return work.on(store);
          } catch (IOException failure) {
            throw new CompletionException(failure);
          }
        },
        resources.ingestThreads);
  }

  @Override
  public <T> CompletableFuture<T> change(BatchCalls.Work<T> work) {
    return read(work).thenCompose(this::whenNoted);
  }

  @Override
  public CompletableFuture<Boolean> mayHaveReused(long sequence) {
    return CompletableFuture.supplyAsync(() -> recovery.mayHaveReused(sequence), loop::execute);
  }

  @Override
  public boolean isNoted(long sequence) {
    return recovery.isNoted(sequence);
  }

  @Override
  public CompletableFuture<Boolean> whenSafe(long first, long last) {
    return awaitNote(store.backdated().lastIn(first, last), WAITS_FOR_A_NOTE);
  }

  private CompletableFuture<Boolean> awaitNote(OptionalLong batch, int waits) {
    boolean isSafe = batch.isEmpty() || isNoted(batch.getAsLong());
    return isSafe || waits == 0
        ? CompletableFuture.completedFuture(isSafe)
        : whenNoted(batch).thenCompose(_ -> awaitNote(batch, waits - 1));
  }

  private <T> CompletableFuture<T> whenNoted(T outcome) {
    CompletableFuture<T> noted = new CompletableFuture<>();
    loop.execute(() -> recovery.whenNoted(() -> noted.complete(outcome)));
    return noted;
  }

  /** One at a time, so that a repeat is not taken for the batch that it repeats. */
  private synchronized Outcome write(LogBatch batch) {
    try {
      long before = store.head().sequence();
      Receipt receipt = PostedRows.append(batch, store);
      return new Outcome(receipt, receipt.sequence() <= before);
    } catch (IOException failure) {
      throw new CompletionException(failure);
    }
  }
}
