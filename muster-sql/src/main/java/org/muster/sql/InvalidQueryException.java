package org.muster.sql;

/** The SQL is wrong, or cannot be run exactly. The message is for the analyst who wrote it. */
public final class InvalidQueryException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int line;
  private final int column;

  InvalidQueryException(String reason, int line, int column) {
    super("line " + line + ", column " + column + ": " + reason);
    this.line = line;
    this.column = column;
  }

  /** For a question whose terms are at fault. Its line and column are 0. */
  public InvalidQueryException(String reason) {
    super(reason);
    this.line = 0;
    this.column = 0;
  }

  /** Counted from 1. */
  public int line() {
    return line;
  }

  /** Counted from 1. */
  public int column() {
    return column;
  }
}
