package org.muster.peer;

import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.muster.api.TableCalls;
import org.muster.plan.Table;
import org.muster.store.Receipt;
import org.muster.store.SiteStore;
import org.muster.store.StoreException;

/** Stores a client's batches. */
final class PeerIntake implements TableCalls.Intake {
  private final SiteStore store;
  private final Commons commons;

  PeerIntake(SiteStore store, Commons commons) {
    this.store = store;
    this.commons = commons;
  }

  @Override
  public CompletableFuture<Receipt> append(Table table, InputStream csv, Optional<String> key) {
    return CompletableFuture.completedFuture(csv)
        .thenApplyAsync(text -> write(table, text, key), commons.ingestThreads);
  }

  private Receipt write(Table table, InputStream csv, Optional<String> key) {
    try {
      return store.appendCsv(table, csv, key.orElse(null));
    } catch (StoreException failure) {
      throw new CompletionException(failure);
    }
  }
}
