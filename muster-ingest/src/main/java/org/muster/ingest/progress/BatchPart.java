package org.muster.ingest.progress;

import com.google.common.collect.Iterables;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.store.batches.Gap;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Remark;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.Transaction;

/** What some records add to one table. */
final class BatchPart {
  final List<Row> rows = new ArrayList<>();
  final List<Remark> remarks = new ArrayList<>();
  final List<RecordHash> hashes = new ArrayList<>();

  boolean isEmpty() {
    return rows.isEmpty() && remarks.isEmpty();
  }

  /** A cut line's hash stays in its own batch, which the grown line withdraws. */
  void add(FileRecord record) {
    rows.addAll(record.rows());
    boolean hashFollows = record.rows().isEmpty() && !record.cut();
    for (Remark remark : record.remarks()) {
      // Each line of a repeated hour has the doubt of all.
      if (remark instanceof Gap gap
          && gap.records() == null
          && gap.equals(Iterables.getLast(remarks, null))) {
        continue;
      }
      remarks.add(
          hashFollows && remark instanceof HeldRecord held ? held.asLine(record.number()) : remark);
    }
  }

  /** The doubts of one second's records take one gap. */
  void add(Gap doubt) {
    if (!remarks.isEmpty()
        && remarks.getLast() instanceof Gap last
        && last.cause() == doubt.cause()
        && last.fromMillis() == doubt.fromMillis()) {
      remarks.set(remarks.size() - 1, last.and(doubt));
    } else {
      remarks.add(doubt);
    }
  }

  /** Files the hashes under the transaction's next batch, and returns that batch. */
  LogBatch enter(Table table, Origin origin, Transaction transaction) throws SQLException {
    long sequence = transaction.nextSequence();
    new RecordHashes(transaction)
        .add(hashes.stream().map(hash -> hash.with(hash.fate(), sequence)).toList());
    return LogBatch.of(table, rows).withRemarks(remarks).from(origin);
  }
}
