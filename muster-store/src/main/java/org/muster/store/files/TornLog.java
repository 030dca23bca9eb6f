package org.muster.store.files;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mends a write-ahead log whose last transaction a power cut has torn. DuckDB forgives a log that
 * ends early, but not one that has its full length and lacks some of its pages.
 */
public final class TornLog {
  private static final Logger LOG = LoggerFactory.getLogger(TornLog.class);
  private static final Pattern BAD_ENTRY =
      Pattern.compile("Corrupt WAL file: entry at byte position (\\d+)");

  /** An entry's length and its checksum precede the position that DuckDB names. */
  private static final int ENTRY_HEADER_BYTES = 16;

  /** The whole content of the entry that ends a transaction, which has five bytes. */
  private static final long COMMIT_ENTRY = 0x64_00_64_ff_ffL;

  private static final long FIVE_BYTES = 0xff_ff_ff_ff_ffL;

  private TornLog() {}

  /**
   * Cuts the log before the entry that a failed opening names.
   *
   * @return false if the failure is another, or a later transaction follows. The entry had then
   *     been synced, so this is damage to acknowledged batches, and cutting would lose them
   */
  public static boolean cut(Path log, SQLException failure) throws IOException {
    Matcher badEntry = BAD_ENTRY.matcher(String.valueOf(failure.getMessage()));
    if (!badEntry.find()) {
      return false;
    }
    long start = Long.parseLong(badEntry.group(1)) - ENTRY_HEADER_BYTES;
    if (hasLaterTransaction(log, start)) {
      return false;
    }
    cutAt(log, start);
    return true;
  }

  public static void cutAt(Path log, long start) throws IOException {
    try (FileChannel file = FileChannel.open(log, WRITE)) {
      file.truncate(start);
      file.force(true);
    }
    LOG.warn("{} is torn or damaged from byte {} on, and is cut there.", log, start);
  }

  /** Deletes the copy that releases up to 0.2.0 made of a log that they cut. */
  public static void deleteFormerCopy(Path log) throws IOException {
    Files.deleteIfExists(log.resolveSibling(log.getFileName() + ".torn"));
  }

  /** The entries' lengths cannot be trusted beyond the damage, so this looks at every byte. */
  public static boolean hasLaterTransaction(Path log, long start) throws IOException {
    try (InputStream bytes = new BufferedInputStream(Files.newInputStream(log))) {
      bytes.skipNBytes(start);
      // The last 24 bytes, oldest first: a commit's length, checksum and content take 21.
      long early = 0;
      long middle = 0;
      long late = 0;
      boolean committed = false;
      for (int next = bytes.read(); next >= 0; next = bytes.read()) {
        if (committed && next != 0) {
          return true;
        }
        early = (early << 8) | (middle >>> 56);
        middle = (middle << 8) | (late >>> 56);
        late = (late << 8) | next;
        long length = Long.reverseBytes((early << 24) | (middle >>> 40));
        committed |= length == 5 && (late & FIVE_BYTES) == COMMIT_ENTRY;
      }
      return false;
    }
  }
}
