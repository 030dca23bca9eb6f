package org.muster.store.database;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Statements with parameters, for values that come from outside. */
public final class Sql {
  /** Makes a value of a result's present row. */
  public interface RowMapper<T> {
    T map(ResultSet row) throws SQLException;
  }

  private Sql() {}

  /**
   * A subquery that gives the numbers, of which there may be none or very many. DuckDB would
   * compare each row of a scan with every number of a plain list.
   */
  public static String numbers(Collection<Long> values) {
    return "(SELECT unnest('" + List.copyOf(values) + "'::BIGINT[]))";
  }

  /** Tests a column for the numbers. The range lets DuckDB skip row groups, as no subquery does. */
  public static String isAmong(String column, Collection<Long> values) {
    return values.isEmpty()
        ? "false"
        : "%s BETWEEN %d AND %d AND %1$s IN %4$s"
            .formatted(column, Collections.min(values), Collections.max(values), numbers(values));
  }

  public static <T> List<T> list(
      Connection connection, String sql, RowMapper<T> mapper, @Nullable Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, parameters);
      List<T> values = new ArrayList<>();
      try (ResultSet row = statement.executeQuery()) {
        while (row.next()) {
          values.add(mapper.map(row));
        }
      }
      return values;
    }
  }

  /** Returns how many rows the statement changed. */
  public static int update(Connection connection, String sql, @Nullable Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, parameters);
      return statement.executeUpdate();
    }
  }

  public static @Nullable Long nullableLong(ResultSet row, String column) throws SQLException {
    long value = row.getLong(column);
    return row.wasNull() ? null : value;
  }

  private static void bind(PreparedStatement statement, @Nullable Object... parameters)
      throws SQLException {
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
  }
}
