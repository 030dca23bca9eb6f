package org.muster.store.writing;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.TimeSettings;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;

/**
 * The {@link TimeSettings} under which each kind of log has been read. They say at which other
 * times a record's hash may lie. One that is no longer needed only costs a search, until it
 * expires.
 */
public final class TimeSettingsTable implements SideTable {
  private static final long DAY_SECONDS = 86_400;

  private record Use(TimeSettings settings, long lastDay) {
    int year() {
      return LocalDate.ofEpochDay(lastDay).getYear();
    }

    boolean covers(Use other) {
      return settings.equals(other.settings) && lastDay >= other.lastDay && year() == other.year();
    }
  }

  /** Remembers the settings and each year as long as the records, and returns all the scope's. */
  static TimeSettings.Used enter(
      Connection connection, long scope, TimeSettings settings, List<RecordHash> records)
      throws SQLException {
    List<Use> uses = new ArrayList<>(uses(connection, scope));
    SortedSet<Long> days = new TreeSet<>();
    records.forEach(record -> days.add(Math.floorDiv(record.seconds(), DAY_SECONDS)));
    for (long day : days.reversed()) {
      Use use = new Use(settings, day);
      if (uses.stream().noneMatch(known -> known.covers(use))) {
        uses.add(use);
        Sql.update(
            connection,
            "INSERT INTO time_settings VALUES (?, ?, ?, ?)",
            scope,
            settings.zone().getId(),
            settings.fields(),
            day);
      }
    }
    return new TimeSettings.Used(
        ImmutableSet.copyOf(Lists.transform(uses, Use::settings)),
        ImmutableSortedSet.copyOf(Lists.transform(uses, Use::year)));
  }

  private static List<Use> uses(Connection connection, long scope) throws SQLException {
    return Sql.list(
        connection,
        """
        SELECT time_zone, fields, max(last_day) FROM time_settings WHERE scope = ?
        GROUP BY time_zone, fields, year(DATE '1970-01-01' + last_day::INTEGER)""",
        row ->
            new Use(
                new TimeSettings(ZoneId.of(row.getString(1)), row.getString(2)), row.getLong(3)),
        scope);
  }

  @Override
  public String name() {
    return "time_settings";
  }

  @Override
  public String columns() {
    return "scope BIGINT, time_zone VARCHAR, fields VARCHAR, last_day BIGINT";
  }

  /** Other batches may have the same settings. */
  @Override
  public void withdrawBatches(Connection connection, String batchCondition) {}

  @Override
  public void eraseAddress(Connection connection, IpAddress address) {}

  @Override
  public void dropBefore(Connection connection, long millis) throws SQLException {
    Database.execute(
        connection,
        "DELETE FROM time_settings WHERE last_day < " + Math.floorDiv(millis, 1_000 * DAY_SECONDS));
  }
}
