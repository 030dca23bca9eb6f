package org.muster.store.writing;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.LoggedBatch;
import org.muster.store.batches.LoggedCommit;
import org.muster.store.batches.Origin;
import org.muster.store.ledger.BatchEntry.Kind;
import org.muster.store.ledger.Ledger;
import org.muster.store.ledger.Receipt;
import org.muster.store.reading.Head;
import org.muster.store.reading.HeldBatch;
import org.muster.store.reading.RecordTimes;

/**
 * A transaction that only adds log records, and so can be a record of the {@link BatchLog}.
 *
 * @param batches one for each of the entry's lines
 */
record SmallCommit(Ledger.Entry entry, List<HeldBatch> batches) {
  Head head() {
    return entry.lines().getLast().head();
  }

  LoggedCommit encode(Head before) {
    LoggedCommit.Builder commit =
        LoggedCommit.newBuilder()
            .setEarlierSequence(before.sequence())
            .setEarlierChain(before.chain())
            .setCommittedMillis(entry.millis());
    if (entry.keyHash() != null) {
      commit.setKeyHash(entry.keyHash().toString());
    }
    if (entry.requestHash() != null) {
      commit.setRequestHash(entry.requestHash().toString());
    }
    for (int i = 0; i < batches.size(); i++) {
      commit.addBatches(encode(entry.lines().get(i), batches.get(i)));
    }
    return commit.build();
  }

  private static LoggedBatch.Builder encode(Ledger.Line line, HeldBatch rows) {
    RecordTimes times = line.head().times();
    Origin origin = requireNonNull(line.origin());
    LoggedBatch.Builder batch =
        LoggedBatch.newBuilder()
            .setRows(rows.pack())
            .setExpiredRows(line.receipt().expiredRows())
            .setChain(line.head().chain())
            .setOldestMillis(times.oldestMillis())
            .setNewestMillis(times.newestMillis())
            .setNewestTimelyMillis(times.newestTimelyMillis())
            .setOrigin(origin.source());
    if (origin.importId() != null) {
      batch.setImportId(origin.importId());
    }
    if (line.bookmark() != null) {
      batch.setSource(line.bookmark().source()).setPosition(line.bookmark().position());
    }
    return batch;
  }

  static SmallCommit decode(LoggedCommit commit, Head before) throws IOException {
    List<Ledger.Line> lines = new ArrayList<>();
    List<HeldBatch> batches = new ArrayList<>();
    for (LoggedBatch batch : commit.getBatchesList()) {
      long sequence = before.sequence() + 1 + batches.size();
      HeldBatch rows = HeldBatch.unpack(batch.getRows(), sequence, commit.getCommittedMillis());
      RecordTimes times =
          new RecordTimes(
              batch.getOldestMillis(), batch.getNewestMillis(), batch.getNewestTimelyMillis());
      Head head =
          new Head(
              sequence,
              batch.getChain(),
              before.blocklistSequence(),
              times,
              before.cuts(),
              before.doubts());
      batches.add(rows);
      lines.add(
          new Ledger.Line(
              head,
              Kind.of(rows.table()),
              new Receipt(rows.rows(), batch.getExpiredRows(), 0, 0, sequence, head.snapshot()),
              new Origin(batch.getOrigin(), batch.hasImportId() ? batch.getImportId() : null),
              batch.hasSource() ? new Bookmark(batch.getSource(), batch.getPosition()) : null));
    }
    return new SmallCommit(
        new Ledger.Entry(
            lines,
            commit.hasKeyHash() ? UUID.fromString(commit.getKeyHash()) : null,
            commit.hasRequestHash() ? UUID.fromString(commit.getRequestHash()) : null,
            commit.getCommittedMillis()),
        batches);
  }
}
