package org.muster.engine.rows;

/** Says that an operator cannot finish in memory, so DuckDB must compute its step instead. */
public final class Fallback extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** In lower case, these are the labels of {@code muster_engine_fallbacks_total}. */
  public enum Reason {
    /** The window reaches further back than the site's copy in memory does. */
    ROWS_ON_DISK,
    /** The operators' share of the heap has no room. */
    HEAP_FULL,
    /** An overflow or a division by zero, say. DuckDB alone decides whether that is an error. */
    UNUSUAL_VALUE,
    /** Texts are too long, or too many of them differ. */
    TOO_MUCH_TEXT,
    /** With its inputs written into it, an expression is too large or has no kernel. */
    EXPRESSION,
    /** The side of a join that was planned as small has too many rows, or has none. */
    JOIN_SIZE
  }

  private final Reason reason;

  public Fallback(Reason reason) {
    super(null, null, false, false);
    this.reason = reason;
  }

  public static void unless(boolean condition, Reason reason) {
    if (!condition) {
      throw new Fallback(reason);
    }
  }

  public Reason reason() {
    return reason;
  }
}
