package org.muster.peer.postgres.statement;

import static org.muster.peer.postgres.statement.SqlText.quote;

import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.schema.Schema;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.functions.Functions;

/**
 * Recognises the queries with which clients explore the schema, and translates them for the {@link
 * CatalogueDatabase}.
 */
final class Catalogue {
  private static final ImmutableSet<String> NAMES =
      ImmutableSet.of(
          "information_schema",
          "version",
          "current_setting",
          "current_schema",
          "current_schemas",
          "current_database",
          "current_catalog",
          "current_user",
          "session_user");

  /**
   * Catalogue tables for features that Muster lacks. Clients read them for every table, often with
   * exotic SQL.
   */
  private static final ImmutableSet<String> ALWAYS_EMPTY =
      ImmutableSet.of(
          "pg_policy",
          "pg_statistic_ext",
          "pg_publication",
          "pg_inherits",
          "pg_index",
          "pg_constraint",
          "pg_proc",
          "pg_roles");

  private final Settings settings;
  private final String user;
  private final String database;

  Catalogue(Settings settings, String user, String database) {
    this.settings = settings;
    this.user = user;
    this.database = database;
  }

  /**
   * Returns whether the statement is a catalogue query. One that names any of the pact's tables
   * never is.
   */
  static boolean covers(SqlText statement) {
    // Connection pools send SELECT 1 all day, and it should not make the whole pact store an
    // answer.
    boolean ping = statement.size() == 2 && statement.has(0, "select", "1");
    return ping
        || (names(statement).noneMatch(index -> isTable(statement, index))
            && names(statement).anyMatch(index -> refersToCatalogue(statement, index)));
  }

  /** Whether the name is a table or a function of the catalogue, and not an alias like one. */
  private static boolean refersToCatalogue(SqlText statement, int index) {
    String name = statement.value(index);
    boolean isCall = statement.has(index + 1, "(");
    if (statement.has(index - 1, "as") || Functions.names().contains(name)) {
      return false;
    } else if (name.equals("version")) {
      return isCall;
    } else if (name.startsWith("pg_")) {
      return isCall
          || statement.has(index - 1, "from")
          || statement.has(index - 1, "join")
          || statement.has(index - 2, "pg_catalog", ".")
          || CatalogueContents.hasTable(name);
    }
    return NAMES.contains(name);
  }

  static boolean isTable(SqlText statement, int index) {
    return statement.isName(index) && Schema.find(statement.value(index)).isPresent();
  }

  /** SHOW TABLES and DESCRIBE, for clients that have no commands of their own. */
  static SqlText expandShorthand(SqlText statement) {
    if (statement.size() == 2 && statement.has(0, "show", "tables")) {
      return new SqlText("SELECT table_name FROM information_schema.tables");
    } else if (statement.size() == 2 && statement.has(0, "describe") && isTable(statement, 1)) {
      return new SqlText(
          "SELECT column_name, data_type, is_nullable FROM information_schema.columns"
              + (" WHERE table_name = " + quote(statement.value(1)))
              + " ORDER BY ordinal_position");
    }
    return statement;
  }

  Result query(SqlText statement) throws SqlError {
    if (isSurelyEmpty(statement)) {
      return Result.select(List.of(new ResultColumn("none", ValueType.TEXT)), List.of());
    }
    return CatalogueProcess.query(
        CatalogueContents.script(database, user), translate(statement).toString());
  }

  private static boolean isSurelyEmpty(SqlText statement) {
    // The JDBC driver calls this function only to list keys, and Muster's tables have no keys.
    return statement.find("_pg_expandarray") >= 0
        || names(statement)
            .filter(
                index -> statement.token(index).depth() == 0 && !isOuterJoined(statement, index))
            .mapToObj(statement::value)
            .anyMatch(ALWAYS_EMPTY::contains);
  }

  private static boolean isOuterJoined(SqlText statement, int table) {
    int start = statement.has(table - 1, ".") ? table - 2 : table;
    return statement.has(start - 2, "left", "join") || statement.has(start - 2, "outer", "join");
  }

  private SqlText translate(SqlText statement) throws SqlError {
    SqlText.Edit edit = statement.edit();
    for (int index = 0; index < statement.size(); ) {
      index += translateAt(statement, index, edit);
    }
    return edit.result();
  }

  /**
   * Translates the construct at this index, and returns the number of tokens that it has dealt
   * with.
   */
  private int translateAt(SqlText statement, int index, SqlText.Edit edit) throws SqlError {
    int length = 1;
    String replacement = null;
    if (statement.has(index, "operator", "(", "pg_catalog", ".", "~", ")")) {
      length = 6;
      replacement = "~";
    } else if (statement.has(index, "collate", "pg_catalog", ".", "default")) {
      length = 4;
      replacement = "";
    } else if (statement.has(index, "pg_catalog", ".")) {
      length = 2;
      replacement = "";
    } else if (statement.has(index, "information_schema", ".")) {
      replacement = "standard";
    } else if (statement.has(index, "current_setting", "(") && statement.has(index + 3, ")")) {
      length = 4;
      replacement = quote(settings.show(statement.value(index + 2)));
    } else if (statement.has(index, "(", "select", "case", "when", "trim", "(", "s", "[")) {
      // Grafana's way of listing the search path, with set-returning functions in FROM.
      length = bracketed(statement, index);
      replacement = "('public')";
    } else if (statement.has(index, "(", "c", ".", "reloptions", "|", "|")) {
      // The storage options in psql's \d+.
      length = bracketed(statement, index);
      replacement = "([''], '')";
    }
    if (replacement != null) {
      edit.replace(index, index + length, replacement);
    }
    return length;
  }

  /** The number of tokens from an opening bracket to its partner. */
  private static int bracketed(SqlText statement, int opening) {
    int end = opening + 1;
    int depth = statement.token(opening).depth();
    while (end < statement.size() && statement.token(end++).depth() > depth) {}
    return end - opening;
  }

  private static IntStream names(SqlText statement) {
    return IntStream.range(0, statement.size()).filter(statement::isName);
  }
}
