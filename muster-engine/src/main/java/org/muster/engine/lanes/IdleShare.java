package org.muster.engine.lanes;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * How much of the time this process's cores have lately had nothing to run, for any process. Jobs
 * wait for a processor on a machine that is half idle too, so their waits cannot tell. Thread-safe.
 */
public final class IdleShare {
  /** Linux counts in ticks of 10 ms, so a shorter period would be mostly rounding. */
  private static final long SHORTEST_NANOS = Duration.ofMillis(150).toNanos();

  /** The mean of a longer period says nothing of a load that has just begun. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(1).toNanos();

  /** For how long the mean core has been idle since the machine started. */
  interface Counter {
    double idleSeconds() throws IOException;
  }

  private final Ticker ticker;
  private final Counter counter;
  private long readAtNanos;
  private double idleSeconds;
  private int percent;

  public IdleShare() {
    this(
        Ticker.systemTicker(),
        () -> {
          List<Integer> cores = Cores.allowed();
          return Cores.idleSeconds(cores) / cores.size();
        });
  }

  IdleShare(Ticker ticker, Counter counter) {
    this.ticker = ticker;
    this.counter = counter;
    this.readAtNanos = ticker.read() - LONGEST_NANOS;
  }

  /** The share since the last reading. Zero if that was long ago, or the system does not say. */
  public synchronized int percent() {
    long nanos = ticker.read() - readAtNanos;
    if (nanos >= SHORTEST_NANOS) {
      readAtNanos += nanos;
      double before = idleSeconds;
      try {
        idleSeconds = counter.idleSeconds();
      } catch (IOException unknown) {
        LoggerFactory.getLogger(IdleShare.class).debug("Could not read the idle time", unknown);
      }
      double share = nanos < LONGEST_NANOS ? (idleSeconds - before) * 1e9 / nanos : 0;
      percent = Math.clamp(Math.round(100 * share), 0, 100);
    }
    return percent;
  }
}
