package org.muster.peer.process;

import com.google.common.io.ByteSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.muster.core.plan.Table;
import org.muster.core.runtime.Loop;
import org.muster.peer.api.TableCalls;
import org.muster.peer.api.TableCalls.Outcome;
import org.muster.protocol.recovery.Recovery;
import org.muster.store.Receipt;
import org.muster.store.SiteStore;
import org.muster.store.StoreException;

/** Stores a client's batches, and has witnesses note each before it is acknowledged. */
final class PeerIntake implements TableCalls.Intake {
  private final SiteStore store;
  private final Loop loop;
  private final Recovery recovery;
  private final SharedResources resources;

  PeerIntake(SiteStore store, Loop loop, Recovery recovery, SharedResources resources) {
    this.loop = loop;
    this.recovery = recovery;
    this.store = store;
    this.resources = resources;
  }

  @Override
  public CompletableFuture<Outcome> append(Table table, ByteSource csv, Optional<String> key) {
    return CompletableFuture.completedFuture(csv)
        .thenApplyAsync(text -> write(table, text, key), resources.ingestThreads)
        .thenCompose(this::whenNoted);
  }

  private CompletableFuture<Outcome> whenNoted(Outcome outcome) {
    CompletableFuture<Outcome> noted = new CompletableFuture<>();
    loop.execute(() -> recovery.whenNoted(() -> noted.complete(outcome)));
    return noted;
  }

  private Outcome write(Table table, ByteSource csv, Optional<String> key) {
    try {
      long before = store.head().sequence();
      Receipt receipt = store.appendCsv(table, csv, key.orElse(null));
      return new Outcome(receipt, receipt.sequence() <= before);
    } catch (StoreException failure) {
      throw new CompletionException(failure);
    }
  }
}
