package org.muster.store.migration;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.ledger.Ledger;
import org.muster.store.quarantine.FormerListDoubts;
import org.muster.store.quarantine.HeldArea;
import org.muster.store.removals.SideTables;
import org.muster.store.repeats.TotalsTable;
import org.muster.store.segments.AddressDirectory;
import org.muster.store.segments.Segments;
import org.muster.store.segments.StoredTables;
import org.muster.store.segments.Summary;
import org.muster.store.segments.Tombstone;
import org.muster.store.writing.Bars;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tables of a new store, and the steps that bring an older one to them. */
public final class StoreFormat implements Database.Format {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFormat.class);

  static final int CURRENT = 5;

  /** Every format has these, so a store that lacks one is damaged, and must not get it anew. */
  private static final Set<Table> FIRST_LOGS = Set.of(Table.FLOWS, Table.FIREWALL);

  @Override
  public int number() {
    return CURRENT;
  }

  @Override
  public void create(Database database, String site) throws SQLException {
    database.execute("BEGIN");
    for (Table table : StoredTables.STORED) {
      database.execute(StoredTables.definition(table));
    }
    database.execute(Ledger.DEFINITION_IN_FORMAT_4);
    database.execute(Segments.DEFINITION);
    database.execute(
        "CREATE TABLE owner AS SELECT %d AS version, '%s' AS site, %d AS created_at"
            .formatted(CURRENT, site.replace("'", "''"), System.currentTimeMillis()));
    addFormat5(database);
    addSideTables(database);
    database.execute("COMMIT; CHECKPOINT");
  }

  /** Changes no row, and every snapshot keeps its ID unless its retention mark is in the future. */
  @Override
  public void bringUpToDate(Database database, int format) throws SQLException {
    List<String> tables = Sql.list(database.writer(), "SHOW TABLES", table -> table.getString(1));
    List<Table> withoutDirectory =
        StoredTables.LOGS.stream()
            .filter(log -> tables.contains(Summary.BY_SOURCE.tableName(log)))
            .filter(log -> !tables.contains(AddressDirectory.tableName(log)))
            .toList();
    List<Table> newTables =
        StoredTables.LOGS.stream()
            .filter(log -> !FIRST_LOGS.contains(log) && !tables.contains(Schema.name(log)))
            .toList();
    if (format == CURRENT
        && newTables.isEmpty()
        && withoutDirectory.isEmpty()
        && Database.number(
                database.writer(),
                "SELECT 1 FROM duckdb_columns() WHERE table_name || '.' || column_name IN ('held.line', 'running_totals.heard_at', 'owner.former_batch') HAVING count(*) = 3")
            .isPresent()
        && SideTables.ALWAYS.stream().map(SideTable::name).allMatch(tables::contains)) {
      return;
    }
    LOG.info("Upgrading the logs to format {}", CURRENT);
    long now = System.currentTimeMillis();
    database.execute("BEGIN");
    if (format < 2) {
      for (Table table : StoredTables.LOGS) {
        for (String statement : StoredTables.upgradeToFormat2(table)) {
          database.execute(statement);
        }
      }
    }
    for (Table table : newTables) {
      database.execute(StoredTables.definition(table));
    }
    if (format < 3) {
      database.execute(Segments.DEFINITION);
    }
    if (format < 4) {
      database.execute(Ledger.COLUMNS_OF_FORMAT_4);
    }
    if (format < 5) {
      addFormat5(database);
      database.execute(
          "INSERT INTO upgrade SELECT max(sequence), %d FROM ledger HAVING count(*) > 0"
              .formatted(now));
    }
    if (format < 4) {
      // DuckDB cannot alter a table that the same transaction has updated.
      database.execute(Ledger.bringMarkBack(now));
    }
    addSideTables(database);
    if (!tables.contains(new Bars().name())) {
      database.execute(
          "UPDATE owner SET former_batch = (SELECT max(sequence) FROM ledger), former_until = "
              + now);
    }
    for (Table log : withoutDirectory) {
      database.execute(AddressDirectory.definition(log));
    }
    database.execute("UPDATE owner SET version = " + CURRENT);
    database.execute("COMMIT; CHECKPOINT");
  }

  private static void addFormat5(Database database) throws SQLException {
    for (String column : Ledger.COLUMNS_OF_FORMAT_5) {
      database.execute("ALTER TABLE ledger ADD COLUMN " + column);
    }
    database.execute(Tombstone.DEFINITION);
    database.execute(HeldArea.DEFINITION);
    database.execute("CREATE TABLE upgrade (last_sequence BIGINT, upgraded_at BIGINT)");
  }

  private static void addSideTables(Database database) throws SQLException {
    for (SideTable table : SideTables.ALWAYS) {
      table.makeIfAbsent(database.writer());
    }
    for (String table : List.of(HeldArea.TABLE, new FormerListDoubts().name())) {
      database.execute("ALTER TABLE " + table + " ADD COLUMN IF NOT EXISTS line BIGINT");
    }
    for (String column : List.of("former_batch", "former_until")) {
      database.execute("ALTER TABLE owner ADD COLUMN IF NOT EXISTS " + column + " BIGINT");
    }
    for (String column : TotalsTable.LATER_COLUMNS) {
      database.execute(
          "ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s".formatted(TotalsTable.NAME, column));
    }
  }
}
