package org.muster.store.files;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A file beside the write-ahead log, with a checksum of each transaction in it. DuckDB's own
 * checksum combines 8-byte words by XOR, so it cannot tell a page of equal values from a page of
 * zeros.
 *
 * <p>A commit counts only once its entry here is synced. So a last transaction without an entry was
 * never confirmed, and can be dropped. The first entry is that of the empty log. Each entry has a
 * checksum of its own, which includes the database's headers, so a checkpoint voids them all.
 */
public final class LogChecksums implements Closeable {
  public static final String FILE = "log-checksums";

  private static final int ENTRY_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final int BUFFER_BYTES = 1 << 16;

  /** The checksum of the log's bytes from the end of the previous entry to this one's. */
  private record Entry(long end, int checksum) {}

  private final Path log;
  private final RandomAccessFile file;
  private int headersChecksum;

  /** Empty while nothing is known about the log, as when an earlier release wrote it. */
  private final List<Entry> entries = new ArrayList<>();

  private final boolean isOfAnotherCheckpoint;

  /** Reads the entries. DuckDB must not have the database open, or it would lose its lock. */
  public LogChecksums(StoreFolder folder) throws IOException {
    log = folder.writeAheadLog();
    byte[] headers = OpenFiles.headersOf(folder.database());
    headersChecksum = checksum(headers);
    file = new RandomAccessFile(folder.logChecksums().toFile(), "rw");
    try {
      folder.syncNames();
      byte[] bytes = Files.readAllBytes(folder.logChecksums());
      read(ByteBuffer.wrap(bytes));
      isOfAnotherCheckpoint =
          entries.isEmpty() && areSound(headers) && fitOtherHeaders(ByteBuffer.wrap(bytes));
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  private void read(ByteBuffer bytes) {
    while (bytes.remaining() >= ENTRY_BYTES) {
      Entry entry = new Entry(bytes.getLong(), bytes.getInt());
      int own = bytes.getInt();
      if (own == ownChecksum(entry)) {
        entries.add(entry);
      } else {
        // A power cut can leave zeros for the last entry. All else proves nothing against the log.
        if (own != 0 || entry.end() != 0 || bytes.hasRemaining()) {
          entries.clear();
        }
        return;
      }
    }
  }

  /** Damaged headers say nothing of the log, which is then left as it is. */
  private static boolean areSound(byte[] headers) {
    int page = OpenFiles.HEADER_BYTES / 3;
    return headers.length == OpenFiles.HEADER_BYTES
        && IntStream.range(0, 3)
            .mapToObj(
                each -> ByteBuffer.wrap(headers).slice(each * page, page).order(LITTLE_ENDIAN))
            .allMatch(BlockChecksums::passesOwnChecksum);
  }

  /** Whether the log has transactions that no entry ties to this database. */
  public boolean lackSomeOfTheLog() throws IOException {
    return logBytes() > end();
  }

  /**
   * Whether the entries are those of the whole log, under other headers. Those change every CRC in
   * the same bits. A checkpoint that a crash has cut short does not count, since it has first added
   * its mark to the log.
   */
  private boolean fitOtherHeaders(ByteBuffer bytes) throws IOException {
    Set<Integer> changes = new HashSet<>();
    long size = logBytes();
    long start = 0;
    while (bytes.remaining() >= ENTRY_BYTES) {
      Entry entry = new Entry(bytes.getLong(), bytes.getInt());
      changes.add(bytes.getInt() ^ ownChecksum(entry));
      if (entry.end() < start
          || entry.end() > size
          || entry.checksum() != checksumOfLog(start, entry.end())) {
        return false;
      }
      start = entry.end();
    }
    return size > 0 && start == size && changes.size() == 1 && !changes.contains(0);
  }

  /** Whether the log is known not to follow the database's last checkpoint. DuckDB cannot tell. */
  public boolean isOfAnotherCheckpoint() {
    return isOfAnotherCheckpoint;
  }

  /** Returns where the first transaction begins that is damaged or was never confirmed. */
  public OptionalLong firstUnsound() throws IOException {
    if (entries.isEmpty()) {
      return OptionalLong.empty();
    }
    long size = logBytes();
    long start = 0;
    for (Entry entry : entries) {
      if (entry.end() > size || entry.checksum() != checksumOfLog(start, entry.end())) {
        return start < size ? OptionalLong.of(start) : OptionalLong.empty();
      }
      start = entry.end();
    }
    // A second transaction begins only after the first is synced. So the entries are out of date,
    // as they are in a folder that was copied file by file while its peer ran.
    boolean isUnconfirmed = start < size && !TornLog.hasLaterTransaction(log, start);
    return isUnconfirmed ? OptionalLong.of(start) : OptionalLong.empty();
  }

  /** Must follow the opening of the database, which has these headers now. */
  void begin(byte[] headers) throws IOException {
    long size = logBytes();
    if (size == 0) {
      add(headers);
      return;
    }
    entries.removeIf(entry -> entry.end() > size);
    // DuckDB cuts off an unfinished transaction only when it next writes, so that must come first.
    if (checksum(headers) != headersChecksum || end() != size) {
      entries.clear();
    }
    cutAfterEntries();
    file.getFD().sync();
  }

  /** Makes an entry for what the log has gained, and syncs it. */
  void add(byte[] headers) throws IOException {
    long size = logBytes();
    int present = checksum(headers);
    if (entries.isEmpty() || present != headersChecksum || size < end()) {
      headersChecksum = present;
      entries.clear();
      append(new Entry(0, 0));
    }
    if (size > end()) {
      append(new Entry(size, checksumOfLog(end(), size)));
    }
    cutAfterEntries();
    file.getFD().sync();
  }

  private void append(Entry entry) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(ENTRY_BYTES);
    bytes.putLong(entry.end()).putInt(entry.checksum()).putInt(ownChecksum(entry));
    file.seek((long) entries.size() * ENTRY_BYTES);
    file.write(bytes.array());
    entries.add(entry);
  }

  private void cutAfterEntries() throws IOException {
    long length = (long) entries.size() * ENTRY_BYTES;
    if (file.length() > length) {
      file.setLength(length);
    }
  }

  private long end() {
    return entries.isEmpty() ? 0 : entries.getLast().end();
  }

  private long logBytes() throws IOException {
    return Files.exists(log) ? Files.size(log) : 0;
  }

  private int checksumOfLog(long start, long end) throws IOException {
    CRC32C checksum = new CRC32C();
    if (start < end) {
      try (InputStream bytes = Files.newInputStream(log)) {
        bytes.skipNBytes(start);
        for (long left = end - start; left > 0; left -= BUFFER_BYTES) {
          checksum.update(bytes.readNBytes((int) Math.min(left, BUFFER_BYTES)));
        }
      }
    }
    return (int) checksum.getValue();
  }

  private int ownChecksum(Entry entry) {
    ByteBuffer bytes = ByteBuffer.allocate(ENTRY_BYTES).putInt(headersChecksum);
    return checksum(bytes.putLong(entry.end()).putInt(entry.checksum()).array());
  }

  private static int checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
