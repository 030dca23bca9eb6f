package org.muster.engine.run;

import com.google.common.collect.Iterables;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Table;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.duckdb.sql.HomeSite;
import org.muster.engine.duckdb.sql.StoredLogs;
import org.muster.engine.lanes.Lanes;
import org.muster.engine.memory.RecentRows;
import org.muster.engine.memory.Selection;
import org.muster.engine.memory.SlidingTotals;
import org.muster.engine.memory.TableCopy;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.operators.Combiner;
import org.muster.store.Period;
import org.muster.store.SiteStore;
import org.muster.store.TableReader;

/**
 * Stage 0. A statement whose scans can all be served from memory runs in the worker's own database,
 * where its plan is kept. Any other runs in the site's.
 */
record AtSite(SiteData site, Workspace workspace) implements Place {
  private record OfBlocklist(SiteStore store, long version, Exchange exchange, Class<?> form) {}

  @Override
  public Optional<Relation> supply(Relation relation, Inputs inputs) throws SQLException {
    Optional<FilteredScan> scan = FilteredScan.match(relation);
    if (scan.isEmpty()) {
      Optional<ScanAggregate> aggregate = ScanAggregate.match(relation);
      return aggregate.isPresent() ? aggregated(aggregate.get(), inputs) : Optional.empty();
    }
    Selection selection = scan.get().selection();
    // The relation is given back as it is, or its scan would be tried again without the filter.
    return Optional.of(
        copyOf(selection.table())
            .covering(selection, site.snapshot().head(), readerOf(selection.table()))
            .map(recent -> inputs.add(selection.types(), recent.select(selection)))
            .map(scan.get()::over)
            .orElse(relation));
  }

  @Override
  public void execute(Inputs inputs, List<Relation> shared, List<Target> targets)
      throws SQLException {
    if (!readsStore(shared, targets)) {
      HomeSite home =
          new HomeSite(site.kind(), site.region(), site.pseudonyms(), StoredLogs.UNREAD);
      inputs
          .execution(site.name(), targets)
          .masking(site.pseudonyms())
          .run(workspace, inputs.statement(shared, targets, home));
      return;
    }
    List<Period> slices = new ArrayList<>();
    site.snapshot()
        .read(
            reader -> {
              slices.addAll(
                  StoreStatement.estimate(reader, site, inputs, shared, targets)
                      .slices(site.scanThreads().rowsPerSlice()));
              if (slices.isEmpty()) {
                run(reader, inputs, shared, targets);
              }
            });
    if (!slices.isEmpty()) {
      executeLong(new LongScan(site, workspace, inputs, slices), shared, targets);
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
                relation, leaf -> !leaf.hasScan() || leaf.getScan().getTable() == Table.SITES));
  }

  @Override
  public Optional<String> siteName() {
    return Optional.of(site.name());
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
  private Optional<OfBlocklist> keyOf(Exchange exchange, Class<?> form) {
    long version = site.snapshot().head().blocklistSequence();
    return Trees.allLeaves(
            exchange.getSource(), leaf -> leaf.getScan().getTable() == Table.BLOCKLIST)
        ? Optional.of(new OfBlocklist(site.store(), version, exchange, form))
        : Optional.empty();
  }

  private Optional<Relation> aggregated(ScanAggregate aggregate, Inputs inputs)
      throws SQLException {
    Optional<HeldRows> rows = withoutIndex(aggregate);
    if (rows.isEmpty() && !aggregate.keys().isEmpty()) {
      rows = byIndex(aggregate);
    }
    return rows.map(held -> inputs.add(aggregate.combiner().resultTypes(), held));
  }

  private Optional<HeldRows> withoutIndex(ScanAggregate aggregate) throws SQLException {
    if (!aggregate.keys().isEmpty() && !aggregate.isNarrow()) {
      return Optional.empty();
    }
    Selection selection = aggregate.selection();
    Optional<RecentRows> recent =
        copyOf(selection.table())
            .covering(selection, site.snapshot().head(), readerOf(selection.table()));
    return aggregate.keys().isEmpty()
        ? recent.map(rows -> HeldRows.of(rows.total(selection, aggregate.combiner())))
        : recent.flatMap(rows -> rows.groupFew(selection, aggregate.combiner()));
  }

  private Optional<HeldRows> byIndex(ScanAggregate aggregate) throws SQLException {
    Selection selection = aggregate.selection();
    Combiner combiner = aggregate.combiner();
    return copyOf(selection.table())
        .indexed(aggregate.keys(), selection, site.snapshot().head(), readerOf(selection.table()))
        .filter(index -> workspace.reserveHeap(index.keyCount(), combiner.bytesPerGroup()))
        .map(index -> new SlidingTotals(index, selection, combiner).compute(site.memory()))
        .map(HeldRows::of);
  }

  private TableCopy copyOf(Table table) {
    return site.memory().table(site.store(), table);
  }

  private TableCopy.Reader readerOf(Table table) {
    return new SnapshotReader(site, table);
  }
}
