package org.muster.ingest.progress;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.ingest.progress.Admission.Known;
import org.muster.ingest.progress.BarredLines.Verdict;
import org.muster.store.SiteStore;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.errors.RefusedException;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.Receipt;
import org.muster.store.removals.CutLines;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHash.Fate;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.SharedBatches;
import org.muster.store.writing.Transaction;

/**
 * Stores the new records of files. Each {@link Offer} is judged in the transaction that stores it,
 * so two readers of one file cannot both take a record for new. Thread-safe.
 */
public final class RecordIntake {

  /** A line without its newline has a batch of its own, which the grown file withdraws. */
  private record Destination(Table table, @Nullable FileRecord cutLine) {}

  /**
   * @param fileMillis the time of the records that state none
   * @param seeksValues see {@link EqualFlows}. A replacement would find the rows that it replaces
   */
  private record Dating(
      Duration formerError, long fileMillis, boolean mayBeRedated, boolean seeksValues) {}

  private static final class DryRun extends RefusedException {
    private static final long serialVersionUID = 1;

    DryRun() {
      super("This was a dry run.");
    }
  }

  private final SiteStore store;

  /** By the kind of log. It is used only in the store's turn. */
  private final Map<String, Long> newestUnhashedMillis = new HashMap<>();

  public RecordIntake(SiteStore store) {
    this.store = store;
  }

  /** Stores a follower's records, of which there must be some, and moves its bookmarks. */
  public Admitted take(Offer offer, List<Bookmark> bookmarks) throws StoreException {
    Admitted.Builder outcome = Admitted.newBuilder();
    store.transact(
        null,
        transaction ->
            admit(
                offer,
                new Dating(Duration.ZERO, Long.MIN_VALUE, false, false),
                bookmarks,
                transaction,
                outcome.clear()));
    return outcome.build();
  }

  /** Stores a follower's reports of open connections, if no record came with them. */
  public void take(List<Flow> openFlows, Origin origin) throws StoreException {
    if (!openFlows.isEmpty()) {
      store.transact(null, transaction -> appendAlone(openFlows, origin, false, transaction));
    }
  }

  private Receipt appendAlone(
      List<Flow> openFlows, Origin origin, boolean isLast, Transaction transaction)
      throws SQLException, StoreException {
    LogBatch batch =
        new OpenFlows(store, transaction, origin)
            .addTo(LogBatch.withoutRows().from(origin), openFlows, isLast);
    return Iterables.isEmpty(batch.rows())
        ? Receipt.unchanged(transaction.head())
        : transaction.append(batch);
  }

  /** Stores an import's records. A dry run does all that a real one does, and is rolled back. */
  public Admitted take(ImportedRecords request) throws StoreException {
    Admitted.Builder outcome = Admitted.newBuilder();
    try {
      Receipt receipt =
          store.transact(
              request.key(), transaction -> admit(request, transaction, outcome.clear()));
      // A batch that is sent again is not judged again, and has only its receipt.
      count(receipt, outcome.clearRows().clearExpiredRows().clearHeldRecords());
      return outcome.clearCopiedBatches().build();
    } catch (DryRun _) {
      return outcome.build();
    }
  }

  void admit(ImportedRecords request, Transaction transaction, Admitted.Builder outcome)
      throws SQLException, StoreException {
    long unknown = request.replaces() ? transaction.heldAs(HoldCause.BEFORE_UPGRADE) : 0;
    if (!request.gaps().isEmpty()) {
      transaction.appendNewGaps(request.gaps(), request.offer().origin());
    } else if (request.captures().getRunsCount() > 0) {
      CaptureSeries.add(request, transaction);
    } else if (request.sampledExporter() != null) {
      CaptureSeries.doubtLackOfRate(request, transaction);
      transaction.append(
          LogBatch.withoutRows()
              .withBookmark(new Bookmark(request.sampledExporter(), "sampled"))
              .from(request.offer().origin()));
    } else if (request.totals().isEmpty() && request.offer().records().isEmpty()) {
      Offer offer = request.offer();
      count(appendAlone(offer.openFlows(), offer.origin(), offer.ends(), transaction), outcome);
    } else if (request.totals().isEmpty()) {
      Dating dating =
          new Dating(
              formerError(request, transaction),
              request.fileMillis(),
              request.mayBeRedated(),
              !request.replaces());
      Offer offer = request.samples().name(request.offer(), new RecordHashes(transaction));
      admit(offer, dating, List.of(), transaction, outcome);
    } else {
      request
          .totals()
          .commit(
              transaction,
              request.offer().origin(),
              batch ->
                  count(
                      transaction.append(Admission.of(batch, transaction).applyTo(batch)),
                      outcome));
    }
    if (request.replaces() && transaction.heldAs(HoldCause.BEFORE_UPGRADE) > unknown) {
      throw ReplacementIntake.unknownOldRows();
    }
    if (request.isDryRun()) {
      for (CopiedBatch.Builder batch : outcome.getCopiedBatchesBuilderList()) {
        RecordHashes site = new RecordHashes(transaction);
        batch
            .setRecords(site.originalsIn(batch.getSequence()))
            .setAltered(site.wasAltered(batch.getSequence()));
      }
      throw new DryRun();
    }
  }

  private void admit(
      Offer offer,
      Dating dating,
      List<Bookmark> bookmarks,
      Transaction transaction,
      Admitted.Builder outcome)
      throws SQLException, StoreException {
    RecordHashes site = new RecordHashes(transaction);
    Judgement judgement = new Judgement(offer, site);
    long changedBefore = outcome.getChangedRecords();
    describeOriginals(judgement, outcome);
    // The records are stored with other times, and so would not be taken for these reports' ends.
    List<Flow> open =
        outcome.getChangedRecords() > changedBefore
            ? List.of()
            : OpenFlows.withoutEnded(
                offer.openFlows(),
                Iterables.concat(Lists.transform(offer.records(), FileRecord::possibleRows)));
    new SharedBatches(transaction).add(reliedOn(offer, judgement, outcome), offer.origin());
    Set<Long> former =
        FormerStretches.numbersIn(store.withdrawals().formerStretches(), offer, bookmarks);
    BarredLines barred = new BarredLines(offer, judgement.records(), former, transaction);
    List<Gap> leftOver = new ArrayList<>();
    write(
        offer,
        open,
        sort(offer, dating, judgement, barred, leftOver, transaction, outcome),
        bookmarks,
        transaction,
        outcome);
    for (Map.Entry<Long, RecordHash> outgrown : judgement.outgrownBatches().entrySet()) {
      new CutLines(transaction).outgrow(outgrown.getKey(), outgrown.getValue());
    }
    List<Gap> settled =
        judgement.originals().entrySet().stream()
            .filter(copy -> copy.getKey().cutLength() > 0)
            .map(copy -> offer.records().get(copy.getValue()))
            .filter(line -> !line.cut() && offer.mayLackItsEnd(line))
            .map(whole -> whole.doubt(GapCause.POSSIBLY_CUT).filled())
            .toList();
    leftOver.addAll(settled);
    if (!leftOver.isEmpty()) {
      transaction.appendNewGaps(leftOver, offer.origin());
    }
  }

  private Duration formerError(ImportedRecords request, Transaction transaction)
      throws SQLException {
    return request.mayBeRedated()
            && !request.hasFormerLog()
            && FormerLog.mayBeUnnamed(
                new RecordHashes(transaction), store.head().retainedFromMillis())
        ? ChronoUnit.MILLENNIA.getDuration()
        : request.formerError();
  }

  /**
   * An import that finds other values stored fails, so it has confirmed nothing of their batches.
   */
  private static Set<Long> reliedOn(Offer offer, Judgement judgement, Admitted.Builder outcome) {
    Set<Long> batches = new HashSet<>(judgement.sharedBatches());
    if (!offer.reader().follows()) {
      outcome.getCopiedBatchesList().stream()
          .filter(CopiedBatch::getDiffers)
          .forEach(batch -> batches.remove(batch.getSequence()));
    }
    return batches;
  }

  private static void count(Receipt receipt, Admitted.Builder outcome) {
    outcome
        .setRows(outcome.getRows() + receipt.rows())
        .setExpiredRows(outcome.getExpiredRows() + receipt.expiredRows())
        .setHeldRecords(outcome.getHeldRecords() + receipt.heldRecords());
  }

  /**
   * Sorts the records into batches, and counts those that are skipped.
   *
   * @param leftOver takes the gaps that came with records which are not stored
   */
  private Map<Destination, BatchPart> sort(
      Offer offer,
      Dating dating,
      Judgement judgement,
      BarredLines barred,
      List<Gap> leftOver,
      Transaction transaction,
      Admitted.Builder outcome)
      throws SQLException {
    RecordHashes site = new RecordHashes(transaction);
    Admission admission =
        Admission.of(
            offer.records(),
            record -> record.timeMillis() == dating.fileMillis(),
            dating.mayBeRedated(),
            transaction);
    long retainedFrom = store.head().retainedFromMillis();
    long newestUnhashed =
        offer.reader().isNewSinceUpgrade() ? Long.MIN_VALUE : newestUnhashed(offer.kind(), site);
    BitSet equal =
        dating.seeksValues()
            ? EqualFlows.in(offer, judgement.records(), transaction)
            : new BitSet();
    Set<Row> reported =
        new CiscoKinds(transaction, offer.kind(), offer.origin())
            .reported(Iterables.concat(Lists.transform(offer.records(), FileRecord::rows)));
    Map<Destination, BatchPart> parts = new LinkedHashMap<>();
    // A follower's first record goes on from those that it has stored.
    boolean followsACopy = offer.reader().follows();
    for (int i = 0; i < offer.records().size(); i++) {
      FileRecord record = offer.records().get(i);
      RecordHash hash = judgement.records().get(i);
      List<Row> rows = record.possibleRows();
      String unnamed = judgement.batchWithoutAName(hash).map(String::valueOf).orElse("");
      if (hash.fate() == Fate.NEW && !reported.isEmpty() && !Collections.disjoint(reported, rows)) {
        hash = hash.with(Fate.SKIPPED, 0);
      }
      Admission.Verdict verdict = admission.on(rows, known(hash, barred.on(record), unnamed));
      if (verdict == Admission.Verdict.SKIP_ERASED) {
        outcome.setErasedRows(outcome.getErasedRows() + rows.size());
      }
      if (verdict == Admission.Verdict.SKIP_ERASED || barred.on(record) == Verdict.WITHDRAWN) {
        hash = hash.with(Fate.SKIPPED, 0);
      }
      BatchPart part =
          parts.computeIfAbsent(
              new Destination(record.table(), record.cut() ? record : null), _ -> new BatchPart());
      boolean isCopy =
          verdict == Admission.Verdict.SKIP_KNOWN
              || verdict == Admission.Verdict.HOLD_POSSIBLY_KNOWN;
      // What was lost between two copies has had its gap with the originals.
      if (verdict != Admission.Verdict.STORE && !(isCopy && followsACopy) && !rows.isEmpty()) {
        // Nothing shows whether a first record's original had them too, so they count nothing.
        boolean mayBeKnown = isCopy && i == 0;
        for (Gap gap : record.gapsBefore()) {
          leftOver.add(
              mayBeKnown
                  ? new Gap(gap.table(), gap.fromMillis(), gap.toMillis(), gap.cause(), 0L)
                  : gap);
        }
      }
      followsACopy = isCopy;
      if (verdict.skips()) {
        outcome.setSkippedRows(outcome.getSkippedRows() + rows.size());
      } else if (verdict == Admission.Verdict.HOLD_POSSIBLY_ERASED) {
        part.add(record.heldAs(HoldCause.POSSIBLY_ERASED, ""));
      } else if (verdict == Admission.Verdict.HOLD_POSSIBLY_KNOWN) {
        part.add(record.heldAs(HoldCause.REPEATED_RECORDS, unnamed));
      } else if (!rows.isEmpty()
          && retainedFrom <= record.timeMillis()
          && record.timeMillis() <= newestUnhashed + dating.formerError().toMillis()) {
        part.add(record.heldAs(HoldCause.BEFORE_UPGRADE, ""));
      } else if (equal.get(i)) {
        part.add(record.heldAs(HoldCause.REPEATED_RECORDS, ""));
      } else {
        part.add(record);
        if (judgement.isPossiblyRepeated(i)) {
          part.add(record.doubt(GapCause.POSSIBLY_REPEATED));
        }
        if (record.cut() && offer.mayLackItsEnd(record)) {
          part.add(record.doubt(GapCause.POSSIBLY_CUT));
        }
      }
      if (!(record.cut() && hash.fate() == Fate.SKIPPED)) {
        part.hashes.add(hash);
      }
    }
    outcome.setCopyGoesOn(judgement.copyGoesOn());
    outcome.setEndsInARepeat(judgement.records().getLast().fate() != Fate.NEW);
    return parts;
  }

  /**
   * @param unnamed a batch of a source without a name that has an equal record, or else empty
   */
  private static Known known(RecordHash hash, Verdict barred, String unnamed) {
    if (hash.fate() == Fate.SKIPPED || barred == Verdict.WITHDRAWN) {
      return Known.SURELY;
    }
    return hash.fate() == Fate.HELD || barred == Verdict.IN_DOUBT || !unnamed.isEmpty()
        ? Known.POSSIBLY
        : Known.NO;
  }

  /** Lists the batches that the offer copies from, and counts the repeats whose rows differ. */
  private static void describeOriginals(Judgement judgement, Admitted.Builder outcome) {
    Map<Long, CopiedBatch.Builder> batches = new TreeMap<>();
    judgement
        .originals()
        .forEach(
            (original, index) -> {
              CopiedBatch.Builder batch = batchOf(original, batches);
              boolean differs = !Offer.giveTheSameRows(original, judgement.records().get(index));
              batch
                  .setCopiedRecords(batch.getCopiedRecords() + 1)
                  .setDiffers(batch.getDiffers() || differs);
              outcome.setChangedRecords(outcome.getChangedRecords() + (differs ? 1 : 0));
            });
    // A held record is no sure copy, so it cannot stand in for its original in a replacement.
    for (RecordHash original : judgement.originalsUnlikeTheirHeldRepeats()) {
      batchOf(original, batches).setDiffers(true);
      outcome.setChangedRecords(outcome.getChangedRecords() + 1);
    }
    batches.values().forEach(outcome::addCopiedBatches);
  }

  private static CopiedBatch.Builder batchOf(
      RecordHash original, Map<Long, CopiedBatch.Builder> batches) {
    return batches.computeIfAbsent(
        original.batch(), sequence -> CopiedBatch.newBuilder().setSequence(sequence));
  }

  private void write(
      Offer offer,
      List<Flow> open,
      Map<Destination, BatchPart> parts,
      List<Bookmark> bookmarks,
      Transaction transaction,
      Admitted.Builder outcome)
      throws SQLException, StoreException {
    RecordHashes site = new RecordHashes(transaction);
    List<Bookmark> waiting = new ArrayList<>(bookmarks);
    boolean isLast = offer.ends() && !offer.reader().follows();
    BatchPart flows = parts.get(new Destination(Table.FLOWS, null));
    if (flows == null || flows.isEmpty()) {
      count(appendAlone(open, offer.origin(), isLast, transaction), outcome);
    }
    for (Map.Entry<Destination, BatchPart> each : parts.entrySet()) {
      BatchPart part = each.getValue();
      if (!part.isEmpty()) {
        LogBatch batch =
            part.enter(each.getKey().table(), offer.origin(), transaction)
                .withBookmark(waiting.isEmpty() ? null : waiting.removeLast());
        FileRecord line = each.getKey().cutLine();
        new CiscoKinds(transaction, offer.kind(), offer.origin()).note(part.rows);
        if (line != null) {
          new CutLines(transaction).keep(batch, line.text(), line.possibleRows());
        } else if (batch.table() == Table.FLOWS) {
          batch = new OpenFlows(store, transaction, offer.origin()).addTo(batch, open, isLast);
        }
        count(transaction.append(batch), outcome);
      } else if (!offer.ends()) {
        site.add(neededByTheNextOffer(part.hashes));
      }
    }
    for (Bookmark bookmark : waiting) {
      transaction.append(LogBatch.withoutRows().withBookmark(bookmark).from(offer.origin()));
    }
  }

  /**
   * A file may be imported every few minutes, so most hashes of mere copies are not kept. The next
   * offer aligns itself by the last ones, and counts those of a second that it may go on with.
   */
  private static List<RecordHash> neededByTheNextOffer(List<RecordHash> copies) {
    int from = Math.max(0, copies.size() - Judgement.LOOKS_BACK);
    while (from > 0 && copies.get(from - 1).seconds() == copies.getLast().seconds()) {
      from--;
    }
    return copies.subList(from, copies.size());
  }

  private long newestUnhashed(String kind, RecordHashes site) throws SQLException {
    Long newest = newestUnhashedMillis.get(kind);
    if (newest == null) {
      newest = FormerLog.newestMillis(kind, site);
      newestUnhashedMillis.put(kind, newest);
    }
    return newest;
  }
}
