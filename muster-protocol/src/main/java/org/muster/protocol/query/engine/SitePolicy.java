package org.muster.protocol.query.engine;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;

/**
 * A site's say over what leaves it, and its record of what did. All of it is called on the loop.
 */
public interface SitePolicy {
  long USUAL_POOLED_BYTES = 4L << 30;

  /**
   * The most that peers with this policy may together send to one cell from outside it, in an hour
   * and for that asking site. It bounds what the asker's accomplice can collect.
   */
  default long pooledBytes(String asker) {
    return USUAL_POOLED_BYTES;
  }

  /**
   * Prepares to check one query.
   *
   * @param admitted runs once the query may be computed, and the audit log on the disk names it
   * @param declined given the site's absence instead, or later if the work or the rows cost too
   *     much
   */
  Check check(Query query, Runnable admitted, Consumer<Contribution> declined);

  /**
   * Logs that a role is about to send rows to these peers, and tells {@code done} whether that is
   * on the disk.
   */
  void forwarding(Query query, List<String> recipients, Consumer<Boolean> done);

  /** Logs that an aggregator has shown this site's rows to one more checker. */
  default void shown(Query query, String checker) {}

  /** A role's result, without any words in a fault's message that may quote other sites' rows. */
  <T> Computed<T> redacted(Computed<T> computed);

  /** One query on its way past the policy. Cancelling it before its end is logged as such. */
  interface Check extends Cancellable {
    /** Judges the plan, and logs that it is to run. */
    void begin();

    /** What the engine tells of its work. */
    Engine.Attempts attempts();

    void workEnded();

    /** The largest share of an hourly budget that the asker has paid so far, copies included. */
    default float chargedShare() {
      return 0;
    }

    /** Logs that the query ends without rows, and gives what others may be told of that. */
    Contribution withoutRows(Contribution absenceOrFailure);

    /**
     * Charges the asker for the rows, and logs them. Empty if the site has declined instead.
     *
     * @param aggregators those that wait for the rows, of which the same entry can name one
     * @param checkers by aggregator, the member to which it will show the rows. Later aggregators
     *     are added to this map
     */
    Optional<Permit> release(
        Contribution.Rows rows,
        ByteString digest,
        List<String> aggregators,
        Map<String, String> checkers);
  }

  /**
   * An aggregator, which may be this site.
   *
   * @param root with the run, the same for all whose rows can go into one result
   */
  record Recipient(String site, String root, int run) {}

  /** Rows that have been released. No copy of them may leave without asking it. */
  interface Permit {
    /** For a contribution without rows. */
    Permit NONE = (_, done) -> done.accept(false);

    /** Tells {@code done} true once this copy is paid for and logged, which may be at once. */
    void copyTo(Recipient recipient, Consumer<Boolean> done);
  }
}
