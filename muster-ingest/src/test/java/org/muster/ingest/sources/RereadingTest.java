package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.store.SampleRows.count;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.files.LogFormat;
import org.muster.store.SiteStore;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Withdrawal;

class RereadingTest {
  @Test
  void aRecordThatTurnsOutToBeFromBeforeItsErasureStaysOut(@TempDir Path folder) throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.withdraw(Withdrawal.ofAddress(IpAddress.parse("::7")));
      for (String line : List.of("::7", "::8")) {
        HeldRecord held = new HeldRecord(HoldCause.UNKNOWN_TIME, "fw", line, List.of());
        store.append(
            LogBatch.withoutRows().withRemarks(List.of(held)).from(Origin.source("syslog")));
      }
      Rereading rereading =
          new Rereading(
              HoldCause.UNKNOWN_TIME,
              (line, into) -> {
                IpAddress host = IpAddress.parse(line);
                into.row(new Flow(1, 5, host, host, null, null, 1, 1, 1, null));
              });

      try (RowQueue queue = new RowQueue(store, new SourceStatus("syslog"), LogFormat.NETFILTER)) {
        queue.followUpWith(rereading::due);
        rereading.settled("fw");
      }

      assertThat(store.head().heldRecords()).isZero();
      assertThat(count(store, Table.FLOWS)).isOne();
    }
  }
}
