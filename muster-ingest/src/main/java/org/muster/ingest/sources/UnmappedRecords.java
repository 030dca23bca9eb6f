package org.muster.ingest.sources;

import com.google.common.collect.ImmutableList;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.progress.FileRecord;
import org.muster.store.SiteStore;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Remark;
import org.muster.store.batches.Settlement;
import org.muster.store.errors.StoreException;
import org.muster.store.writing.Transaction;

/**
 * Holds one sender's JSON records while its map names a field that no record has had. Only that
 * very map releases them, since another may be that of another log.
 */
record UnmappedRecords(String sender, ColumnMapping map) {
  /** Returns what holds a record, if any {@code column=field} is unmatched. */
  UnaryOperator<FileRecord> holding(List<String> unmatched) {
    if (unmatched.isEmpty()) {
      return record -> record;
    }
    String subject = subject();
    return record ->
        record.rows().isEmpty()
            ? record
            : new FileRecord(
                record.number(),
                record.text(),
                record.cut(),
                List.of(),
                ImmutableList.<Remark>builder()
                    .addAll(record.remarks())
                    .add(
                        new HeldRecord(
                            HoldCause.UNMATCHED_MAPPING, subject, record.text(), record.rows()))
                    .build());
  }

  /** Stores what was held under this map, each of whose fields some record has now had. */
  void release(SiteStore store, SourceStatus status) throws StoreException {
    if (store.head().heldRecords() > 0) {
      status.stored(store.transact(null, this::settle));
    }
  }

  /** Each file of a pattern holds its records under its own name. */
  private void settle(Transaction transaction) throws SQLException, StoreException {
    Settlement matched = Settlement.store(HoldCause.UNMATCHED_MAPPING, subject());
    for (String source : transaction.sourcesAwaiting(matched)) {
      transaction.append(
          LogBatch.withoutRows().withRemarks(List.of(matched)).from(Origin.source(source)));
    }
  }

  /** It is hashed, since a subject must hold no address. */
  private String subject() {
    return Long.toHexString(FileRecord.hash(sender + map.mappings().toList()));
  }
}
