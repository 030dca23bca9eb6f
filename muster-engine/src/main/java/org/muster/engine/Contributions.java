package org.muster.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Suppliers;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Table;
import org.muster.core.query.Bundle;
import org.muster.core.query.Cautions;
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.query.Snapshots;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.Timestamps;
import org.muster.engine.duckdb.AddedFunctions;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.duckdb.sql.ScanPeriods;
import org.muster.engine.lanes.ScanThreads;
import org.muster.engine.memory.Memory;
import org.muster.engine.rows.JsonPages;
import org.muster.engine.rows.QueryException;
import org.muster.engine.run.Computation;
import org.muster.engine.run.Overtaken;
import org.muster.engine.run.SiteData;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.segments.Period;

/** Runs stage 0 on a pinned snapshot of this site's store. For the workers' threads. */
final class Contributions {
  private static final String SNAPSHOT_GONE = "This site no longer holds that snapshot.";
  private static final String NO_LONGER_MASKED =
      "This site masked its hosts in that answer. Restore its networks and policy to replay it.";

  /** While a query loads a long window, others may add this many batches to the copy in memory. */
  private static final int MOST_SNAPSHOTS = 50;

  private final SiteStore store;
  private final SiteProfile profile;
  private final Memory memory;
  private final ScanThreads scanThreads;
  private final LateRecords lateRecords = new LateRecords();

  Contributions(SiteStore store, SiteProfile profile, Memory memory, ScanThreads scanThreads) {
    this.scanThreads = scanThreads;
    this.store = store;
    this.profile = profile;
    this.memory = memory;
  }

  static Contribution absent(MissingSite.Reason reason) {
    return Contribution.newBuilder().setAbsent(reason).build();
  }

  Contribution ofCurrent(Query query, long leastSequence, Computation computation)
      throws SQLException, IOException {
    if (store.hasLostLogs()) {
      return absent(MissingSite.Reason.RECOVERING);
    }
    // The last batch may be the one that keeps the site from being stale.
    long least = query.getTerms().hasMaxLagMillis() ? Long.MAX_VALUE : leastSequence;
    for (int attempt = 1; ; attempt++, least = Long.MAX_VALUE) {
      try {
        return ofAtLeast(least, query, computation, attempt < MOST_SNAPSHOTS);
      } catch (Overtaken byLaterBatches) {
        Interruption.check();
      }
    }
  }

  private Contribution ofAtLeast(
      long sequence, Query query, Computation computation, boolean mayMoveOn)
      throws SQLException, IOException {
    try (Snapshot snapshot =
        query.getSeries() == 0 || sequence == Long.MAX_VALUE
            ? store.pinAtLeast(sequence)
            : store.pinAtLeast(sequence, query.getAskingSite() + " " + query.getSeries())) {
      // Pinning may have opened the store anew.
      if (store.hasLostLogs()) {
        return absent(MissingSite.Reason.RECOVERING);
      }
      if (Snapshots.isStale(snapshot.head().newestTimelyRecord(), query)) {
        return absent(MissingSite.Reason.STALE);
      }
      CoveredSite covered = describeWithLateRecords(snapshot, query);
      Contribution.Rows rows =
          rows(view(snapshot, profile.pseudonyms(), memory, mayMoveOn), computation);
      return Contribution.newBuilder().setRows(rows.toBuilder().mergeSnapshot(covered)).build();
    }
  }

  /** Returns whether the copy in memory now has the log's rows from that time on. */
  boolean load(Table log, Instant since, Workspace workspace) throws SQLException, IOException {
    for (int attempt = 1; !store.hasLostLogs(); attempt++) {
      try (Snapshot snapshot = store.pin()) {
        return view(snapshot, profile.pseudonyms(), memory, attempt < MOST_SNAPSHOTS)
            .load(log, since, workspace);
      } catch (Overtaken byLaterBatches) {
        Interruption.check();
      }
    }
    return false;
  }

  OwnRows ofOwnLogs(
      Query query, Optional<CoveredSite> earlier, Computation computation, JsonPages.Shelf shelf)
      throws SQLException, IOException {
    try (Snapshot snapshot = earlier.isPresent() ? pin(earlier.get(), query) : store.pin()) {
      // The rows in memory are masked, so a site that masks reads its store.
      Memory kept = earlier.isPresent() || profile.pseudonyms().masks() ? noMemory() : memory;
      return new OwnRows(
          describeWithLateRecords(snapshot, query),
          computation.answerAlone(view(snapshot, Pseudonyms.NONE, kept, false), shelf));
    }
  }

  Contribution.Rows ofEarlier(Query query, CoveredSite earlier, Computation computation)
      throws SQLException, IOException {
    try (Snapshot snapshot = pin(earlier, query)) {
      if (earlier.getMasked() && !profile.pseudonyms().masks()) {
        throw new QueryException(NO_LONGER_MASKED);
      }
      Pseudonyms pseudonyms = earlier.getMasked() ? profile.pseudonyms() : Pseudonyms.NONE;
      // Old batches less later withdrawals are no state from which the shared copy can go on.
      return rows(view(snapshot, pseudonyms, noMemory(), false), computation).toBuilder()
          .mergeSnapshot(describe(snapshot, query))
          .build();
    }
  }

  private Snapshot pin(CoveredSite earlier, Query query) throws IOException {
    boolean readsBlocklist = ScanPeriods.of(query.getPlan()).containsKey(Table.BLOCKLIST);
    return store.pin(earlier, readsBlocklist).orElseThrow(() -> new QueryException(SNAPSHOT_GONE));
  }

  private CoveredSite describeWithLateRecords(Snapshot snapshot, Query query) throws SQLException {
    CoveredSite covered = describe(snapshot, query);
    return query.getEarlierTickMillis() == 0
        ? covered
        : covered.toBuilder().addAllLateRecords(lateRecords.of(snapshot, query)).build();
  }

  private static CoveredSite describe(Snapshot snapshot, Query query) throws SQLException {
    Supplier<Map<Table, Period>> read = Suppliers.memoize(() -> ScanPeriods.of(query.getPlan()));
    CoveredSite.Builder covered = snapshot.covered(read).toBuilder();
    Optional<Long> timely = snapshot.head().newestTimelyRecord();
    if (!timely.equals(snapshot.head().newestRecord())) {
      covered.setNewestIsAhead(true);
      timely.ifPresent(covered::setNewestTimelyMillis);
    }
    Cautions cautions = query.getCautions();
    if (!cautions.hasFromMillis()) {
      return covered.build();
    }
    Period window =
        new Period(
            MILLISECONDS.toMicros(cautions.getFromMillis()),
            MILLISECONDS.toMicros(Math.min(cautions.getUntilMillis(), Timestamps.MAX_MILLIS)));
    return covered.setSilence(snapshot.silenceIn(window, read)).build();
  }

  private static Contribution.Rows rows(SiteData site, Computation computation)
      throws SQLException {
    Bundle bundle = computation.contribute(site);
    return Contribution.Rows.newBuilder()
        .setSnapshot(site.snapshot().covered().toBuilder().setMasked(site.pseudonyms().masks()))
        .setBundle(bundle)
        .build();
  }

  private SiteData view(Snapshot snapshot, Pseudonyms pseudonyms, Memory kept, boolean mayMoveOn)
      throws SQLException {
    snapshot.equip(AddedFunctions::register);
    return new SiteData(
        profile.site(),
        profile.kind(),
        profile.region(),
        pseudonyms,
        store,
        snapshot,
        kept,
        scanThreads,
        mayMoveOn);
  }

  private static Memory noMemory() {
    return new Memory(MemoryAccount.alone(0), Ticker.systemTicker());
  }
}
