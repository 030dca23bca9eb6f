package org.muster.testkit.world;

/**
 * One direction of a host's access line, which all of its links share.
 *
 * <p>Each link books one chunk at a time, so busy links take turns, as TCP connections do. A packet
 * or two on a quiet link does not wait for their turns, though it delays them.
 */
final class Line {
  private static final int SMALL_BYTES = 3000;
  private static final int CHUNK_MICROS = 8000;
  private static final int MICROS_PER_MILLI = 1000;

  private final int megabits;
  private long freeAtMicros;
  private long freeForSmallAtMicros;
  private long bytes;

  Line(int megabits) {
    this.megabits = megabits;
  }

  /** Reserves the line for these bytes, and returns the time when the last of them has passed. */
  long book(long now, long size) {
    long fromMicros = now * MICROS_PER_MILLI;
    bytes += size;
    long micros = size * Byte.SIZE / megabits;
    freeAtMicros = Math.max(freeAtMicros, fromMicros) + micros;
    if (size > SMALL_BYTES) {
      return freeAtMillis();
    }
    freeForSmallAtMicros = Math.max(freeForSmallAtMicros, fromMicros) + micros;
    return freeForSmallAtMicros / MICROS_PER_MILLI;
  }

  long freeAtMillis() {
    return freeAtMicros / MICROS_PER_MILLI;
  }

  long millisFor(long size) {
    return size * Byte.SIZE / megabits / MICROS_PER_MILLI;
  }

  long chunkBytes() {
    return Math.clamp((long) megabits * CHUNK_MICROS / Byte.SIZE, 16 << 10, 256 << 10);
  }

  long bytes() {
    return bytes;
  }
}
