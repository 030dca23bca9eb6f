package org.muster.peer.postgres.statement;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.muster.core.execution.Computed;
import org.muster.core.query.Query;

/** Computes plans that read only lists, on this peer alone. */
public interface LocalPlans {
  /** Gives the rows as JSON. It does not block, and cancelling the future stops the work. */
  CompletableFuture<Computed<ByteString>> compute(Query query);
}
