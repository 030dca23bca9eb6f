package org.muster.core.execution;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.core.query.TypedBatch;
import org.muster.core.runtime.Cancellable;

/** Changes how rows are held or sent, and never what they are. */
public interface BatchCodec {
  /** A thin link sends this much in about half a second, during which the first query waits. */
  int MOST_DELTA_BYTES = 1 << 20;

  /**
   * Gives the same rows, held in a temporary file instead of on the heap. The file goes away once
   * nothing refers to them. The engine does this by itself with the large results of its own steps.
   */
  Cancellable spill(Query query, Bundle rows, Consumer<Computed<Bundle>> done);

  /**
   * Encodes each batch as a delta from an earlier one, where that is shorter. It stops once the
   * result has {@link #MOST_DELTA_BYTES}, so it may give only the first of the batches.
   */
  Cancellable encodeDeltas(List<TypedBatch> batches, Consumer<Computed<List<TypedBatch>>> done);

  /** Gives back the very bytes that were encoded. The input may come from a hostile member. */
  Cancellable decodeDeltas(List<TypedBatch> batches, Consumer<Computed<List<Batch>>> done);
}
