package org.muster.store;

/**
 * What one store may use.
 *
 * @param memoryMegabytes a ceiling on DuckDB's buffers, not a reservation
 * @param threads for one statement
 * @param reservedDiskBytes batches are refused when the disk has less room than this, so that
 *     answers, the roster and a checkpoint can still be written
 */
public record StoreLimits(int memoryMegabytes, int threads, long reservedDiskBytes) {
  public static final StoreLimits DEFAULT = new StoreLimits(512, 1, 32L << 20);
}
