package org.muster.store;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.muster.store.database.Database;
import org.muster.store.files.StoreFolder;
import org.muster.store.ledger.Ledger;
import org.muster.store.removals.SideTables;

/** Makes stores as earlier releases left them. */
public final class OldFormats {
  private OldFormats() {}

  /** Takes from a closed store what the formats after this one, from 2 to 4, have added. */
  public static void turnBack(Path folder, int format) throws SQLException {
    List<String> columns = new ArrayList<>();
    Ledger.COLUMNS_OF_FORMAT_5.forEach(
        column -> columns.add(column.substring(0, column.indexOf(' '))));
    List<String> tables = new ArrayList<>(List.of("tombstones", "held", "upgrade"));
    SideTables.ALWAYS.forEach(table -> tables.add(table.name()));
    if (format < 4) {
      columns.addAll(List.of("expired_rows", "newest_timely"));
    }
    if (format < 3) {
      tables.add("segments");
    }
    try (Connection old =
        DriverManager.getConnection("jdbc:duckdb:" + folder.resolve(StoreFolder.DATABASE))) {
      for (String column : columns) {
        Database.execute(old, "ALTER TABLE ledger DROP " + column);
      }
      for (String table : tables) {
        Database.execute(old, "DROP TABLE " + table);
      }
      Database.execute(old, "UPDATE owner SET version = " + format);
    }
  }
}
