package org.muster.peer.postgres.statement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.muster.peer.postgres.statement.SqlText.quote;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.StringJoiner;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.peer.postgres.wire.ValueType;

/** The tables and macros that a catalogue query sees: the schema and the session. */
final class CatalogueContents {
  private static final String SCRIPT = readScript();

  private CatalogueContents() {}

  /** The statements that fill an empty database. */
  static String script(String database, String user) {
    return """
        CREATE TABLE session AS SELECT %s AS database_name, %s AS user_name;
        CREATE TABLE types AS FROM (VALUES %s) t (oid, short_name, sql_name, length);
        CREATE TABLE fields AS FROM (VALUES %s) t (relation, table_name, number, name, type, nullable);
        """
            .formatted(quote(database), quote(user), types(), fields())
        + SCRIPT
        + "SET lock_configuration = true";
  }

  static boolean hasMacro(String name) {
    return SCRIPT.contains("MACRO " + name + "(");
  }

  static boolean hasTable(String name) {
    return SCRIPT.contains("TABLE " + name + " ");
  }

  private static String readScript() {
    try {
      return Resources.toString(
          Resources.getResource(CatalogueContents.class, "catalogue.sql"), UTF_8);
    } catch (IOException brokenJar) {
      throw new UncheckedIOException(brokenJar);
    }
  }

  private static String types() {
    StringJoiner rows = new StringJoiner(", ");
    for (ValueType type : ValueType.values()) {
      rows.add(row(type.oid(), type.shortName(), type.sqlName(), type.length()));
    }
    return rows.toString();
  }

  private static String fields() {
    StringJoiner rows = new StringJoiner(", ");
    for (Table table : Schema.TABLES) {
      int number = 0;
      for (Column column : Schema.columns(table)) {
        int type = ValueType.ofColumn(column.getTypeName()).oid();
        boolean nullable = column.getType().getNullable();
        rows.add(
            row(table.getNumber(), Schema.name(table), ++number, column.getName(), type, nullable));
      }
    }
    return rows.toString();
  }

  private static String row(Object... values) {
    StringJoiner row = new StringJoiner(", ", "(", ")");
    for (Object value : values) {
      row.add(value instanceof String text ? quote(text) : String.valueOf(value));
    }
    return row.toString();
  }
}
