package org.muster.ingest.progress;

import com.google.common.collect.Iterables;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.schema.LogRow;
import org.muster.core.schema.Row;
import org.muster.core.schema.Schema;
import org.muster.store.SiteStore;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Remark;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.Receipt;
import org.muster.store.reading.Head;
import org.muster.store.writing.Transaction;

/**
 * Takes the rows that a client has posted through {@link Admission}. They may not fit into memory,
 * so they are judged in parts, as the store reads them.
 */
public final class PostedRows {
  private static final int ROWS_OF_A_PART = 10_000;

  /** Carries a failure out of an iterator. */
  private static final class LookUpFailed extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final SQLException failure;

    LookUpFailed(SQLException failure) {
      super(failure);
      this.failure = failure;
    }
  }

  private final LogBatch batch;
  private final long erasedUntilMillis;
  private final Transaction transaction;
  private final List<Remark> held = new ArrayList<>();

  private PostedRows(LogBatch batch, long erasedUntilMillis, Transaction transaction) {
    this.batch = batch;
    this.erasedUntilMillis = erasedUntilMillis;
    this.transaction = transaction;
  }

  /** As {@link SiteStore#append}. Rows that are held take a further batch. */
  public static Receipt append(LogBatch batch, SiteStore store) throws StoreException {
    return store.transact(
        batch.key(),
        transaction ->
            new PostedRows(batch, store.withdrawals().erasedUntilMillis(), transaction).append());
  }

  private void append() throws SQLException, StoreException {
    if (erasedUntilMillis < transaction.head().retainedFromMillis()
        || erasedUntilMillis == Head.NEVER
        || !Schema.definition(batch.table()).isLog()) {
      transaction.append(batch);
      return;
    }
    Iterable<Row> rows =
        Iterables.concat(
            Iterables.transform(Iterables.partition(batch.rows(), ROWS_OF_A_PART), this::admit));
    try {
      transaction.append(
          new LogBatch(
              batch.table(), rows, null, batch.bookmark(), batch.remarks(), batch.origin()));
    } catch (LookUpFailed e) {
      throw e.failure;
    }
    if (!held.isEmpty()) {
      transaction.countAsOneRequest();
      transaction.append(LogBatch.withoutRows().withRemarks(held).from(batch.origin()));
    }
  }

  /** Rows that are newer than every erasure need no look-up, and so may go to the batch log. */
  private Iterable<? extends Row> admit(List<? extends Row> part) {
    if (part.stream().allMatch(row -> ((LogRow) row).timeMillis() > erasedUntilMillis)) {
      return part;
    }
    try {
      LogBatch admitted = Admission.of(part, transaction).applyTo(LogBatch.of(batch.table(), part));
      held.addAll(admitted.remarks());
      return admitted.rows();
    } catch (SQLException e) {
      throw new LookUpFailed(e);
    }
  }
}
