package org.muster.store.database;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.locks.Lock;
import org.muster.store.files.BlockChecksums;
import org.muster.store.files.BlockChecksums.Entry;
import org.muster.store.files.OpenFiles;
import org.muster.store.files.StoreFolder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a database's {@link BlockChecksums}, and holds its blocks against them. A damaged block is
 * made to fail DuckDB's own checksum too, so that no question, copy or backup takes it for sound.
 * See journal/bugs/zeroed-page-gave-wrong-rows.md.
 */
final class BlockScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(BlockScrubber.class);

  @SuppressWarnings("InlineFormatString") // Inline, it would bury the method that uses it.
  private static final String BLOCKS_AND_OWNERS =
      """
      WITH parts AS (
        SELECT list_append(additional_block_ids, block_id) AS blocks,
          bit_xor(hash('%1$s', column_path, count, stats, block_id, block_offset))
            OVER (PARTITION BY row_group_id) >> 1 AS owner
        FROM pragma_storage_info('%1$s') WHERE persistent)
      SELECT block, min(owner)::BIGINT FROM (SELECT unnest(blocks) AS block, owner FROM parts)
      WHERE block >= 0 GROUP BY 1 ORDER BY 1""";

  private record Block(long number, long owner) {}

  private final StoreFolder folder;
  private final OpenFiles files;
  private final Lock againstCommits;
  private final int blockBytes;

  /** With the one first that has gone unchecked for longest. */
  private final SequencedSet<String> tables = new LinkedHashSet<>();

  /** How many rows each table had when its blocks last got their checksums. */
  private final Map<String, Long> recordedRows = new HashMap<>();

  private ByteString recordedHeaders = ByteString.EMPTY;
  private final List<Long> damaged = new ArrayList<>();

  BlockScrubber(StoreFolder folder, OpenFiles files, Lock againstCommits, int blockBytes) {
    this.folder = folder;
    this.files = files;
    this.againstCommits = againstCommits;
    this.blockBytes = blockBytes;
  }

  /**
   * Checks whole tables in turn, until it has read so many bytes.
   *
   * @param records whether the new blocks of all other tables get their checksums too
   * @return the blocks that it has found damaged. DuckDB may have them in memory
   */
  synchronized List<Long> run(Connection connection, long bytes, boolean records)
      throws SQLException, IOException {
    Map<String, Long> rows = new HashMap<>();
    Sql.list(
        connection,
        "SELECT table_name, estimated_size FROM duckdb_tables() WHERE estimated_size > 0",
        table -> rows.put(table.getString(1), table.getLong(2)));
    tables.retainAll(rows.keySet());
    recordedRows.keySet().retainAll(rows.keySet());
    // Questions read the tables that batches go to, and the newest segments, most.
    rows.keySet().stream()
        .filter(table -> !tables.contains(table))
        .sorted(Comparator.comparingLong(BlockScrubber::numberOf))
        .forEach(tables::addFirst);
    damaged.clear();
    ByteString headers = files.readHeaders();
    try (BlockChecksums checksums = new BlockChecksums(folder)) {
      long left = bytes;
      for (String table : List.copyOf(tables)) {
        boolean mayBeNew =
            numberOf(table) == Long.MAX_VALUE
                ? !headers.equals(recordedHeaders)
                : !Objects.equals(recordedRows.get(table), rows.get(table));
        boolean checks = left > 0;
        if (checks || (records && mayBeNew)) {
          left -= visit(table, checks, connection, checksums);
          recordedRows.put(table, rows.getOrDefault(table, 0L));
        }
        if (checks) {
          tables.addLast(table);
        }
      }
    }
    recordedHeaders = records ? headers : recordedHeaders;
    return List.copyOf(damaged);
  }

  /** Only a segment's name ends in a number. All other tables count as newer. */
  private static long numberOf(String table) {
    Long number = Longs.tryParse(table.substring(table.lastIndexOf('_') + 1));
    return number == null ? Long.MAX_VALUE : number;
  }

  /** Returns how many bytes it has read. */
  private long visit(String table, boolean checks, Connection connection, BlockChecksums checksums)
      throws SQLException, IOException {
    ByteString headers;
    List<Block> blocks;
    againstCommits.lock();
    try {
      headers = files.readHeaders();
      blocks =
          Sql.list(
              connection,
              BLOCKS_AND_OWNERS.formatted(table),
              row -> new Block(row.getLong(1), row.getLong(2)));
    } finally {
      againstCommits.unlock();
    }
    Map<Long, Entry> found = new HashMap<>();
    byte[] content = new byte[blockBytes];
    for (Block block : blocks) {
      if (checks
          || checksums.get(block.number()).filter(old -> old.owner() == block.owner()).isEmpty()) {
        files.readBlock(block.number(), content);
        found.put(block.number(), Entry.of(block.owner(), content));
      }
    }
    againstCommits.lock();
    try {
      // A checkpoint may have freed some, and a later batch written over them.
      if (headers.equals(files.readHeaders())) {
        for (Map.Entry<Long, Entry> block : found.entrySet()) {
          judge(block.getKey(), block.getValue(), checksums);
        }
      }
    } finally {
      againstCommits.unlock();
    }
    return (long) found.size() * blockBytes;
  }

  /** Tables can share a block. Its entry is then the last one's, which alone can condemn it. */
  private void judge(long block, Entry now, BlockChecksums checksums) throws IOException {
    Optional<Entry> earlier = checksums.get(block);
    if (earlier.filter(now::differsUnseenFrom).isEmpty()) {
      if (!earlier.equals(Optional.of(now))) {
        tryToPut(block, now, checksums);
      }
    } else if (earlier.get().owner() == now.owner() && isStill(block, now)) {
      LOG.error(
          "Block {} of {} has changed. Its first eight bytes are inverted, so that it is never read.",
          block,
          folder.database());
      files.invertChecksumOf(block, blockBytes);
      damaged.add(block);
    }
  }

  /** A fault in one reading condemns nothing. */
  private boolean isStill(long block, Entry found) throws IOException {
    byte[] content = new byte[blockBytes];
    files.readBlock(block, content);
    return Entry.of(found.owner(), content).equals(found);
  }

  private static void tryToPut(long block, Entry entry, BlockChecksums checksums) {
    try {
      checksums.put(block, entry);
    } catch (IOException noRoom) {
      LOG.debug("Block {} gets its checksum later: {}", block, noRoom.getMessage());
    }
  }
}
