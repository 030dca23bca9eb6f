package org.muster.store.files;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file beside the database, with a CRC for each block of data. DuckDB's own checksum combines
 * words by XOR, so it misses words that change places, and a page of equal words that turns to
 * zeros. A block with such damage is made to fail that checksum too, so that no question, copy or
 * backup takes it for sound. That is undone if the block reads well again. See
 * journal/bugs/zeroed-page-gave-wrong-rows.md.
 *
 * <p>The file's first entry names the checkpoint that the others are of. It begins afresh if it has
 * missed one, so it may be lost or of any age. No checkpoint may run during a call.
 */
public final class BlockChecksums implements Closeable {
  public static final String FILE = "block-checksums";

  private static final Logger LOG = LoggerFactory.getLogger(BlockChecksums.class);
  private static final int CHECKED_BYTES = Long.BYTES + Integer.BYTES;
  private static final int ENTRY_BYTES = CHECKED_BYTES + Integer.BYTES;

  /** Its entry has the checkpoint, and the block at which checking goes on. */
  private static final int HEAD = -1;

  /** For a block, DuckDB's own checksum and the CRC. */
  private record Entry(long key, int value) {}

  /**
   * A block that has changed.
   *
   * @param wasUnseen DuckDB would have taken the block for sound until now, and may have it in
   *     memory
   */
  public record Damage(int block, boolean wasUnseen) {}

  private final RandomAccessFile database;
  private final RandomAccessFile file;

  /** Null while the file is not known to be of the last checkpoint. */
  private @Nullable BlockMap map;

  private int nextToCheck;

  BlockChecksums(StoreFolder folder, RandomAccessFile database) throws IOException {
    this.database = database;
    file = new RandomAccessFile(folder.database().resolveSibling(FILE).toFile(), "rw");
    followCheckpoint();
  }

  /** As {@link #check}, for a database that this process does not have open. */
  public static List<Damage> checkClosed(StoreFolder folder, long bytes) throws IOException {
    try (RandomAccessFile database = new RandomAccessFile(folder.database().toFile(), "rw");
        BlockChecksums checksums = new BlockChecksums(folder, database)) {
      return checksums.check(bytes);
    }
  }

  /** Forgets the blocks that are free now, and adds the new ones. A full disk only delays that. */
  synchronized void followCheckpoint() {
    BlockMap before = map;
    map = null;
    try {
      BlockMap now = BlockMap.of(database);
      Entry head = get(HEAD).orElse(new Entry(0, 0));
      nextToCheck = head.value();
      if (head.key() != now.checkpoint()) {
        if (before != null && before.iteration() + 1 == now.iteration()) {
          forgetAllBut(now.data(), before);
        } else {
          file.setLength(0);
        }
        // No entry may outlive its block, even through a loss of power.
        file.getFD().sync();
        put(HEAD, new Entry(now.checkpoint(), nextToCheck));
        BitSet added = (BitSet) now.data().clone();
        added.andNot(before == null ? now.data() : before.data());
        for (int block : added.stream().toArray()) {
          ByteBuffer content = contentOf(block, now);
          if (passesOwnChecksum(content)) {
            put(block, entryOf(content));
          }
        }
      }
      map = now;
    } catch (IOException e) {
      LOG.info("The logs' blocks have no checksums for now: {}", e.getMessage());
    }
  }

  private void forgetAllBut(BitSet kept, BlockMap before) throws IOException {
    BitSet freed = (BitSet) before.data().clone();
    freed.andNot(kept);
    for (int block : freed.stream().toArray()) {
      if (get(block).isPresent()) {
        file.seek(placeOf(block));
        file.write(new byte[ENTRY_BYTES]);
      }
    }
  }

  /** How many bytes a whole round of checks reads. */
  synchronized long bytesInUse() {
    if (map == null) {
      followCheckpoint();
    }
    return map == null ? 0 : (long) map.data().cardinality() * map.blockBytes();
  }

  /** Checks the next blocks, and gives those that lack a checksum one. */
  synchronized List<Damage> check(long bytes) throws IOException {
    List<Damage> damaged = new ArrayList<>();
    long left = Math.min(bytes, bytesInUse());
    BlockMap blocks = map;
    for (; blocks != null && left > 0; left -= blocks.blockBytes()) {
      int next = blocks.data().nextSetBit(nextToCheck);
      int block = next >= 0 ? next : blocks.data().nextSetBit(0);
      nextToCheck = block + 1;
      check(block, blocks).ifPresent(damaged::add);
    }
    if (blocks != null) {
      tryToPut(HEAD, new Entry(blocks.checkpoint(), nextToCheck));
    }
    return damaged;
  }

  /** It writes to the database only where it must, since a fault may be that of one reading. */
  private Optional<Damage> check(int block, BlockMap blocks) throws IOException {
    ByteBuffer content = contentOf(block, blocks);
    Entry written = get(block).orElse(null);
    if (written == null) {
      if (passesOwnChecksum(content)) {
        tryToPut(block, entryOf(content));
      }
      return Optional.empty();
    }
    long key = content.getLong(0);
    if (key == ~written.key() && written.equals(entryOf(content.putLong(0, written.key())))) {
      LOG.warn("Block {} of the logs reads well again, and has its first eight bytes back.", block);
      setKey(block, blocks, written.key());
      return Optional.empty();
    }
    if (key != written.key()) {
      return key == ~written.key() ? Optional.of(new Damage(block, false)) : Optional.empty();
    }
    if (written.equals(entryOf(content)) || written.equals(entryOf(contentOf(block, blocks)))) {
      return Optional.empty();
    }
    boolean wasUnseen = passesOwnChecksum(content);
    if (wasUnseen) {
      LOG.error("Block {} of the logs has changed. Its first eight bytes are now inverted.", block);
      setKey(block, blocks, ~key);
    }
    return Optional.of(new Damage(block, wasUnseen));
  }

  private void setKey(int block, BlockMap blocks, long key) throws IOException {
    synchronized (database) {
      database.seek(blocks.placeOf(block));
      database.writeLong(Long.reverseBytes(key));
    }
    database.getFD().sync();
  }

  /** Only then does a block get a CRC: that of a faulty reading would condemn the sound block. */
  static boolean passesOwnChecksum(ByteBuffer content) {
    long checksum = 5_381;
    for (int place = Long.BYTES; place < content.limit(); place += Long.BYTES) {
      checksum ^= content.getLong(place) * 0xbf58476d1ce4e5b9L;
    }
    return checksum == content.getLong(0);
  }

  private ByteBuffer contentOf(int block, BlockMap blocks) throws IOException {
    return BlockMap.read(database, blocks.placeOf(block), blocks.blockBytes());
  }

  private static Entry entryOf(ByteBuffer content) {
    return new Entry(content.getLong(0), Hashing.crc32c().hashBytes(content.duplicate()).asInt());
  }

  private Optional<Entry> get(int block) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(ENTRY_BYTES);
    file.seek(placeOf(block));
    return file.read(bytes.array()) == ENTRY_BYTES && bytes.getInt(CHECKED_BYTES) == crcOf(bytes)
        ? Optional.of(new Entry(bytes.getLong(), bytes.getInt()))
        : Optional.empty();
  }

  private void put(int block, Entry entry) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(ENTRY_BYTES).putLong(entry.key()).putInt(entry.value());
    file.seek(placeOf(block));
    file.write(bytes.putInt(crcOf(bytes)).array());
  }

  private void tryToPut(int block, Entry entry) {
    try {
      put(block, entry);
    } catch (IOException noRoom) {
      LOG.debug("Block {} gets its checksum later: {}", block, noRoom.getMessage());
    }
  }

  private static long placeOf(int block) {
    return (block + 1L) * ENTRY_BYTES;
  }

  private static int crcOf(ByteBuffer entry) {
    return Hashing.crc32c().hashBytes(entry.duplicate().clear().limit(CHECKED_BYTES)).asInt();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
