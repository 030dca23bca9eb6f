package org.muster.ingest.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.ingest.RecordTally;
import org.muster.store.Bookmark;

/** One table's rows on their way to a peer, as batches of CSV. */
final class Upload {
  /**
   * The keys of a file's first import must be those that earlier releases made, and so its cuts.
   */
  static final HashCode FROM_THE_START = HashCode.fromInt(0);

  private static final int BATCH_BYTES = 4 << 20;

  private final Table table;
  private final Importer.Site site;
  private final RecordTally tally;
  private final ByteArrayOutputStream csv = new ByteArrayOutputStream();
  private CsvWriter writer;
  private HashCode sent;
  private int rows;

  /**
   * @param seed goes into every batch's idempotency key, with the rows up to that batch's end
   */
  Upload(Table table, HashCode seed, Importer.Site site, RecordTally tally) {
    this.tally = tally;
    this.table = table;
    this.site = site;
    sent = seed;
    writer = newBatch();
  }

  /** Makes an upload whose keys the site has never seen. */
  static Upload unique(Table table, Importer.Site site, RecordTally tally) {
    HashCode seed = Hashing.sha256().hashString(UUID.randomUUID().toString(), UTF_8);
    return new Upload(table, seed, site, tally);
  }

  void add(Row row) {
    writer.writeRecord(RowText.format(row));
    rows++;
  }

  int bytes() {
    return csv.size();
  }

  boolean isEmpty() {
    return rows == 0;
  }

  boolean isFull() {
    return bytes() >= BATCH_BYTES;
  }

  /** Sends one batch. Returns false if the site had it already, and so took no bookmark either. */
  boolean send(@Nullable Bookmark bookmark) throws IOException {
    writer.close();
    byte[] body = csv.toByteArray();
    sent = Hashing.sha256().newHasher().putBytes(sent.asBytes()).putBytes(body).hash();
    boolean stored = site.send(table, body, "import-" + sent, bookmark);
    if (stored) {
      tally.addStored(rows);
    } else {
      tally.addAlreadyStored(rows);
    }
    writer = newBatch();
    return stored;
  }

  private CsvWriter newBatch() {
    csv.reset();
    rows = 0;
    return CsvWriter.builder().build(csv, UTF_8).writeRecord(RowText.header(table));
  }
}
