package org.muster.peer.postgres.statement;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.engine.duckdb.Execution;
import org.muster.engine.duckdb.TextFunctions;
import org.muster.peer.postgres.wire.ArrayLiterals;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.store.database.DuckDbSettings;

/**
 * Runs one catalogue query in a DuckDB of its own, in memory, which holds nothing but the {@link
 * CatalogueContents} and can reach no file. It is the only place where a client's text is run, so
 * it takes just one SELECT, with a short list of functions, and runs in the {@link
 * CatalogueProcess}.
 */
final class CatalogueDatabase {
  private static final int MOST_ROWS = 100_000;
  private static final int MOST_CHARACTERS = 8 << 20;
  private static final int LONGEST_SECONDS = 5;

  private static final ImmutableSet<String> FUNCTIONS =
      ImmutableSet.of(
          "count",
          "count_star",
          "min",
          "max",
          "sum",
          "avg",
          "round",
          "row_number",
          "lower",
          "upper",
          "length",
          "substring",
          "substr",
          "trim",
          "nullif",
          "string_agg",
          "array_agg",
          "array_length",
          "array_to_string",
          "list_value",
          "contains",
          "unnest",
          "generate_series",
          "generate_subscripts",
          "array_position",
          "string_to_array",
          "json_object",
          "bool_and",
          "bool_or",
          "rank",
          "dense_rank",
          "concat",
          "split_part",
          "position",
          "strpos",
          "starts_with",
          "left",
          "right",
          "ltrim",
          "rtrim",
          "abs",
          "concat_ws",
          "char_length",
          "md5",
          "regexp_full_match");

  /**
   * The script makes the tables that the query reads.
   *
   * @param isForParameterTypes whether the query is only to be prepared
   */
  record Request(String script, String sql, boolean isForParameterTypes) {}

  /** The rows or the parameters' types, or else why there are none. */
  record Reply(
      List<ResultColumn> fields,
      List<List<@Nullable String>> rows,
      Map<Integer, ValueType> parameterTypes,
      @Nullable String trouble) {
    static Reply failure(String trouble) {
      return new Reply(List.of(), List.of(), Map.of(), trouble);
    }
  }

  private final Connection connection;

  private CatalogueDatabase(Connection connection) {
    this.connection = connection;
  }

  static Reply answer(Request request) {
    Properties limits = new Properties();
    limits.setProperty("threads", "1");
    limits.setProperty("memory_limit", "64MB");
    limits.setProperty("temp_directory", "");
    limits.setProperty("enable_external_access", "false");
    try (Connection connection = DuckDbSettings.open("", limits);
        Statement statement = connection.createStatement()) {
      TextFunctions.register(connection);
      return new Execution("", List.of(), List.of())
          .call(
              () -> {
                statement.execute(request.script());
                CatalogueDatabase database = new CatalogueDatabase(connection);
                return request.isForParameterTypes()
                    ? database.typeParameters(new SqlText(request.sql()))
                    : database.select(request.sql());
              });
    } catch (SQLException | RuntimeException trouble) {
      return Reply.failure(String.valueOf(trouble.getMessage()).replaceFirst(".*\nError: ", ""));
    }
  }

  private Reply typeParameters(SqlText statement) {
    return new Reply(
        List.of(),
        List.of(),
        CatalogueParameters.typesByUse(statement, this::typeOfParameter),
        null);
  }

  private Optional<ValueType> typeOfParameter(String sql) {
    try (PreparedStatement prepared = connection.prepareStatement(checked(sql))) {
      return Optional.of(prepared.getParameterMetaData().getParameterTypeName(1))
          .filter(name -> !name.equals("INVALID"))
          .map(CatalogueDatabase::typeCalled);
    } catch (SQLException _) {
      // If the statement has a mistake, that is reported with its columns.
      return Optional.empty();
    }
  }

  /** The only form in which a client's text is given to DuckDB. */
  private String checked(String sql) throws SQLException {
    String bounded = "SELECT * FROM (\n" + sql + "\n) LIMIT " + (MOST_ROWS + 1);
    checkFunctions(bounded);
    return bounded;
  }

  private Reply select(String sql) throws SQLException {
    String bounded = checked(sql);
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(LONGEST_SECONDS);
      try (ResultSet results = statement.executeQuery(bounded)) {
        List<ResultColumn> fields = fieldsOf(results.getMetaData());
        List<List<@Nullable String>> rows = new ArrayList<>();
        long characters = 0;
        while (results.next()) {
          List<@Nullable String> row = new ArrayList<>();
          for (ResultColumn field : fields) {
            String text = text(results, row.size() + 1, field.type());
            row.add(text);
            characters += 1 + String.valueOf(text).length();
            if (characters > MOST_CHARACTERS) {
              throw new SQLException("It gives too much text.");
            }
          }
          rows.add(row);
        }
        if (rows.size() > MOST_ROWS) {
          throw new SQLException("It gives more than " + MOST_ROWS + " rows.");
        }
        return new Reply(fields, rows, Map.of(), null);
      }
    }
  }

  private void checkFunctions(String sql) throws SQLException {
    try (PreparedStatement parse =
        connection.prepareStatement("SELECT json_serialize_sql(?::VARCHAR)::VARCHAR")) {
      parse.setString(1, sql);
      try (ResultSet parsed = parse.executeQuery()) {
        parsed.next();
        JsonNode tree = new ObjectMapper().readTree(parsed.getString(1));
        if (tree.path("statements").size() != 1) {
          throw new SQLException(tree.path("error_message").asText("It is not one SELECT."));
        }
        // There DuckDB has its own functions under the macros' names.
        if (Stream.of("catalog", "schema")
            .flatMap(field -> tree.findValuesAsText(field).stream())
            .anyMatch("system"::equalsIgnoreCase)) {
          throw new SQLException("It has no schema system.");
        }
        for (String function : tree.findValuesAsText("function_name")) {
          boolean operator = !function.matches(".*\\w.*");
          if (!operator && !FUNCTIONS.contains(function) && !CatalogueContents.hasMacro(function)) {
            throw new SQLException("It has no function " + function + ".");
          }
        }
      }
    } catch (IOException tooDeep) {
      throw new SQLException("It is nested too deeply.", tooDeep);
    }
  }

  private static List<ResultColumn> fieldsOf(ResultSetMetaData columns) throws SQLException {
    List<ResultColumn> fields = new ArrayList<>();
    for (int column = 1; column <= columns.getColumnCount(); column++) {
      // PostgreSQL names a column after its function, without the arguments, and never after a
      // value.
      String name =
          columns
              .getColumnLabel(column)
              .replaceFirst("(?s)^'.*", "?column?")
              .replaceFirst("(?s)(_star)?\\(.*", "");
      fields.add(new ResultColumn(name, typeCalled(columns.getColumnTypeName(column))));
    }
    return fields;
  }

  private static ValueType typeCalled(String name) {
    return switch (name) {
      case "BOOLEAN" -> ValueType.BOOLEAN;
      case "SMALLINT", "INTEGER" -> ValueType.INTEGER;
      case "BIGINT" -> ValueType.BIGINT;
      case "HUGEINT" -> ValueType.NUMERIC;
      case "DOUBLE" -> ValueType.DOUBLE;
      case "TIMESTAMP" -> ValueType.INSTANT;
      case "VARCHAR[]" -> ValueType.TEXT_ARRAY;
      // asyncpg would look up any other array type, with the very query that gave this one.
      case "INTEGER[]" -> ValueType.OID_ARRAY;
      case "BIGINT[]" -> ValueType.BIGINT_ARRAY;
      default -> ValueType.TEXT;
    };
  }

  private static @Nullable String text(ResultSet results, int column, ValueType type)
      throws SQLException {
    if (results.getObject(column) == null) {
      return null;
    } else if (type == ValueType.BOOLEAN) {
      return results.getBoolean(column) ? "t" : "f";
    } else if (type.element().isPresent()) {
      Object[] elements = (Object[]) results.getArray(column).getArray();
      return ArrayLiterals.write(
          Arrays.stream(elements)
              .map(element -> Optional.ofNullable(element).map(Object::toString))
              .toList());
    } else if (type == ValueType.INSTANT) {
      LocalDateTime time = results.getObject(column, LocalDateTime.class);
      return AnswerRows.timestamp(time.toInstant(ZoneOffset.UTC).toString());
    }
    return results.getString(column);
  }
}
