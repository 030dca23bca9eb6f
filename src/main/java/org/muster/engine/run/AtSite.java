package org.muster.engine.run;

import com.google.common.collect.Iterables;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.muster.engine.duckdb.Interruption;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.memory.RecentRows;
import org.muster.engine.memory.Selection;
import org.muster.engine.rows.RowSink;
import org.muster.engine.sql.Home;
import org.muster.plan.Exchange;
import org.muster.plan.Relation;
import org.muster.plan.Scan;
import org.muster.plan.Table;
import org.muster.schema.Schema;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;

/**
 * Stage 0. A statement whose scans can all be served from memory runs in the worker's own database,
 * where its plan is kept. Any other runs in the site's.
 */
record AtSite(Site site, Workspace workspace, Interruption interruption) implements Place {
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
        recentRows(selection)
            .map(recent -> inputs.add(scan.get().selectedTypes(), recent.select(selection, 0)))
            .map(scan.get()::over)
            .orElse(relation));
  }

  @Override
  public void execute(Inputs inputs, List<Relation> shared, List<Target> targets)
      throws SQLException {
    String sql =
        inputs.statement(
            shared, targets, new Home(site.kind(), site.region(), site.snapshot()::relation));
    var execution = inputs.execution(site.name(), targets, interruption);
    if (Iterables.all(
        Iterables.concat(shared, Iterables.transform(targets, Target::relation)),
        relation ->
            Trees.allLeaves(
                relation, leaf -> !leaf.hasScan() || leaf.getScan().getTable() == Table.SITES))) {
      execution.run(workspace, sql);
    } else {
      site.snapshot().read(connection -> execution.run(connection, sql));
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
  private Optional<OfBlocklist> keyOf(Exchange exchange, Class<?> form) {
    long version = site.snapshot().head().blocklistSequence();
    return Trees.allLeaves(
            exchange.getSource(), leaf -> leaf.getScan().getTable() == Table.BLOCKLIST)
        ? Optional.of(new OfBlocklist(site.store(), version, exchange, form))
        : Optional.empty();
  }

  private Optional<Relation> aggregated(ScanAggregate aggregate, Inputs inputs)
      throws SQLException {
    Optional<RecentRows> recent = recentRows(aggregate.scan().selection());
    if (recent.isEmpty()) {
      return Optional.empty();
    }
    return new Summaries(this, site.memory(), recent.get(), aggregate)
        .rewrite(inputs)
        .or(
            () ->
                Optional.of(
                    aggregate.over(selection -> recent.get().select(selection, 0), inputs)));
  }

  private Optional<RecentRows> recentRows(Selection selection) throws SQLException {
    return site.memory()
        .table(site.store(), selection.table())
        .covering(
            selection,
            site.snapshot().head(),
            (columns, condition, sink) -> readStored(selection.table(), columns, condition, sink));
  }

  private void readStored(Table table, List<Integer> columns, String condition, RowSink sink)
      throws SQLException {
    Snapshot snapshot = site.snapshot();
    String rows =
        "(SELECT * FROM %s WHERE %s AND %s)"
            .formatted(Schema.name(table), snapshot.condition(table), condition);
    Relation scan =
        Relation.newBuilder()
            .setScan(Scan.newBuilder().setTable(table).addAllColumns(columns))
            .build();
    List<Target> targets = List.of(new Target(scan, RecentRows.typesOf(table, columns), sink));
    Inputs none = new Inputs(workspace);
    String sql =
        none.statement(List.of(), targets, new Home(site.kind(), site.region(), _ -> rows));
    snapshot.read(
        connection -> none.execution(site.name(), targets, interruption).run(connection, sql));
  }
}
