package org.muster.engine.rows.packing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.query.Bundle;

class SpoolTest {
  @Test
  void spilledRowsAreEqualButOffTheHeapAndLeaveNoFileBehind(@TempDir Path folder)
      throws IOException {
    Bundle.Builder rows = Bundle.newBuilder();
    ByteString half = ByteString.copyFromUtf8("rows ".repeat(10_000));
    rows.addBatchesBuilder().setExchange(1).setRows(7).setData(half.concat(half));
    rows.addBatchesBuilder().setExchange(2);

    Bundle spilled = new Spool(folder).spill(rows.build());

    assertThat(spilled).isEqualTo(rows.build());
    assertThat(spilled.getBatches(0).getData().asReadOnlyByteBuffer().isDirect()).isTrue();
    assertThat(folder).isEmptyDirectory();
  }
}
