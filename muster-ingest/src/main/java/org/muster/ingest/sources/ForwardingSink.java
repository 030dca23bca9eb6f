package org.muster.ingest.sources;

import java.util.function.Supplier;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.SequenceLoss;
import org.muster.ingest.Setting;
import org.muster.ingest.totals.RunningTotal;
import org.muster.store.batches.Remark;

/** Passes on what the parser or decoder of a running source finds. */
class ForwardingSink implements RecordSink {
  private final Supplier<RecordSink> target;

  ForwardingSink(Supplier<RecordSink> target) {
    this.target = target;
  }

  @Override
  public void begin(Supplier<String> record) {
    target.get().begin(record);
  }

  @Override
  public void afterPiece(String line) {
    target.get().afterPiece(line);
  }

  @Override
  public void row(Row row) {
    target.get().row(row);
  }

  @Override
  public void remark(Remark remark) {
    target.get().remark(remark);
  }

  @Override
  public void runningTotal(RunningTotal total) {
    target.get().runningTotal(total);
  }

  @Override
  public void openFlow(Flow report) {
    target.get().openFlow(report);
  }

  @Override
  public void reportedAlready(int rows) {
    target.get().reportedAlready(rows);
  }

  @Override
  public void notCaptured() {
    target.get().notCaptured();
  }

  @Override
  public void lost(SequenceLoss loss) {
    target.get().lost(loss);
  }

  @Override
  public void numbered(long exporter, int number, int count, long sentMillis) {
    target.get().numbered(exporter, number, count, sentMillis);
  }

  @Override
  public void lacks(String sender, Setting setting) {
    target.get().lacks(sender, setting);
  }

  @Override
  public void skipped() {
    target.get().skipped();
  }

  @Override
  public void malformed(String place, MalformedException problem) {
    target.get().malformed(place, problem);
  }
}
