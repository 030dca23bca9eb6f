package org.muster.store;

import static com.google.common.base.Preconditions.checkArgument;

import org.duckdb.DuckDBConnection;
import org.muster.plan.Table;
import org.muster.query.CoveredSite;
import org.muster.schema.Schema;

/**
 * One fixed, durable state of a site's tables, and a connection to read it with. Any number of
 * statements see the same rows until it is closed. For one thread at a time.
 */
public final class Snapshot implements AutoCloseable {
  private final String site;
  private final Head head;
  private final DuckDBConnection connection;
  private final Runnable release;
  private boolean closed;

  Snapshot(String site, Head head, DuckDBConnection connection, Runnable release) {
    this.site = site;
    this.head = head;
    this.connection = connection;
    this.release = release;
  }

  /** The snapshot's line in a manifest. */
  public CoveredSite covered() {
    return head.describe(site);
  }

  public Head head() {
    return head;
  }

  /** Lent from a pool: do not close it, and leave no transaction or temporary table behind. */
  public DuckDBConnection connection() {
    return connection;
  }

  /** A subquery in parentheses, with the table's stored columns and this snapshot's rows. */
  public String relation(Table table) {
    return "(SELECT * FROM " + Schema.name(table) + " WHERE " + condition(table) + ")";
  }

  /** The WHERE clause of {@link #relation}, for those who name the table themselves. */
  public String condition(Table table) {
    checkArgument(Tables.STORED.contains(table), "%s is not stored", table);
    return head.condition(table);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      release.run();
    }
  }
}
