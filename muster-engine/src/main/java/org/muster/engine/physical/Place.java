package org.muster.engine.physical;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Relation;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.memory.Resources;

/** Where a stage runs, which decides what rows are at hand and what may be kept. */
public interface Place extends Resources {
  /** The rows that have come here on an exchange, if this stage receives it. */
  default Optional<Pipeline.Streamed> received(int exchange) {
    return Optional.empty();
  }

  /** The exchange's own merge, if it has been applied to all the received rows together. */
  default Optional<Aggregate> mergeOf(int exchange) {
    return Optional.empty();
  }

  /** Runs one statement of relations that need no more rewriting. */
  void execute(Inputs inputs, List<Relation> shared, List<Target> targets) throws SQLException;

  Workspace workspace();

  QueryLists lists();

  @Override
  default boolean reserveHeap(long rows, int bytesPerRow) {
    return workspace().reserveHeap(rows, bytesPerRow);
  }

  @Override
  default void releaseHeap(long bytes) {
    workspace().releaseHeap(bytes);
  }

  @Override
  default void onFallback(Runnable freeing) {
    workspace().onFallback(freeing);
  }

  /** Empty after the first stage. */
  default Optional<SiteRow> siteRow() {
    return Optional.empty();
  }

  /** What an earlier query made of an exchange's rows, if they cannot have changed. */
  default <T> Optional<T> kept(Exchange exchange, Class<T> form) {
    return Optional.empty();
  }

  /** Offers what was made of an exchange's rows to later queries. */
  default void keep(Exchange exchange, Object value, long bytes) {}
}
