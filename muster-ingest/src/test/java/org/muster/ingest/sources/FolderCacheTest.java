package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderCacheTest {
  @TempDir Path folder;

  @Test
  void aListingIsSharedUntilItsFolderChangesThoughItsTimeIsPutBack() throws IOException {
    FolderCache cache = new FolderCache();
    Path first = Files.createFile(folder.resolve("fw.log"));
    Files.createFile(folder.resolve("gw.log"));
    await().until(() -> cache.list(folder).equals(cache.list(folder)));
    FileTime time = Files.getLastModifiedTime(folder);
    Path second = Files.createFile(folder.resolve("fw.log.1"));
    Files.setLastModifiedTime(folder, time);
    assertThat(cache.list(folder).startingWith("fw")).containsExactly(first, second);
  }

  @Test
  void theLogsOfAFolderKeepOneCopyOfAFilesStart() throws IOException {
    SourceIndex site = new SourceIndex(System::nanoTime);
    Files.writeString(folder.resolve("other.log.1"), "a line\n");
    FileStart one = new Rotations(folder.resolve("fw.log"), site).strays().getFirst().start();
    FileStart other = new Rotations(folder.resolve("gw.log"), site).strays().getFirst().start();
    assertThat(one).isSameAs(other);
  }

  @Test
  void aFileWithoutABirthTimeIsTheSameAfterAWrite() throws IOException {
    Path file = Path.of("/proc/self/comm");
    assertThat(LinuxFiles.hasBirthTime(file)).isFalse();
    long inode = OpenLog.inodeOf(file);
    Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));
    assertThat(OpenLog.inodeOf(file)).isEqualTo(inode);
  }
}
