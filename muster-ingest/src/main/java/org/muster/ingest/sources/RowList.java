package org.muster.ingest.sources;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Remark;

/** Gathers one batch's rows, and counts the other records. */
final class RowList implements RecordSink {
  final List<Row> rows = new ArrayList<>();
  final List<Remark> remarks = new ArrayList<>();

  private final @Nullable SourceStatus status;

  /**
   * @param status null if nothing is to be counted
   */
  RowList(@Nullable SourceStatus status) {
    this.status = status;
  }

  /** Returns a batch for each table that has rows, and one for the remarks if there are any. */
  List<LogBatch> batches() {
    List<LogBatch> batches = new ArrayList<>();
    rows.stream()
        .collect(groupingBy(Row::table))
        .forEach((table, some) -> batches.add(LogBatch.of(table, some)));
    if (!remarks.isEmpty()) {
      batches.add(LogBatch.withoutRows().withRemarks(remarks));
    }
    return batches;
  }

  @Override
  public void row(Row row) {
    Interruption.check();
    rows.add(row);
  }

  @Override
  public void remark(Remark remark) {
    remarks.add(remark);
  }

  @Override
  public void skipped() {
    if (status != null) {
      status.tally().addSkipped();
    }
  }

  @Override
  public void malformed(String place, MalformedException problem) {
    if (status != null) {
      status.malformed(place, problem);
    }
  }
}
