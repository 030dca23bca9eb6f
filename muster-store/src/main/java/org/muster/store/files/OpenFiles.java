package org.muster.store.files;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Notices if the files of an open database are deleted, moved or replaced. DuckDB would go on
 * writing to the old ones, and the next start would not find what it wrote.
 */
public final class OpenFiles implements Closeable {
  /** Every checkpoint changes one of DuckDB's three headers, of 4 kB each. */
  public static final int HEADER_BYTES = 3 << 12;

  /** The key is null if there is no write-ahead log. */
  private record Log(@Nullable Object key, long bytes) {}

  private final StoreFolder folder;

  /** Stays open, since closing it would drop DuckDB's lock on the file. */
  private final RandomAccessFile database;

  private final Object databaseKey;
  private final LogChecksums checksums;
  private final BlockChecksums blocks;
  private ByteString headers;
  private Log log;

  /** Once this has returned, it owns the checksums, and closes them. */
  public OpenFiles(StoreFolder folder, LogChecksums checksums) throws IOException {
    this.folder = folder;
    this.checksums = checksums;
    databaseKey = StoreFolder.keyOf(folder.database());
    log = readLog();
    database = new RandomAccessFile(folder.database().toFile(), "rw");
    try {
      headers = readHeaders();
      checksums.begin(headers.toByteArray());
      blocks = new BlockChecksums(folder, database);
    } catch (IOException e) {
      database.close();
      throw e;
    }
  }

  /** Reads the headers of a database that this process does not have open. */
  static byte[] headersOf(Path database) throws IOException {
    try (InputStream content = Files.newInputStream(database)) {
      return content.readNBytes(HEADER_BYTES);
    }
  }

  /** Throws unless the database's file is as the last commit or checkpoint left it. */
  public void checkDatabase() throws IOException {
    check(databaseKey.equals(StoreFolder.keyOf(folder.database())));
    checkHeaders();
  }

  /** Throws if another file has been written over the open one. No commit may be running. */
  public void checkHeaders() throws IOException {
    check(headers.equals(readHeaders()));
  }

  /** Whether the same is true of the write-ahead log. */
  public boolean isLogUntouched() throws IOException {
    return log.equals(readLog());
  }

  /**
   * Must follow each commit and checkpoint. It throws unless they went to the files that the folder
   * names, and it makes the name of a new log durable, and the checksum of what was written.
   */
  public void confirmWrite() throws IOException {
    check(databaseKey.equals(StoreFolder.keyOf(folder.database())));
    ByteString headersNow = readHeaders();
    Log logNow = readLog();
    boolean checkpointed = !headersNow.equals(headers);
    boolean sameLog = Objects.equals(logNow.key(), log.key());
    check(checkpointed || sameLog || log.key() == null);
    if (checkpointed || !sameLog) {
      folder.syncNames();
    }
    if (checkpointed || !logNow.equals(log)) {
      checksums.add(headersNow.toByteArray());
    }
    headers = headersNow;
    log = logNow;
    if (checkpointed) {
      blocks.followCheckpoint();
    }
  }

  /** For the checkpoint of a closing, which confirms no batch. */
  public void followLastCheckpoint() {
    blocks.followCheckpoint();
  }

  public long bytesToCheck() {
    return blocks.bytesInUse();
  }

  /** See {@link BlockChecksums#check}. No commit may be running. */
  public List<BlockChecksums.Damage> checkBlocks(long bytes) throws IOException {
    checkHeaders();
    return blocks.check(bytes);
  }

  /** Gives back the room at the file's end that a failed write took, and no block owns. */
  public void cutAfter(long blockBytes) throws IOException {
    if (database.length() > HEADER_BYTES + blockBytes) {
      database.setLength(HEADER_BYTES + blockBytes);
    }
  }

  private static void check(boolean unchanged) throws IOException {
    if (!unchanged) {
      throw new IOException("its files were replaced while it was open");
    }
  }

  private ByteString readHeaders() throws IOException {
    return ByteString.copyFrom(BlockMap.read(database, 0, HEADER_BYTES));
  }

  private Log readLog() throws IOException {
    try {
      BasicFileAttributes file =
          Files.readAttributes(folder.writeAheadLog(), BasicFileAttributes.class);
      return new Log(file.fileKey(), file.size());
    } catch (NoSuchFileException absent) {
      return new Log(null, 0);
    }
  }

  @Override
  public void close() throws IOException {
    try (checksums;
        blocks) {
      database.close();
    }
  }
}
