package org.muster.engine.run;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Type;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;

/** Where a stage runs, which decides what rows are at hand and what may be kept. */
sealed interface Place permits AtSite, AfterExchange {

  /** An equal relation over new inputs, if this place has the rows for it at hand. */
  Optional<Relation> supply(Relation relation, Inputs inputs) throws SQLException;

  /** Runs one statement of relations that need no more rewriting. */
  void execute(Inputs inputs, List<Relation> shared, List<Target> targets) throws SQLException;

  Workspace workspace();

  /** Whether one more copy of some rows may stay on the heap. A plan can ask for any number. */
  default boolean hasRoomFor(HeldRows rows, List<Type> types) {
    return workspace().reserveHeap(rows.count(), Long.BYTES * Field.of(types).size());
  }

  default Optional<String> siteName() {
    return Optional.empty();
  }

  /** The number of columns of an exchange that is received here; otherwise zero. */
  default int widthOf(int exchange) {
    return 0;
  }

  /** What an earlier query made of an exchange's rows, if they cannot have changed. */
  default <T> Optional<T> kept(Exchange exchange, Class<T> form) {
    return Optional.empty();
  }

  /** Offers what was made of an exchange's rows to later queries. */
  default void keep(Exchange exchange, Object value, long bytes) {}
}
