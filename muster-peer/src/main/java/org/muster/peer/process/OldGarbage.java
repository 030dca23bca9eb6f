package org.muster.peer.process;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/**
 * Keeps the heap in proportion to its live data, by requesting full collections.
 *
 * <p>A query that waits in a queue outlives the young generation. The serial collector would rather
 * grow the old one to its limit than collect it, so a busy peer that needs 100 MB would come to
 * hold a quarter of its machine's memory. A calm peer gets there too, by megabytes a minute. The
 * old generation seldom shrinks again, so it is collected before it has to grow.
 */
final class OldGarbage implements Runnable {
  private static final long LEAST_SLACK_BYTES = 256 << 20;

  /**
   * The occupancy at which the old generation is collected. The rest is for what is promoted before
   * the next check.
   */
  private static final double NEARLY_FULL = 0.85;

  /**
   * The time between collections grows with the heap, because a larger heap takes longer to
   * collect.
   */
  private static final Duration GAP_PER_MEGABYTE = Duration.ofSeconds(1);

  /**
   * A collection stops the peer for about a quarter of a second of processor time, and a reply may
   * be a second late. So on a machine that is slowed by more than this factor, the heap is allowed
   * to grow instead, up to a limit.
   */
  private static final double STARVED_SLOWDOWN = 3;

  private static final long MOST_PUT_OFF_BYTES = 128 << 20;
  private static final long NOT_PUT_OFF = Long.MAX_VALUE;

  /** The JVM's heap, or a model of it in tests. */
  interface Heap {
    MemoryUsage whole();

    MemoryUsage old();

    void collect();

    /** How many times longer than on an idle machine a collection would take just now. */
    double slowdown();
  }

  private final Heap heap;

  /**
   * How far the heap may grow without a collection. A heap that was made large from the start is
   * meant to be used.
   */
  private final long slackBytes;

  private final Stopwatch sinceCollection;
  private MemoryUsage afterCollection;
  private long aliveBytes;
  private long usedWhenPutOff = NOT_PUT_OFF;

  OldGarbage() {
    this(new RealHeap(), Ticker.systemTicker());
  }

  OldGarbage(Heap heap, Ticker ticker) {
    this.heap = heap;
    afterCollection = heap.whole();
    slackBytes = Math.max(LEAST_SLACK_BYTES, afterCollection.getCommitted());
    sinceCollection = Stopwatch.createStarted(ticker);
  }

  /** Collects if that is due. Run it every few seconds. */
  @Override
  public void run() {
    Duration gap = GAP_PER_MEGABYTE.multipliedBy(afterCollection.getCommitted() >> 20);
    boolean isDue = sinceCollection.elapsed().compareTo(gap) > 0 && isAboutToGrow(heap.old());
    long used = heap.whole().getUsed();
    if (!isDue && used <= slackBytes + 2 * aliveBytes) {
      return;
    }
    usedWhenPutOff = Math.min(usedWhenPutOff, used);
    if (used - usedWhenPutOff > MOST_PUT_OFF_BYTES || heap.slowdown() < STARVED_SLOWDOWN) {
      heap.collect();
      afterCollection = heap.whole();
      aliveBytes = afterCollection.getUsed();
      usedWhenPutOff = NOT_PUT_OFF;
      sinceCollection.reset().start();
    }
  }

  private static boolean isAboutToGrow(MemoryUsage old) {
    return old.getCommitted() < old.getMax() && old.getUsed() > NEARLY_FULL * old.getCommitted();
  }

  private static final class RealHeap implements Heap {
    private static final long TRIAL_NANOS = 40_000_000;

    /** Of a heap's pools, only the old generation supports a usage threshold. */
    private final MemoryPoolMXBean old =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList()
            .getLast();

    @Override
    public MemoryUsage whole() {
      return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    }

    @Override
    public MemoryUsage old() {
      return old.getUsage();
    }

    @Override
    public void collect() {
      ManagementFactory.getMemoryMXBean().gc();
    }

    /**
     * Measures the slowdown by spinning. It spins for longer than the head start that the kernel
     * gives a thread which has slept.
     */
    @Override
    public double slowdown() {
      ThreadMXBean threads = ManagementFactory.getThreadMXBean();
      if (threads.getCurrentThreadCpuTime() < 0) {
        return 1;
      }
      long until = threads.getCurrentThreadCpuTime() + TRIAL_NANOS;
      Stopwatch watch = Stopwatch.createStarted();
      while (threads.getCurrentThreadCpuTime() < until) {
        Thread.onSpinWait();
      }
      return (double) watch.elapsed().toNanos() / TRIAL_NANOS;
    }
  }
}
