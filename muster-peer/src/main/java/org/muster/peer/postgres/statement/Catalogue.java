package org.muster.peer.postgres.statement;

import static java.util.stream.Collectors.joining;
import static org.muster.peer.postgres.statement.SqlText.quote;

import com.google.common.collect.ImmutableSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.muster.core.schema.Schema;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.functions.Functions;

/**
 * Recognises the queries with which clients explore the schema, and has them answered by the {@link
 * CatalogueDatabase}.
 */
final class Catalogue {
  private static final String UNLOCK = "pg_advisory_unlock_all";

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
          "current_role",
          "regclass",
          "regtype",
          "to_regclass",
          "to_regtype",
          "format_type",
          "obj_description",
          "col_description",
          "session_user");

  /**
   * Catalogue tables for features that Muster lacks. Clients read them for every table, often with
   * SQL that DuckDB cannot read.
   */
  private static final ImmutableSet<String> ALWAYS_EMPTY =
      ImmutableSet.of(
          "pg_policy",
          "pg_statistic_ext",
          "pg_publication",
          "pg_inherits",
          "pg_index",
          "pg_constraint",
          "pg_enum",
          "pg_extension",
          "pg_subscription",
          "pg_largeobject_metadata",
          "pg_ts_config",
          "pg_trigger");

  private final PactQuestions questions;
  private final Settings settings;
  private final Cursors cursors;
  private final String user;
  private final String database;

  Catalogue(
      PactQuestions questions, Settings settings, Cursors cursors, String user, String database) {
    this.cursors = cursors;
    this.questions = questions;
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
    } else if (name.equals("version") || name.matches("has_\\w+_privilege")) {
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

  private String cursorsFor(SqlText statement) {
    return names(statement).noneMatch(index -> statement.value(index).equals("pg_cursors"))
        ? ""
        : cursors.names().stream()
            .map(name -> "\nINSERT INTO pg_cursors (name) VALUES (%s);".formatted(quote(name)))
            .collect(joining());
  }

  Result query(SqlText statement) throws SqlError {
    if (statement.size() == 4 && statement.has(0, "select", UNLOCK, "(", ")")) {
      // A pool sends this after each use of a connection, so it must not wait for the child
      // process.
      return Result.select(
          List.of(new ResultColumn(UNLOCK, ValueType.TEXT)), List.of(Arrays.asList("")));
    } else if (statement.size() == 2 && statement.toString().strip().equalsIgnoreCase("select 1")) {
      // And this before each use.
      return Result.select(
          List.of(new ResultColumn("?column?", ValueType.INTEGER)), List.of(Arrays.asList("1")));
    }
    CatalogueDatabase.Reply reply = ask(statement, false);
    try {
      return CatalogueProcess.resultOf(reply);
    } catch (SqlError beyondDuckDb) {
      if (!isSurelyEmpty(statement)) {
        throw beyondDuckDb;
      }
      return Result.select(List.of(new ResultColumn("none", ValueType.TEXT)), List.of());
    }
  }

  /** The types that the statement's parameters have by their uses, by their numbers. */
  Map<Integer, ValueType> parameterTypes(SqlText statement, Set<Integer> open) throws SqlError {
    Map<Integer, ValueType> stated = CatalogueParameters.statedTypes(statement);
    if (stated.keySet().containsAll(open)) {
      return stated;
    }
    Map<Integer, ValueType> types = new HashMap<>(ask(statement, true).parameterTypes());
    types.putAll(stated);
    return types;
  }

  private CatalogueDatabase.Reply ask(SqlText statement, boolean isForParameterTypes)
      throws SqlError {
    Map<String, String> shown = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    shown.putAll(Settings.FIXED);
    settings.all().forEach(shown::putIfAbsent);
    SettingNames.WHEN_UNSET.forEach(shown::putIfAbsent);
    var request =
        new CatalogueDatabase.Request(
            CatalogueContents.script(database, user, shown, statement) + cursorsFor(statement),
            CatalogueDialect.translate(statement, settings),
            isForParameterTypes);
    return questions
        .await(
            CatalogueProcess.query(request)
                .completeOnTimeout(
                    Optional.empty(), settings.terms().getDeadlineMillis(), TimeUnit.MILLISECONDS))
        .orElseThrow(
            () ->
                new SqlError(
                    SqlError.State.OVERLOADED, "The catalogue could not answer by the deadline."));
  }

  private static boolean isSurelyEmpty(SqlText statement) {
    // Muster lists no functions but those of its types.
    boolean isAboutTypes =
        names(statement).mapToObj(statement::value).anyMatch(CatalogueContents::isFunctionColumn);
    // The JDBC driver calls this function only to list keys, and Muster's tables have no keys.
    return statement.find("_pg_expandarray") >= 0
        || names(statement)
            .filter(
                index -> statement.token(index).depth() == 0 && !isOuterJoined(statement, index))
            .mapToObj(statement::value)
            .anyMatch(
                name -> ALWAYS_EMPTY.contains(name) || (name.equals("pg_proc") && !isAboutTypes));
  }

  private static boolean isOuterJoined(SqlText statement, int table) {
    int start = statement.has(table - 1, ".") ? table - 2 : table;
    return statement.has(start - 2, "left", "join") || statement.has(start - 2, "outer", "join");
  }

  private static IntStream names(SqlText statement) {
    return IntStream.range(0, statement.size()).filter(statement::isName);
  }
}
