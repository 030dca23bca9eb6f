package org.muster.store.reading;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.core.schema.Schema;
import org.muster.store.database.Sql;
import org.muster.store.segments.StoredTables;

/** Reads the log rows of some batches back. */
public final class StoredRows {
  private StoredRows() {}

  public static <T> List<T> of(TableReader reader, Collection<Long> batches, Function<Row, T> kept)
      throws SQLException {
    List<T> all = new ArrayList<>();
    for (Table table : StoredTables.LOGS) {
      RowText text = new RowText(table, RowText.header(table));
      String sql =
          "SELECT * REPLACE (epoch_ms(ts) AS ts) FROM %s WHERE batch IN %s"
              .formatted(reader.rows(table), Sql.numbers(batches));
      all.addAll(
          Sql.list(
              reader.connection(),
              sql,
              row -> kept.apply(text.parse(fields(table, row), Long::valueOf))));
    }
    return all;
  }

  private static List<String> fields(Table table, ResultSet row) throws SQLException {
    List<String> fields = new ArrayList<>();
    for (Column column : Schema.ingestedColumns(table)) {
      fields.add(
          switch (column.getType().getKind()) {
            case INET -> StoredTables.address(row, column.getName()).toString();
            default -> Objects.toString(row.getObject(column.getName()), "");
          });
    }
    return fields;
  }
}
