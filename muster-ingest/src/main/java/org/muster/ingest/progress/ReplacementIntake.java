package org.muster.ingest.progress;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.ByteSource;
import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import com.google.protobuf.CodedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.totals.ReplacedTotals;
import org.muster.store.SiteStore;
import org.muster.store.batches.HoldCause;
import org.muster.store.errors.NotReplacedException;
import org.muster.store.errors.StoreException;
import org.muster.store.removals.Replacing;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.Transaction;

/**
 * Withdraws the rows that some files gave, and stores what they give now. That is one transaction,
 * so every snapshot has the old rows or the new. See journal/undoing-and-replacing.md.
 */
public final class ReplacementIntake {
  /** Other batches wait for a replacement, so this bounds their wait. */
  public static final long LARGEST_REQUEST_BYTES = 256 << 20;

  /** A part is held in memory. It has one batch of an import, which has at most 16 MB. */
  private static final int LARGEST_PART_BYTES = 17 << 20;

  private static final String CUT_SHORT = "it is cut short";

  private record Part(ReplacementPart sent, @Nullable ImportedRecords records) {}

  private final ByteSource request;
  private final Transaction transaction;
  private final Replacing replacing;
  private final RecordIntake intake;
  private final Admitted.Builder outcome;
  private final Set<String> files = new HashSet<>();
  private boolean isKnownToDiffer;

  private ReplacementIntake(
      SiteStore store, ByteSource request, Transaction transaction, Admitted.Builder outcome)
      throws SQLException {
    this.request = request;
    this.transaction = transaction;
    this.outcome = outcome;
    replacing = new Replacing(transaction);
    intake = new RecordIntake(store);
  }

  /**
   * Carries out a replacement whole or not at all.
   *
   * @param request delimited {@link ReplacementPart}s. It is read several times, while other
   *     batches wait, and its streams are left unclosed
   */
  public static Admitted take(SiteStore store, ByteSource request) throws StoreException {
    Admitted.Builder outcome = Admitted.newBuilder();
    store.transact(
        null,
        transaction -> new ReplacementIntake(store, request, transaction, outcome.clear()).run());
    return outcome.build();
  }

  static NotReplacedException unknownOldRows() {
    return new NotReplacedException(
        "some of these records may have been stored before the upgrade, and that release did not note"
            + " which rows they gave. Withdraw their batches, and import without --replace: see"
            + " muster batches list.");
  }

  private void run() throws SQLException, StoreException {
    long repeats = transaction.heldAs(HoldCause.REPEATED_RECORDS);
    long unknown = transaction.heldAs(HoldCause.BEFORE_UPGRADE);
    outcome.setWithdrawnRows(replacing.withdraw(oldBatches()));
    if (transaction.heldAs(HoldCause.BEFORE_UPGRADE) < unknown) {
      throw unknownOldRows();
    }
    storeNewRows();
    if (outcome.getChangedRecords() > 0
        || transaction.heldAs(HoldCause.REPEATED_RECORDS) > repeats) {
      throw new NotReplacedException(
          "some of these records also lie in another file, and would be held or keep their old"
              + " values. Undo the old imports, and import without --replace: see muster imports list.");
    }
    if (!isKnownToDiffer && replacing.changesNothing()) {
      throw nothingToReplace();
    }
    replacing.passOnSharers(files);
  }

  private Set<Long> oldBatches() throws SQLException {
    Set<Long> batches = new TreeSet<>();
    ReplacedTotals totals = new ReplacedTotals(transaction);
    InputStream in = open();
    boolean hasLastPart = false;
    for (Part part = next(in, false); part != null; part = next(in, false)) {
      hasLastPart |= !part.sent().hasRecords();
      if (part.records() != null) {
        totals.add(part.records().totals());
      }
      batches.addAll(part.sent().getDifferingBatchesList());
      isKnownToDiffer |= part.sent().getDifferingBatchesCount() > 0;
      for (Map.Entry<String, Long> log : part.sent().getFormerLogsMap().entrySet()) {
        List<Long> ofLog = replacing.batchesUnder(log.getKey(), log.getValue());
        if (ofLog.isEmpty()) {
          throw unknownOldRows();
        }
        batches.addAll(ofLog);
      }
    }
    if (!hasLastPart) {
      throw unreadable(new EOFException(CUT_SHORT));
    }
    batches.addAll(totals.batches());
    if (batches.isEmpty()) {
      throw nothingToReplace();
    }
    for (long batch : batches) {
      if (new RecordHashes(transaction).wasAltered(batch)) {
        throw new NotReplacedException(
            ("records of batch %d have been erased, withdrawn, or dropped or released after being"
                    + " held. Undo the old import, import again, and repeat any erasure.")
                .formatted(batch));
      }
    }
    return batches;
  }

  private void storeNewRows() throws SQLException, StoreException {
    Set<Long> logsWithoutRepeats = new HashSet<>();
    InputStream in = open();
    for (Part part = next(in, true); part != null; part = next(in, true)) {
      if (part.records() == null) {
        continue;
      }
      RecordBatch sent = part.sent().getRecords();
      files.add(sent.getFile());
      long skipped = outcome.getSkippedRows();
      long held = outcome.getHeldRecords();
      boolean mayHaveOtherTimes = !logsWithoutRepeats.remove(sent.getLog());
      intake.admit(part.records().inPlaceOfOldRows(mayHaveOtherTimes), transaction, outcome);
      if (sent.getOfFormerLog() && outcome.getSkippedRows() > skipped) {
        throw new NotReplacedException(
            "another file's copies of these records have been held since the upgrade. Undo that"
                + " file's import first: see muster imports list.");
      }
      if (outcome.getHeldRecords() == held) {
        logsWithoutRepeats.add(sent.getLog());
      }
    }
  }

  private InputStream open() {
    try {
      return request.openStream();
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  /**
   * @param wantsLines false if only running totals need be decoded
   */
  private static @Nullable Part next(InputStream in, boolean wantsLines) {
    try {
      int first = in.read();
      if (first < 0) {
        return null;
      }
      int size = CodedInputStream.readRawVarint32(first, in);
      checkArgument(0 <= size && size <= LARGEST_PART_BYTES, "a part is too long");
      CountingInputStream bytes = new CountingInputStream(ByteStreams.limit(in, size));
      ReplacementPart sent = ReplacementPart.parseFrom(bytes);
      checkArgument(bytes.getCount() == size, CUT_SHORT);
      boolean wanted = wantsLines ? sent.hasRecords() : !sent.getRecords().getTotals().isEmpty();
      return new Part(sent, wanted ? ImportedRecords.of(sent.getRecords()) : null);
    } catch (IOException | IllegalArgumentException e) {
      throw unreadable(e);
    }
  }

  private static NotReplacedException unreadable(Exception cause) {
    return new NotReplacedException("the request cannot be read: " + cause.getMessage());
  }

  private static NotReplacedException nothingToReplace() {
    return new NotReplacedException(
        "the site has none of these records with other values. To add those that it lacks, leave out --replace.");
  }
}
