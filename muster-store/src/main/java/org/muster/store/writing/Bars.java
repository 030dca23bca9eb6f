package org.muster.store.writing;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.schema.IpAddress;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.reading.Head;
import org.muster.store.writing.WithdrawalMessages.Bar;

/** The hashes of what has been removed, and must stay out if it is delivered again. */
public final class Bars implements SideTable {
  @Override
  public String name() {
    return "bars";
  }

  @Override
  public String columns() {
    return "hash BIGINT, until_millis BIGINT, is_erased BOOLEAN";
  }

  @Override
  public void withdrawBatches(Connection connection, String batchCondition) {}

  @Override
  public void eraseAddress(Connection connection, IpAddress address) {}

  @Override
  public void dropBefore(Connection connection, long millis) throws SQLException {
    // The limit on size hides nothing that comes later, so only the retention mark counts.
    Database.execute(
        connection,
        "DELETE FROM bars WHERE until_millis < (SELECT max(retained_from) FROM ledger)");
  }

  public static Bar of(Iterable<Long> hashes, long untilMillis) {
    return Bar.newBuilder().addAllHashes(hashes).setUntilMillis(untilMillis).build();
  }

  public static void add(Connection connection, List<Bar> bars, boolean areErased)
      throws SQLException {
    for (Bar bar : bars) {
      Database.execute(
          connection,
          "INSERT INTO bars SELECT DISTINCT *, %d, %b FROM %s"
              .formatted(bar.getUntilMillis(), areErased, Sql.numbers(bar.getHashesList())));
    }
  }

  /** No later record is barred by an erasure, or by a withdrawal. */
  public static long lastMillis(Connection connection, boolean erased) throws SQLException {
    return Database.number(
            connection, "SELECT max(until_millis) FROM bars WHERE is_erased = " + erased)
        .orElse(Head.NEVER);
  }

  /** Returns those of the hashes that are barred, each with the time up to which it is. */
  public static Map<Long, Long> among(Connection connection, Collection<Long> hashes)
      throws SQLException {
    Map<Long, Long> found = new HashMap<>();
    if (!hashes.isEmpty()) {
      String sql =
          "SELECT hash, max(until_millis) FROM bars WHERE hash IN %s GROUP BY 1"
              .formatted(Sql.numbers(hashes));
      Sql.list(connection, sql, row -> Map.entry(row.getLong(1), row.getLong(2)))
          .forEach(bar -> found.put(bar.getKey(), bar.getValue()));
    }
    return found;
  }

  /** Hashes are stored, so this must never change. */
  public static long hash(long... values) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    for (long value : values) {
      hasher.putLong(value);
    }
    return hasher.hash().asLong();
  }
}
