package org.muster.engine.rows;

/**
 * Says that the in-memory engine cannot finish an operator, so DuckDB must run it instead. That
 * happens if the rows are not in memory, if the heap has no room, or if a value is out of the
 * ordinary, as in an overflow or a division by zero. DuckDB alone decides whether that is an error.
 */
public final class Fallback extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Fallback() {
    super(null, null, false, false);
  }

  public static void unless(boolean condition) {
    if (!condition) {
      throw new Fallback();
    }
  }
}
