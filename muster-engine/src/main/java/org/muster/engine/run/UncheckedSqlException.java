package org.muster.engine.run;

import java.sql.SQLException;

/** Carries a failure of DuckDB or the store through the in-memory engine. */
final class UncheckedSqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final SQLException failure;

  UncheckedSqlException(SQLException failure) {
    super(failure);
    this.failure = failure;
  }

  SQLException failure() {
    return failure;
  }
}
