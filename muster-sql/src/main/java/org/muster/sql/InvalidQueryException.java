package org.muster.sql;

/** The SQL is wrong, or cannot be run exactly. The message is for the analyst who wrote it. */
public final class InvalidQueryException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String reason;
  private final int line;
  private final int column;

  /**
   * @param before the part of the SQL that comes before the mistake
   */
  InvalidQueryException(String reason, String before) {
    this(
        reason,
        (int) before.chars().filter(character -> character == '\n').count() + 1,
        before.codePointCount(before.lastIndexOf('\n') + 1, before.length()) + 1);
  }

  private InvalidQueryException(String reason, int line, int column) {
    super("line " + line + ", column " + column + ": " + reason);
    this.reason = reason;
    this.line = line;
    this.column = column;
  }

  /** For a question whose terms are at fault. Its line and column are 0. */
  public InvalidQueryException(String reason) {
    super(reason);
    this.reason = reason;
    this.line = 0;
    this.column = 0;
  }

  /** The same mistake, in SQL where this text comes before it. */
  public InvalidQueryException after(String before) {
    return new InvalidQueryException(reason, before);
  }

  /** The index of the mistake in the SQL that was planned. */
  public int indexIn(String sql) {
    int start = 0;
    for (int passed = 1; passed < line; passed++) {
      start = sql.indexOf('\n', start) + 1;
    }
    return sql.offsetByCodePoints(
        start, Math.clamp(column - 1L, 0, sql.codePointCount(start, sql.length())));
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
