package org.muster.engine.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.sql.SQLException;
import java.time.Instant;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.lanes.ScanThreads;
import org.muster.engine.memory.Memory;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;

/**
 * Where stage 0 runs: a site, one snapshot of its store, and what it keeps in memory. All that the
 * memory holds of a store must have been masked with the same pseudonyms.
 *
 * @param mayMoveOn whether the caller will take a newer snapshot if it is told {@link Overtaken}
 */
public record SiteData(
    String name,
    String kind,
    String region,
    Pseudonyms pseudonyms,
    SiteStore store,
    Snapshot snapshot,
    Memory memory,
    ScanThreads scanThreads,
    boolean mayMoveOn) {

  /** Returns whether the copy in memory now has the log's rows from that time on. */
  public boolean load(Table log, Instant since, Workspace workspace) throws SQLException {
    return memory
        .table(store, log)
        .covering(
            MILLISECONDS.toMicros(since.toEpochMilli()),
            snapshot.head(),
            new SnapshotReader(this, log, Plan.getDefaultInstance()),
            workspace.untilTidy())
        .isPresent();
  }
}
