package org.muster.ingest.sources;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import org.muster.ingest.sources.FolderCache.Version;

/**
 * A growing file without the zeros at its end, which are room that its writer has yet to fill.
 * Zeros before other bytes are a hole, and are read like those.
 */
final class WrittenBytes extends InputStream {
  private static final byte[] ZEROS = new byte[1 << 16];

  /** The room may be gigabytes, so only its beginning is looked at more often than this. */
  private static final Duration SEARCH_LASTS = Duration.ofSeconds(10);

  /** The files that have just been searched, and had only zeros after their beginnings. */
  private static final Cache<Version, Boolean> MOSTLY_ROOM =
      CacheBuilder.newBuilder().expireAfterWrite(SEARCH_LASTS).build();

  private final FileChannel channel;

  /** No byte before this one will change. */
  private long end;

  private long searchedSize;
  private long searchedAtNanos;

  /** Reads from the channel's position on. */
  WrittenBytes(FileChannel channel) {
    this.channel = channel;
  }

  /** Returns whether there is a file, and it has more than zeros. */
  static boolean existIn(Path file) {
    try {
      BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
      return now.size() > 0 && lengthUpTo(1, file) > 0;
    } catch (NoSuchFileException gone) {
      return false;
    } catch (IOException unreadable) {
      return file.toFile().length() > 0;
    }
  }

  /** Returns how many of a file's first so many bytes have been written. */
  static int lengthUpTo(int most, Path file) throws IOException {
    Version version = new Version(file, Files.readAttributes(file, BasicFileAttributes.class));
    try (WrittenBytes bytes = new WrittenBytes(FileChannel.open(file))) {
      bytes.advance(false);
      if (bytes.end < Math.min(most, version.size())
          && MOSTLY_ROOM.getIfPresent(version) == null
          && bytes.lengthUpTo(most) < most) {
        MOSTLY_ROOM.put(version, true);
      }
      return (int) Math.min(most, bytes.end);
    }
  }

  /** The same, for this file. */
  int lengthUpTo(int most) throws IOException {
    for (long before = -1; end < most && end > before; ) {
      before = end;
      advance(isSearchDue());
    }
    return (int) Math.min(most, end);
  }

  boolean areAllRead() throws IOException {
    advance(true);
    return end <= channel.position();
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    long position = channel.position();
    if (position >= end) {
      advance(isSearchDue());
    }
    return position >= end
        ? -1
        : channel.read(ByteBuffer.wrap(buffer, offset, (int) Math.min(length, end - position)));
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private boolean isSearchDue() throws IOException {
    return channel.size() != searchedSize
        || System.nanoTime() - searchedAtNanos >= SEARCH_LASTS.toNanos();
  }

  /**
   * Moves the end past the next bytes that are not zero.
   *
   * @param searchesAll if not, it gives up at a block of zeros
   */
  private void advance(boolean searchesAll) throws IOException {
    long size = channel.size();
    end = Math.max(end, channel.position());
    if (size <= end) {
      return;
    }
    ByteBuffer last = ByteBuffer.allocate(1);
    if (channel.read(last, size - 1) > 0 && last.get(0) != 0) {
      end = size;
      return;
    }
    byte[] block = new byte[ZEROS.length];
    for (long from = end; from < size && (searchesAll || from == end); from += block.length) {
      int length = Math.max(0, channel.read(ByteBuffer.wrap(block), from));
      if (!Arrays.equals(block, 0, length, ZEROS, 0, length)) {
        while (block[length - 1] == 0) {
          length--;
        }
        end = from + length;
        return;
      }
    }
    if (searchesAll) {
      searchedSize = size;
      searchedAtNanos = System.nanoTime();
    }
  }
}
