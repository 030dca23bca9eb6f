package org.muster.data.engine;

import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.data.engine.duckdb.Interruption;
import org.muster.data.engine.duckdb.Workspace;
import org.muster.data.engine.memory.Memory;

/**
 * The threads that compute for all the peers of a process. Work is taken in the order of its
 * query's {@link Precedence} and key, so the later steps of an old query go before the first step
 * of a new one.
 */
public final class Workers implements AutoCloseable {
  private static final int MAX_WAITING = 50_000;
  private static final long TIDY_MILLIS = 30_000;

  /** Exactly one of the methods is called, unless the work is cancelled first. Neither throws. */
  interface Work {
    void run(Workspace workspace, Interruption interruption);

    /** The queue is full, and this is the last in it. */
    void shed();
  }

  private record Job(
      long precedence, long key, long number, Work work, Interruption interruption) {}

  private final Memory memory;
  private final Semaphore heapKilobytes;
  private final int maxThreads;
  private final Path spillDirectory;
  private final List<Thread> threads = new ArrayList<>();
  private final NavigableSet<Job> waiting =
      new TreeSet<>(
          Comparator.comparingLong(Job::precedence)
              .thenComparingLong(Job::key)
              .thenComparingLong(Job::number));
  private final Set<Job> running = new LinkedHashSet<>();
  private long submitted;
  private double typicalNanos;
  private volatile boolean closed;

  /** Empties the directory: what a killed process spilled there is other sites' data. */
  public Workers(int threads, Path spillDirectory) throws IOException {
    this(threads, spillDirectory, Runtime.getRuntime().maxMemory() * 2 / 3, Ticker.systemTicker());
  }

  /** With no memory to hold rows in, every query reads the store and DuckDB does all the work. */
  Workers(int threads, Path spillDirectory, long memoryBytes, Ticker ticker) throws IOException {
    memory = new Memory(memoryBytes * 3 / 5, ticker);
    heapKilobytes = new Semaphore(Ints.saturatedCast(memoryBytes * 2 / 5 / 1024));
    this.maxThreads = threads;
    this.spillDirectory = spillDirectory;
    Files.createDirectories(spillDirectory);
    MoreFiles.deleteDirectoryContents(spillDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  synchronized Cancellable submit(Query query, Work work) {
    Job job = new Job(Precedence.of(query), query.getKey(), submitted++, work, new Interruption());
    waiting.add(job);
    if (closed || waiting.size() > MAX_WAITING) {
      waiting.removeLast().work.shed();
    } else if (threads.size() < Math.min(maxThreads, waiting.size() + running.size())) {
      // Threads start only when needed, since each comes with a database.
      Path own = spillDirectory.resolve("worker-" + threads.size());
      threads.add(
          Thread.ofPlatform()
              .name("engine-" + threads.size())
              .daemon()
              .stackSize(8 << 20)
              .start(() -> serve(own)));
    }
    notify();
    return () -> cancel(job);
  }

  Memory memory() {
    return memory;
  }

  synchronized long backlogMillis() {
    return TimeUnit.NANOSECONDS.toMillis((long) (waiting.size() * typicalNanos / maxThreads));
  }

  @Override
  public void close() {
    List<Thread> started;
    synchronized (this) {
      closed = true;
      waiting.clear();
      running.forEach(job -> job.interruption.request());
      started = List.copyOf(threads);
      notifyAll();
    }
    started.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(1)));
  }

  private void cancel(Job job) {
    synchronized (this) {
      if (waiting.remove(job) || !running.contains(job)) {
        return;
      }
    }
    Thread.startVirtualThread(
        () -> {
          while (isRunning(job)) {
            job.interruption.request();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
          }
        });
  }

  private synchronized boolean isRunning(Job job) {
    return running.contains(job);
  }

  private void serve(Path ownSpillDirectory) {
    ThreadPriority.lower();
    try (Workspace workspace = new Workspace(ownSpillDirectory, heapKilobytes)) {
      while (!closed) {
        Job job = take();
        if (job == null) {
          memory.tidy();
        } else {
          long start = System.nanoTime();
          job.work.run(workspace, job.interruption);
          finished(job, System.nanoTime() - start);
        }
        workspace.tidy();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Null if there was nothing to do for a while. */
  @SuppressWarnings("WaitNotInLoop")
  private synchronized @Nullable Job take() throws InterruptedException {
    if (waiting.isEmpty() && !closed) {
      wait(TIDY_MILLIS);
    }
    Job job = waiting.pollFirst();
    if (job != null) {
      running.add(job);
    }
    return job;
  }

  private synchronized void finished(Job job, long nanos) {
    running.remove(job);
    typicalNanos += (nanos - typicalNanos) / 64;
  }
}
