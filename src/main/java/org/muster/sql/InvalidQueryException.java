package org.muster.sql;

/** The SQL is wrong, or cannot be run exactly. The message is for the analyst who wrote it. */
public final class InvalidQueryException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public InvalidQueryException(String message) {
    super(message);
  }
}
