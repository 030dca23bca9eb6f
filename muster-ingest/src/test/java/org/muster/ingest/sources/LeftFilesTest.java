package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeftFilesTest {
  private long nanos;

  @Test
  void aDeletedFileIsKeptOnlyUntilItsWriterHasRested(@TempDir Path top) throws IOException {
    Path file = top.resolve("fw.log");
    try (LeftFiles left = new LeftFiles(() -> nanos);
        OutputStream writer = Files.newOutputStream(file)) {
      left.keep(OpenLog.inodeOf(file), file);
      Files.delete(file);
      nanos += LeftFiles.KEPT_FOR.toNanos();
      writer.write('x');
      assertThat(left.haveChanged()).isTrue();
      left.closeRested();
      assertThat(left.paths()).map(Files::readString).containsExactly("x");

      nanos += LeftFiles.KEPT_FOR.toNanos();
      assertThat(left.haveChanged()).isFalse();
      left.closeRested();
      assertThat(left.paths()).isEmpty();
    }
  }
}
