package org.muster.lab.testpact;

/** Waits for processes that this one has started. */
public final class Children {
  private Children() {}

  /**
   * Waits for a child to exit, and ignores interruptions, as cleanup must.
   *
   * <p>{@link Process#onExit} will not do. For a child that has already ended, it watches whichever
   * process or thread has been given the same number since, until that one ends too.
   */
  public static int awaitExit(Process child) {
    boolean interrupted = false;
    try {
      while (true) {
        try {
          return child.waitFor();
        } catch (InterruptedException later) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
