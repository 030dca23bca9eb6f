package org.muster.core.execution;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;

/**
 * Computes on rows, which the dataflow only carries.
 *
 * <p>Waiting work is taken in the order of (precedence, key), the same at every peer, so that under
 * load all peers work on the same queries.
 */
public interface Engine {
  /** No answer is larger: a query whose rows would be fails. */
  int MAX_ANSWER_BYTES = 48 << 20;

  /** No answer has more rows. */
  int MAX_ANSWER_ROWS = 100_000;

  /** What the analyst is told if a peer with little memory has a lower limit, and meets it. */
  String TOO_LARGE_FOR_PEER =
      "the answer is too large for a peer with less than 1g of memory; add a LIMIT, or ask at another peer";

  /** The engine leaves no more than this of one step's result on the heap, and spills the rest. */
  int MOST_UNSPILLED_BYTES = 8 << 20;

  /** The version of the plan language that this engine computes. It is given no other plans. */
  PlanVersion planVersion();

  /** Hears, on any thread, of each attempt at some work. It may wait in a queue between two. */
  interface Attempts {
    void started();

    default void stopped() {}
  }

  /**
   * Runs stage 0 on one snapshot.
   *
   * @param leastSequence the last batch that the snapshot must hold. Later ones may be left out if
   *     they were committed within the last second, and no earlier contribution has read them
   */
  Cancellable contribute(
      Query query, long leastSequence, Attempts attempts, Consumer<Contribution> done);

  /** The same, on the newest snapshot. */
  default Cancellable contribute(Query query, Attempts attempts, Consumer<Contribution> done) {
    return contribute(query, Long.MAX_VALUE, attempts, done);
  }

  /**
   * Makes one bundle of some contributions. A contribution that no log could have produced is left
   * out whole, and is named in the result. It never makes the merge fail.
   */
  Cancellable merge(Query query, List<Submission> submissions, Consumer<Computed<Merged>> done);

  /** Splits a merged bundle into one block for each partition. */
  Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done);

  /**
   * Runs one partition of a stage between the first and the last, and gives one block for each
   * partition. Batches of exchanges that the stage does not read are ignored.
   */
  Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> blocks,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done);

  /** Runs the last stage, and gives the answer's rows as a JSON array of arrays. */
  Cancellable finish(Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done);

  /**
   * Whether each block of one list has the same rows as the block at its place in the other, in any
   * order and however they are packed. The blocks may come from a hostile member.
   */
  Cancellable haveSameRows(
      Query query, List<Bundle> blocks, List<Bundle> others, Consumer<Computed<Boolean>> done);
}
