package org.muster.lab.rivals;

import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.testkit.synthetic.Addresses;
import org.muster.testkit.synthetic.Listing;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * The floor: every site's logs in one DuckDB file, which the pact forbids, and the question written
 * by hand for it. It has one thread, so that no CPU goes on waiting.
 */
final class PooledDuckDb {

  private PooledDuckDb() {}

  static Contender.Session open(Contest contest, Path file) throws SQLException {
    DuckDBConnection connection =
        DriverManager.getConnection("jdbc:duckdb:" + file).unwrap(DuckDBConnection.class);
    String sql =
        """
      WITH by_site AS MATERIALIZED (
        SELECT site, family, high, low, sum(bytes) AS bytes FROM flows
        WHERE ts >= make_timestamp_ms(%d) GROUP BY ALL),
      widespread AS MATERIALIZED (
        SELECT * FROM by_site SEMI JOIN (
          SELECT family, high, low FROM by_site GROUP BY ALL HAVING count(*) > %d) USING (family, high, low)),
      masked AS (
        SELECT w.*, bits, high & high_mask AS network_high, low & low_mask AS network_low
        FROM widespread w JOIN (SELECT DISTINCT family, bits, high_mask, low_mask FROM blocklist) USING (family)),
      listed AS (
        SELECT DISTINCT site, family, high, low, bytes
        FROM masked SEMI JOIN blocklist USING (site, family, bits, network_high, network_low))
      SELECT family, high >> 16 << 16 AS net_high, CASE family WHEN 4 THEN low >> 8 << 8 ELSE 0 END AS net_low,
        count(DISTINCT (high, low)), sum(bytes) AS total_bytes
      FROM listed GROUP BY ALL ORDER BY total_bytes DESC, family, net_high, net_low LIMIT 100"""
            .formatted(
                contest.asOf().minusSeconds(Contest.WINDOW_SECONDS).toEpochMilli(),
                contest.flagship().threshold());
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TABLE flows (site INT, ts TIMESTAMP, family UTINYINT, high UBIGINT, low UBIGINT, bytes BIGINT);
          CREATE TABLE blocklist (site INT, family UTINYINT, network_high UBIGINT, network_low UBIGINT,
            bits INT, high_mask UBIGINT, low_mask UBIGINT)""");
      for (int site = 0; site < contest.sites(); site++) {
        load(connection, contest.scenario().site(site), contest.sequence());
      }
      statement.execute("CHECKPOINT; SET threads = 1");
    }
    return new JdbcSession(connection, sql, PooledDuckDb::texts);
  }

  private static List<String> texts(ResultSet row) throws SQLException {
    IpAddress address = new IpAddress(row.getInt(1), row.getLong(2), row.getLong(3));
    String network = new IpNetwork(address, address.family() == 4 ? 24 : 48).toString();
    return List.of(network, row.getString(4), row.getString(5));
  }

  private static void load(DuckDBConnection connection, SiteLogs logs, long sequence)
      throws SQLException {
    List<long[]> flows = new ArrayList<>();
    logs.scan(
        Table.FLOWS,
        sequence,
        0,
        event -> flows.add(new long[] {event.millis(), event.source(), event.bytes()}));
    try (DuckDBAppender rows = connection.createAppender("flows")) {
      for (long[] flow : flows) {
        append(
                Addresses.real(flow[1]),
                rows.beginRow().append(logs.number()).appendEpochMicros(flow[0] * 1000))
            .append(flow[2])
            .endRow();
      }
    }
    try (DuckDBAppender rows = connection.createAppender("blocklist")) {
      for (Listing listing : logs.blocklist()) {
        IpAddress first = Addresses.real(listing.network().first());
        int bits = listing.network().bits();
        IpAddress mask =
            (first.family() == 4 ? IpAddress.ipv4(-1) : new IpAddress(6, -1, -1)).mask(bits);
        append(first, rows.beginRow().append(logs.number()))
            .append(bits)
            .append(mask.high())
            .append(mask.low())
            .endRow();
      }
    }
  }

  private static DuckDBAppender append(IpAddress address, DuckDBAppender row) throws SQLException {
    return row.append((byte) address.family()).append(address.high()).append(address.low());
  }
}
