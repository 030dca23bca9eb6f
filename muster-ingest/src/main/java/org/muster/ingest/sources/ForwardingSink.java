package org.muster.ingest.sources;

import java.util.function.Supplier;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.SequenceLoss;
import org.muster.ingest.Setting;
import org.muster.ingest.totals.RunningTotal;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.Remark;

/**
 * Passes on what a listener's decoder finds.
 *
 * @param atRecord runs for each record that is to be stored or held
 * @param atLoss runs for each malformed one that leaves a gap
 */
record ForwardingSink(Supplier<RecordSink> target, Runnable atRecord, Runnable atLoss)
    implements RecordSink {
  ForwardingSink(Supplier<RecordSink> target, Runnable atRecord) {
    this(target, atRecord, () -> {});
  }

  @Override
  public void row(Row row) {
    atRecord.run();
    target.get().row(row);
  }

  @Override
  public void remark(Remark remark) {
    if (remark instanceof HeldRecord) {
      atRecord.run();
    }
    target.get().remark(remark);
  }

  @Override
  public void runningTotal(RunningTotal total) {
    atRecord.run();
    target.get().runningTotal(total);
  }

  @Override
  public void lost(SequenceLoss loss) {
    target.get().lost(loss);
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
    if (problem.missingRecords() > 0) {
      atLoss.run();
    }
    target.get().malformed(place, problem);
  }
}
