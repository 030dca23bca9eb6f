package org.muster.ingest.sources;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;

/** Gathers one batch's rows, and counts the other records. */
final class RowList implements RecordSink {
  final List<Row> rows = new ArrayList<>();
  private final SourceStatus status;

  RowList(SourceStatus status) {
    this.status = status;
  }

  @Override
  public void row(Row row) {
    rows.add(row);
  }

  @Override
  public void skipped() {
    status.tally().addSkipped();
  }

  @Override
  public void malformed(String place, MalformedException problem) {
    status.malformed(place, problem);
  }
}
