package org.muster.runtime.files;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Compares ways of making a process's small, frequent writes durable. Each site saves a file of 4
 * kB ten times a second, at random moments. See journal/commit-log.md.
 *
 * <p>Arguments: a folder on the disk, the processes to imitate, the sites of each, the seconds for
 * each way, and {@code quiet} or {@code heavy}. The last adds a writer that never syncs. Further
 * arguments name the ways to try. {@code -Dsaves} sets the rate, and {@code -Dtripwires=true} has
 * each save followed by what a {@link Tripwire} does. {@code -Dflushes} imitates a disk that makes
 * so many syncs a second, and {@code -Dfew} sets the largest group whose files are synced one by
 * one.
 */
final class CommitBenchmark {
  private static final int SAVES_A_SECOND = Integer.getInteger("saves", 10);
  private static final boolean HAS_TRIPWIRES = Boolean.getBoolean("tripwires");
  private static final int MOST_SEPARATE_SYNCS = Integer.getInteger("few", 8);
  private static final int FLUSHES_A_SECOND = Integer.getInteger("flushes", 0);
  private static final int FILE_BYTES = 4_000;
  private static final int LOG_BYTES = 4 << 20;

  private enum Way {
    /** Four threads, each of which syncs a draft, renames it, and syncs the folder. */
    REPLACE,
    /** Four threads, each of which overwrites a file and syncs it. */
    OVERWRITE,
    /** Overwrites a group's files, and syncs their whole file system. */
    SYNCFS,
    /** Overwrites a group's files. It syncs each if they are few, or else their file system. */
    EITHER,
    /** Syncs one log for a group, and then renames drafts over the files. */
    LOG_RENAME,
    /** Syncs one log for a group, and then overwrites the files. */
    LOG_OVERWRITE
  }

  private record Save(Path file, long dueNanos) {}

  private final Way way;
  private final Path top;
  private final AtomicLong syncs = new AtomicLong();
  private final AtomicLong diskIsFreeAt = new AtomicLong(System.nanoTime());
  private final AtomicLong cpuNanos = new AtomicLong();
  private final Queue<Double> waits = new ConcurrentLinkedQueue<>();
  private volatile boolean isOver;

  private CommitBenchmark(Way way, Path top) {
    this.way = way;
    this.top = top;
  }

  public static void main(String[] arguments) throws Exception {
    System.out.println("| way | syncs/s | MB/s | CPU ms/s | p50 ms | p99 ms |");
    List<String> named = List.of(arguments).subList(5, arguments.length);
    for (Way way : named.isEmpty() ? List.of(Way.values()) : Lists.transform(named, Way::valueOf)) {
      Path top = Files.createTempDirectory(Path.of(arguments[0]), "commits");
      new CommitBenchmark(way, top)
          .run(
              Integer.parseInt(arguments[1]),
              Integer.parseInt(arguments[2]),
              Integer.parseInt(arguments[3]),
              arguments[4].equals("heavy"));
      MoreFiles.deleteRecursively(top, ALLOW_INSECURE);
    }
  }

  private void run(int processes, int sites, int seconds, boolean isHeavy) throws Exception {
    List<Path> files = new ArrayList<>();
    for (int site = 0; site < processes * sites; site++) {
      files.add(Files.createDirectory(top.resolve("site" + site)).resolve("notebook"));
      write(files.getLast(), 0, FILE_BYTES, false);
    }
    for (int process = 0; process < processes; process++) {
      write(top.resolve("log" + process), 0, LOG_BYTES, false);
    }
    syncFileSystem();
    syncs.set(0);
    AtomicLong bytes = new AtomicLong();
    List<BlockingQueue<Save>> queues = new ArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (int process = 0; process < processes; process++) {
      BlockingQueue<Save> queue = new LinkedBlockingQueue<>();
      Path log = top.resolve("log" + process);
      queues.add(queue);
      for (int thread = 0; thread < (isGrouped() ? 1 : 4); thread++) {
        threads.add(start(() -> serve(queue, log, bytes)));
      }
    }
    if (isHeavy) {
      threads.add(start(this::writeHeavily));
    }
    Random random = new Random(1);
    long end = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    for (long due = System.nanoTime(); due < end; ) {
      LockSupport.parkNanos(due - System.nanoTime());
      int site = random.nextInt(files.size());
      queues.get(site / sites).add(new Save(files.get(site), System.nanoTime()));
      due += (long) (random.nextExponential() * 1e9 / SAVES_A_SECOND / files.size());
    }
    isOver = true;
    long unserved = queues.stream().mapToLong(Queue::size).sum();
    queues.forEach(queue -> queue.forEach(this::served));
    for (Thread thread : threads) {
      thread.join();
    }
    System.out.printf(
        "| %s | %d | %.2f | %d | %.1f | %.1f | %d still queued%n",
        way,
        syncs.get() / seconds,
        bytes.get() / 1e6 / seconds,
        cpuNanos.get() / 1_000_000 / seconds,
        Quantiles.median().compute(waits),
        Quantiles.percentiles().index(99).compute(waits),
        unserved);
  }

  private boolean isGrouped() {
    return way != Way.REPLACE && way != Way.OVERWRITE;
  }

  private void serve(BlockingQueue<Save> queue, Path log, AtomicLong bytes) throws Throwable {
    long position = 0;
    while (!isOver) {
      Save first = queue.poll(50, TimeUnit.MILLISECONDS);
      if (first != null) {
        List<Save> group = new ArrayList<>(List.of(first));
        queue.drainTo(group, isGrouped() ? Integer.MAX_VALUE : 0);
        List<Path> files = group.stream().map(Save::file).distinct().toList();
        commit(files, log, position);
        position = (position + (long) files.size() * FILE_BYTES) % (LOG_BYTES / 2);
        group.forEach(this::served);
      }
    }
    cpuNanos.addAndGet(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    for (String line : Files.readAllLines(Path.of("/proc/thread-self/io"))) {
      if (line.startsWith("write_bytes: ")) {
        bytes.addAndGet(Long.parseLong(line.substring("write_bytes: ".length())));
      }
    }
  }

  private void served(Save save) {
    waits.add((System.nanoTime() - save.dueNanos()) / 1e6);
  }

  private void commit(List<Path> files, Path log, long position) throws IOException {
    if (way == Way.LOG_RENAME || way == Way.LOG_OVERWRITE) {
      write(log, position, files.size() * FILE_BYTES, true);
    }
    boolean isSmall = way == Way.EITHER && files.size() <= MOST_SEPARATE_SYNCS;
    for (Path file : files) {
      if (way == Way.REPLACE || way == Way.LOG_RENAME) {
        Path draft = file.resolveSibling(Thread.currentThread().threadId() + ".draft");
        write(draft, 0, FILE_BYTES, way == Way.REPLACE);
        Files.move(draft, file, ATOMIC_MOVE);
      } else {
        write(file, 0, FILE_BYTES, way == Way.OVERWRITE || isSmall);
      }
      if (way == Way.REPLACE) {
        try (FileChannel folder = FileChannel.open(file.resolveSibling("."))) {
          folder.force(true);
          countSync();
        }
      }
    }
    if (way == Way.SYNCFS || (way == Way.EITHER && !isSmall)) {
      syncFileSystem();
      // This is the last flush that FileSystemSync makes.
      write(files.getFirst(), 0, 0, true);
    }
    if (HAS_TRIPWIRES) {
      for (Path file : files) {
        Path draft = file.resolveSibling(Thread.currentThread().threadId() + ".tripwire");
        Files.move(Files.createFile(draft), file.resolveSibling("tripwire"), ATOMIC_MOVE);
      }
    }
  }

  private void write(Path file, long position, int bytes, boolean isSynced) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      // Small writes keep the kernel from caching the file in large pages, which it writes whole.
      for (int done = 0; done < bytes; done += 4_096) {
        channel.write(ByteBuffer.allocate(Math.min(4_096, bytes - done)), position + done);
      }
      if (isSynced) {
        channel.force(false);
        countSync();
      }
    }
  }

  /** On an imitated slow disk, all syncs take turns. */
  private void countSync() {
    syncs.incrementAndGet();
    if (FLUSHES_A_SECOND > 0) {
      long turn = 1_000_000_000 / FLUSHES_A_SECOND;
      long end = diskIsFreeAt.updateAndGet(free -> Math.max(free, System.nanoTime()) + turn);
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(end - System.nanoTime()));
    }
  }

  /** About 100 MB a second, as an import or a copy may write. */
  private void writeHeavily() throws IOException {
    for (long megabyte = 0; !isOver; megabyte++) {
      write(top.resolve("heavy"), megabyte << 20, 1 << 20, false);
      LockSupport.parkNanos(Duration.ofMillis(9).toNanos());
    }
  }

  private static final MethodHandle OPEN = function("open", ValueLayout.ADDRESS, JAVA_INT);
  private static final MethodHandle SYNCFS = function("syncfs", JAVA_INT);
  private static final MethodHandle CLOSE = function("close", JAVA_INT);

  private static MethodHandle function(String name, ValueLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  private void syncFileSystem() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int folder = (int) OPEN.invokeExact(arena.allocateFrom(top.toString()), 0);
      if (((int) SYNCFS.invokeExact(folder) | (int) CLOSE.invokeExact(folder)) != 0) {
        throw new IOException("syncfs failed");
      }
      countSync();
    } catch (Throwable failure) {
      throw new IOException(failure);
    }
  }

  private interface Work {
    void run() throws Throwable;
  }

  private static Thread start(Work work) {
    return Thread.ofPlatform()
        .start(
            () -> {
              try {
                work.run();
              } catch (Throwable failure) {
                throw new IllegalStateException(failure);
              }
            });
  }
}
