package org.muster.ingest.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.UUID;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.ingest.RecordTally;

/** One table's rows on their way to a peer, as batches of CSV. */
final class Upload {
  private static final int BATCH_BYTES = 4 << 20;
  private static final int LARGEST_BLOCKLIST_BYTES = 64 << 20;

  /** Stores one batch at the peer. */
  public interface Destination {
    /** Returns false if the peer had seen the key before, and so stored nothing. */
    boolean send(Table table, byte[] csv, String idempotencyKey) throws IOException;
  }

  private final Table table;
  private final Destination destination;
  private final RecordTally tally;
  private final ByteArrayOutputStream csv = new ByteArrayOutputStream();
  private CsvWriter writer;
  private HashCode sentOfThisFile = HashCode.fromInt(0);
  private int rows;

  Upload(Table table, Destination destination, RecordTally tally) {
    this.tally = tally;
    this.table = table;
    this.destination = destination;
    writer = newBatch();
  }

  void add(Row row) throws IOException {
    writer.writeRecord(RowText.format(row));
    rows++;
    if (table == Table.BLOCKLIST && csv.size() > LARGEST_BLOCKLIST_BYTES) {
      throw new IOException("The blocklist is over 64 MB; make it a source of the peer instead.");
    }
    if (table != Table.BLOCKLIST && csv.size() >= BATCH_BYTES) {
      send();
    }
  }

  /** Sends the rest of a file's log records, or the whole blocklist. */
  void finish() throws IOException {
    if (rows > 0 || table == Table.BLOCKLIST) {
      send();
    }
    sentOfThisFile = HashCode.fromInt(0);
  }

  /**
   * Sends one batch. Its idempotency key is a hash of the file up to the batch's end, so an import
   * that was cut short can simply be run again. A blocklist's key is random, because going back to
   * an earlier list is a change too.
   */
  private void send() throws IOException {
    writer.close();
    byte[] body = csv.toByteArray();
    sentOfThisFile =
        Hashing.sha256().newHasher().putBytes(sentOfThisFile.asBytes()).putBytes(body).hash();
    String key = "import-" + (table == Table.BLOCKLIST ? UUID.randomUUID() : sentOfThisFile);
    if (destination.send(table, body, key)) {
      tally.addStored(rows);
    } else {
      tally.addAlreadyStored(rows);
    }
    writer = newBatch();
  }

  private CsvWriter newBatch() {
    csv.reset();
    rows = 0;
    return CsvWriter.builder().build(csv, UTF_8).writeRecord(RowText.header(table));
  }
}
