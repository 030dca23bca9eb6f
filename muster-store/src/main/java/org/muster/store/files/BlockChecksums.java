package org.muster.store.files;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A file beside the database, with a CRC for each of its blocks. DuckDB's own checksum combines
 * words by XOR, so it misses words that change places, and a page of equal words that turns to
 * zeros.
 *
 * <p>An entry says which content it is of, so it proves nothing against a block that has been used
 * again. The file may thus be missing, torn or of any age, and is never synced.
 */
public final class BlockChecksums implements Closeable {
  public static final String FILE = "block-checksums";

  private static final int CHECKED_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int ENTRY_BYTES = CHECKED_BYTES + Integer.BYTES;

  /**
   * @param owner a hash of the layout and statistics of the row groups that lie in the block
   * @param weakChecksum DuckDB's own
   */
  public record Entry(long owner, long weakChecksum, int crc) {
    public static Entry of(long owner, byte[] block) {
      return new Entry(
          owner, ByteBuffer.wrap(block).getLong(), Hashing.crc32c().hashBytes(block).asInt());
    }

    /** Whether the block has changed since, in a way that DuckDB may not notice. */
    public boolean differsUnseenFrom(Entry earlier) {
      return weakChecksum == earlier.weakChecksum && crc != earlier.crc;
    }
  }

  private final RandomAccessFile file;

  public BlockChecksums(StoreFolder folder) throws IOException {
    file = new RandomAccessFile(folder.database().resolveSibling(FILE).toFile(), "rw");
  }

  public Optional<Entry> get(long block) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(ENTRY_BYTES);
    file.seek(block * ENTRY_BYTES);
    return file.read(bytes.array()) == ENTRY_BYTES && bytes.getInt(CHECKED_BYTES) == check(bytes)
        ? Optional.of(new Entry(bytes.getLong(), bytes.getLong(), bytes.getInt()))
        : Optional.empty();
  }

  public void put(long block, Entry entry) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(ENTRY_BYTES);
    bytes.putLong(entry.owner()).putLong(entry.weakChecksum()).putInt(entry.crc());
    file.seek(block * ENTRY_BYTES);
    file.write(bytes.putInt(check(bytes)).array());
  }

  private static int check(ByteBuffer entry) {
    return Hashing.crc32c().hashBytes(entry.array(), 0, CHECKED_BYTES).asInt();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
