package org.muster.engine.duckdb.sql;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpNetwork;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.Summary;

/** What a statement needs of a site's snapshot while it is being written. */
public interface StoredLogs {
  /** For a statement that is never run. */
  StoredLogs UNREAD =
      new StoredLogs() {
        @Override
        public String rows(Table table, Optional<Summary> summary, Restriction wanted) {
          return "unread";
        }

        @Override
        public int addNetworkSet(List<IpNetwork> networks) {
          return 0;
        }

        @Override
        public Optional<List<IpNetwork>> networkSet(int number) {
          return Optional.empty();
        }
      };

  /**
   * As {@link org.muster.store.reading.TableReader#rows}, or as its {@code totals} with a summary.
   */
  String rows(Table table, Optional<Summary> summary, Restriction wanted);

  /** The site's name, if the statement is for this site alone. A constant costs nothing per row. */
  default Optional<String> siteName() {
    return Optional.empty();
  }

  /** Returns the number by which the function {@code listed} knows the set. */
  int addNetworkSet(List<IpNetwork> networks);

  /** The networks in a set, unless they are too many to be worth a look in the index. */
  Optional<List<IpNetwork>> networkSet(int number);
}
