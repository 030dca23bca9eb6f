package org.muster.ingest.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.muster.core.schema.Flow;
import org.muster.ingest.progress.Admitted;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.ImportedRecords;
import org.muster.ingest.progress.RecordBatch;
import org.muster.ingest.progress.RecordDraft;
import org.muster.ingest.progress.SentRecord;
import org.muster.store.batches.Gap;
import org.muster.store.batches.Remarks;

/** The records of one file on their way to a site, which tells which of them it has already. */
final class ImportedLog extends RecordDraft {
  private static final int BATCH_BYTES = 6 << 20;

  /** With a full batch of records, so many still fit in a request. */
  private static final int MOST_OPEN_FLOWS = 30_000;

  interface Sender {
    Admitted send(RecordBatch batch) throws IOException;
  }

  private final RecordBatch.Builder batch;
  private final Sender site;
  private final List<Flow> openFlows = new ArrayList<>();
  private long formerRows;
  private int bytes;
  private SentRecord names = SentRecord.getDefaultInstance();

  /** The rows that were skipped as a copy of a log whose end has yet to be compared. */
  private long presumedCopies;

  private long doubtfulCopies;

  /**
   * @param about what holds for the whole file
   * @param formerRows how many of its first rows were stored before the upgrade. Only a replacement
   *     sends those
   */
  ImportedLog(RecordBatch about, long formerRows, Sender site) {
    batch =
        about.toBuilder()
            .setMayHaveOtherTimes(true)
            .setHasFormerLog(formerRows > 0)
            .setLog(UUID.randomUUID().getLeastSignificantBits());
    this.formerRows = formerRows;
    this.site = site;
  }

  /** Gives the present record the other texts that a sample of a raw sFlow file has. */
  void nameSample(String own, String withoutCopies) {
    names = SentRecord.newBuilder().setOwnText(own).setTextWithoutCopies(withoutCopies).build();
  }

  @Override
  public void openFlow(Flow report) {
    if (openFlows.size() == MOST_OPEN_FLOWS) {
      try {
        sendOpenFlowsAlone();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    openFlows.add(report);
  }

  /** Ends the present record. A full batch waits for the next, so that the last is never empty. */
  void endRecord(boolean cut) throws IOException {
    FileRecord record = end(cut);
    SentRecord named = names;
    names = SentRecord.getDefaultInstance();
    if (record == null) {
      return;
    }
    boolean isFormer = formerRows > 0;
    formerRows -= record.possibleRows().size();
    if (isFormer && !batch.getReplaces()) {
      return;
    }
    // A cut line is found by the lines before it, so it stays with them.
    if ((bytes >= BATCH_BYTES && !cut) || (batch.getOfFormerLog() && !isFormer)) {
      send();
    }
    SentRecord sent = ImportedRecords.encode(record).toBuilder().mergeFrom(named).build();
    batch.setOfFormerLog(isFormer).addRecords(sent);
    bytes += sent.getSerializedSize();
  }

  void finish(boolean cut) throws IOException {
    endRecord(cut);
    batch.setEnds(true);
    if (batch.getRecordsCount() > 0) {
      send();
    } else if (!openFlows.isEmpty()) {
      sendOpenFlowsAlone();
    }
  }

  private void sendOpenFlowsAlone() throws IOException {
    site.send(
        withOpenFlows(
            batch
                .clone()
                .clearRecords()
                .setOfFormerLog(false)
                .setLog(UUID.randomUUID().getLeastSignificantBits())));
  }

  private RecordBatch withOpenFlows(RecordBatch.Builder some) {
    RecordBatch whole = some.setOpenFlows(Remarks.encodeRows(openFlows).toByteString()).build();
    some.clearOpenFlows();
    openFlows.clear();
    return whole;
  }

  /** Call it once the log is finished. Its file was last written at that time. */
  void sendGaps(long writtenMillis) throws IOException {
    List<Gap> gaps = takeGaps(writtenMillis);
    if (!gaps.isEmpty()) {
      site.send(
          batch
              .clone()
              .setLog(UUID.randomUUID().getLeastSignificantBits())
              .setOfFormerLog(false)
              .setGaps(Remarks.encode(gaps))
              .build());
    }
  }

  /** Returns how many rows were skipped as a copy of a log from which the file parted later. */
  long doubtfulCopies() {
    return doubtfulCopies;
  }

  private void send() throws IOException {
    Admitted outcome = site.send(withOpenFlows(batch));
    batch.setMayHaveOtherTimes(outcome.getChangedRecords() + outcome.getHeldRecords() > 0);
    if (outcome.getSkippedRows() == 0) {
      doubtfulCopies += presumedCopies;
    }
    presumedCopies = outcome.getCopyGoesOn() ? presumedCopies + outcome.getSkippedRows() : 0;
    batch.clearRecords();
    bytes = 0;
  }
}
