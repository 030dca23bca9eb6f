package org.muster.engine.duckdb;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.muster.engine.lanes.JobMemory;

/**
 * Fits one statement into its job's memory. The statement's plan, vectors and long texts lie
 * outside DuckDB's limit, so they are counted first, and a worker's own database is limited to the
 * rest. A store has a limit of its own.
 */
final class StatementMemory {
  /** The job's memory is divided in whole parts, so that the limit seldom changes. */
  private static final int PARTS = 8;

  private final JobMemory job = JobMemory.current();
  private final long planBytes;
  private final @Nullable Workspace workspace;
  private long jobBytes;
  private long setAsideBytes;

  StatementMemory(long planBytes, @Nullable Workspace workspace) {
    this.planBytes = planBytes;
    this.workspace = workspace;
  }

  /** The limit of a worker's database for a small statement. */
  static long usualLimit() {
    return JobMemory.current().bytes() / PARTS * (PARTS - 1);
  }

  /** Also takes up the memory of a lane that the job has moved to meanwhile. */
  void makeRoom(long textBytes) throws SQLException {
    long outside = planBytes + textBytes;
    if (outside <= setAsideBytes && jobBytes == job.bytes()) {
      return;
    }
    if (!job.growTo(Math.ceilDiv(outside, PARTS - 1) * PARTS)) {
      // This is not the query's fault, since a peer with more memory could run it.
      throw new SQLException(
          "Out of Memory: a statement needs over %d MB, which is more than MUSTER_MEMORY leaves for one job."
              .formatted(outside >> 20));
    }
    long whole = job.bytes();
    long part = whole / PARTS;
    long parts = Math.max(1, Math.ceilDiv(outside, part));
    if (workspace != null) {
      workspace.limitTo((PARTS - parts) * part);
    }
    jobBytes = whole;
    setAsideBytes = parts * part;
  }
}
