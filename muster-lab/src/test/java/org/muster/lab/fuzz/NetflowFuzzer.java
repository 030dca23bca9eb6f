package org.muster.lab.fuzz;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.netflow.ExportForms;
import org.muster.ingest.netflow.NetflowDecoder;
import org.muster.ingest.totals.RunningTotal;
import org.muster.store.batches.Remark;

/** NetFlow v5, v9 and IPFIX. */
public final class NetflowFuzzer {
  static final RecordSink NOWHERE =
      new RecordSink() {
        @Override
        public void row(Row row) {}

        @Override
        public void remark(Remark remark) {}

        @Override
        public void runningTotal(RunningTotal total) {}

        @Override
        public void skipped() {}

        @Override
        public void malformed(String place, MalformedException problem) {}
      };

  private NetflowFuzzer() {}

  /** Twice, so that data meets templates that came after it, and again from saved templates. */
  public static void fuzzerTestOneInput(byte[] input) {
    NetflowDecoder decoder = new NetflowDecoder(NOWHERE, _ -> {});
    decoder.decode("exporter", 1, "first", ByteBuffer.wrap(input), 0);
    decoder.finish();
    NetflowDecoder restarted = new NetflowDecoder(NOWHERE);
    restarted.restoreTemplates(decoder.saveAll());
    restarted.decode("exporter", 2, "second", ByteBuffer.wrap(input), 0);
  }

  /** Each layout of message, also behind the one before it. */
  public static List<byte[]> seeds() {
    List<byte[]> seeds = new ArrayList<>();
    byte[] before = {};
    for (ExportForms.Form form : ExportForms.all()) {
      seeds.add(form.messages());
      seeds.add(Bytes.concat(before, form.messages()));
      before = form.messages();
    }
    return seeds;
  }
}
