package org.muster.ingest.progress;

import com.google.common.collect.Streams;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.store.SiteStore;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Remark;
import org.muster.store.erasures.ErasedRows;
import org.muster.store.erasures.RecentErasures;
import org.muster.store.writing.Transaction;

/**
 * The one step that decides whether a record from a file, a shipper, a collector or a client is
 * stored, skipped or held. It alone consults erasures. Each source says what it knows of repeats,
 * since only it can tell its own records apart.
 */
public final class Admission {
  /** Whether a record has been delivered before, or has been withdrawn. */
  enum Known {
    NO,
    POSSIBLY,
    SURELY
  }

  /** In order of precedence. */
  enum Verdict {
    SKIP_ERASED,
    SKIP_KNOWN,
    HOLD_POSSIBLY_ERASED,
    HOLD_POSSIBLY_KNOWN,
    STORE;

    boolean skips() {
      return this == SKIP_ERASED || this == SKIP_KNOWN;
    }
  }

  private final Predicate<Row> isErased;
  private final Predicate<Row> mayBeErased;

  private Admission(Predicate<Row> isErased, Predicate<Row> mayBeErased) {
    this.isErased = isErased;
    this.mayBeErased = mayBeErased;
  }

  /**
   * For records that may be delivered again long after their erasure.
   *
   * @param isUndated tells those that state no time, and so are dated anew at each reading
   * @param mayBeOfAnyAge see {@link ErasedRows#ofAnyAge}
   */
  static Admission of(
      List<FileRecord> records,
      Predicate<FileRecord> isUndated,
      boolean mayBeOfAnyAge,
      Transaction transaction)
      throws SQLException {
    ErasedRows erased = ErasedRows.among(transaction, rowsOf(records.stream()));
    Stream<Row> undated = rowsOf(records.stream().filter(isUndated));
    Predicate<Row> isLikeAnErasedOne =
        mayBeOfAnyAge
            ? ErasedRows.ofAnyAge(transaction, undated)
            : ErasedRows.atAnyTime(transaction, undated);
    return new Admission(erased::includes, isLikeAnErasedOne.or(erased::mayInclude));
  }

  /** For reports of open connections, whose times differ from those of the erased rows. */
  static Admission ofOpenFlows(List<Flow> reports, Transaction transaction) throws SQLException {
    ErasedRows erased = ErasedRows.among(transaction, reports.stream());
    return new Admission(
        erased::includes,
        ErasedRows.atAnyTime(transaction, reports.stream().map(Row.class::cast))
            .or(erased::mayInclude));
  }

  /** For the rows that an import has worked out from running totals. */
  static Admission of(LogBatch batch, Transaction transaction) throws SQLException {
    Stream<Row> held =
        batch.remarks().stream()
            .flatMap(
                remark ->
                    remark instanceof HeldRecord record ? record.rows().stream() : Stream.empty());
    return of(Stream.concat(Streams.stream(batch.rows()), held).toList(), transaction);
  }

  /**
   * For a collector. Nothing is sent to it twice, but its memory and its exporters' may still have
   * an erased address's earlier traffic.
   */
  public static Admission ofCollector(SiteStore store) {
    RecentErasures erasures = store.recentErasures();
    return new Admission(erasures::include, erasures::mayInclude);
  }

  /** For rows that are known only by their values. */
  static Admission of(List<? extends Row> rows, Transaction transaction) throws SQLException {
    ErasedRows erased = ErasedRows.among(transaction, rows.stream());
    return new Admission(erased::includes, erased::mayInclude);
  }

  /**
   * @param rows all that one record gives, or would give if it were released
   */
  Verdict on(List<? extends Row> rows, Known known) {
    if (any(rows, isErased)) {
      return Verdict.SKIP_ERASED;
    }
    if (known == Known.SURELY) {
      return Verdict.SKIP_KNOWN;
    }
    if (any(rows, mayBeErased)) {
      return Verdict.HOLD_POSSIBLY_ERASED;
    }
    return known == Known.POSSIBLY && !rows.isEmpty() ? Verdict.HOLD_POSSIBLY_KNOWN : Verdict.STORE;
  }

  /** Returns whether a collector's row would be skipped or held. */
  public boolean keepsOut(Row row) {
    return on(List.of(row), Known.NO) != Verdict.STORE;
  }

  /** Takes each row of a batch for a record. Call it in the batch's transaction. */
  public LogBatch applyTo(LogBatch batch) {
    List<Row> rows = new ArrayList<>();
    List<Remark> remarks = new ArrayList<>(batch.remarks());
    remarks.removeIf(
        remark -> remark instanceof HeldRecord held && on(held.rows(), Known.NO).skips());
    for (Row row : batch.rows()) {
      Verdict verdict = on(List.of(row), Known.NO);
      if (verdict == Verdict.STORE) {
        rows.add(row);
      } else if (!verdict.skips()) {
        remarks.add(new HeldRecord(HoldCause.POSSIBLY_ERASED, "", row.toString(), List.of(row)));
      }
    }
    return new LogBatch(
        batch.table(), rows, batch.key(), batch.bookmark(), remarks, batch.origin());
  }

  /** This runs for every record, where a stream would cost more than the test. */
  private static boolean any(List<? extends Row> rows, Predicate<Row> test) {
    for (Row row : rows) {
      if (test.test(row)) {
        return true;
      }
    }
    return false;
  }

  private static Stream<Row> rowsOf(Stream<FileRecord> records) {
    return records.flatMap(record -> record.possibleRows().stream());
  }
}
