package org.muster.ingest.totals;

import static com.google.common.base.Preconditions.checkArgument;
import static org.muster.ingest.totals.RunningTotal.JITTER_MILLIS;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.core.schema.Timestamps;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.RemarkMessages.EncodedRows;
import org.muster.store.batches.Remarks;
import org.muster.store.errors.StoreException;
import org.muster.store.repeats.ImportedReports;
import org.muster.store.repeats.TotalsTable;
import org.muster.store.writing.SharedBatches;
import org.muster.store.writing.Transaction;

/** Reports that are counted, and committed with their rows, in one transaction. */
public final class TotalsBatch {
  private static final int FULL_AT = 20_000;
  private static final int MOST_FILES_OF_AN_EXPORTER = 20_000;

  /** Stores the rows that the reports add, and what is held of them. */
  public interface Appender {
    void append(LogBatch batch) throws SQLException, StoreException;
  }

  private final List<RunningTotal> totals = new ArrayList<>();
  private final List<FileSpan> spans = new ArrayList<>();
  private Predicate<Flow> beganBeforeAnErasure = _ -> false;
  private Consumer<String> whenStartsMatter = _ -> {};
  private final List<Report> adopted = new ArrayList<>();

  /** Throws {@link IllegalArgumentException} unless the bytes are from {@link #toBytes}. */
  public static TotalsBatch parse(ByteString bytes) {
    try {
      EncodedTotals encoded = EncodedTotals.parseFrom(bytes);
      List<Row> rows = Remarks.decodeRows(EncodedRows.parseFrom(encoded.getRows()));
      checkArgument(rows.size() == encoded.getReportsCount(), "each total needs one row");
      TotalsBatch batch = new TotalsBatch();
      for (int i = 0; i < rows.size(); i++) {
        Report report = encoded.getReports(i);
        checkArgument(
            rows.get(i) instanceof Flow
                && areCounts(report.getTotalsList())
                && areCounts(report.getDeltasList()),
            "a total is malformed");
        batch.add(new RunningTotal(report, (Flow) rows.get(i)));
      }
      batch.spans.addAll(encoded.getSpansList());
      return batch;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }

  public ByteString toBytes() {
    return EncodedTotals.newBuilder()
        .addAllReports(reports())
        .setRows(Remarks.encodeRows(Lists.transform(totals, RunningTotal::flow)).toByteString())
        .addAllSpans(spans)
        .build()
        .toByteString();
  }

  public void add(RunningTotal total) {
    totals.add(total);
  }

  public void add(FileSpan span) {
    spans.add(span);
  }

  /** Adds the last report of a flow whose rows an earlier format has stored. */
  public void adopt(Report counted) {
    adopted.add(counted);
  }

  List<Report> reports() {
    return Lists.transform(totals, RunningTotal::report);
  }

  public boolean isEmpty() {
    return totals.isEmpty() && spans.isEmpty() && adopted.isEmpty();
  }

  public int size() {
    return totals.size();
  }

  public boolean isFull() {
    return totals.size() >= FULL_AT;
  }

  /** Changes nothing but the transaction, so it may be run again. */
  public void commit(Transaction transaction, Origin origin, Appender appender)
      throws SQLException, StoreException {
    TotalsTable table = new TotalsTable(transaction);

    Map<Integer, List<Long>> beforeUpgrade =
        table.sumsBeforeUpgrade(Lists.transform(totals, TotalsBatch::earlierRows));
    KnownFlows known;
    TotalsCounter counter;
    try {
      Senders senders = new Senders(Iterables.concat(storedSpans(table), spans));
      known = new KnownFlows(table, ImmutableList.copyOf(Iterables.concat(adopted, reports())));
      counter = new TotalsCounter(known, senders, beganBeforeAnErasure);
      adopted.forEach(counter::adopt);
      for (int i = 0; i < totals.size(); i++) {
        counter.count(totals.get(i), Volume.of(beforeUpgrade.getOrDefault(i, List.of())));
      }

    } catch (InvalidProtocolBufferException e) {
      throw new SQLException("a stored running total is damaged", e);
    }
    new SharedBatches(transaction).add(known.sharedBatches(table), origin);
    if (origin.importId() != null) {
      Map<Long, Long> wordings = new HashMap<>();
      reports().forEach(report -> wordings.put(report.getRecord(), report.getWording()));
      new ImportedReports(transaction).add(known.newEntries(), wordings);
    }
    // A file may be imported again at any time, whereas a datagram's copy follows it closely.
    table.add(
        Iterables.concat(known.newEntries(), Lists.transform(spans, TotalsBatch::entryOf)),
        origin.importId() == null);
    LogBatch batch =
        LogBatch.of(Table.FLOWS, counter.rows()).withRemarks(counter.held()).from(origin);
    appender.append(batch);
    table.settle(counter.settlements());
    totals.stream()
        .filter(total -> counter.inexact().contains(total.report().getExporter()))
        .forEach(total -> whenStartsMatter.accept(total.sender()));
  }

  /** Has the listener told of senders whose totals are held for want of {@code exact_starts}. */
  public void whenStartsMatter(Consumer<String> listener) {
    whenStartsMatter = listener;
  }

  /** Has the first report of such flows held, since its totals may include what was erased. */
  public void doubt(Predicate<Flow> flows) {
    beganBeforeAnErasure = flows;
  }

  /** An earlier format dated a flow's rows by its first report. */
  private static TotalsTable.Search earlierRows(RunningTotal total) {
    long start = total.flow().timeMillis();
    return total.report().getRoughStart()
        ? new TotalsTable.Search(
            total.flow(), Timestamps.MIN_MILLIS, start + RunningTotal.LONGEST_PAUSE_MILLIS)
        : new TotalsTable.Search(
            total.flow(), start - 2 * JITTER_MILLIS, start + 2 * JITTER_MILLIS);
  }

  private List<FileSpan> storedSpans(TotalsTable table)
      throws SQLException, InvalidProtocolBufferException {
    List<Long> exporters =
        totals.stream()
            .map(RunningTotal::report)
            .filter(Report::hasFile)
            .map(Report::getExporter)
            .distinct()
            .toList();
    List<FileSpan> stored = new ArrayList<>();
    for (TotalsTable.Sum file : table.sums(exporters, MOST_FILES_OF_AN_EXPORTER)) {
      stored.add(FileSpan.parseFrom(file.state()));
    }
    return stored;
  }

  /** A span is kept like a flow, in its exporter's bucket, and grows as its file does. */
  private static TotalsTable.Entry entryOf(FileSpan span) {
    long id =
        ((span.getFirstExportMillis() / 1_000) << 32) | Integer.toUnsignedLong(span.getFirst());
    return new TotalsTable.Entry(
        new TotalsTable.Key(span.getExporter(), span.getExporter(), id, id),
        new TotalsTable.Rank(
            Integer.toUnsignedLong(span.getNext() - span.getFirst()), span.getFirstExportMillis()),
        span.getFirstExportMillis(),
        Duration.ZERO,
        Volume.NONE.toList(),
        span.toByteString());
  }

  private static boolean areCounts(List<Long> counters) {
    return counters.size() == Volume.NONE.toList().size()
        && counters.stream().allMatch(count -> count >= 0);
  }
}
