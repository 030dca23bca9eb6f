package org.muster.runtime.files;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import org.muster.core.files.Committer;
import org.muster.core.files.DurableFiles;
import org.muster.core.files.FileSystemSync;
import org.muster.core.files.Syncer;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.core.runtime.ThreadPriority;
import org.muster.runtime.files.GroupCommitter.Gaps;

/**
 * The file systems to which a process's sites write. Each has its own threads, so one that hangs
 * holds up only the sites that use it. Thread-safe.
 */
public final class Volumes implements AutoCloseable {
  /**
   * How a process groups its syncs. journal/commit-log.md has the measurements.
   *
   * @param mostOneByOne a larger group takes one {@code syncfs}
   */
  private record Grouping(int mostOneByOne, Gaps gaps) {
    static Grouping of(int sites) {
      if (sites == 1) {
        // A lone site has few files, so it never waits for what other programs have written.
        return new Grouping(Integer.MAX_VALUE, Gaps.NONE);
      }
      return sites < MANY_SITES
          ? new Grouping(4, Gaps.NONE)
          : new Grouping(2, new Gaps(Duration.ofMillis(8), Duration.ofMillis(50)));
    }
  }

  /** Fewer sites save too seldom for a short gap to gather a group. */
  private static final int MANY_SITES = 20;

  /** Every peer closes an hour of its audit log at the same moment, and questions come first. */
  private static final int CHORES_NICENESS = 15;

  /** How often {@link #lookForStalls} is to be called. */
  public static final Duration LOOK_PERIOD = Duration.ofMillis(500);

  private static final Duration FINISHING_TIME = Duration.ofSeconds(2);

  /**
   * One file system.
   *
   * @param renewals one thread for {@link Tripwire}s, which must not wait for a sync
   * @param chores one thread for slow work that nothing waits for
   */
  public record Volume(Committer committer, Syncer syncer, Executor renewals, Executor chores) {}

  private final Grouping grouping;
  private final Map<Object, Volume> byDevice = new HashMap<>();

  /** In the order of stopping. The commits come first, because renewals follow them. */
  private final List<ExecutorService> threads = new ArrayList<>();

  private final List<FileSystemSync> syncers = new ArrayList<>();

  private final Map<Volume, DiskWatch> watches = new ConcurrentHashMap<>();

  public Volumes(int sites) {
    grouping = Grouping.of(sites);
  }

  /** Returns the file system that holds a folder, which it makes if need be. It blocks. */
  public Volume of(Path folder) throws IOException {
    DurableFiles.createFolders(folder);
    Object device = FileSystemSync.deviceOf(folder);
    synchronized (this) {
      Volume volume = byDevice.get(device);
      if (volume == null) {
        FileSystemSync syncer = new FileSystemSync(folder, grouping.mostOneByOne());
        syncers.add(syncer);
        ExecutorService commits = newThread("commit", 0);
        ExecutorService renewals = newThread("tripwire", 0);
        ExecutorService chores = newThread("chores", CHORES_NICENESS);
        threads.addFirst(commits);
        threads.addAll(List.of(renewals, chores));
        Committer committer = new GroupCommitter(commits, syncer, grouping.gaps());
        volume = new Volume(committer, syncer, renewals, chores);
        byDevice.put(device, volume);
      }
      return volume;
    }
  }

  /**
   * Watches the file systems of a folder and of those directly in it, until the result is
   * cancelled. It blocks.
   *
   * @param stalled is told on the executor, at each change, whether any of them is stalled
   */
  public Cancellable watch(Path folder, Executor executor, Consumer<Boolean> stalled)
      throws IOException {
    Set<DiskWatch> watched = new HashSet<>();
    for (Path each : Iterables.concat(List.of(folder), MoreFiles.listFiles(folder))) {
      if (Files.isDirectory(each)) {
        watched.add(
            watches.computeIfAbsent(of(each), volume -> new DiskWatch(each, volume.committer())));
      }
    }
    Runnable tell = () -> stalled.accept(watched.stream().anyMatch(DiskWatch::isStalled));
    Scope scope = new Scope();
    watched.forEach(watch -> scope.add(watch.listen(() -> executor.execute(tell))));
    executor.execute(tell);
    return scope;
  }

  /** It does not touch a disk. */
  public void lookForStalls() {
    watches.values().forEach(DiskWatch::look);
  }

  private ExecutorService newThread(String name, int niceness) {
    Thread.Builder builder = Thread.ofPlatform().name(name + "-" + byDevice.size()).daemon();
    var thread =
        new ThreadPoolExecutor(
            1,
            1,
            1,
            MINUTES,
            new LinkedBlockingQueue<>(),
            work -> builder.unstarted(ThreadPriority.lowered(niceness, work)),
            new ThreadPoolExecutor.DiscardPolicy());
    thread.allowCoreThreadTimeOut(true);
    return thread;
  }

  /** Gives the work that has begun a moment to finish. */
  @Override
  public synchronized void close() {
    long end = System.nanoTime() + FINISHING_TIME.toNanos();
    boolean hasFinished = true;
    for (ExecutorService thread : threads) {
      thread.shutdown();
      hasFinished &=
          Uninterruptibles.awaitTerminationUninterruptibly(
              thread, Duration.ofNanos(end - System.nanoTime()));
    }
    // Closing a syncer would wait for a sync that hangs.
    if (hasFinished) {
      syncers.forEach(FileSystemSync::close);
      watches.values().forEach(DiskWatch::close);
    }
  }
}
