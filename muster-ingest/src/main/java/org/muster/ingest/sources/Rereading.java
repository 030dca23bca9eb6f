package org.muster.ingest.sources;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.ingest.RecordSink;
import org.muster.ingest.totals.TotalsBatch;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.errors.StoreException;
import org.muster.store.quarantine.TakenRecord;
import org.muster.store.writing.Transaction;

/** Reads a listener's held records again, once what they awaited has come. Thread-safe. */
final class Rereading {
  private static final int MOST_AT_ONCE = 20_000;

  private final HoldCause cause;
  private final BiConsumer<String, RecordSink> reader;
  private final Set<String> subjects = new HashSet<>();

  /**
   * @param reader reads one record, given its {@link HeldRecord#raw}
   */
  Rereading(HoldCause cause, BiConsumer<String, RecordSink> reader) {
    this.cause = cause;
    this.reader = reader;
  }

  synchronized void settled(String subject) {
    subjects.add(subject);
  }

  /** Returns the work for the queue's next round. */
  synchronized List<RowQueue.Work> due() {
    Set<String> due = Set.copyOf(subjects);
    subjects.clear();
    return due.isEmpty()
        ? List.of()
        : List.of((transaction, origin, appender) -> read(due, transaction, origin, appender));
  }

  private void read(
      Set<String> due, Transaction transaction, Origin origin, TotalsBatch.Appender appender)
      throws SQLException, StoreException {
    List<TakenRecord> held =
        transaction.takeHeldRaw(new HeldSelection(origin.source(), cause), due, MOST_AT_ONCE);
    ListMultimap<Set<Table>, TakenRecord> byTables = ArrayListMultimap.create();
    RowList found = new RowList(null);
    for (TakenRecord record : held) {
      int before = found.rows.size();
      reader.accept(record.raw(), found);
      if (found.rows.size() > before) {
        byTables.put(tablesOf(Iterables.skip(found.rows, before)), record);
      }
    }
    long stillWaiting =
        found.remarks.stream()
            .filter(remark -> remark instanceof HeldRecord again && due.contains(again.subject()))
            .count();
    // There may be more, but a round that has got nowhere is not repeated.
    if (stillWaiting < held.size()) {
      due.forEach(this::settled);
    }
    for (LogBatch batch : found.batches()) {
      transaction.releaseInNextBatch(byTables.get(tablesOf(batch.rows())));
      appender.append(batch.from(origin));
    }
  }

  private static Set<Table> tablesOf(Iterable<? extends Row> rows) {
    return ImmutableSet.copyOf(Iterables.transform(rows, Row::table));
  }
}
