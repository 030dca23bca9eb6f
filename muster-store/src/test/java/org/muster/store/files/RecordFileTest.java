package org.muster.store.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFileTest {
  private static final int PAGES = 6;

  /** The second takes two pages. */
  private static final List<String> RECORDS = List.of("a", "b".repeat(5_000), "c", "d", "e");

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aCopyThatPausesHasNoRecordWithoutThoseBeforeIt(int readsBeforeThePause) throws IOException {
    Path path = Files.write(folder.resolve("records"), new byte[PAGES * RecordFile.PAGE_BYTES]);
    Path copy = folder.resolve("copy");
    AtomicInteger reads = new AtomicInteger();
    try (RecordFile file = new RecordFile(path);
        FileChannel channel = FileChannel.open(path)) {
      RecordFile.Source pausing =
          (into, position) -> {
            if (reads.getAndIncrement() == readsBeforeThePause) {
              for (String record : RECORDS) {
                file.append(ByteString.copyFromUtf8(record));
              }
            }
            return channel.read(into, position);
          };
      Files.write(copy, RecordFile.copyOf(pausing, PAGES * RecordFile.PAGE_BYTES));
    }

    try (RecordFile copied = new RecordFile(copy)) {
      List<String> found =
          copied.read().stream().map(record -> record.content().toStringUtf8()).toList();
      assertThat(found).isNotEmpty().isEqualTo(RECORDS.subList(0, found.size()));
    }
  }
}
