package org.muster.core.memory;

import com.google.common.base.Ticker;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * The last line of defence, behind the {@link HeapAccounts}. It rings when a full collection leaves
 * the heap nearly full, and all the jobs that are running then fail. Jobs look for themselves,
 * since one can fill the rest of the heap before a listener has been told. Thread-safe.
 */
public final class HeapAlarm {
  public static final HeapAlarm OF_THIS_PROCESS =
      new HeapAlarm(
          HeapAccounts.OF_THIS_PROCESS,
          () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory(),
          Runtime.getRuntime()::gc,
          Ticker.systemTicker());

  /** The JVM would soon collect by itself, but then too late for any job to be stopped. */
  private static final int COLLECTED_AT_PERCENT = 94;

  /** More than the accounts ever grant. */
  private static final int MOST_LIVE_PERCENT = 88;

  /** A thread allocates a few megabytes at most in this time. */
  private static final long NANOS_BETWEEN_LOOKS = 1_000_000;

  private final HeapAccounts accounts;
  private final LongSupplier usedBytes;
  private final Runnable collector;
  private final Ticker clock;
  private final AtomicInteger rings = new AtomicInteger();
  private volatile long lookedAtNanos;

  public HeapAlarm(
      HeapAccounts accounts, LongSupplier usedBytes, Runnable collector, Ticker clock) {
    this.accounts = accounts;
    this.usedBytes = usedBytes;
    this.collector = collector;
    this.clock = clock;
    lookedAtNanos = clock.read();
  }

  /** How often it has rung. */
  public int rings() {
    return rings.get();
  }

  /** Rings if the heap is nearly full of live objects. */
  public void look() {
    long now = clock.read();
    if (now - lookedAtNanos >= NANOS_BETWEEN_LOOKS) {
      lookedAtNanos = now;
      if (isAbove(COLLECTED_AT_PERCENT)) {
        collectAndJudge();
      }
    }
  }

  private synchronized void collectAndJudge() {
    if (!isAbove(COLLECTED_AT_PERCENT)) {
      return;
    }
    collector.run();
    if (isAbove(MOST_LIVE_PERCENT)) {
      rings.incrementAndGet();
      LoggerFactory.getLogger(HeapAlarm.class)
          .warn(
              "event=heap_nearly_full thread={} live_mb={} {}",
              Thread.currentThread().getName(),
              usedBytes.getAsLong() >> 20,
              accounts);
    }
  }

  private boolean isAbove(int percent) {
    return usedBytes.getAsLong() > accounts.bytes() / 100 * percent;
  }
}
