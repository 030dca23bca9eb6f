package org.muster.store.segments;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.muster.store.database.Sql;

/**
 * Hides withdrawn log records from the snapshots that honour the withdrawal, until a {@code Purge}
 * has deleted them.
 *
 * @param sequence the batch that withdrew them
 * @param condition SQL that holds for just those rows
 * @param period holds all of them that retention was not hiding already
 * @param overwrites whether their bytes must leave the disk, and not only their room be freed
 */
public record Tombstone(long sequence, String condition, Period period, boolean overwrites) {

  public static final String DEFINITION =
      """
      CREATE TABLE tombstones (
        sequence BIGINT, condition TEXT, from_micros BIGINT, until_micros BIGINT,
        overwrites BOOLEAN)""";

  public static List<Tombstone> readAll(Connection connection) throws SQLException {
    return Sql.list(
        connection,
        "FROM tombstones ORDER BY sequence",
        row ->
            new Tombstone(
                row.getLong(1),
                row.getString(2),
                new Period(row.getLong(3), row.getLong(4)),
                row.getBoolean(5)));
  }

  /** SQL that holds for the rows that any of them hides. There must be one at least. */
  public static String anyOf(List<Tombstone> tombstones) {
    return tombstones.stream().map(Tombstone::condition).collect(joining(") OR (", "((", "))"));
  }

  public void insert(Connection connection) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO tombstones VALUES (?, ?, ?, ?, ?)",
        sequence,
        condition,
        period.fromMicros(),
        period.untilMicros(),
        overwrites);
  }
}
