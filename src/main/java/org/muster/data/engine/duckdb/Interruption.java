package org.muster.data.engine.duckdb;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets another thread stop one piece of work, and no later one on the same connection. */
public final class Interruption {
  private static final Logger LOG = LoggerFactory.getLogger(Interruption.class);

  interface Watch extends AutoCloseable {
    @Override
    void close();
  }

  private volatile boolean requested;
  private @Nullable Statement running;

  /** DuckDB forgets a request that comes while it is still planning, so callers repeat it. */
  public synchronized void request() {
    requested = true;
    if (running != null) {
      try {
        running.cancel();
      } catch (SQLException e) {
        LOG.debug("Could not interrupt a statement", e);
      }
    }
  }

  public void check() {
    if (requested) {
      throw new CancellationException();
    }
  }

  synchronized Watch watch(Statement statement) {
    check();
    running = statement;
    return this::forget;
  }

  private synchronized void forget() {
    running = null;
  }
}
