package org.muster.engine.rows.merging;

/**
 * A batch is not one sorted run. Nearly all are, so readers rely on it and check as they go. But a
 * sender that is short of memory sorts only a run at a time.
 */
public final class OutOfOrderException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private OutOfOrderException() {
    super(null, null, false, false);
  }

  public static void unless(boolean isInOrder) {
    if (!isInOrder) {
      throw new OutOfOrderException();
    }
  }
}
