package org.muster.engine.lanes;

import com.google.common.base.Throwables;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Interruption;
import org.muster.core.runtime.ThreadPriority;

/**
 * Runs the slices of long scans, on as many cores as the operator allows and at a lower priority
 * than all other work. A scan has no more slices under way than there are threads, so several scans
 * take turns. Thread-safe.
 */
public final class ScanThreads implements AutoCloseable {
  /** Linux gives such a thread a third of what a worker gets. At 19, a busy site starves it. */
  private static final int NICENESS = 15;

  /** From 20 ms of work for a simple filter, to about a second for many groups. */
  private static final long ROWS_PER_SLICE = 4_000_000;

  private static final long STACK_BYTES = 8 << 20;
  private static final long STOP_EVERY_MILLIS = 25;
  private static final ThreadMXBean THREAD_TIMES = ManagementFactory.getThreadMXBean();

  /** One part of a scan, which is independent of the others. */
  public interface Slice {
    void run() throws SQLException;
  }

  private record Ended(Interruption slice, Duration processorTime, @Nullable Throwable failure) {}

  private final int threads;
  private final long rowsPerSlice;
  private final ExecutorService pool;

  /** Threads start only when they are needed. */
  public ScanThreads(int threads) {
    this(threads, ROWS_PER_SLICE);
  }

  public ScanThreads(int threads, long rowsPerSlice) {
    this.rowsPerSlice = rowsPerSlice;
    this.threads = threads;
    Thread.Builder builder = Thread.ofPlatform().name("scan-", 0).daemon().stackSize(STACK_BYTES);
    pool =
        Executors.newFixedThreadPool(
            threads, work -> builder.unstarted(ThreadPriority.lowered(NICENESS, work)));
  }

  /** A scan of more rows than this is a long one. */
  public long rowsPerSlice() {
    return rowsPerSlice;
  }

  /** The size that gives each thread a part of a long scan of so many rows. */
  public long rowsPerSliceOf(long rows) {
    return Math.min(rowsPerSlice, rows / threads);
  }

  /**
   * Returns when every slice has run, and charges their processor time to the calling job. If one
   * fails or the job is interrupted, the others are stopped, and this throws once none is running.
   */
  public void runAll(List<Slice> slices) throws SQLException {
    Iterator<Slice> waiting = slices.iterator();
    List<Interruption> running = new ArrayList<>();
    BlockingQueue<Ended> ended = new LinkedBlockingQueue<>();
    try {
      while (waiting.hasNext() || !running.isEmpty()) {
        while (waiting.hasNext() && running.size() < threads) {
          running.add(start(waiting.next(), ended));
        }
        Ended one = next(ended, running);
        if (one != null && one.failure() != null) {
          Throwables.throwIfUnchecked(one.failure());
          throw (SQLException) one.failure();
        }
        Lanes.charge(one == null ? Duration.ZERO : one.processorTime());
      }
    } finally {
      while (!running.isEmpty()) {
        running.forEach(Interruption::request);
        next(ended, running);
      }
    }
  }

  @Override
  public void close() {
    pool.shutdown();
  }

  private Interruption start(Slice slice, BlockingQueue<Ended> ended) {
    Interruption interruption = new Interruption();
    ScopedValue.Carrier job =
        ScopedValue.where(Lanes.MEMORY, JobMemory.current().dividedBy(threads));
    pool.execute(
        () -> {
          long startNanos = THREAD_TIMES.getCurrentThreadCpuTime();
          Throwable failure = null;
          try {
            job.call(() -> interruption.call(() -> run(slice)));
          } catch (SQLException | RuntimeException | Error e) {
            failure = e;
          }
          Duration used = Duration.ofNanos(THREAD_TIMES.getCurrentThreadCpuTime() - startNanos);
          ended.add(new Ended(interruption, used, failure));
        });
    return interruption;
  }

  private static boolean run(Slice slice) throws SQLException {
    Interruption.check();
    slice.run();
    return true;
  }

  /** Waits a moment for a slice to end. */
  private static @Nullable Ended next(BlockingQueue<Ended> ended, List<Interruption> running) {
    try {
      Ended one = ended.poll(STOP_EVERY_MILLIS, TimeUnit.MILLISECONDS);
      if (one != null) {
        running.remove(one.slice());
      }
      return one;
    } catch (InterruptedException e) {
      throw new CancellationException();
    }
  }
}
