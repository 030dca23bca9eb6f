package org.muster.data.engine;

import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.muster.data.engine.duckdb.Interruption;
import org.muster.data.engine.duckdb.Workspace;
import org.muster.data.engine.memory.Memory;

/**
 * The threads that compute for all the peers of a process.
 *
 * <p>Merging and reducing are the last steps of queries that every site has already worked for. So
 * they have threads of their own, which go before those that scan: also those of other processes,
 * where several share a machine. Both give way to the network's.
 */
public final class Workers implements AutoCloseable {
  private static final int SCAN_NICENESS = 6;
  private static final int ROLE_NICENESS = 2;

  /** Exactly one of the methods is called, unless the work is cancelled first. Neither throws. */
  interface Work {
    void run(Workspace workspace, Interruption interruption);

    /** The queue is full, and this is the last in it. */
    void shed();
  }

  private final Memory memory;
  private final Crew scans;
  private final Crew roles;

  /** Empties the directory: what a killed process spilled there is other sites' data. */
  public Workers(int threads, Path spillDirectory) throws IOException {
    this(threads, spillDirectory, Runtime.getRuntime().maxMemory() * 2 / 3, Ticker.systemTicker());
  }

  /** With no memory to hold rows in, every query reads the store and DuckDB does all the work. */
  Workers(int threads, Path spillDirectory, long memoryBytes, Ticker ticker) throws IOException {
    memory = new Memory(memoryBytes * 3 / 5, ticker);
    Semaphore heapKilobytes = new Semaphore(Ints.saturatedCast(memoryBytes * 2 / 5 / 1024));
    Files.createDirectories(spillDirectory);
    MoreFiles.deleteDirectoryContents(spillDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    scans = new Crew("scan", threads, SCAN_NICENESS, spillDirectory, memory, heapKilobytes);
    roles = new Crew("role", threads, ROLE_NICENESS, spillDirectory, memory, heapKilobytes);
  }

  /** For work on this site's own logs. */
  Crew scans() {
    return scans;
  }

  /** For work on rows that are on their way. */
  Crew roles() {
    return roles;
  }

  Memory memory() {
    return memory;
  }

  long backlogMillis() {
    return Math.max(scans.backlogMillis(), roles.backlogMillis());
  }

  @Override
  public void close() {
    scans.close();
    roles.close();
  }
}
