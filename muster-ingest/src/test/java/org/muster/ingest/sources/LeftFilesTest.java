package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeftFilesTest {
  @TempDir Path top;
  private final LeftFiles.Bound bound = new LeftFiles.Bound();
  private long nanos;

  @Test
  void aDeletedFileIsKeptUntilItsWriterHasClosedIt() throws IOException {
    Path file = top.resolve("fw.log");
    try (LeftFiles left = new LeftFiles(() -> nanos, bound, LinuxFiles::writersOf)) {
      try (OutputStream writer = Files.newOutputStream(file)) {
        left.keep(OpenLog.inodeOf(file), file, true);
        Files.delete(file);
        for (String text : new String[] {"x", "xx"}) {
          writer.write('x');
          assertThat(left.haveChanged()).isTrue();
          nanos += 100 * LeftFiles.KEPT_FOR.toNanos();
          assertThat(left.haveChanged()).isFalse();
          left.closeRested(true, List.of());
          assertThat(left.paths()).map(Files::readString).containsExactly(text);
          assertThat(left.haveExcess()).isFalse();
        }
      }
      left.closeRested(true, List.of());
      assertThat(left.paths()).isEmpty();
    }
  }

  @Test
  void aFullDiskKeepsOnlyAFileThatHasUnstoredLines() throws IOException {
    Path read = Files.writeString(top.resolve("read"), "x");
    Path grown = Files.createFile(top.resolve("grown"));
    try (LeftFiles left = new LeftFiles(() -> nanos, bound, LinuxFiles::writersOf)) {
      left.keep(OpenLog.inodeOf(read), read, true);
      left.keep(OpenLog.inodeOf(grown), grown, true);
      Files.writeString(grown, "x");
      assertThat(left.haveChanged()).isTrue();
      nanos += LeftFiles.KEPT_FOR.toNanos();
      left.closeRested(false, List.of());
      assertThat(left.paths()).containsExactly(grown);
    }
  }

  @Test
  void theBoundIsTheSitesAndTakesItsOldestFile() throws IOException {
    try (Closer writers = Closer.create();
        LeftFiles first = new LeftFiles(() -> nanos, bound, LinuxFiles::writersOf);
        LeftFiles others = new LeftFiles(() -> nanos, bound, LinuxFiles::writersOf)) {
      for (int count = 0; count <= LeftFiles.Bound.MOST_FILES; count++) {
        assertThat(first.haveExcess()).isFalse();
        Path file = top.resolve("fw.log");
        writers.register(Files.newOutputStream(file));
        (count == 0 ? first : others).keep(OpenLog.inodeOf(file), file, true);
        Files.delete(file);
        nanos += LeftFiles.KEPT_FOR.toNanos();
        others.closeRested(true, List.of());
        first.closeRested(true, List.of());
      }
      assertThat(others.haveExcess()).isFalse();
      assertThat(first.haveExcess()).isTrue();
      assertThat(first.paths()).hasSize(1);
      first.closeExcess();
      assertThat(first.paths()).isEmpty();
    }
  }
}
