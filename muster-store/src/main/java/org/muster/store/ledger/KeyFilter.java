package org.muster.store.ledger;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.muster.store.database.Database;

/**
 * A Bloom filter of the ledger's idempotency keys, so that a new key takes no statement. It is made
 * when it is first needed, and again when its keys have doubled.
 */
final class KeyFilter {
  private static final long LEAST_ROOM = 10_000;
  private static final double FALSE_HITS = 0.005;

  private final Database database;
  private @Nullable BloomFilter<Long> filter;
  private long room;

  KeyFilter(Database database) {
    this.database = database;
  }

  boolean mayHave(UUID keyHash) throws SQLException {
    if (filter == null || room <= 0) {
      filter = load();
    }
    return filter.mightContain(keyHash.getLeastSignificantBits());
  }

  void add(UUID keyHash) {
    if (filter != null && filter.put(keyHash.getLeastSignificantBits())) {
      room--;
    }
  }

  private BloomFilter<Long> load() throws SQLException {
    database.prepareToWrite();
    Connection connection = database.writer();
    long keys = Database.number(connection, "SELECT count(key_hash) FROM ledger").orElse(0);
    room = Math.max(LEAST_ROOM, keys);
    BloomFilter<Long> loaded = BloomFilter.create(Funnels.longFunnel(), keys + room, FALSE_HITS);
    try (PreparedStatement statement =
            connection.prepareStatement("SELECT key_hash FROM ledger WHERE key_hash IS NOT NULL");
        ResultSet line = statement.executeQuery()) {
      while (line.next()) {
        loaded.put(((UUID) line.getObject(1)).getLeastSignificantBits());
      }
    }
    return loaded;
  }
}
