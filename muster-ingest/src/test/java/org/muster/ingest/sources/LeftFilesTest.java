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
      left.closeRested(true, () -> true);
      assertThat(left.paths()).map(Files::readString).containsExactly("x");

      nanos += LeftFiles.KEPT_FOR.toNanos();
      assertThat(left.haveChanged()).isFalse();
      left.closeRested(true, () -> true);
      assertThat(left.paths()).isEmpty();
    }
  }

  @Test
  void aFullDiskKeepsOnlyAFileThatHasUnstoredLines(@TempDir Path top) throws IOException {
    Path read = Files.writeString(top.resolve("read"), "x");
    Path grown = Files.createFile(top.resolve("grown"));
    try (LeftFiles left = new LeftFiles(() -> nanos)) {
      left.keep(OpenLog.inodeOf(read), read);
      left.keep(OpenLog.inodeOf(grown), grown);
      Files.writeString(grown, "x");
      assertThat(left.haveChanged()).isTrue();
      nanos += LeftFiles.KEPT_FOR.toNanos();
      left.closeRested(false, () -> true);
      assertThat(left.paths()).containsExactly(grown);
    }
  }
}
