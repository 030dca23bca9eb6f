package org.muster.engine.run;

import com.google.common.collect.Iterables;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Table;
import org.muster.engine.duckdb.UncheckedSqlException;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.duckdb.sql.HomeSite;
import org.muster.engine.duckdb.sql.StoredLogs;
import org.muster.engine.lanes.Lanes;
import org.muster.engine.memory.Handover;
import org.muster.engine.memory.Memory;
import org.muster.engine.memory.RecentRows;
import org.muster.engine.memory.TableCopy;
import org.muster.engine.physical.Inputs;
import org.muster.engine.physical.Place;
import org.muster.engine.physical.QueryLists;
import org.muster.engine.physical.SiteRow;
import org.muster.engine.physical.Target;
import org.muster.engine.physical.Trees;
import org.muster.store.ScanEstimate;
import org.muster.store.SiteStore;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;

/**
 * Stage 0. A statement whose scans can all be served from memory runs in the worker's own database,
 * where its plan is kept. Any other runs in the site's.
 */
record AtSite(
    Plan plan, SiteData site, Workspace workspace, QueryLists lists, Optional<Handover> handover)
    implements Place {
  private record OfNoLog(
      SiteStore store, SiteRow site, long version, Exchange exchange, Class<?> form) {}

  @Override
  public void execute(Inputs inputs, List<Relation> shared, List<Target> targets)
      throws SQLException {
    if (!readsStore(shared, targets)) {
      HomeSite home =
          new HomeSite(site.kind(), site.region(), site.pseudonyms(), StoredLogs.UNREAD);
      inputs
          .execution(site.name(), targets)
          .masking(site.pseudonyms(), site.blocklist())
          .run(workspace, inputs.statement(shared, targets, home));
      return;
    }
    AtomicReference<@Nullable LongScan> sliced = new AtomicReference<>();
    site.snapshot()
        .read(
            reader -> {
              ScanEstimate work = StoreStatement.estimate(reader, site, inputs, shared, targets);
              if (work.slices(site.scanThreads().rowsPerSlice()).isEmpty()) {
                run(reader, inputs, shared, targets);
              } else {
                sliced.set(new LongScan(site, workspace, inputs, work));
              }
            });
    LongScan scan = sliced.get();
    if (scan != null) {
      executeLong(scan, shared, targets);
    }
  }

  private void executeLong(LongScan scan, List<Relation> shared, List<Target> targets)
      throws SQLException {
    Lanes.declareLong();
    List<Relation> sharedLeft = new ArrayList<>();
    for (Relation relation : shared) {
      sharedLeft.add(scan.rewrite(relation));
    }
    List<Target> left = new ArrayList<>();
    for (Target target : targets) {
      left.add(new Target(scan.rewrite(target.relation()), target.types(), target.sink()));
    }
    site.snapshot().read(reader -> run(reader, scan.inputs(), sharedLeft, left));
  }

  private void run(TableReader reader, Inputs inputs, List<Relation> shared, List<Target> targets)
      throws SQLException {
    new StoreStatement(reader, inputs, Period.ALWAYS, 0)
        .run(site, site.pseudonyms(), shared, targets);
  }

  private static boolean readsStore(List<Relation> shared, List<Target> targets) {
    return !Iterables.all(
        Iterables.concat(shared, Iterables.transform(targets, Target::relation)),
        relation ->
            Trees.allLeaves(
                relation, leaf -> !leaf.hasScan() || !Trees.tableOf(leaf.getScan()).isStored()));
  }

  @Override
  public Optional<SiteRow> siteRow() {
    return Optional.of(new SiteRow(site.name(), site.kind(), site.region()));
  }

  @Override
  public Optional<Memory> memory() {
    return Optional.of(site.memory());
  }

  @Override
  public Optional<RecentRows> recentRows(Table table, long fromMicros) {
    TableCopy copy = copyOf(table);
    try {
      return copy.covering(
          fromMicros, site.snapshot().head(), readerOf(table), workspace.untilTidy());
    } catch (SQLException e) {
      throw new UncheckedSqlException(e);
    }
  }

  @Override
  public <T> Optional<T> kept(Exchange exchange, Class<T> form) {
    return keyOf(exchange, form).flatMap(key -> site.memory().find(key, form));
  }

  @Override
  public void keep(Exchange exchange, Object value, long bytes) {
    keyOf(exchange, value.getClass())
        .ifPresent(
            key -> site.memory().keep(key, value, bytes + 10L * exchange.getSerializedSize()));
  }

  /** Logs change every few seconds, but a blocklist stays for hours. */
  private Optional<OfNoLog> keyOf(Exchange exchange, Class<?> form) {
    long version = site.snapshot().head().blocklistSequence();
    return Trees.readsNoLog(exchange.getSource())
        ? Optional.of(new OfNoLog(site.store(), siteRow().orElseThrow(), version, exchange, form))
        : Optional.empty();
  }

  private TableCopy copyOf(Table table) {
    return site.memory().table(site.store(), table);
  }

  private TableCopy.Reader readerOf(Table table) {
    return new SnapshotReader(site, table, plan);
  }
}
