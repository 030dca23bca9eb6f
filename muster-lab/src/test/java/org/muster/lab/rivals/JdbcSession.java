package org.muster.lab.rivals;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Puts one statement to a database, again and again. */
record JdbcSession(Connection connection, String sql, RowReader reader)
    implements Contender.Session {
  /** Gives the result's present row as texts. */
  interface RowReader {
    List<String> read(ResultSet result) throws SQLException;
  }

  @Override
  public List<List<String>> rows() throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        rows.add(reader.read(result));
      }
    }
    return rows;
  }

  @Override
  public void ask() throws SQLException {
    rows();
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
