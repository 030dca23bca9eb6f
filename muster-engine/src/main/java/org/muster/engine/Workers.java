package org.muster.engine;

import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicBoolean;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.memory.PeerMemory;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.engine.duckdb.Execution;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.lanes.Lanes;
import org.muster.engine.lanes.ScanThreads;
import org.muster.engine.memory.Memory;
import org.muster.engine.physical.ListCache;
import org.muster.engine.rows.packing.Spool;

/**
 * The threads and the memory that compute for all the peers of a process. Within each of the {@link
 * Lanes}, work is taken in the order of its query's {@link Precedence} and key, so the later steps
 * of an old query go before the first step of a new one.
 */
public final class Workers implements AutoCloseable {
  private static final int MAX_WAITING = 50_000;
  private static final int NICENESS = 10;

  /** Fewer jobs run at once, down to two short ones, rather than have less memory than this. */
  private static final long LEAST_BYTES_FOR_A_THREAD = 160 << 20;

  /** As {@link Lanes.Work}, with a workspace that is this work's alone while it runs. */
  interface Work {
    void run(Workspace workspace);

    void shed();
  }

  private final Memory memory;
  private final ListCache lists;
  private final MemoryAccount operators;
  private final Path spillDirectory;
  private final Spool spool;
  private final AtomicBoolean wasGivenWork = new AtomicBoolean();
  private final Lanes lanes;
  private final ScanThreads scanThreads;

  /** The most recently used is first, since it is the likeliest to have a statement prepared. */
  private final Deque<Workspace> idleWorkspaces = new ArrayDeque<>();

  private int workspacesMade;
  private boolean closed;

  /** Empties the directory: what a killed process spilled there is other sites' data. */
  public Workers(int threads, int threadsForScans, Path spillDirectory) throws IOException {
    this(
        threads,
        new ScanThreads(threadsForScans),
        spillDirectory,
        HeapAccounts.OF_THIS_PROCESS,
        Ticker.systemTicker());
  }

  /** With no memory to hold rows in, every query reads the store and DuckDB does all the work. */
  Workers(
      int threads, ScanThreads scanThreads, Path spillDirectory, HeapAccounts heap, Ticker ticker)
      throws IOException {
    memory = new Memory(heap.open(HeapUse.KEPT_ROWS), ticker);
    lists = new ListCache(heap.open(HeapUse.LISTS));
    operators = heap.open(HeapUse.OPERATORS);
    this.spillDirectory = spillDirectory;
    Files.createDirectories(spillDirectory);
    MoreFiles.deleteDirectoryContents(spillDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    spool = new Spool(spillDirectory);
    long nativeBytes = PeerMemory.OF_THIS_PROCESS.bytesForJobs();
    int places = Math.clamp(nativeBytes / LEAST_BYTES_FOR_A_THREAD, Math.min(2, threads), threads);
    lanes = new Lanes("engine", places, MAX_WAITING, NICENESS, nativeBytes);
    this.scanThreads = scanThreads;
  }

  /** An urgent job is one that other sites wait for, or a look-up. See {@link Lanes}. */
  Cancellable submit(Query query, boolean isUrgent, Work work) {
    wasGivenWork.set(true);
    return lanes.submit(
        Precedence.of(query),
        query.getKey(),
        new Lanes.Work() {
          @Override
          public void run() {
            Workspace workspace = borrow();
            long largeBefore = Execution.largeStatements();

            try {
              work.run(workspace);
            } finally {
              if (Execution.largeStatements() != largeBefore) {
                workspace.giveMemoryBack();
              }
              workspace.tidy();
              giveBack(workspace);
            }
          }

          @Override
          public void shed() {
            work.shed();
          }

          @Override
          public String asker() {
            return query.getAskingSite();
          }

          @Override
          public boolean isUrgent() {
            return isUrgent;
          }
        });
  }

  ScanThreads scanThreads() {
    return scanThreads;
  }

  Spool spool() {
    return spool;
  }

  ListCache lists() {
    return lists;
  }

  Memory memory() {
    return memory;
  }

  long backlogMillis() {
    return lanes.backlogMillis();
  }

  int slowdownPercent() {
    return lanes.slowdownPercent();
  }

  /** See {@link Lanes#longestStuck}. */
  public Duration longestStuck() {
    return lanes.longestStuck();
  }

  /** Frees the memory that has not been used for a while. Call it about twice a minute. */
  public void tidy() {
    memory.tidy();
    lists.tidy();
    spool.tidy(!wasGivenWork.getAndSet(false));
    synchronized (this) {
      idleWorkspaces.forEach(Workspace::tidy);
    }
  }

  @Override
  public void close() {
    lanes.close();
    scanThreads.close();
    synchronized (this) {
      closed = true;
      idleWorkspaces.forEach(Workspace::close);
    }
  }

  private synchronized Workspace borrow() {
    return idleWorkspaces.isEmpty()
        ? new Workspace(spillDirectory.resolve("worker-" + workspacesMade++), operators)
        : idleWorkspaces.pop();
  }

  private synchronized void giveBack(Workspace workspace) {
    if (closed) {
      workspace.close();
    } else {
      idleWorkspaces.push(workspace);
    }
  }
}
