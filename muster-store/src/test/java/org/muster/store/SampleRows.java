package org.muster.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Row;
import org.muster.store.batches.LogBatch;
import org.muster.store.database.Database;
import org.muster.store.errors.StoreException;
import org.muster.store.files.OpenFiles;
import org.muster.store.files.StoreFolder;
import org.muster.store.reading.StoredRows;

/** Batches for tests of a store, and ways to read them back. */
public final class SampleRows {
  private SampleRows() {}

  /** One flow for each millisecond from the given time, each with one packet. */
  public static LogBatch flows(long fromMillis, int count) {
    Random random = new Random(fromMillis);
    List<Flow> flows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      IpAddress source = IpAddress.ipv4(random.nextInt());
      IpAddress destination = IpAddress.ipv4(0xc0000200 + random.nextInt(256));
      int port = random.nextInt(65_536);
      flows.add(new Flow(fromMillis + i, 5, source, destination, port, 443, 6, 1, port, null));
    }
    return LogBatch.of(Table.FLOWS, flows);
  }

  public static LogBatch blocklist(String... networks) {
    return LogBatch.of(
        Table.BLOCKLIST,
        Stream.of(networks)
            .map(text -> new BlockedNetwork(IpNetwork.parse(text), null, null))
            .toList());
  }

  /** Writes all the segments that are due, with so few rows at least. */
  public static void compact(SiteStore store, long leastRows) throws StoreException {
    Compaction compaction = new Compaction(store, leastRows);
    for (boolean more = true; more; ) {
      more = compaction.step(Long.MAX_VALUE);
    }
  }

  /** Flips one bit among the flows of the closed store of "site", which must have many. */
  public static void damageSourceAddresses(Path folder) throws IOException, SQLException {
    damageFlows(folder, "site", "src_ip_low");
  }

  /** Flips one bit in a block that this column uses. */
  public static void damageFlows(Path folder, String site, String column)
      throws IOException, SQLException {
    long block;
    try (SiteStore store = SiteStore.open(folder, site);
        Snapshot snapshot = store.pin()) {
      String sql =
          "SELECT min(block_id) FROM pragma_storage_info('flows')"
              + " WHERE column_name = '%s' AND block_id >= 0".formatted(column);
      block = Database.number(snapshot.connection(), sql).orElseThrow();
    }
    try (RandomAccessFile file =
        new RandomAccessFile(folder.resolve(StoreFolder.DATABASE).toFile(), "rw")) {
      long position = OpenFiles.HEADER_BYTES + (block << 16) + 100;
      file.seek(position);
      int sound = file.read();
      file.seek(position);
      file.write(sound ^ 1);
    }
  }

  /** Opens a snapshot whose own connection finds every batch in the tables. */
  public static Snapshot pinInDatabase(SiteStore store) throws StoreException {
    store.emptyBatchLog();
    return store.pin();
  }

  public static long count(SiteStore store, Table table) throws StoreException, SQLException {
    try (Snapshot snapshot = store.pin()) {
      return count(snapshot, table);
    }
  }

  public static long count(Snapshot snapshot, Table table) throws SQLException {
    return Long.parseLong(select(snapshot, "count(*)", table).getFirst());
  }

  /** The rows of the flows and of the firewall. */
  public static List<Row> logs(Snapshot snapshot) throws SQLException {
    List<Long> batches =
        LongStream.rangeClosed(0, snapshot.covered().getSequence()).boxed().toList();
    List<Row> rows = new ArrayList<>();
    snapshot.read(reader -> rows.addAll(StoredRows.of(reader, batches, row -> row)));
    return rows;
  }

  /** Each row's values, joined by spaces. */
  public static List<String> select(Snapshot snapshot, String columns, Table table)
      throws SQLException {
    List<String> rows = new ArrayList<>();
    snapshot.read(
        reader -> {
          try (PreparedStatement statement =
                  reader
                      .connection()
                      .prepareStatement("SELECT " + columns + " FROM " + reader.rows(table));
              ResultSet result = statement.executeQuery()) {
            while (result.next()) {
              List<String> values = new ArrayList<>();
              for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                values.add(String.valueOf(result.getString(i)));
              }
              rows.add(String.join(" ", values));
            }
          }
        });
    return rows;
  }
}
