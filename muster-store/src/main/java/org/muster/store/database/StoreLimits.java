package org.muster.store.database;

/**
 * What one store may use.
 *
 * @param memoryMegabytes a ceiling on DuckDB's buffers, not a reservation
 * @param threads for one statement
 * @param reservedDiskBytes batches are refused when the disk has less room than this, so that
 *     answers, the roster and a checkpoint can still be written. The store holds half of it, as its
 *     {@code Reserve}
 */
public record StoreLimits(int memoryMegabytes, int threads, long reservedDiskBytes) {
  public static final StoreLimits DEFAULT = new StoreLimits(512, 1, 32L << 20);

  /** The write-ahead log cannot use the room inside the database's file. */
  public static final long ROOM_FOR_A_SHORT_LOG = 2 << 20;

  /**
   * The file seldom shrinks, so the room that retention has freed inside it counts too. Half of
   * what is needed may be for temporary files, which cannot use it.
   */
  public boolean hasRoom(long neededBytes, long freeBytes, long reusableBytes) {
    return freeBytes + reusableBytes - neededBytes >= reservedDiskBytes
        && freeBytes - neededBytes / 2 >= ROOM_FOR_A_SHORT_LOG;
  }
}
