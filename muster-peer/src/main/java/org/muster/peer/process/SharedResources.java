package org.muster.peer.process;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapAlarm;
import org.muster.core.query.Query;
import org.muster.core.roster.Charter;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.ThreadPriority;
import org.muster.engine.Workers;
import org.muster.engine.lanes.Lanes;
import org.muster.engine.rules.PhysicalPlanner;
import org.muster.peer.api.LargeRequests;
import org.muster.peer.clients.ClientMemory;
import org.muster.protocol.query.exchange.Limits;
import org.muster.runtime.files.Volumes;
import org.muster.runtime.loop.EventLoops;
import org.muster.runtime.transport.Tls;
import org.muster.sql.Planner;

/**
 * What the peers of one process share: threads, above all. Each kind of work has its own, so that a
 * large upload delays no question, and no client delays the protocol.
 */
final class SharedResources implements Closeable {
  private static final int MAX_WAITING_TASKS = 2048;

  /** The planner recurses as deep as a question is nested. */
  private static final long STACK_BYTES = 8 << 20;

  /** Not the lowest priority, because batches wait while that thread commits. */
  private static final int LOG_KEEPING_NICENESS = 12;

  private final Closer closer = Closer.create();
  private final Map<ByteString, Roster> foundingRosters = new HashMap<>();
  private final Map<String, Query> warmUpQueries =
      CacheBuilder.newBuilder()
          .expireAfterWrite(Duration.ofSeconds(10))
          .<String, Query>build()
          .asMap();

  final Planner planner = new Planner(PhysicalPlanner::explain);
  final Tls tls;
  final EventLoops loops;
  final Volumes volumes;
  final EventLoopGroup httpThreads;
  final PauseDetector pauseDetector;
  final Workers workers;
  final ClientMemory clientMemory = ClientMemory.forHeap(HeapAccounts.OF_THIS_PROCESS);

  /** Those of each site's dataflow. */
  final Limits limits;

  /** How many sites share this process. */
  final int sites;

  /** Plans the questions that are asked at this process. */
  final Lanes planningThreads;

  /** Reads the lists in large requests. Throws when too much is waiting. */
  final Executor listThreads;

  /** Prepares replays for operators. Throws when too much is waiting, as the next pools do. */
  final Executor replayThreads;

  /** Unpacks answers, which must not miss their deadline behind a question that is hard to plan. */
  final Executor answerThreads;

  /** One thread, for the small files that hold saved questions and the history of answers. */
  final Executor recordsThread;

  /** Writes exports, which may be large. */
  final Executor exportThreads;

  /** Waits for the stores' disks. */
  final Executor ingestThreads;

  /** For what is done now and then, and may wait its turn. */
  final ScheduledExecutorService housekeeping =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("housekeeping").daemon().factory());

  /** For retention and compaction, whose steps take seconds and yield to everything else. */
  final ScheduledExecutorService logKeeping =
      Executors.newSingleThreadScheduledExecutor(
          work ->
              Thread.ofPlatform()
                  .name("log-keeping")
                  .daemon()
                  .unstarted(ThreadPriority.lowered(LOG_KEEPING_NICENESS, work)));

  SharedResources(int peers, int scanCores, Path spillFolder) throws IOException {
    this.sites = peers;
    limits = Limits.of(HeapAccounts.OF_THIS_PROCESS, peers);
    int cores = Runtime.getRuntime().availableProcessors();
    tls = Tls.create();
    workers = new Workers(cores, Math.min(cores, scanCores), spillFolder);
    loops = new EventLoops(peers);
    volumes = new Volumes(peers);
    httpThreads =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("http", true), EventLoops.sockets());
    pauseDetector = new PauseDetector(httpThreads);
    // Any thread but a loop's may be waiting for the very disk that has stalled.
    long lookMillis = Volumes.LOOK_PERIOD.toMillis();
    var _ =
        httpThreads.scheduleWithFixedDelay(
            volumes::lookForStalls, lookMillis, lookMillis, TimeUnit.MILLISECONDS);
    planningThreads = new Lanes("planning", 2, MAX_WAITING_TASKS, 0);
    listThreads = pool("list", LargeRequests.threadsFor(HeapAccounts.OF_THIS_PROCESS.bytes()));
    replayThreads = pool("replay", 1);
    answerThreads = pool("answer", 2);
    recordsThread = pool("records", 1);
    exportThreads = pool("export", 1);
    ingestThreads = pool("ingest", Math.min(peers, 8));
    var _ = housekeeping.scheduleWithFixedDelay(new OldGarbage(), 2, 2, TimeUnit.SECONDS);
    // So the accounts are logged even if what fills the heap is no job.
    var _ =
        housekeeping.scheduleWithFixedDelay(
            HeapAlarm.OF_THIS_PROCESS::look, 2, 2, TimeUnit.SECONDS);
    var _ = housekeeping.scheduleWithFixedDelay(workers::tidy, 30, 30, TimeUnit.SECONDS);
    Watchdog watchdog =
        new Watchdog(
            () -> Comparators.max(longestStuck(), loops.inDoubtFor()),
            new Random(),
            () -> Runtime.getRuntime().exit(1));
    var _ = housekeeping.scheduleWithFixedDelay(watchdog, 10, 10, TimeUnit.SECONDS);
    closer.register(housekeeping::shutdown);
    closer.register(logKeeping::shutdown);
    closer.register(planningThreads::close);
    closer.register(volumes::close);
    closer.register(loops::close);
    closer.register(workers::close);
    closer.register(
        () -> {
          var _ = httpThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        });
  }

  /** For how long a job has run on after it was told to stop. Zero unless that is far too long. */
  Duration longestStuck() {
    return Comparators.max(workers.longestStuck(), planningThreads.longestStuck());
  }

  /** Rosters are immutable, so peers with one charter start from one copy. */
  synchronized Roster foundingRoster(Path charterFile) throws IOException {
    ByteString charter = ByteString.copyFrom(Files.readAllBytes(charterFile));
    Roster roster = foundingRosters.get(charter);
    if (roster == null) {
      try {
        roster = Roster.founding(Charter.parseFrom(charter));
      } catch (InvalidProtocolBufferException malformed) {
        throw new IOException(charterFile + " is not a charter: copy it again.", malformed);
      }
      foundingRosters.put(charter, roster);
    }
    return roster;
  }

  /** The peers of a process start together, so one plan serves them all. */
  Query warmUpQuery(String sql) {
    return warmUpQueries.computeIfAbsent(sql, _ -> WarmUp.query(planner, sql, Instant.now()));
  }

  private Executor pool(String name, int threads) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(MAX_WAITING_TASKS),
            Thread.ofPlatform().name(name + "-", 0).daemon().stackSize(STACK_BYTES).factory());
    pool.allowCoreThreadTimeOut(true);
    closer.register(pool::shutdown);
    return pool;
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
