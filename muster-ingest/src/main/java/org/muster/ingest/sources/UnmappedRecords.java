package org.muster.ingest.sources;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.muster.ingest.MalformedException;
import org.muster.ingest.lines.JsonLinesParser;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.RecordDraft;
import org.muster.store.HeldRecord;
import org.muster.store.HeldSelection;
import org.muster.store.HoldCause;
import org.muster.store.LogBatch;
import org.muster.store.Origin;
import org.muster.store.RefusedException;
import org.muster.store.Remark;
import org.muster.store.SiteStore;
import org.muster.store.StoreException;
import org.muster.store.Transaction;

/**
 * Holds one sender's JSON records while its map names a field that no record has had, and reads
 * them again once that has come, or the map has been corrected.
 */
record UnmappedRecords(String sender, LineOptions options) {
  private static final int MOST_READ_AT_ONCE = 5_000;

  private static final class StillUnmatched extends RefusedException {
    private static final long serialVersionUID = 1;

    StillUnmatched() {
      super("The map still has a field that no record has had.");
    }
  }

  /** Returns what holds a record, if any {@code column=field} is unmatched. */
  UnaryOperator<FileRecord> holding(List<String> unmatched) {
    if (unmatched.isEmpty()) {
      return record -> record;
    }
    String subject = String.join(" ", settingsBut(unmatched));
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

  /**
   * Stores the records that were held under a map which differs from this only in what had not
   * matched. Nothing is stored if this one is in doubt too.
   *
   * @param hasMatched whether some other record has had the field of a {@code column=field}
   */
  void readAgain(SiteStore store, SourceStatus status, Predicate<String> hasMatched)
      throws StoreException {
    AtomicBoolean tookSome = new AtomicBoolean(true);
    try {
      while (tookSome.get() && store.head().heldRecords() > 0) {
        status.stored(
            store.transact(
                null, transaction -> tookSome.set(readSome(transaction, status, hasMatched))));
      }
    } catch (StillUnmatched _) {
      // They stay held.
    }
  }

  private boolean readSome(
      Transaction transaction, SourceStatus status, Predicate<String> hasMatched)
      throws SQLException, StoreException {
    List<String> present = settingsBut(List.of());
    for (Map.Entry<String, String> held : transaction.heldSubjects(HoldCause.UNMATCHED_MAPPING)) {
      if (present.containsAll(Splitter.on(' ').splitToList(held.getValue()))) {
        List<String> lines =
            transaction.takeHeldRaw(
                new HeldSelection(held.getKey(), HoldCause.UNMATCHED_MAPPING),
                List.of(held.getValue()),
                MOST_READ_AT_ONCE);
        append(parse(lines, status, hasMatched), Origin.source(held.getKey()), transaction);
        return true;
      }
    }
    return false;
  }

  private RowList parse(List<String> lines, SourceStatus status, Predicate<String> hasMatched) {
    LineParser parser = new JsonLinesParser(options);
    RecordDraft draft =
        new RecordDraft() {
          @Override
          public void malformed(String place, MalformedException problem) {
            super.malformed(place, problem);
            status.malformed(place, problem);
          }
        };
    RowList found = new RowList(null);
    for (String line : lines) {
      parser.accept(line, () -> "a held record", draft);
      FileRecord record = draft.end(false);
      if (record != null) {
        found.rows.addAll(record.rows());
        found.remarks.addAll(record.remarks());
      }
    }
    if (found.rows.isEmpty() || !parser.unmatchedMappings().stream().allMatch(hasMatched)) {
      throw new StillUnmatched();
    }
    found.remarks.addAll(draft.takeGaps(System.currentTimeMillis()));
    return found;
  }

  private static void append(RowList found, Origin origin, Transaction transaction)
      throws SQLException, StoreException {
    for (LogBatch batch : found.batches()) {
      transaction.append(batch.from(origin));
    }
  }

  /** They are hashed, since a subject must hold no address. */
  private List<String> settingsBut(List<String> unmatched) {
    return Stream.concat(
            Stream.of(sender, options.clock().getZone().getId()),
            options.columns().mappings().filter(mapping -> !unmatched.contains(mapping)))
        .map(setting -> Integer.toHexString((int) FileRecord.hash(setting)))
        .toList();
  }
}
