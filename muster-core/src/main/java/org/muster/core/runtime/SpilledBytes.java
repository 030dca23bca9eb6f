package org.muster.core.runtime;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Iterator;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads bytes of which some may have been spilled to a temporary file, and checks those.
 *
 * <p>Spilled bytes are a mapping of their file, so they can be measured, cut and joined like any
 * others, and their space comes back once nothing refers to them. But they must not be read through
 * that mapping: a page that the disk has lost would come back as zeros, or as a signal that ends
 * the process. This class finds a mapping's file by its address, reads the file, and compares
 * checksums. A failure is an {@link UncheckedIOException}, and is this peer's fault.
 *
 * <p>Thread-safe.
 */
public final class SpilledBytes {
  private static final int PAGE_BYTES = 32 << 10;
  private static final Cleaner CLEANER = Cleaner.create();
  private static final ConcurrentNavigableMap<Long, Piece> BY_ADDRESS =
      new ConcurrentSkipListMap<>();

  private SpilledBytes() {}

  /**
   * Writes the data at that position of the file, and gives the same bytes as spilled ones.
   *
   * @param unused runs on some thread once nothing refers to them, unless this throws
   */
  public static ByteString write(ByteString data, FileChannel file, long position, Runnable unused)
      throws IOException {
    int[] checksums = new int[Math.ceilDiv(data.size(), PAGE_BYTES)];
    try (InputStream source = open(data)) {
      for (int page = 0; page < checksums.length; page++) {
        ByteBuffer bytes = ByteBuffer.wrap(source.readNBytes(PAGE_BYTES));
        checksums[page] = checksumOf(bytes);
        while (bytes.hasRemaining()) {
          file.write(bytes, position + (long) page * PAGE_BYTES + bytes.position());
        }
      }
    }
    ByteBuffer mapping = file.map(FileChannel.MapMode.READ_ONLY, position, data.size());
    Piece piece = new Piece(mapping, file, position, checksums);
    BY_ADDRESS.put(piece.address, piece);
    CLEANER.register(
        mapping,
        () -> {
          BY_ADDRESS.remove(piece.address, piece);
          unused.run();
        });
    return UnsafeByteOperations.unsafeWrap(mapping);
  }

  /** The bytes in order, in buffers of which those from a file are read as they are asked for. */
  public static Iterator<ByteBuffer> read(ByteString data) {
    return Iterators.concat(
        Iterators.transform(data.asReadOnlyByteBufferList().iterator(), SpilledBytes::pagesOf));
  }

  public static byte[] toArray(ByteString data) {
    ByteBuffer all = ByteBuffer.allocate(data.size());
    read(data).forEachRemaining(all::put);
    return all.array();
  }

  public static InputStream open(ByteString data) {
    Iterator<ByteBuffer> buffers = read(data);
    return new InputStream() {
      private ByteBuffer current = ByteBuffer.allocate(0);

      @Override
      public int read() {
        return hasMore() ? Byte.toUnsignedInt(current.get()) : -1;
      }

      @Override
      public int read(byte[] target, int offset, int length) {
        if (length > 0 && !hasMore()) {
          return -1;
        }
        int count = Math.min(length, current.remaining());
        current.get(target, offset, count);
        return count;
      }

      private boolean hasMore() {
        while (!current.hasRemaining() && buffers.hasNext()) {
          current = buffers.next();
        }
        return current.hasRemaining();
      }
    };
  }

  private static Iterator<ByteBuffer> pagesOf(ByteBuffer buffer) {
    if (buffer.isDirect()) {
      // An address can be mapped again before the piece that had it has been forgotten.
      for (Piece piece : BY_ADDRESS.headMap(addressOf(buffer), true).descendingMap().values()) {
        if (!piece.mapping.refersTo(null)) {
          return addressOf(buffer) < piece.address + piece.size
              ? piece.read(buffer)
              : Iterators.singletonIterator(buffer);
        }
      }
    }
    return Iterators.singletonIterator(buffer);
  }

  private static long addressOf(ByteBuffer buffer) {
    return MemorySegment.ofBuffer(buffer).address();
  }

  private static int checksumOf(ByteBuffer page) {
    CRC32C checksum = new CRC32C();
    checksum.update(page.duplicate().clear());
    return (int) checksum.getValue();
  }

  /** What one call has written. */
  private static final class Piece {
    final WeakReference<ByteBuffer> mapping;
    final long address;
    final int size;
    final FileChannel file;
    final long position;
    final int[] checksums;

    Piece(ByteBuffer mapping, FileChannel file, long position, int[] checksums) {
      this.mapping = new WeakReference<>(mapping);
      this.address = addressOf(mapping);
      this.size = mapping.remaining();
      this.file = file;
      this.position = position;
      this.checksums = checksums;
    }

    /** The pages of a part of the mapping. They refer to that part, which keeps the file open. */
    Iterator<ByteBuffer> read(ByteBuffer part) {
      return new AbstractIterator<>() {
        @Override
        protected @Nullable ByteBuffer computeNext() {
          if (!part.hasRemaining()) {
            return endOfData();
          }
          int offset = (int) (addressOf(part) - address);
          int within = offset % PAGE_BYTES;
          ByteBuffer page = readPage(offset / PAGE_BYTES);
          int length = Math.min(part.remaining(), page.capacity() - within);
          part.position(part.position() + length);
          return page.slice(within, length);
        }
      };
    }

    ByteBuffer readPage(int number) {
      int start = number * PAGE_BYTES;
      ByteBuffer page = ByteBuffer.allocate(Math.min(PAGE_BYTES, size - start));
      try {
        while (page.hasRemaining()) {
          if (file.read(page, position + start + page.position()) < 0) {
            throw new EOFException("the file has been cut short");
          }
        }
        if (checksumOf(page) != checksums[number]) {
          throw new IOException("they do not match their checksum");
        }
        return page;
      } catch (IOException trouble) {
        throw new UncheckedIOException(
            "spilled rows cannot be read back: " + trouble.getMessage(), trouble);
      }
    }
  }
}
