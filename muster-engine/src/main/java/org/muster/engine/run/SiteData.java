package org.muster.engine.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.sql.SQLException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.muster.core.masking.MaskedBlocklist;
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
 * @param blocklist is there while a stage that {@link BlocklistTests} has changed runs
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
    boolean mayMoveOn,
    @Nullable MaskedBlocklist blocklist) {
  private record BlocklistOf(SiteStore store, long version) {}

  public SiteData(
      String name,
      String kind,
      String region,
      Pseudonyms pseudonyms,
      SiteStore store,
      Snapshot snapshot,
      Memory memory,
      ScanThreads scanThreads,
      boolean mayMoveOn) {
    this(name, kind, region, pseudonyms, store, snapshot, memory, scanThreads, mayMoveOn, null);
  }

  /** Knows the blocklist if masking would change what that holds. */
  SiteData withBlocklist() throws SQLException {
    BlocklistOf key = new BlocklistOf(store, snapshot.head().blocklistSequence());
    MaskedBlocklist known = memory.find(key, MaskedBlocklist.class).orElse(null);
    if (known == null) {
      known = new SnapshotReader(this, Table.BLOCKLIST, Plan.getDefaultInstance()).blocklist();
      memory.keep(key, known, known.bytes());
    }
    return known.isFaithful()
        ? this
        : new SiteData(
            name, kind, region, pseudonyms, store, snapshot, memory, scanThreads, mayMoveOn, known);
  }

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
