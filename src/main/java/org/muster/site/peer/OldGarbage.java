package org.muster.site.peer;

import com.google.common.base.Stopwatch;
import java.time.Duration;

/**
 * Keeps the heap in proportion to what is alive in it.
 *
 * <p>A query that waits in a queue outlives the young generation. The serial collector would rather
 * grow the old one to its limit than collect it, so a busy peer that needs 100 MB would come to
 * hold a quarter of its machine's memory. A calm peer gets there too, by megabytes a minute.
 */
final class OldGarbage implements Runnable {
  private static final long LEAST_SLACK_BYTES = 256 << 20;

  /** A larger heap takes longer to collect, so it may creep for longer. */
  private static final Duration GAP_PER_MEGABYTE = Duration.ofSeconds(2);

  private final Runtime runtime = Runtime.getRuntime();

  /** A heap that was made large from the start is meant to be used. */
  private final long slackBytes = Math.max(LEAST_SLACK_BYTES, runtime.totalMemory());

  private final Stopwatch sinceCollection = Stopwatch.createStarted();
  private long aliveBytes;
  private long heapBytes = runtime.totalMemory();

  /** To be run every few seconds. */
  @Override
  public void run() {
    Duration gap = GAP_PER_MEGABYTE.multipliedBy(heapBytes >> 20);
    boolean creeping =
        runtime.totalMemory() > heapBytes && sinceCollection.elapsed().compareTo(gap) > 0;
    if (creeping || usedBytes() > slackBytes + 2 * aliveBytes) {
      runtime.gc();
      aliveBytes = usedBytes();
      heapBytes = runtime.totalMemory();
      sinceCollection.reset().start();
    }
  }

  private long usedBytes() {
    return runtime.totalMemory() - runtime.freeMemory();
  }
}
