package org.muster.store.files;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;

/**
 * A note, beside the database, of how far its batches go. DuckDB cannot tell a damaged write-ahead
 * log from one that ends early, and drops the rest without a word. The note is written after the
 * batches are synced, and is not synced itself, so it can be behind the database but never ahead.
 *
 * <p>The file has two numbers and a checksum. Only the second counts: earlier builds kept an older
 * sequence in the first.
 *
 * @param latest the sequence that the database must reach. A batch that a power cut tore is beyond
 *     it, so a lower one proves a loss
 */
public record ConfirmedBatches(long latest) {
  public static final String FILE = "confirmed";
  public static final ConfirmedBatches NONE = new ConfirmedBatches(0);

  private static final int NUMBERS_BYTES = 2 * Long.BYTES;
  private static final int BYTES = NUMBERS_BYTES + Integer.BYTES;

  /** A note that is missing or damaged demands nothing. */
  public static ConfirmedBatches read(Path folder) {
    try {
      byte[] bytes = Files.readAllBytes(folder.resolve(FILE));
      ByteBuffer numbers = ByteBuffer.wrap(Arrays.copyOf(bytes, BYTES));
      boolean isSound = numbers.getInt(NUMBERS_BYTES) == checksum(numbers.array());
      return isSound ? new ConfirmedBatches(numbers.getLong(Long.BYTES)) : NONE;
    } catch (IOException absent) {
      return NONE;
    }
  }

  /** Writes over the last note, which takes no new room on a full disk. */
  void write(Path folder) {
    try (RandomAccessFile file = new RandomAccessFile(folder.resolve(FILE).toFile(), "rw")) {
      file.write(encoded());
    } catch (IOException e) {
      LoggerFactory.getLogger(ConfirmedBatches.class)
          .debug("Could not write {} in {}: {}", FILE, folder, e.getMessage());
    }
  }

  byte[] encoded() {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(latest).putLong(latest);
    return bytes.putInt(checksum(bytes.array())).array();
  }

  private static int checksum(byte[] note) {
    CRC32C checksum = new CRC32C();
    checksum.update(note, 0, NUMBERS_BYTES);
    return (int) checksum.getValue();
  }
}
