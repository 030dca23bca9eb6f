package org.muster.peer.postgres.statement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.muster.peer.postgres.statement.SqlText.quote;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.peer.postgres.wire.ValueType;

/** The tables and macros that a catalogue query sees: the schema and the session. */
final class CatalogueContents {
  private static final String SCRIPT = read("catalogue.sql");

  /** A regproc, which is kept as the function's name. */
  private static final String FUNCTION = "TEXT DEFAULT '-'";

  /**
   * By their letters in catalogue-tables.txt. PostgreSQL mostly writes "none" as 0, not as NULL.
   */
  private static final ImmutableMap<String, String> COLUMN_TYPES =
      ImmutableMap.of(
          "",
          "TEXT",
          "b",
          "BOOLEAN DEFAULT false",
          "i",
          "INTEGER DEFAULT 0",
          "n",
          "INTEGER",
          "l",
          "BIGINT",
          "d",
          "DOUBLE",
          "I",
          "INTEGER[]",
          "T",
          "TEXT[]",
          "p",
          FUNCTION);

  /** The statement that makes each table, by the table's name. */
  private static final ImmutableMap<String, String> TABLES = readTables();

  private CatalogueContents() {}

  /** The statements that fill an empty database for this query. Most tables are not needed. */
  static String script(String database, String user, Map<String, String> settings, SqlText query) {
    String systemColumns =
        Stream.of("xmin", "tableoid")
            .filter(name -> query.find(name) >= 0)
            .map(name -> ", " + column(name + ":i"))
            .collect(joining());
    StringJoiner tables = new StringJoiner("\n");
    TABLES.forEach(
        (name, creation) -> {
          if (SCRIPT.contains("INTO " + name + " ")
              || query.find(name.substring(name.indexOf('.') + 1)) >= 0) {
            tables.add(creation.replace(");", systemColumns + ");"));
          }
        });
    StringJoiner values = new StringJoiner(", ");
    settings.forEach((name, value) -> values.add(row(name, value)));
    return """
        CREATE SCHEMA standard;
        CREATE TABLE session AS SELECT %s AS database_name, %s AS user_name;
        CREATE TABLE settings AS FROM (VALUES %s) t (name, setting);
        CREATE TABLE types AS FROM (VALUES %s) t (oid, short_name, sql_name, length, category, stem);
        CREATE TABLE fields AS FROM (VALUES %s) t (relation, table_name, number, name, type, nullable);
        """
            .formatted(quote(database), quote(user), values, types(), fields())
        + tables
        + SCRIPT
        + "SET lock_configuration = true;";
  }

  static boolean hasMacro(String name) {
    return SCRIPT.contains("MACRO " + name + "(");
  }

  static boolean hasTable(String name) {
    return TABLES.containsKey(name);
  }

  /** Whether this is a column of pg_type that names a function. */
  static boolean isFunctionColumn(String name) {
    return TABLES.getOrDefault("pg_type", "").contains('"' + name + "\" " + FUNCTION);
  }

  private static ImmutableMap<String, String> readTables() {
    ImmutableMap.Builder<String, String> tables = ImmutableMap.builder();
    for (String paragraph : Splitter.on("\n\n").split(read("catalogue-tables.txt"))) {
      if (!paragraph.startsWith("#")) {
        List<String> words = Splitter.onPattern("\\s+").omitEmptyStrings().splitToList(paragraph);
        String columns =
            words.stream().skip(1).map(CatalogueContents::column).collect(joining(", "));
        tables.put(words.getFirst(), "CREATE TABLE %s (%s);".formatted(words.getFirst(), columns));
      }
    }
    return tables.buildOrThrow();
  }

  private static String column(String word) {
    List<String> parts = Splitter.on(':').splitToList(word + ":");
    return '"' + parts.get(0) + "\" " + COLUMN_TYPES.get(parts.get(1));
  }

  private static String read(String resource) {
    try {
      return Resources.toString(Resources.getResource(CatalogueContents.class, resource), UTF_8);
    } catch (IOException brokenJar) {
      throw new UncheckedIOException(brokenJar);
    }
  }

  private static String types() {
    StringJoiner rows = new StringJoiner(", ");
    for (ValueType type : ValueType.values()) {
      rows.add(
          row(
              type.oid(),
              type.shortName(),
              type.sqlName(),
              type.length(),
              category(type),
              stem(type)));
    }
    return rows.toString();
  }

  /** How the names of the type's functions begin, as in int4recv and inet_recv. */
  private static String stem(ValueType type) {
    return switch (type) {
      case NUMERIC, DATE, TIMESTAMP, INSTANT, INTERVAL, INET, CIDR -> type.shortName() + "_";
      default -> type.element().isPresent() ? "array_" : type.shortName();
    };
  }

  private static String category(ValueType type) {
    return switch (type) {
      case BOOLEAN -> "B";
      case SMALLINT, INTEGER, BIGINT, OID, REAL, DOUBLE, NUMERIC -> "N";
      case TEXT, VARCHAR, NAME -> "S";
      case DATE, TIMESTAMP, INSTANT -> "D";
      case INTERVAL -> "T";
      case INET, CIDR -> "I";
      default -> "A";
    };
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
