package org.muster.store.files;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * Says which blocks of a DuckDB file hold the data of its last checkpoint. None of those is written
 * to before a later checkpoint has freed it. No statement lists them without reading them all, so
 * this follows the file's header to its list of free blocks.
 *
 * @param checkpoint a hash of the last checkpoint's header, and of the checksums of DuckDB's own
 *     blocks. The header alone can be the same in two histories that follow one backup
 * @param iteration counts the checkpoints
 * @param data lacks DuckDB's own blocks, which it changes in place
 */
record BlockMap(long checkpoint, long iteration, int blockBytes, BitSet data) {
  private static final int PAGE_BYTES = 4_096;

  /** Places in a header. */
  private static final int ITERATION = 8;

  private static final int FREE_LIST = 24;
  private static final int BLOCK_COUNT = 32;
  private static final int BLOCK_BYTES = 40;

  private static final int USUAL_BLOCK_BYTES = 1 << 18;
  private static final long NO_PLACE = -1;

  static BlockMap of(RandomAccessFile database) throws IOException {
    ByteBuffer first = read(database, PAGE_BYTES, PAGE_BYTES);
    ByteBuffer second = read(database, 2 * PAGE_BYTES, PAGE_BYTES);
    ByteBuffer header = first.getLong(ITERATION) > second.getLong(ITERATION) ? first : second;
    Hasher checkpoint = Hashing.farmHashFingerprint64().newHasher().putBytes(header.duplicate());
    long size = header.getLong(BLOCK_BYTES) == 0 ? USUAL_BLOCK_BYTES : header.getLong(BLOCK_BYTES);
    long blocks = header.getLong(BLOCK_COUNT);
    check(size >= PAGE_BYTES && size <= USUAL_BLOCK_BYTES);
    check(blocks >= 0 && blocks <= Integer.MAX_VALUE);
    BitSet data = new BitSet();
    // A file need not reach as far as its last blocks, if those are free.
    data.set(0, (int) Math.min(blocks, (database.length() - OpenFiles.HEADER_BYTES) / size));
    if (header.getLong(FREE_LIST) != NO_PLACE) {
      Chain list = new Chain(database, (int) size, header.getLong(FREE_LIST), blocks);
      for (long free = list.nextCount(); free > 0; free--) {
        data.clear(list.nextCount());
      }
      for (long shared = list.nextCount(); shared > 0; shared--) {
        var _ = list.next(Long.BYTES) + list.next(Integer.BYTES);
      }
      for (long own = list.nextCount(); own > 0; own--) {
        int block = list.nextCount();
        if (data.get(block)) {
          checkpoint.putBytes(read(database, OpenFiles.HEADER_BYTES + block * size, Long.BYTES));
        }
        data.clear(block);
        var _ = list.next(Long.BYTES);
      }
    }
    return new BlockMap(checkpoint.hash().asLong(), header.getLong(ITERATION), (int) size, data);
  }

  long placeOf(int block) {
    return OpenFiles.HEADER_BYTES + (long) block * blockBytes;
  }

  /** The file has one position for all threads. */
  static ByteBuffer read(RandomAccessFile file, long place, int length) throws IOException {
    byte[] bytes = new byte[length];
    synchronized (file) {
      file.seek(place);
      file.readFully(bytes);
    }
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }

  private static void check(boolean isSound) throws IOException {
    if (!isSound) {
      throw new IOException("the list of free blocks cannot be read");
    }
  }

  /** DuckDB's own blocks have 64 parts each, and a part begins with the place of the next. */
  private static final class Chain {
    private final RandomAccessFile file;
    private final int blockBytes;
    private final long blocks;
    private long nextPart;
    private ByteBuffer part = ByteBuffer.allocate(0);

    Chain(RandomAccessFile file, int blockBytes, long first, long blocks) {
      this.file = file;
      this.blockBytes = blockBytes;
      this.blocks = blocks;
      nextPart = first;
    }

    /** A number of blocks, or a block's. */
    int nextCount() throws IOException {
      long count = next(Long.BYTES);
      check(count >= 0 && count <= blocks);
      return (int) count;
    }

    long next(int bytes) throws IOException {
      long value = 0;
      for (int i = 0; i < bytes; i++) {
        if (!part.hasRemaining()) {
          long block = nextPart << 8 >>> 8;
          check(block < blocks);
          int partBytes = (blockBytes - Long.BYTES) / 64 / Long.BYTES * Long.BYTES;
          long start = OpenFiles.HEADER_BYTES + block * blockBytes + Long.BYTES;
          part = read(file, start + (nextPart >>> 56) * partBytes, partBytes);
          nextPart = part.getLong();
        }
        value |= Byte.toUnsignedLong(part.get()) << (8 * i);
      }
      return value;
    }
  }
}
