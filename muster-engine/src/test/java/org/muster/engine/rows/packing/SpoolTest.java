package org.muster.engine.rows.packing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.attestation.Claim;
import org.muster.core.query.Bundle;
import org.muster.core.runtime.SpilledBytes;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;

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

  @Test
  void aNearlyFullDiskTakesRowsThatLeaveTheLogsAsMuch(@TempDir Path folder) throws IOException {
    ByteString rows = ByteString.copyFrom(new byte[4 << 20]);
    AtomicLong free = new AtomicLong(44 << 20);
    Spool spool = new Spool(folder, free::get);

    ByteString spilled = spool.spill(rows);
    free.addAndGet(-rows.size());

    assertThatThrownBy(() -> spool.spill(rows)).hasMessageContaining("no room on the disk");
    assertThat(spilled).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsThatTheDiskHasLostAreThisPeersFaultAndAreNeverRead(
      boolean isCutShort, @TempDir Path folder) throws IOException {
    Rows numbers = Rows.empty(List.of(Field.BIGINT));
    numbers.vector(0).grow(100_000);
    Random random = new Random(1);
    Arrays.setAll(numbers.vector(0).values(), _ -> random.nextLong());
    Bundle rows = Bundle.newBuilder().addBatches(BatchWriter.pack(numbers)).build();
    Bundle spilled = new Spool(folder).spill(rows);
    Batches batches = new Batches(numbers.fields(), spilled.getBatchesList());
    ByteString data = spilled.getBatches(0).getData();
    assertThat(Claim.digestOf(spilled)).isEqualTo(Claim.digestOf(rows));
    assertThat(SpilledBytes.toArray(data.substring(40_001, 99_000)))
        .isEqualTo(rows.getBatches(0).getData().substring(40_001, 99_000).toByteArray());

    try (FileChannel file = FileChannel.open(openFileIn(folder), StandardOpenOption.WRITE)) {
      if (isCutShort) {
        file.truncate(400_000);
      } else {
        file.write(ByteBuffer.allocate(100), 400_000);
      }
    }

    assertThatThrownBy(() -> batches.copyTo(_ -> {}, RowSink.RUN_BYTES))
        .isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> Claim.digestOf(spilled)).isInstanceOf(UncheckedIOException.class);
  }

  /** The file has been deleted, so it can be reached only through its descriptor. */
  private static Path openFileIn(Path folder) throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors
          .filter(descriptor -> leadsInto(descriptor, folder))
          .findFirst()
          .orElseThrow();
    }
  }

  private static boolean leadsInto(Path descriptor, Path folder) {
    try {
      return Files.readSymbolicLink(descriptor).startsWith(folder.toRealPath());
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }
}
