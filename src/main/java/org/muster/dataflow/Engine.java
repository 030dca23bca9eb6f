package org.muster.dataflow;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.muster.query.Bundle;
import org.muster.query.Contribution;
import org.muster.query.Layout;
import org.muster.query.Query;
import org.muster.runtime.Cancellable;

/**
 * Computes on rows, which the dataflow only carries.
 *
 * <p>Methods are called on the peer's loop and return at once; callbacks run on it later. Waiting
 * work is taken in the order of (issue time, key), the same at every peer, so that under load all
 * peers work on the same queries.
 */
public interface Engine {
  /** No bundle is larger: a query that would need one fails. */
  int MAX_BUNDLE_BYTES = 48 << 20;

  /** Runs stage 0 on one snapshot, which holds every batch acknowledged before this call. */
  Cancellable contribute(Query query, Consumer<Contribution> done);

  /** For a plan with a sieve: the numbers of the buckets that a contribution's keys fall in. */
  Cancellable count(Query query, Bundle contribution, Consumer<Computed<Bundle>> done);

  /** A contribution without the rows that the result of the counting pass rules out. */
  Cancellable sift(
      Query query, Bundle contribution, ByteString filter, Consumer<Computed<Bundle>> done);

  /** Makes one bundle of any number of contributions and earlier merges; possibly of none. */
  Cancellable merge(Query query, List<Bundle> bundles, Consumer<Computed<Bundle>> done);

  /** Deals a merged bundle into one slice for each partition. With one partition it is its own. */
  Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done);

  /**
   * Runs one partition of a stage between the first and the last, and gives one slice for each
   * partition. Batches of exchanges that the stage does not read are ignored.
   */
  Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> slices,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done);

  /** Runs the last stage, and gives the answer's rows as a JSON array of arrays. */
  Cancellable finish(Query query, List<Bundle> slices, Consumer<Computed<ByteString>> done);

  /** About how long a contribution asked for now would wait for its turn. */
  long backlogMillis();
}
