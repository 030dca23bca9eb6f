package org.muster.core.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemSyncTest {
  @TempDir Path folder;

  @Test
  void onlyAKernelThatReportsFailedWritesIsTrusted() {
    assertThat(List.of("5.8.0", "5.15.0-91-generic", "6.1", "10.0.1"))
        .allMatch(FileSystemSync::reportsFailures);
    assertThat(List.of("5.7.19", "4.18.0-553.el8_10.x86_64", "unknown"))
        .noneMatch(FileSystemSync::reportsFailures);
  }

  @Test
  void aFewFilesAreNotSyncedTogether() throws IOException {
    try (FileSystemSync syncer = new FileSystemSync(folder, 1)) {
      assertThat(syncer.trySyncTogether(List.of(folder))).isFalse();
    }
  }

  @Test
  void aFileThatIsGoneOrOnAnotherFileSystemIsNeverTakenForSynced() throws IOException {
    try (FileSystemSync syncer = new FileSystemSync(folder, 1)) {
      assertThat(syncer.trySyncTogether(List.of(folder, folder.resolve("gone")))).isFalse();
      assertThat(syncer.trySyncTogether(List.of(folder, Path.of("/proc")))).isFalse();
    }
  }
}
