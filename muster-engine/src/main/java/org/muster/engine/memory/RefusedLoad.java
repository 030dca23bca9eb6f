package org.muster.engine.memory;

/**
 * A load that the heap has refused midway. Its work was lost, so in a flood a further attempt by
 * every scan would cost far more than reading the store does.
 *
 * @param beforeMicros the windows that start earlier would need the same load
 * @param roomBytes what the heap had to give once the load was undone
 */
record RefusedLoad(long beforeMicros, long roomBytes, long atNanos, long tookNanos) {
  static final RefusedLoad NONE = new RefusedLoad(Long.MIN_VALUE, 0, 0, 0);

  /** So refused loads take a twentieth of one thread at most, while the heap stays as it is. */
  private static final int PAUSE_PER_LOAD = 20;

  /** Whether it is too soon to try again for such a window, and the heap has little more room. */
  boolean bars(long fromMicros, long nowNanos, long roomNow) {
    return fromMicros < beforeMicros
        && nowNanos - atNanos < PAUSE_PER_LOAD * tookNanos
        && roomNow <= roomBytes + roomBytes / 4;
  }
}
