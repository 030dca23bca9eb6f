package org.muster.store.files;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.DurableFiles;

/**
 * A file of records, each of which takes one write and one sync. A record has its length and a
 * checksum, and begins on a page of its own, so a torn write cannot harm an earlier one. The file
 * is used again from its start, since a sync is cheaper if no block has to be allotted. So it also
 * has old records, which the reader must tell from the new.
 *
 * <p>Each page's first byte says whether a record begins there. So the remains of an old record
 * never pass for one, whatever a sender has put into its content.
 */
public final class RecordFile implements Closeable {
  public static final int PAGE_BYTES = 4096;

  private static final byte BEGINS_A_RECORD = 1;
  private static final int BODY_BYTES = PAGE_BYTES - 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** A sound record, and where the next would begin. */
  public record Found(ByteString content, long end) {}

  /** Reads as {@link FileChannel#read(ByteBuffer, long)} does. */
  interface Source {
    int read(ByteBuffer into, long position) throws IOException;
  }

  private record State(@Nullable Object key, long bytes, FileTime modified) {
    static final State ABSENT = new State(null, 0, FileTime.fromMillis(0));
  }

  private final Path path;
  private final RandomAccessFile file;

  /** Unlike a plain channel, this is not closed by an interrupt. */
  private final AsynchronousFileChannel syncer;

  private State state;
  private long end;

  /** Makes the file if there is none. What a killed process has left in it is synced. */
  public RecordFile(Path path) throws IOException {
    this.path = path;
    file = new RandomAccessFile(path.toFile(), "rw");
    try {
      DurableFiles.sync(path);
      DurableFiles.sync(path.resolveSibling("."));
      state = readState();
      syncer = AsynchronousFileChannel.open(path, WRITE);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** All the sound records, in the order in which they lie. */
  public List<Found> read() throws IOException {
    byte[] pages = Files.readAllBytes(path);
    ByteBuffer bodies = ByteBuffer.wrap(bodiesOf(pages));
    List<Found> found = new ArrayList<>();
    for (int page = 0; page < pages.length / PAGE_BYTES; page++) {
      int start = page * BODY_BYTES;
      int length = bodies.getInt(start + Integer.BYTES);
      if (pages[page * PAGE_BYTES] == BEGINS_A_RECORD
          && length > 0
          && length <= bodies.limit() - start - HEADER_BYTES
          && bodies.getInt(start) == checksum(bodies.array(), start, length)) {
        ByteString content = ByteString.copyFrom(bodies.array(), start + HEADER_BYTES, length);
        found.add(new Found(content, (long) (page + pagesFor(length)) * PAGE_BYTES));
      }
    }
    return found;
  }

  /**
   * The bytes of a file that another process is writing. They are read from the last page to the
   * first, against the order of writing, so a record is never found without those before it, unless
   * the file has since been begun anew.
   */
  static byte[] copyOf(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return copyOf(channel::read, Math.toIntExact(channel.size()));
    }
  }

  static byte[] copyOf(Source file, int size) throws IOException {
    byte[] bytes = new byte[size];
    for (int page = Math.ceilDiv(size, PAGE_BYTES) - 1; page >= 0; page--) {
      int start = page * PAGE_BYTES;
      ByteBuffer rest = ByteBuffer.wrap(bytes, start, Math.min(PAGE_BYTES, size - start));
      int read = 0;
      while (rest.hasRemaining() && read >= 0) {
        read = file.read(rest, rest.position());
      }
    }
    return bytes;
  }

  /** Where the next record goes. */
  public long end() {
    return end;
  }

  /** Has the next record written there, over whatever follows. */
  public void continueAt(long place) {
    end = place;
  }

  /** On return the record is on disk. After a failure it may be found by a later run, or not. */
  public void append(ByteString content) throws IOException {
    ByteBuffer record = ByteBuffer.allocate(pagesFor(content.size()) * BODY_BYTES);
    content.copyTo(record.putInt(0).putInt(content.size()));
    record.putInt(0, checksum(record.array(), 0, content.size()));
    byte[] pages = pagesOf(record.array());
    try {
      file.seek(end);
      file.write(pages);
      syncer.force(false);
    } catch (IOException e) {
      try {
        // After a failed sync, Linux takes the pages for clean, and a later run would trust them.
        cutAtEnd();
      } catch (IOException stillFailing) {
        e.addSuppressed(stillFailing);
      }
      throw e;
    }
    noteOwnChange();
    end += pages.length;
  }

  /** Removes all that follows the last record. */
  public void cutAtEnd() throws IOException {
    if (file.length() > end) {
      file.setLength(end);
      noteOwnChange();
      syncer.force(true);
    }
  }

  /** Whether the path still names this file, as it was last written. */
  public boolean isUntouched() throws IOException {
    return state.equals(readState());
  }

  private void noteOwnChange() throws IOException {
    State now = readState();
    if (!Objects.equals(now.key(), state.key())) {
      throw new IOException(path + " was replaced while it was open");
    }
    state = now;
  }

  private State readState() throws IOException {
    try {
      BasicFileAttributes now = Files.readAttributes(path, BasicFileAttributes.class);
      return new State(now.fileKey(), now.size(), now.lastModifiedTime());
    } catch (NoSuchFileException absent) {
      return State.ABSENT;
    }
  }

  private static int pagesFor(int length) {
    return Math.ceilDiv(HEADER_BYTES + length, BODY_BYTES);
  }

  private static byte[] pagesOf(byte[] record) {
    byte[] pages = new byte[record.length / BODY_BYTES * PAGE_BYTES];
    pages[0] = BEGINS_A_RECORD;
    for (int page = 0; page < pages.length / PAGE_BYTES; page++) {
      System.arraycopy(record, page * BODY_BYTES, pages, page * PAGE_BYTES + 1, BODY_BYTES);
    }
    return pages;
  }

  /** The whole pages, without their first bytes. */
  private static byte[] bodiesOf(byte[] pages) {
    ByteBuffer bodies = ByteBuffer.allocate(pages.length / PAGE_BYTES * BODY_BYTES);
    for (int page = 0; bodies.hasRemaining(); page++) {
      bodies.put(pages, page * PAGE_BYTES + 1, BODY_BYTES);
    }
    return bodies.array();
  }

  /** Of the length and the content. */
  private static int checksum(byte[] bytes, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start + Integer.BYTES, Integer.BYTES + length);
    return (int) checksum.getValue();
  }

  @Override
  public void close() throws IOException {
    try (file) {
      syncer.close();
    }
  }
}
